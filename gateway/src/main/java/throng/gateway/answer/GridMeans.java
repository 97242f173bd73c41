package throng.gateway.answer;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.index.prediction.Raster;
import throng.model.Coverage;
import throng.model.Epochs;

/** The heat map of a period, from the answer to a count of each cell. */
public final class GridMeans {
  /** What is kept of one cell's answer. */
  public record Cell(
      Answer.Mean mean,
      @Nullable Long withheldAtMost,
      Coverage coverage,
      @Nullable Integer blur,
      BigDecimal dataShare,
      @Nullable BigDecimal completeShare,
      int earlierDays) {
    public static Cell of(Answer answer) {
      return new Cell(
          answer.mean(),
          answer.withheldAtMost(),
          new Coverage(answer.complete(), requireNonNullElse(answer.coverage(), Double.NaN)),
          answer.blur(),
          answer.dataShare(),
          answer.extras() == null ? null : answer.extras().completeShare(),
          answer.forecast() == null ? 0 : answer.forecast().earlierDays());
    }
  }

  private static final Cell HIDDEN =
      new Cell(
          new Answer.Mean(null, null, null, null),
          null,
          Coverage.unstated(Double.NaN),
          null,
          BigDecimal.ZERO,
          null,
          0);

  private GridMeans() {}

  /**
   * Takes the cells that are shown, by row and then column. The map's caveats are those of its
   * worst.
   */
  public static GridAnswer of(GridQuestion question, Window window, List<Cell> cells) {
    Epochs epochs = question.frame().epochs();
    BigDecimal dataShare = Collections.min(Lists.transform(cells, Cell::dataShare));
    int earlierDays = Collections.min(Lists.transform(cells, Cell::earlierDays));
    return GridAnswer.of(
        question,
        window,
        new GridAnswer.Period(
            epochs.start(window.first()),
            epochs.start(window.end()),
            dataShare,
            completeShare(cells)),
        cells.stream().map(Cell::coverage).reduce(Coverage::and).orElseThrow(),
        cells.stream().map(Cell::blur).filter(Objects::nonNull).max(Integer::compare).orElse(null),
        cells.stream().allMatch(cell -> cell.dataShare.signum() == 0)
            ? null
            : numbers(withHidden(question, cells), question.raster()),
        window.closed() ? null : new GridAnswer.Outlook(earlierDays),
        null);
  }

  private static @Nullable BigDecimal completeShare(List<Cell> cells) {
    return cells.stream().allMatch(cell -> cell.completeShare == null)
        ? null
        : Collections.min(
            Lists.transform(
                cells, cell -> requireNonNullElse(cell.completeShare, BigDecimal.ZERO)));
  }

  private static List<Cell> withHidden(GridQuestion question, List<Cell> shown) {
    Iterator<Cell> next = shown.iterator();
    return IntStream.range(0, question.cells())
        .mapToObj(cell -> question.hidden().contains(cell) ? HIDDEN : next.next())
        .toList();
  }

  private static GridAnswer.Cells numbers(List<Cell> cells, Raster raster) {
    List<Estimate> estimates =
        Lists.transform(cells, cell -> requireNonNullElse(cell.mean.estimate(), Estimate.UNKNOWN));
    List<List<Cell>> rows = Lists.partition(cells, raster.columns());
    return new GridAnswer.Cells(
        GridAnswer.rows(raster, (column, row) -> rows.get(row).get(column).mean.count()),
        GridAnswer.rows(raster, (column, row) -> rows.get(row).get(column).mean.min()),
        GridAnswer.rows(raster, (column, row) -> rows.get(row).get(column).mean.max()),
        GridAnswer.rows(raster, (column, row) -> rows.get(row).get(column).withheldAtMost),
        cells.stream().allMatch(cell -> cell.mean.estimate() == null)
            ? null
            : GridEstimate.of(estimates, raster),
        null);
  }
}
