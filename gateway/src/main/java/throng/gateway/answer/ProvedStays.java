package throng.gateway.answer;

import java.util.List;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.read.RulesRun;
import throng.index.area.Area;
import throng.index.estimate.AreaEstimator;
import throng.index.geometry.ReferenceFrames;
import throng.index.places.PlaceSample;
import throng.index.places.SettledHistory;
import throng.model.Box;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Place;
import throng.model.Rules;
import throng.protocol.EpochSummary;

/**
 * The least share of a place's phones that have had their {@code min_stay} to prove, which is lower
 * for that long after a fault. It takes epochs in order of time. Those that it is never given are
 * gaps, which reached nobody.
 */
public final class ProvedStays {
  /** Phones that were missing within so many cells of a place may have come to it meanwhile. */
  private static final int NEAR_CELLS = 256;

  private final Place place;
  private final Epochs epochs;
  private final long first;
  private final long settling;
  private long next;

  /** The epochs on both sides of the latest gap. The first is none if no data came before it. */
  private long beforeGap = Epochs.NONE;

  private long afterGap;

  /** The epochs of a carry, by the latest rules. */
  private long carry;

  /** Of the place's own phones, by the share that was reached. */
  private final Losses own;

  /** By the phones that were missing near it, as a negative number. */
  private final Losses around;

  private double missing;
  private final Losses.RecentLow admitted;

  /** Knows nothing of the epochs before the {@code first}. */
  public ProvedStays(Place place, Epochs epochs, long first) {
    this.place = place;
    this.epochs = epochs;
    this.first = first;
    next = first;
    afterGap = first;
    settling = SettledHistory.settlingEpochs(epochs, place.minStayMillis());
    own = new Losses(first, settling, 1);
    around = new Losses(first, settling, 0);
    admitted = new Losses.RecentLow(settling);
  }

  /** The earliest that has a say in an epoch that was made under these rules. */
  public static long firstNeeded(Place place, Epochs epochs, Rules rules, long epoch) {
    long settling = SettledHistory.settlingEpochs(epochs, place.minStayMillis());
    long earliest = settling == 0 ? epoch : epoch - settling - harmless(epochs, rules);
    return Math.max(earliest, Math.min(epoch, place.fromSlot() * epochs.perSlot()));
  }

  /** Takes epochs from before a window. */
  public void see(ReferenceFrames frames, Area outline, List<EpochSummary> earlier) {
    for (RulesRun run : RulesRun.split(frames, earlier)) {
      outline
          .in(run.frame())
          .ifPresent(area -> run.present().forEach(summary -> see(area, summary)));
    }
  }

  /** Takes an epoch that is no gap, with the outline in its frame. */
  void see(Area outline, EpochSummary summary) {
    if (settling == 0) {
      return;
    }
    long epoch = summary.epoch();
    long harmless = harmless(epochs, outline.frame().rules());
    carry = harmless / Losses.HARMLESS_CARRIES;
    for (long gap = Math.max(next, epoch - 1 - harmless); gap < epoch; gap++) {
      own.add(gap, 0, harmless);
      around.add(gap, 0, harmless);
    }
    if (next < epoch) {
      beforeGap = next == first ? Epochs.NONE : next - 1;
      afterGap = epoch;
    }
    next = epoch + 1;
    double taken = AreaEstimator.admitted(summary.totals());
    double reached = outline.coverage(summary.totals()) / taken;
    own.add(epoch, Double.isNaN(reached) ? 0 : Math.min(1, reached), harmless);
    missing = (double) missingNear(outline, summary.totals()) / taken;
    around.add(epoch, -missing, harmless);
    admitted.add(epoch, taken);
  }

  private static long missingNear(Area outline, EpochTotals totals) {
    if (!(totals instanceof EpochTotals.V2 second) || second.coverage().districts().isEmpty()) {
      return 0;
    }
    Grid grid = outline.frame().grid();
    Envelope degrees = outline.geometry().getEnvelopeInternal();
    Envelope near =
        new Envelope(
            grid.x(degrees.getMinX()),
            grid.x(degrees.getMaxX()),
            grid.y(degrees.getMinY()),
            grid.y(degrees.getMaxY()));
    near.expandBy((double) NEAR_CELLS * grid.cellHeight());
    long missing = 0;
    for (EpochCoverage.District each : second.coverage().districts()) {
      if (each.missing() > 0) {
        Box box = grid.districtBox(each.district());
        Envelope ground = new Envelope(box.west(), box.east(), box.south(), box.north());
        missing += near.intersects(ground) ? each.missing() : 0;
      }
    }
    return missing;
  }

  /**
   * For the last epoch that was seen, in which up to {@code high} were counted. Where stays were
   * only lately begun, it may be none.
   */
  double share(PlaceSample sample, double high) {
    if (settling == 0) {
      return 1;
    }
    long counted = sample.epoch() - settling;
    if (counted < Math.max(first, sample.since()) || !place.countedIn(epochs.slot(counted))) {
      return 0;
    }
    long due = sample.epoch() - place.minStayMillis() / epochs.lengthMillis() + carry;
    // A phone is missed where it last was, so any that is heard again may have come here.
    double back = Math.max(0, -around.worst(due) - missing);
    double reached = Math.min(own.worst(due), back == 0 ? 1 : high / (high + back));
    // The sample allows for the shedding of its own hour.
    return reached * Math.min(1, admitted.lowest() / sample.kept().low());
  }

  /** Whether the place was being counted until a recent gap or loss of memory. A start is none. */
  boolean wasInterrupted(PlaceSample sample) {
    long lately = sample.epoch() - settling;
    return place.countedIn(epochs.slot(lately))
        && (lately <= beforeGap || Math.max(lately, afterGap) < sample.since());
  }

  private static long harmless(Epochs epochs, Rules rules) {
    return Losses.HARMLESS_CARRIES * rules.carryMillis() / epochs.lengthMillis();
  }
}
