package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.counts.RestShare;
import throng.index.counts.Total;
import throng.index.estimate.EntryTerms;
import throng.index.places.PlaceErrors;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceSum;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.protocol.EpochSummary;

/**
 * All that an answer needs of some stored epochs of one hour, which lie in one of its points. It
 * never changes once it is made, so answers on any thread may share it.
 */
public final class EpochSums {
  private static final int HEAP_BYTES = 720;
  private static final int BYTES_PER_GAP = 90;

  /** What visits are worked out from, for epochs that are counted by cells. */
  record Cells(Total first, Total last, EntryTerms entries) {}

  private final PartialSum sum = new PartialSum();
  private final List<Range<Long>> gaps = new ArrayList<>();
  private long first;
  private long end;
  private Approximation atFirst = Approximation.NOBODY;
  private @Nullable Cells cells;

  private EpochSums() {}

  /** An area's sums, one for each point that has any of the epochs. */
  public static List<EpochSums> ofCells(SpanCounts stored, LongUnaryOperator pointEnd) {
    Counts counts = stored.counts().get();
    List<EpochSummary> present = stored.present();
    List<EpochSums> all = new ArrayList<>();
    for (int from = 0; from < present.size(); ) {
      long until = pointEnd.applyAsLong(present.get(from).epoch());
      int to = from;
      while (to < present.size() && present.get(to).epoch() < until) {
        to++;
      }
      all.add(ofCells(stored.area(), counts, present.subList(from, to)));
      from = to;
    }
    return all;
  }

  private static EpochSums ofCells(Area area, Counts counts, List<EpochSummary> present) {
    EpochSums sums = new EpochSums();
    EntryTerms entries = new EntryTerms(present.size());
    Total first = Total.ZERO;
    Total total = Total.ZERO;
    for (EpochSummary summary : present) {
      long epoch = summary.epoch();
      RestShare rest = area.rest(summary.totals(), counts, epoch);
      total = counts.total(epoch).plus(rest.total());
      first = sums.sum.isEmpty() ? total : first;
      EpochEstimate estimate = CellEstimator.estimate(area, counts, summary, total);
      sums.add(epoch, total, estimate, area.coverageIn(summary.totals()), rest.withheldAtMost());
      entries.add(area, counts, epoch, summary.totals(), estimate.present().value());
    }
    sums.cells = new Cells(first, total, entries);
    return sums;
  }

  /**
   * A named place's sums, from its own counts.
   *
   * @param outline in the frame of the epochs
   * @param epochs in order; there is at least one, and it has a count in each
   * @param totals by their index
   */
  public static List<EpochSums> ofPlace(
      Area outline,
      PlaceHours hours,
      long[] epochs,
      IntFunction<EpochTotals> totals,
      LongUnaryOperator pointEnd) {
    PlaceErrors errors = PlaceEstimator.answers(outline, hours).errors();
    EpochTotals stated = totals.apply(0);
    PlaceEstimator estimator = new PlaceEstimator(outline, errors, outline.frame().k(), stated);
    Coverage coverage = outline.coverageIn(stated);
    List<EpochSums> all = new ArrayList<>();
    for (int i = 0; i < epochs.length; ) {
      EpochSums sums = new EpochSums();
      for (long until = pointEnd.applyAsLong(epochs[i]);
          i < epochs.length && epochs[i] < until;
          i++) {
        PlaceSample sample = requireNonNull(hours.at(epochs[i]));
        if (!Equivalence.identity().equivalent(totals.apply(i), stated)) {
          stated = totals.apply(i);
          estimator = new PlaceEstimator(outline, errors, outline.frame().k(), stated);
          coverage = outline.coverageIn(stated);
        }
        EpochEstimate estimate = estimator.estimate(sample);
        PresenceSum own = requireNonNull(estimate.own());
        sums.add(
            epochs[i],
            Total.atLeast(sample.entry().present(), own.most()),
            estimate,
            coverage,
            own.isBlank() ? own.most() : 0);
      }
      all.add(sums);
    }
    return all;
  }

  public int heapBytes() {
    return HEAP_BYTES
        + BYTES_PER_GAP * gaps.size()
        + (cells == null ? 0 : cells.entries.heapBytes());
  }

  PartialSum sum() {
    return sum;
  }

  long first() {
    return first;
  }

  long end() {
    return end;
  }

  /** Those between its first epoch and its last. */
  List<Range<Long>> gaps() {
    return gaps;
  }

  /** The estimate of its first epoch. */
  Approximation atFirst() {
    return atFirst;
  }

  @Nullable Cells cells() {
    return cells;
  }

  private void add(
      long epoch, Total total, EpochEstimate estimate, Coverage coverage, long withheld) {
    if (sum.isEmpty()) {
      first = epoch;
      atFirst = estimate.present();
    } else if (epoch > end) {
      gaps.add(Range.closedOpen(end, epoch));
    }
    end = epoch + 1;
    sum.add(epoch, total, estimate, coverage, withheld);
  }
}
