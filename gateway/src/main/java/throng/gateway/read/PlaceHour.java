package throng.gateway.read;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator;
import throng.index.history.PlaceColumn;
import throng.index.places.PlaceSample;
import throng.index.places.SettledHistory;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Place;
import throng.protocol.EpochSummary;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * One place's numbers in one span, still packed: a kilobyte or two.
 *
 * @param slice the epochs that have a block of the place's partition
 * @param totals by epoch, wherever the rules or the admitted share change
 * @param columns together they cover the slice
 */
record PlaceHour(
    Slice slice,
    NavigableMap<Long, EpochTotals.V2> totals,
    List<SliceResult<PlaceColumn>> columns) {

  // Up to this version of the rules, a shed phone at rest stayed in its places for so many carries.
  private static final int LAST_TO_KEEP_SHED = 2;
  private static final int KEPT_CARRIES = 4;

  /** An hour whose columns are yet to be read, from the summaries of its span. */
  static PlaceHour of(int partition, long span, long first, List<EpochSummary> summaries) {
    BitSet epochs = new BitSet();
    NavigableMap<Long, EpochTotals.V2> changes = new TreeMap<>();
    EpochTotals.V2 last = null;
    for (EpochSummary summary : summaries) {
      if (summary.has(partition) && summary.totals() instanceof EpochTotals.V2 totals) {
        epochs.set((int) (summary.epoch() - first));
        if (last == null
            || !totals.hasRulesOf(last)
            || totals.coverage().admitted() != last.coverage().admitted()) {
          changes.put(summary.epoch(), totals);
          last = totals;
        }
      }
    }
    return new PlaceHour(new Slice(partition, span, epochs), changes, List.of());
  }

  PlaceHour with(List<SliceResult<PlaceColumn>> read) {
    return new PlaceHour(slice, totals, read);
  }

  /** The sample of each epoch of the span, which starts at {@code first}, up to the last read. */
  @Nullable PlaceSample[] unpack(Place place, Epochs epochs, long first) {
    @Nullable PlaceSample[] samples = new PlaceSample[slice.epochs().length()];
    for (SliceResult<PlaceColumn> held : columns) {
      BitSet usable = slice.within(held.slice().epochs()).epochs();
      held.value()
          .forEach(
              place.id(),
              (epoch, since, entry) -> {
                long at = epoch - first;
                if (at >= 0 && at < samples.length && usable.get((int) at)) {
                  EpochTotals.V2 then = totals.floorEntry(epoch).getValue();
                  samples[(int) at] =
                      new PlaceSample(
                          epoch,
                          since,
                          entry,
                          then.rules().k(),
                          then.rules().holdback(),
                          AreaEstimator.admitted(then),
                          kept(place, epochs, first, epoch));
                }
              });
    }
    return samples;
  }

  /**
   * Phones that are taken again may have yet to prove their {@code min_stay}, and those that an
   * earlier release shed may have yet to leave. This looks no further back than the span.
   */
  private Approximation kept(Place place, Epochs epochs, long first, long epoch) {
    EpochTotals.V2 then = totals.floorEntry(epoch).getValue();
    double admitted = AreaEstimator.admitted(then);
    long settling = SettledHistory.settlingEpochs(epochs, place.minStayMillis());
    double least = settling == 0 ? admitted : admittedIn(epoch - settling, epoch).getMin();
    if (then.rules().version() > LAST_TO_KEEP_SHED || admitted == 1) {
      return Approximation.between(least, admitted, admitted);
    }
    long heard = epoch - KEPT_CARRIES * then.rules().carryMillis() / epochs.lengthMillis();
    double most = admittedIn(heard, epoch).getMax();
    return Approximation.between(least, most, heard < first ? 1 : most);
  }

  private DoubleSummaryStatistics admittedIn(long from, long through) {
    long start = totals.floorKey(Math.max(totals.firstKey(), from));
    return totals.subMap(start, true, through, true).values().stream()
        .mapToDouble(AreaEstimator::admitted)
        .summaryStatistics();
  }
}
