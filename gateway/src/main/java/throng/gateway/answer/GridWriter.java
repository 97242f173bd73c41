package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Terms;
import throng.gateway.question.Unit;
import throng.net.http.Response;

/** Writes a heat map as JSON, or as a row of CSV or a GeoJSON Feature for each cell and step. */
public record GridWriter(AnswerFormat format, Terms terms) {
  record Feature(String type, Map<String, @Nullable Object> properties, Square geometry) {}

  record Square(String type, List<List<List<BigDecimal>>> coordinates) {}

  record FeatureCollection(String type, Iterator<Feature> features) {}

  private record Cell(GridInUnit map, int row, int column) {
    GridAnswer grid() {
      return map.grid();
    }

    /** West, south, east and north. */
    List<BigDecimal> bounds() {
      return List.of(
          grid().longitudes().get(column),
          grid().latitudes().get(row),
          grid().longitudes().get(column + 1),
          grid().latitudes().get(row + 1));
    }

    List<BigDecimal> corner(int east, int north) {
      return List.of(grid().longitudes().get(column + east), grid().latitudes().get(row + north));
    }

    <T> @Nullable T in(List<List<@Nullable T>> rows) {
      return rows.get(row).get(column);
    }
  }

  public Response response(GridQuestion question, GridInUnit map) {
    return format == AnswerFormat.JSON
        ? format.response(AnswerJson.write(map, terms.answerZone()))
        : table(question, List.of(map));
  }

  /** The cells of some maps, one after another, as CSV or GeoJSON. */
  public Response table(GridQuestion question, List<GridInUnit> maps) {
    int columns = question.raster().columns();
    int[] shown = question.shown().toArray();
    Stream<Cell> cells =
        IntStream.range(0, maps.size() * shown.length)
            .mapToObj(
                at -> {
                  int cell = shown[at % shown.length];
                  return new Cell(maps.get(at / shown.length), cell / columns, cell % columns);
                });
    return format.response(
        format == AnswerFormat.CSV
            ? Csv.write(Stream.concat(Stream.of(header(maps.get(0))), cells.map(this::row)))
            : AnswerJson.write(
                new FeatureCollection("FeatureCollection", cells.map(this::feature).iterator())));
  }

  private List<@Nullable Object> header(GridInUnit map) {
    List<@Nullable Object> names = new ArrayList<>(List.of("west", "south", "east", "north"));
    names.addAll(properties(new Cell(map, 0, 0)).keySet());
    return names;
  }

  private List<@Nullable Object> row(Cell cell) {
    List<@Nullable Object> row = new ArrayList<>(cell.bounds());
    row.addAll(properties(cell).values());
    return row;
  }

  private Feature feature(Cell cell) {
    List<List<BigDecimal>> ring =
        List.of(
            cell.corner(0, 0),
            cell.corner(1, 0),
            cell.corner(1, 1),
            cell.corner(0, 1),
            cell.corner(0, 0));
    return new Feature("Feature", properties(cell), new Square("Polygon", List.of(ring)));
  }

  private Map<String, @Nullable Object> properties(Cell cell) {
    GridAnswer grid = cell.grid();
    GridAnswer.Cells numbers = grid.cells();
    FlatFigure figure = figure(cell, numbers);
    Map<String, @Nullable Object> properties = new LinkedHashMap<>();
    properties.put("time", TimeWriter.text(grid.time(), terms.answerZone()));
    properties.put("estimate", figure.estimate());
    properties.put("low", figure.low());
    properties.put("high", figure.high());
    properties.put("count", figure.count());
    properties.put("min", figure.min());
    properties.put("max", figure.max());
    properties.put("withheld_at_most", numbers == null ? null : cell.in(numbers.withheldAtMost()));
    properties.put("predicted", grid.predicted());
    properties.put("complete", grid.complete());
    properties.put("coverage", grid.coverage());
    properties.put(
        "data_share",
        grid.period() == null
            ? BigDecimal.valueOf(numbers == null ? 0 : 1)
            : grid.period().dataShare());
    List<List<@Nullable BigDecimal>> excluded = numbers == null ? null : numbers.excluded();
    properties.put("excluded", excluded == null ? null : FlatFigure.released(cell.in(excluded)));
    // A table's columns depend on the question alone.
    if (terms.additions().any() || format != AnswerFormat.CSV) {
      addExtras(cell, properties);
    }
    return properties;
  }

  private void addExtras(Cell cell, Map<String, @Nullable Object> properties) {
    Unit unit = cell.map.unit();
    if (unit == null) {
      return;
    }
    GridAnswer.Period period = cell.grid().period();
    if (terms.stepMillis() > 0) {
      properties.put("to", TimeWriter.text(requireNonNull(period).to(), terms.answerZone()));
    }
    properties.put(
        "complete_share",
        period == null
            ? BigDecimal.valueOf(Boolean.TRUE.equals(cell.grid().complete()) ? 1 : 0)
            : period.completeShare());
    properties.put("unit", unit.word());
    if (terms.additions().any()) {
      int at = cell.row * (cell.grid().longitudes().size() - 1) + cell.column;
      properties.put("scale", unit == Unit.PEOPLE ? cell.map.factors().get(at).stated() : null);
    }
  }

  private static FlatFigure figure(Cell cell, GridAnswer.@Nullable Cells numbers) {
    if (numbers == null) {
      return new FlatFigure(null, null, null, null, null, null);
    }
    GridEstimate estimate = numbers.estimate();
    return new FlatFigure(
        estimate == null ? null : cell.in(estimate.value()),
        estimate == null ? null : cell.in(estimate.low()),
        estimate == null ? null : cell.in(estimate.high()),
        cell.in(numbers.count()),
        cell.in(numbers.min()),
        cell.in(numbers.max()));
  }
}
