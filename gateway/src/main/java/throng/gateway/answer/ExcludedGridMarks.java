package throng.gateway.answer;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.gateway.read.ExcludedShares;
import throng.index.geometry.Rectangle;
import throng.index.prediction.Raster;
import throng.model.Grid;

/**
 * As {@link ExcludedMarks}, for a heat map, its cells and its regions. Cells that the key may not
 * see lose their numbers too, and don't say whether they are excluded.
 */
public final class ExcludedGridMarks {
  private final Grid grid;
  private final Raster raster;
  private final Window window;
  private final GridQuestion question;
  private final ExcludedShares.View view;

  /** A region may reach far out of the view. */
  private final ExcludedShares.View everywhere;

  public ExcludedGridMarks(GridQuestion question, Window window, ExcludedShares shares) {
    this.window = window;
    this.question = question;
    grid = question.frame().grid();
    raster = question.raster();
    view = shares.in(question.frame(), raster.served());
    everywhere = shares.in(question.frame(), question.frame().extent());
  }

  public GridAnswer addTo(GridAnswer answer) {
    BigDecimal share =
        question.hidden().isEmpty() ? shareOf(view, raster.served()) : shareOfShown();
    GridAnswer.Cells cells = answer.cells();
    List<RegionList.Region> regions = answer.regions();
    return new GridAnswer(
        answer.time(),
        answer.period(),
        answer.closed(),
        answer.asOf(),
        answer.predicted(),
        answer.complete(),
        answer.coverage(),
        answer.blur(),
        answer.cell(),
        answer.longitudes(),
        answer.latitudes(),
        cells == null || (share == null && question.hidden().isEmpty())
            ? cells
            : mark(cells, share != null),
        answer.forecast(),
        regions == null ? null : Lists.transform(regions, this::mark),
        share);
  }

  private GridAnswer.Cells mark(GridAnswer.Cells cells, boolean anyExcluded) {
    List<List<@Nullable BigDecimal>> shares = GridAnswer.rows(raster, this::shareOfCell);
    GridEstimate estimate = cells.estimate();
    return new GridAnswer.Cells(
        blank(cells.count(), shares),
        blank(cells.min(), shares),
        blank(cells.max(), shares),
        blank(cells.withheldAtMost(), shares),
        estimate == null
            ? null
            : new GridEstimate(
                blank(estimate.value(), shares),
                blank(estimate.low(), shares),
                blank(estimate.high(), shares)),
        anyExcluded ? shares : null);
  }

  /** Whether a cell, by its place in the rows, is excluded throughout. */
  public boolean isAll(int cell) {
    return ExcludedMarks.isAll(shareOfCell(cell % raster.columns(), cell / raster.columns()));
  }

  private @Nullable BigDecimal shareOfShown() {
    int columns = raster.columns();
    double epochs =
        question
            .shown()
            .mapToDouble(at -> view.of(cell(at % columns, at / columns)).epochsIn(window))
            .average()
            .orElseThrow();
    return ExcludedShares.stated(epochs, window);
  }

  private BigDecimal shareOfCell(int column, int row) {
    return Objects.requireNonNullElse(
        isHidden(column, row) ? null : shareOf(view, cell(column, row)), BigDecimal.ZERO);
  }

  private boolean isHidden(int column, int row) {
    return question.hidden().contains(row * raster.columns() + column);
  }

  private Rectangle cell(int column, int row) {
    return box(
        raster.longitude(column),
        raster.latitude(row),
        raster.longitude(column + 1),
        raster.latitude(row + 1));
  }

  private <T> List<List<@Nullable T>> blank(
      List<List<@Nullable T>> numbers, List<List<@Nullable BigDecimal>> shares) {
    return GridAnswer.rows(
        raster,
        (column, row) ->
            isHidden(column, row) || ExcludedMarks.isAll(shares.get(row).get(column))
                ? null
                : numbers.get(row).get(column));
  }

  private RegionList.Region mark(RegionList.Region region) {
    Rectangle box =
        box(
            region.west().doubleValue(),
            region.south().doubleValue(),
            region.east().doubleValue(),
            region.north().doubleValue());
    return region.withExcluded(shareOf(everywhere, box));
  }

  private Rectangle box(double west, double south, double east, double north) {
    return new Rectangle(grid.x(west), grid.y(south), grid.x(east), grid.y(north));
  }

  private @Nullable BigDecimal shareOf(ExcludedShares.View within, Rectangle box) {
    return ExcludedShares.stated(within.of(box).epochsIn(window), window);
  }
}
