package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.Coverage;

/**
 * A heat map of one epoch, field for field as partners get it.
 *
 * @param longitudes the edges of the columns, from the west
 * @param latitudes the edges of the rows, from the south
 * @param cells null if the epoch is a gap
 */
public record GridAnswer(
    Instant time,
    boolean closed,
    @JsonProperty("as_of") @JsonInclude(Include.NON_NULL) @Nullable Instant asOf,
    boolean predicted,
    @Nullable Boolean complete,
    @Nullable Double coverage,
    long cell,
    List<BigDecimal> longitudes,
    List<BigDecimal> latitudes,
    @Nullable Cells cells,
    @JsonInclude(Include.NON_NULL) @Nullable Outlook forecast,
    @JsonInclude(Include.NON_NULL) @Nullable List<RegionList.Region> regions) {

  /** Each number of a count, by row and then column. */
  public record Cells(
      List<List<BigDecimal>> count,
      List<List<Integer>> min,
      List<List<Integer>> max,
      @JsonProperty("withheld_at_most") List<List<Long>> withheldAtMost,
      @JsonInclude(Include.NON_NULL) @Nullable GridEstimate estimate) {}

  /**
   * What a predicted epoch's estimates rest on.
   *
   * @param earlierDays how many days or events had data; null if storage did not give the past
   */
  public record Outlook(@JsonProperty("earlier_days") @Nullable Integer earlierDays) {}

  /** The answer for an epoch that is a gap. */
  public static GridAnswer ofGap(GridQuestion question, Window window) {
    return of(
        question,
        window,
        Coverage.unstated(Double.NaN),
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
        coverage,
        cells(sums, coverage, past),
        window.closed() ? null : new Outlook(past.whole() ? past.precedents().all().size() : null),
        sums.regions());
  }

  private static GridAnswer of(
      GridQuestion question,
      Window window,
      Coverage coverage,
      @Nullable Cells cells,
      @Nullable Outlook forecast,
      @Nullable List<RegionList.Region> regions) {
    ReferenceFrame frame = question.frame();
    Raster raster = question.raster();
    long epoch = window.first();
    return new GridAnswer(
        frame.epochs().start(epoch),
        window.closed(),
        window.closed() ? null : frame.epochs().start(window.newest()),
        !window.closed(),
        coverage.complete(),
        coverage.knownShare(),
        question.cell(),
        edges(raster.columns(), raster::longitude),
        edges(raster.rows(), raster::latitude),
        cells,
        forecast,
        regions);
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
        rows(raster, map::min),
        rows(raster, map::max),
        rows(raster, map::withheldAtMost),
        GridEstimate.of(sums, coverage, past));
  }

  private static <T> List<List<T>> rows(Raster raster, BiFunction<Integer, Integer, T> value) {
    return IntStream.range(0, raster.rows())
        .mapToObj(
            row ->
                IntStream.range(0, raster.columns())
                    .mapToObj(column -> value.apply(column, row))
                    .toList())
        .toList();
  }
}
