package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.scale.Factor;
import throng.gateway.scale.PhoneShares.Share;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.ManifestPart;

/**
 * A heat map of one epoch or of a period, field for field as partners get it.
 *
 * @param longitudes the edges of the columns, from the west
 * @param latitudes the edges of the rows, from the south
 * @param cells null if the epoch is a gap
 */
public record GridAnswer(
    Instant time,
    @JsonUnwrapped @Nullable Period period,
    boolean closed,
    @JsonProperty("as_of") @JsonInclude(Include.NON_NULL) @Nullable Instant asOf,
    boolean predicted,
    @Nullable Boolean complete,
    @Nullable Double coverage,
    @JsonInclude(Include.NON_NULL) @Nullable Integer blur,
    long cell,
    List<BigDecimal> longitudes,
    List<BigDecimal> latitudes,
    @Nullable Cells cells,
    @JsonInclude(Include.NON_NULL) @Nullable Outlook forecast,
    @JsonInclude(Include.NON_NULL) @Nullable List<RegionList.Region> regions,
    @JsonInclude(Include.NON_NULL) @Nullable BigDecimal excluded) {

  /**
   * What the cells are the means of, and the least shares of its epochs that had data, and were
   * complete, in any. The last is there as {@link Extras} are.
   */
  public record Period(
      Instant from,
      Instant to,
      @JsonProperty("data_share") BigDecimal dataShare,
      @JsonProperty("complete_share") @JsonInclude(Include.NON_NULL)
          @Nullable BigDecimal completeShare) {}

  /** Each number of a count, by row and then column. */
  public record Cells(
      List<List<@Nullable BigDecimal>> count,
      List<List<@Nullable BigDecimal>> min,
      List<List<@Nullable BigDecimal>> max,
      @JsonProperty("withheld_at_most") List<List<@Nullable Long>> withheldAtMost,
      @JsonInclude(Include.NON_NULL) @Nullable GridEstimate estimate,
      @JsonInclude(Include.NON_NULL) @Nullable List<List<@Nullable BigDecimal>> excluded) {}

  /**
   * What a predicted epoch's estimates rest on.
   *
   * @param earlierDays how many days or events had data
   */
  public record Outlook(@JsonProperty("earlier_days") int earlierDays) {}

  GridAnswer with(GridEstimate estimate) {
    Cells old = requireNonNull(cells);
    return new GridAnswer(
        time,
        period,
        closed,
        asOf,
        predicted,
        complete,
        coverage,
        blur,
        cell,
        longitudes,
        latitudes,
        new Cells(old.count, old.min, old.max, old.withheldAtMost, estimate, old.excluded),
        forecast,
        regions,
        excluded);
  }

  /** A cell's phones in this map, which is of so many epochs. */
  public Share share(int column, int row, Factor factor, long epochs) {
    if (cells == null) {
      return Share.of(factor, 0, null);
    }
    return Estimate.share(
        factor,
        (double) epochs * (period == null ? 1 : period.dataShare.doubleValue()),
        cells.estimate == null ? null : cells.estimate.at(column, row),
        cells.count.get(row).get(column),
        cells.max.get(row).get(column));
  }

  /** The answer for an epoch that is a gap. */
  public static GridAnswer ofGap(GridQuestion question, Window window) {
    return of(
        question,
        window,
        null,
        Coverage.unstated(Double.NaN),
        null,
        null,
        null,
        question.regions() ? List.of() : null);
  }

  /** Takes sums that have all their partitions. */
  public static GridAnswer of(Window window, GridSums sums, GridPast past) {
    sums.addRest();
    Coverage coverage = coverage(sums.question(), sums.source());
    return of(
        sums.question(),
        window,
        null,
        coverage,
        blur(sums),
        cells(sums, coverage, past),
        window.closed() ? null : new Outlook(past.precedents().all().size()),
        sums.regions());
  }

  static GridAnswer of(
      GridQuestion question,
      Window window,
      @Nullable Period period,
      Coverage coverage,
      @Nullable Integer blur,
      @Nullable Cells cells,
      @Nullable Outlook forecast,
      @Nullable List<RegionList.Region> regions) {
    ReferenceFrame frame = question.frame();
    Raster raster = question.raster();
    long epoch = window.first();
    return new GridAnswer(
        frame.epochs().start(epoch),
        period,
        window.closed(),
        window.closed() ? null : frame.epochs().start(window.newest()),
        !window.closed(),
        coverage.complete(),
        coverage.knownShare(),
        blur,
        question.cell(),
        edges(raster.columns(), raster::longitude),
        edges(raster.rows(), raster::latitude),
        cells,
        forecast,
        regions,
        null);
  }

  private static @Nullable Integer blur(GridSums sums) {
    EpochTotals totals = sums.source().summary().totals();
    // Measuring the view is slow, and most epochs don't need it.
    return totals.parts().get(ManifestPart.POSITION_DOUBT).isEmpty()
        ? null
        : Grounds.of(Grounds.Basis.RELEASED, sums.source().frame().k(), totals)
            .doubting(sums.question().view().doubtIn(totals))
            .blur();
  }

  /** That of the whole view. */
  private static Coverage coverage(GridQuestion question, EpochSnapshot snapshot) {
    return snapshot.summary().districts() == 0
        ? snapshot.summary().totals().overall()
        : question.view().coverageIn(snapshot.summary().totals());
  }

  private static List<BigDecimal> edges(int cells, IntToDoubleFunction edge) {
    return IntStream.rangeClosed(0, cells).mapToDouble(edge).mapToObj(Decimals::degrees).toList();
  }

  private static Cells cells(GridSums sums, Coverage coverage, GridPast past) {
    HeatMap map = sums.at(sums.epoch());
    Raster raster = map.raster();

    return new Cells(
        rows(raster, (column, row) -> Decimals.of(map.count(column, row))),
        rows(raster, (column, row) -> BigDecimal.valueOf(map.min(column, row))),
        rows(raster, (column, row) -> BigDecimal.valueOf(map.max(column, row))),
        rows(raster, map::withheldAtMost),
        GridEstimate.of(sums, coverage, past),
        null);
  }

  /** One number of each cell. */
  interface CellValue<T> {
    @Nullable T at(int column, int row);
  }

  static <T> List<List<@Nullable T>> rows(Raster raster, CellValue<T> value) {
    List<List<@Nullable T>> rows = new ArrayList<>();
    for (int row = 0; row < raster.rows(); row++) {
      List<@Nullable T> cells = new ArrayList<>(raster.columns());
      for (int column = 0; column < raster.columns(); column++) {
        cells.add(value.at(column, row));
      }
      rows.add(cells);
    }
    return rows;
  }
}
