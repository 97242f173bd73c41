package throng.gateway.answer;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.GridQuestion;
import throng.net.http.Response;

/** Writes a heat map as JSON, or as a row of CSV or a GeoJSON Feature for each cell. */
public record GridWriter(AnswerFormat format, ZoneId zone) {
  record Feature(String type, Map<String, @Nullable Object> properties, Square geometry) {}

  record Square(String type, List<List<List<BigDecimal>>> coordinates) {}

  record FeatureCollection(String type, Iterator<Feature> features) {}

  private record Cell(GridAnswer grid, int row, int column) {
    /** West, south, east and north. */
    List<BigDecimal> bounds() {
      return List.of(
          grid.longitudes().get(column),
          grid.latitudes().get(row),
          grid.longitudes().get(column + 1),
          grid.latitudes().get(row + 1));
    }

    List<BigDecimal> corner(int east, int north) {
      return List.of(grid.longitudes().get(column + east), grid.latitudes().get(row + north));
    }

    <T> @Nullable T in(List<List<@Nullable T>> rows) {
      return rows.get(row).get(column);
    }
  }

  public Response response(GridQuestion question, GridAnswer grid) {
    int columns = grid.longitudes().size() - 1;
    Stream<Cell> cells =
        question.shown().mapToObj(at -> new Cell(grid, at / columns, at % columns));
    return format.response(
        switch (format) {
          case CSV -> Csv.write(Stream.concat(Stream.of(header(grid)), cells.map(this::row)));
          case GEOJSON ->
              AnswerJson.write(
                  new FeatureCollection("FeatureCollection", cells.map(this::feature).iterator()));
          case JSON, EVENTS -> AnswerJson.write(grid, zone);
        });
  }

  private List<@Nullable Object> header(GridAnswer grid) {
    List<@Nullable Object> names = new ArrayList<>(List.of("west", "south", "east", "north"));
    names.addAll(properties(new Cell(grid, 0, 0)).keySet());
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
    GridAnswer grid = cell.grid;
    GridAnswer.Cells numbers = grid.cells();
    FlatFigure figure = figure(cell, numbers);
    Map<String, @Nullable Object> properties = new LinkedHashMap<>();
    properties.put("time", TimeWriter.text(grid.time(), zone));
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
    return properties;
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
