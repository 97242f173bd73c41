package throng.cli.places;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import throng.cli.places.Stations.Stop;
import throng.model.Json;

/** Reads a CSV of points or outlines, such as a GTFS {@code stops.txt}, as GeoJSON Features. */
final class PlaceTable {
  private static final List<String> LATITUDES = List.of("stop_lat", "lat", "latitude", "y");
  private static final List<String> LONGITUDES =
      List.of("stop_lon", "lon", "lng", "long", "longitude", "x");
  private static final List<String> OUTLINES =
      List.of(
          "wkt",
          "geom",
          "the_geom",
          "geometry",
          "wkb_geometry",
          "shape",
          "geo shape",
          "geo_shape",
          "geojson");
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_LINES = 20;

  /** The columns that may bear on a place, beside its position and {@link #nameColumn}. */
  private static final Pattern READ =
      Pattern.compile(
          "stop_name|(stop_|@)?id|location_type|parent_station|units?|uom|(radius|min.*stay).*");

  private final List<Stop> stops = new ArrayList<>();
  private final Consumer<String> faults;
  private final String prefix;
  private final String nameColumn;
  private final char separator;
  private List<String> header = List.of();

  /**
   * Reads the rows.
   *
   * @param prefix goes before where each stands, such as {@code line 3}
   * @param faults is told of each row that can't be read
   */
  PlaceTable(byte[] bytes, String prefix, @Nullable String nameProperty, Consumer<String> faults) {
    nameColumn = nameProperty == null ? "name" : column(nameProperty);
    this.faults = faults;
    this.prefix = prefix;
    String text = text(bytes);
    separator = separator(text);
    var parser =
        CsvReader.builder()
            .fieldSeparator(separator)
            .trimWhitespacesAroundQuotes(true)
            .allowExtraFields(true)
            .allowMissingFields(true);
    try {
      parser.ofCsvRecord(text).forEach(this::take);
    } catch (CsvParseException e) {
      throw new IllegalArgumentException(
          "it is not CSV; look for a stray quote. " + e.getMessage(), e);
    }
  }

  List<Stop> stops() {
    return stops;
  }

  private void take(CsvRecord row) {
    List<String> fields = row.getFields().stream().map(String::strip).toList();
    String line = prefix + "line " + row.getStartingLineNumber();
    if (isHeader(fields) && (header.isEmpty() || startsAnotherTable(fields))) {
      header = fields.stream().map(PlaceTable::column).toList();
    } else if (!header.isEmpty() && !String.join("", fields).isEmpty()) {
      if (takesInRows(fields)) {
        throw new IllegalArgumentException(
            line
                + " opens a quote that takes in the lines below it; remove the stray quote, or that field's line breaks");
      }
      if (fields.stream().skip(header.size()).allMatch(String::isEmpty)) {
        add(line, fields);
      } else {
        faults.accept(
            "%s has %d fields, and the header %d".formatted(line, fields.size(), header.size()));
      }
    }
  }

  /** Joined files each have a header, but a stop's cells may say X and Y too. */
  private boolean startsAnotherTable(List<String> fields) {
    List<String> names = fields.stream().map(PlaceTable::column).toList();
    return header.containsAll(names)
        || (fields.stream().allMatch(cell -> number(cell) == null)
            && (names.contains(nameColumn) || names.contains("stop_name")));
  }

  /** An address may have several lines, but only one of a row's lines has a position. */
  private boolean takesInRows(List<String> fields) {
    return String.join(String.valueOf(separator), fields)
            .lines()
            .map(Splitter.on(separator).trimResults()::splitToList)
            .filter(cells -> cells.stream().filter(cell -> number(cell) != null).count() >= 2)
            .count()
        > 1;
  }

  private void add(String line, List<String> fields) {
    ObjectNode cells = Json.MAPPER.createObjectNode();
    for (int i = 0; i < header.size(); i++) {
      String column = header.get(i);
      String cell = i < fields.size() ? fields.get(i) : "";
      String earlier = cells.path(column).asText();
      if (earlier.isEmpty()) {
        cells.put(column, cell);
      } else if (!cell.isEmpty() && !cell.equals(earlier) && isRead(column)) {
        faults.accept(
            "%s: %s is given twice, with different values; rename one of its columns"
                .formatted(line, column));
        return;
      }
    }
    Double lon = number(cells.path(first(LONGITUDES, cells)).asText());
    Double lat = number(cells.path(first(LATITUDES, cells)).asText());
    stops.add(new Stop(line, cells, lon == null || lat == null ? null : new Coordinate(lon, lat)));
  }

  private boolean isRead(String column) {
    return column.equals(nameColumn)
        || LATITUDES.contains(column)
        || LONGITUDES.contains(column)
        || READ.matcher(column).matches();
  }

  /** Empty if the row has a fault. */
  Optional<JsonNode> feature(Stop stop) {
    String lon = first(LONGITUDES, stop.cells());
    String lat = first(LATITUDES, stop.cells());
    List<JsonNode> shapes = new ArrayList<>();
    List<String> unread = new ArrayList<>();
    for (Map.Entry<String, JsonNode> cell : stop.cells().properties()) {
      try {
        String text = cell.getValue().asText();
        Optional<JsonNode> shape = OutlineCell.read(text);
        shape.ifPresent(shapes::add);
        if (shape.isEmpty()
            && !isRead(cell.getKey())
            && OutlineCell.mayHoldExtent(cell.getKey(), text)) {
          unread.add(cell.getKey());
        }
      } catch (IllegalArgumentException e) {
        faults.accept(
            "%s: %s holds an outline, but %s"
                .formatted(stop.line(), cell.getKey(), e.getMessage()));
        return Optional.empty();
      }
    }
    List<JsonNode> outlines =
        shapes.stream()
            .filter(each -> !each.path("type").asText().equals("Point"))
            .distinct()
            .toList();
    if (outlines.isEmpty() && !unread.isEmpty()) {
      faults.accept(
          "%s: %s may hold an outline or a size, in a form that is not read; give it as WKT or as 'radius', or remove that column"
              .formatted(stop.line(), unread.get(0)));
      return Optional.empty();
    }
    Coordinate position = stop.position();
    if (position != null) {
      shapes.add(0, OutlineCell.point(position.x, position.y));
    }
    if (shapes.isEmpty()) {
      String lacking = number(stop.cell(lon)) == null ? lon : lat;
      faults.accept(
          stop.cells().has(lacking)
              ? "%s: %s must be a number of degrees".formatted(stop.line(), lacking)
              : stop.line() + " has no outline");
      return Optional.empty();
    }
    if (outlines.size() > 1) {
      faults.accept(stop.line() + " has several outlines; leave one column of them");
      return Optional.empty();
    }
    ObjectNode feature = Json.MAPPER.createObjectNode().put("type", "Feature");
    feature.set("geometry", (outlines.isEmpty() ? shapes : outlines).get(0));
    ObjectNode properties = feature.putObject("properties");
    boolean decimalComma = (stop.cell(lon) + stop.cell(lat)).contains(",");
    for (Map.Entry<String, JsonNode> cell : stop.cells().properties()) {
      String value = cell.getValue().asText();
      boolean convert = decimalComma && cell.getKey().matches("radius.*|min.*stay.*");
      if (convert && value.matches(".*\\.\\d{3}\\D*")) {
        faults.accept(
            "%s: %s may have a thousands separator; write it without one"
                .formatted(stop.line(), cell.getKey()));
        return Optional.empty();
      }
      properties.put(cell.getKey(), convert ? value.replace(',', '.') : value);
    }
    return Optional.of(feature);
  }

  private static String first(List<String> columns, JsonNode cells) {
    return columns.stream().filter(cells::has).findFirst().orElse(columns.get(0));
  }

  private static @Nullable Double number(String cell) {
    return Doubles.tryParse(cell.replace(',', '.').replace('−', '-'));
  }

  private static String text(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replace("\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("it is not UTF-8 text; save it as CSV in UTF-8", e);
    }
  }

  private static char separator(String text) {
    for (String line : text.lines().limit(MAX_TITLE_LINES).toList()) {
      for (char separator : SEPARATORS) {
        if (isHeader(
            List.of(line.replace("\"", "").split(Pattern.quote(String.valueOf(separator)), -1)))) {
          return separator;
        }
      }
    }
    throw new IllegalArgumentException(
        "it is not GeoJSON, a GTFS feed, or CSV with the columns name, lat and lon, or name and wkt");
  }

  private static String column(String name) {
    return Ascii.toLowerCase(name.strip())
        .replaceFirst("^stop[- .]?(id|name|lat|lon)$", "stop_$1")
        .replaceFirst("^(parent|location)[- .]?(station|type)$", "$1_$2");
  }

  private static boolean isHeader(List<String> fields) {
    List<String> names = fields.stream().map(PlaceTable::column).toList();
    return (names.stream().anyMatch(LATITUDES::contains)
            && names.stream().anyMatch(LONGITUDES::contains))
        || (names.size() > 1 && names.stream().anyMatch(OUTLINES::contains));
  }
}
