package throng.gateway.read;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.ManifestPart;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.flows.FlowPairs;
import throng.protocol.EpochSummary;

/**
 * What flows need of the manifests of one five-minute slot.
 *
 * @param carriers the epochs that have blocks of flows
 * @param everywhere the coverage of the epochs that have the same one everywhere, and of any gap
 * @param uneven of the other epochs, the worst of each set that has trouble in the same patches
 * @param doubt in the middle of an hour, an epoch that says how coarse the positions were
 */
public record FlowSlot(
    List<Carrier> carriers,
    Coverage everywhere,
    List<EpochTotals> uneven,
    Optional<EpochTotals> doubt) {
  public static final Coverage LACKING = Coverage.incomplete(Double.NaN);

  static final int PER_SPAN = (int) (Placement.SPAN_MILLIS / Epochs.SLOT_MILLIS);

  private static final int HEAP_BYTES = 120;
  private static final int BYTES_PER_EPOCH = 400;
  private static final int BYTES_PER_PATCH = 60;

  /** An epoch with the blocks of the hour, and perhaps of the day, that ends at a slot. */
  public record Carrier(long epoch, long untilSlot, boolean daily, int estimator) {
    int partition(int part) {
      return Partitions.FIRST_OF_FLOWS + (daily ? FlowPairs.PARTS : 0) + part;
    }
  }

  private record Trouble(
      int list, int patch, Completeness.State state, boolean lapsed, Completeness.Doubt doubt) {}

  /** Takes the summaries of those of the slot's epochs that have a manifest. */
  static FlowSlot of(Epochs epochs, long slot, List<EpochSummary> summaries) {
    List<Carrier> carriers = new ArrayList<>(0);
    Coverage everywhere = summaries.size() < epochs.perSlot() ? LACKING : Coverage.COMPLETE;
    Map<List<Trouble>, EpochTotals> uneven = new LinkedHashMap<>();
    Optional<EpochTotals> doubt = Optional.empty();
    for (EpochSummary summary : summaries) {
      EpochTotals totals = summary.totals();
      Completeness stated = totals.completeness().orElse(null);
      if (summary.gap()) {
        everywhere = LACKING;
      } else if (stated == null || stated.listed() == 0) {
        everywhere = everywhere.and(totals.overall());
      } else {
        everywhere = everywhere.and(stated.of(Completeness.State.COMPLETE, 0));
        uneven.merge(troubles(stated), totals, FlowSlot::worse);
      }
      if (Math.floorMod(slot, PER_SPAN) == PER_SPAN / 2 && doubt.isEmpty()) {
        doubt = totals.parts().get(ManifestPart.POSITION_DOUBT).map(any -> totals);
      }
      if (summary.has(Partitions.FIRST_OF_FLOWS)) {
        long until = totals.parts().get(ManifestPart.FLOWS).orElseThrow().decidedUntil();
        Stream.of(false, true)
            .map(daily -> new Carrier(summary.epoch(), until, daily, totals.estimator()))
            .filter(carrier -> summary.has(carrier.partition(0)))
            .forEach(carriers::add);
      }
    }
    return new FlowSlot(
        List.copyOf(carriers),
        everywhere,
        everywhere.isIncomplete() ? List.of() : List.copyOf(uneven.values()),
        doubt);
  }

  int heapBytes() {
    return HEAP_BYTES
        + Stream.concat(uneven.stream(), doubt.stream())
            .map(totals -> new EpochSummary(0, List.of(), totals))
            .mapToInt(kept -> BYTES_PER_EPOCH + BYTES_PER_PATCH * kept.listed())
            .sum();
  }

  private static List<Trouble> troubles(Completeness stated) {
    List<List<Completeness.Patch>> lists =
        List.of(List.of(stated.whole()), stated.districts(), stated.squares(), stated.tiles());
    List<Trouble> troubles = new ArrayList<>();
    for (int list = 0; list < lists.size(); list++) {
      for (Completeness.Patch patch : lists.get(list)) {
        boolean lapsed =
            Completeness.tooManyLapsed((double) patch.lapsed(), (double) patch.present());
        if (patch.state() != Completeness.State.COMPLETE
            || lapsed
            || patch.doubt().phones() > 0
            || patch.loss() > Completeness.MOST_MISSING) {
          troubles.add(new Trouble(list, patch.id(), patch.state(), lapsed, patch.doubt()));
        }
      }
    }
    return troubles;
  }

  private static EpochTotals worse(EpochTotals one, EpochTotals other) {
    return Comparators.max(
        one,
        other,
        Comparator.comparingLong(totals -> totals.completeness().orElseThrow().whole().missing()));
  }
}
