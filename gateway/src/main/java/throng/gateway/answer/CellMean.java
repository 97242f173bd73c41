package throng.gateway.answer;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Additions;
import throng.gateway.question.Window;
import throng.gateway.read.RulesRun;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.RestShare;
import throng.index.counts.Total;
import throng.index.estimate.AreaEstimator;
import throng.index.history.EpochSample;
import throng.index.history.SampledTile;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.protocol.EpochSummary;

/**
 * One cell of a heat map in some stored epochs. Its sums are those of a count of the cell, and add
 * up alike in any order.
 */
public final class CellMean {
  private final PartialSum sum = new PartialSum();

  /**
   * Some cells, which are in the frame of the epochs, each by the step of the map. Takes all the
   * tiles that they overlap.
   */
  public static List<Map<Integer, CellMean>> of(
      List<Area> cells, RulesRun run, Map<Integer, SampledTile> tiles, LongToIntFunction stepOf) {
    int[] steps =
        run.present().stream().mapToInt(each -> stepOf.applyAsInt(each.epoch())).toArray();
    int[] all = IntStream.range(0, run.present().size()).toArray();
    List<EpochSummary> numbered = new ArrayList<>();
    List<@Nullable AreaEstimator> estimators = new ArrayList<>();
    for (EpochSummary epoch : run.present()) {
      numbered.add(new EpochSummary(numbered.size(), epoch.partitions(), epoch.totals()));
      estimators.add(
          epoch.totals() instanceof EpochTotals.V2 totals
              ? CellEstimator.estimator(run.frame(), totals)
              : null);
    }
    List<Map<Integer, CellMean>> means = new ArrayList<>();
    for (Area cell : cells) {
      Counts counts =
          EpochSample.count(
              List.of(new EpochSample.Subset(new EpochSample(cell, all.length, tiles), all)));
      Map<Integer, CellMean> byStep = new HashMap<>();
      for (int at : all) {
        byStep
            .computeIfAbsent(steps[at], absent -> new CellMean())
            .add(cell, counts, numbered.get(at), estimators.get(at));
      }
      means.add(byStep);
    }
    return means;
  }

  private void add(
      Area cell, Counts counts, EpochSummary summary, @Nullable AreaEstimator estimator) {
    long epoch = summary.epoch();
    RestShare rest = cell.rest(summary.totals(), counts, epoch);
    Total total = counts.total(epoch).plus(rest.total());
    EpochEstimate estimate =
        estimator != null && summary.totals() instanceof EpochTotals.V2 totals
            ? CellEstimator.estimate(
                cell.frame(),
                totals,
                estimator,
                cell.evidence(counts, epoch),
                cell.figure(),
                total.min(),
                total.max(),
                cell.doubtIn(totals))
            : CellEstimator.estimate(cell, counts, summary, total);
    sum.add(epoch, total, estimate, cell.coverageIn(summary.totals()), rest.withheldAtMost());
  }

  /** One cell in all of its steps. */
  public static CellMean ofAll(List<CellMean> steps) {
    CellMean all = new CellMean();
    steps.forEach(all::add);
    return all;
  }

  /** Adds the same cell's other epochs. */
  public void add(CellMean more) {
    sum.add(more.sum);
  }

  /** Once all of a window's epochs have been added. Takes whether it was excluded throughout. */
  public GridMeans.Cell in(Window window, boolean excluded, Additions asked) {
    return new GridMeans.Cell(
        excluded
            ? new Answer.Mean(null, null, null, Estimate.UNKNOWN)
            : sum.mean(/* estimated= */ true),
        excluded ? null : sum.withheldAtMost(),
        new Coverage(sum.complete(window.length()), requireNonNullElse(sum.coverage(), Double.NaN)),
        excluded ? null : sum.estimates().blur(),
        sum.dataShare(window.length()),
        Extras.areStated(asked, sum) ? sum.completeShare(window.length()) : null,
        0);
  }
}
