package throng.gateway.answer;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.index.area.Area;
import throng.index.estimate.AreaEstimator;
import throng.index.places.PlaceSample;
import throng.index.places.SettledHistory;
import throng.model.Epochs;
import throng.model.Place;
import throng.protocol.EpochSummary;

/**
 * The least share of a place's phones that have had their {@code min_stay} to prove, which is lower
 * for that long after a fault. It takes epochs in order of time, and looks no further back than an
 * epoch's hour, since the one before may expire first.
 */
final class ProvedStays {
  /** A stay outlasts a loss of up to so many carries. */
  private static final int HARMLESS_CARRIES = 4;

  private final Place place;

  /** The share that was reached in the last few carries' epochs. */
  private final NavigableMap<Long, Double> recent = new TreeMap<>();

  /** The share that was reached throughout the loss that ended in an epoch. They rise. */
  private final NavigableMap<Long, Double> losses = new TreeMap<>();

  ProvedStays(Place place) {
    this.place = place;
  }

  /** Takes an epoch that is no gap, with the outline in its frame. */
  void see(Area outline, EpochSummary summary) {
    if (place.minStayMillis() == 0) {
      return;
    }
    Epochs epochs = outline.frame().epochs();
    long epoch = summary.epoch();
    long hour = epoch - Math.floorMod(epoch, outline.frame().epochsPerSpan());
    long harmless =
        HARMLESS_CARRIES * outline.frame().rules().carryMillis() / epochs.lengthMillis();
    double reached = outline.coverage(summary.totals()) / AreaEstimator.admitted(summary.totals());
    recent.put(epoch, Double.isNaN(reached) ? 0 : Math.min(1, reached));
    recent.headMap(Math.max(hour, epoch - harmless)).clear();
    double lasting = Collections.max(recent.values());
    while (!losses.isEmpty() && losses.lastEntry().getValue() >= lasting) {
      losses.pollLastEntry();
    }
    losses.put(epoch, lasting);
    losses.headMap(Math.max(hour, epoch - settling(epochs))).clear();
  }

  /** For the last epoch that was seen. Where stays were only lately begun, it may be none. */
  double share(Epochs epochs, PlaceSample sample) {
    if (place.minStayMillis() == 0) {
      return 1;
    }
    long counted = sample.epoch() - settling(epochs);
    return counted < sample.since() || !place.countedIn(epochs.slot(counted))
        ? 0
        : losses.firstEntry().getValue();
  }

  private long settling(Epochs epochs) {
    return SettledHistory.settlingEpochs(epochs, place.minStayMillis());
  }
}
