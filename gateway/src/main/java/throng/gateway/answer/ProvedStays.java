package throng.gateway.answer;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.gateway.read.RulesRun;
import throng.index.area.Area;
import throng.index.estimate.AreaEstimator;
import throng.index.geometry.ReferenceFrames;
import throng.index.places.PlaceSample;
import throng.index.places.SettledHistory;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.Rules;
import throng.protocol.EpochSummary;

/**
 * The least share of a place's phones that have had their {@code min_stay} to prove, which is lower
 * for that long after a fault. It takes epochs in order of time. Those that it is never given are
 * gaps, which reached nobody.
 */
public final class ProvedStays {
  /** A stay outlasts a loss of up to so many carries. */
  private static final int HARMLESS_CARRIES = 4;

  private final Place place;
  private final Epochs epochs;
  private final long first;
  private final long settling;
  private long next;

  /** The epochs of a carry, by the latest rules. */
  private long carry;

  /** The share that was reached in the last few carries' epochs. */
  private final NavigableMap<Long, Double> recent = new TreeMap<>();

  /** The share that was reached throughout the carry that ended in an epoch. */
  private final NavigableMap<Long, Double> brief = new TreeMap<>();

  /** The same for a loss that a stay does not outlast. They rise. */
  private final NavigableMap<Long, Double> lasting = new TreeMap<>();

  /** The share that was not shed. They rise. */
  private final NavigableMap<Long, Double> admitted = new TreeMap<>();

  /** Knows nothing of the epochs before the {@code first}. */
  public ProvedStays(Place place, Epochs epochs, long first) {
    this.place = place;
    this.epochs = epochs;
    this.first = first;
    next = first;
    settling = SettledHistory.settlingEpochs(epochs, place.minStayMillis());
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
    carry = harmless / HARMLESS_CARRIES;
    for (long gap = Math.max(next, epoch - 1 - harmless); gap < epoch; gap++) {
      add(gap, 0, harmless);
    }
    next = epoch + 1;
    double taken = AreaEstimator.admitted(summary.totals());
    double reached = outline.coverage(summary.totals()) / taken;
    add(epoch, Double.isNaN(reached) ? 0 : Math.min(1, reached), harmless);
    addRising(admitted, epoch, taken);
  }

  private void add(long epoch, double reached, long harmless) {
    recent.put(epoch, reached);
    recent.headMap(epoch - harmless).clear();
    addRising(lasting, epoch, reachedSince(epoch - harmless));
    brief.put(epoch, reachedSince(epoch - carry));
    brief.headMap(epoch - settling).clear();
  }

  /** The highest share. No loss is seen to have lasted from before the first epoch. */
  private double reachedSince(long epoch) {
    return epoch < first ? 1 : Collections.max(recent.tailMap(epoch).values());
  }

  /** Keeps the lowest share of the last {@code min_stay} first. */
  private void addRising(NavigableMap<Long, Double> shares, long epoch, double share) {
    while (!shares.isEmpty() && shares.lastEntry().getValue() >= share) {
      shares.pollLastEntry();
    }
    shares.put(epoch, share);
    shares.headMap(epoch - settling).clear();
  }

  /** For the last epoch that was seen. Where stays were only lately begun, it may be none. */
  double share(PlaceSample sample) {
    if (settling == 0) {
      return 1;
    }
    long counted = sample.epoch() - settling;
    if (counted < Math.max(first, sample.since()) || !place.countedIn(epochs.slot(counted))) {
      return 0;
    }
    // A brief loss only delays those who came in it, so they are missed once they are due.
    long due = sample.epoch() - place.minStayMillis() / epochs.lengthMillis() + carry;
    double reached =
        brief.headMap(due, true).values().stream()
            .reduce(lasting.firstEntry().getValue(), Math::min);
    // The sample allows for the shedding of its own hour.
    return reached * Math.min(1, admitted.firstEntry().getValue() / sample.kept().low());
  }

  private static long harmless(Epochs epochs, Rules rules) {
    return HARMLESS_CARRIES * rules.carryMillis() / epochs.lengthMillis();
  }
}
