package throng.gateway.read;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceRows;
import throng.index.places.PlaceSample;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Rules;
import throng.model.VaguePhones;
import throng.protocol.EpochSummary;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * One place's numbers in one span, still packed: a few kilobytes.
 *
 * @param slice the epochs that have a block of the place's partition
 * @param conditions by epoch, wherever they change
 * @param columns together they cover the slice
 */
record PlaceHour(
    Slice slice,
    NavigableMap<Long, Conditions> conditions,
    List<SliceResult<PlaceColumn>> columns) {

  // Up to this version of the rules, a shed phone at rest stayed in its places for so many carries.
  private static final int LAST_TO_KEEP_SHED = 2;
  private static final int KEPT_CARRIES = 4;

  /** A share is rounded to so many parts, so that its noise changes nothing. */
  private static final double PARTS = 100;

  /**
   * What an epoch's manifest says of all places.
   *
   * @param admitted the share of phones that were not shed
   * @param heard the share that neither that nor a fault kept out; 0 if it is unknown
   * @param kept the share that was not shed, and had a position
   */
  record Conditions(Rules rules, double admitted, double heard, Approximation kept, int estimator) {
    static Conditions of(EpochTotals.V2 totals) {
      double admitted = AreaEstimator.admitted(totals);
      double reached = Math.round(PARTS * totals.overallCoverage() / admitted) / PARTS;
      double placed = Math.max(1, Math.round(PARTS * VaguePhones.of(totals).placedShare())) / PARTS;
      double crowded = 1 + AreaEstimator.CROWDED * (1 / placed - 1);
      return new Conditions(
          totals.rules(),
          admitted,
          admitted * reached,
          Approximation.between(1 / crowded, placed, 1).times(admitted),
          totals.estimator());
    }

    /** The sample of an entry that has notes. */
    PlaceSample noted(long epoch, long since, PlaceBlock.Entry entry) {
      boolean settled = Objects.requireNonNull(entry.notes()).settled();
      return new PlaceSample(
          epoch, since, entry, rules.k(), rules.holdback(), admitted, kept, settled, estimator);
    }
  }

  /** An hour whose columns are yet to be read, from the summaries of its span. */
  static PlaceHour of(int partition, long span, long first, List<EpochSummary> summaries) {
    BitSet epochs = new BitSet();
    NavigableMap<Long, Conditions> changes = new TreeMap<>();
    Conditions last = null;
    for (EpochSummary summary : summaries) {
      if (summary.has(partition) && summary.totals() instanceof EpochTotals.V2 totals) {
        epochs.set((int) (summary.epoch() - first));
        Conditions now = Conditions.of(totals);
        if (!now.equals(last)) {
          changes.put(summary.epoch(), now);
          last = now;
        }
      }
    }
    return new PlaceHour(new Slice(partition, span, epochs), changes, List.of());
  }

  PlaceHour with(List<SliceResult<PlaceColumn>> read) {
    return new PlaceHour(slice, conditions, read);
  }

  /** A place's entries in the span, which starts at {@code first}. */
  PlaceRows unpack(int place, long first) {
    PlaceRows rows = new PlaceRows(place, first, slice.epochs().length());
    columns.forEach(held -> rows.add(held.value(), slice.within(held.slice().epochs()).epochs()));
    return rows;
  }

  /** Whether the samples from one up to an epoch have its conditions. */
  boolean isSteady(PlaceSample from, long before) {
    // With no notes, a sample also goes by the conditions before it.
    return from.noted() ? conditions.lowerKey(before) <= from.epoch() : conditions.size() == 1;
  }

  /** The first later epoch that has other conditions. */
  long nextChange(long epoch) {
    return Objects.requireNonNullElse(conditions.higherKey(epoch), Long.MAX_VALUE);
  }

  PlaceSample sample(
      Place place, Epochs epochs, long first, long epoch, long since, PlaceBlock.Entry entry) {
    Conditions then = conditions.floorEntry(epoch).getValue();
    if (entry.notes() != null) {
      return then.noted(epoch, since, entry);
    }
    Rules rules = then.rules;
    // Nothing is stated, so it goes by the faults that its own hour shows.
    long carry = rules.carryMillis() / epochs.lengthMillis();
    long from =
        epoch
            - Place.settlingEpochs(epochs, place.minStayMillis(), Parameters.DEFAULT_CARRY_MILLIS);
    double least = between(from, epoch).mapToDouble(Conditions::heard).min().orElseThrow();
    boolean settled =
        from == epoch
            || (from >= Math.max(since, place.fromSlot() * epochs.perSlot())
                && least > 0
                && longestGap(from - first, epoch - first) <= carry);
    double most = then.admitted;
    double highest = most;
    if (rules.version() <= LAST_TO_KEEP_SHED && then.admitted < 1) {
      long heard = epoch - KEPT_CARRIES * carry;
      most = between(heard, epoch).mapToDouble(Conditions::admitted).max().orElseThrow();
      highest = heard < first ? 1 : most;
    }
    Approximation kept =
        Approximation.between(then.admitted * (least > 0 ? least / then.heard : 1), most, highest);
    return new PlaceSample(
        epoch,
        since,
        entry,
        rules.k(),
        rules.holdback(),
        then.admitted,
        kept,
        settled,
        then.estimator);
  }

  private Stream<Conditions> between(long from, long through) {
    long start = conditions.floorKey(Math.max(conditions.firstKey(), from));
    return conditions.subMap(start, true, through, true).values().stream();
  }

  /** Of those that end in these epochs of the span, the last of which has a block. */
  private int longestGap(long from, long through) {
    BitSet held = slice.epochs();
    int longest = 0;
    for (int gap = held.nextClearBit((int) Math.max(0, from)); gap < through; ) {
      int end = held.nextSetBit(gap);
      longest = Math.max(longest, end - held.previousSetBit(gap) - 1);
      gap = held.nextClearBit(end);
    }
    return longest;
  }
}
