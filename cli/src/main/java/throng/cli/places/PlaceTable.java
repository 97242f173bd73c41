package throng.cli.places;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import throng.model.Json;

/** Reads a CSV of points, such as a GTFS {@code stops.txt}, as GeoJSON Features. */
final class PlaceTable {
  private static final List<String> LATITUDES = List.of("stop_lat", "lat", "latitude", "y");
  private static final List<String> LONGITUDES =
      List.of("stop_lon", "lon", "lng", "long", "longitude", "x");
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_LINES = 20;

  private final Map<String, JsonNode> features = new LinkedHashMap<>();
  private final Map<String, JsonNode> stations = new LinkedHashMap<>();
  private final Consumer<String> faults;
  private List<String> header = List.of();
  private int partsOfStations;

  /** {@code faults} is told of each row that can't be read. */
  PlaceTable(byte[] bytes, Consumer<String> faults) {
    this.faults = faults;
    String text = text(bytes);
    var parser =
        CsvReader.builder()
            .fieldSeparator(separator(text))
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

  /**
   * By where each stands, such as {@code line 3}. Stations come first, so that the bus stops around
   * one don't crowd it out.
   */
  Map<String, JsonNode> features() {
    Map<String, JsonNode> all = new LinkedHashMap<>(stations);
    all.putAll(features);
    return all;
  }

  /** The platforms and entrances that were left out, since their station stands for them. */
  int partsOfStations() {
    return partsOfStations;
  }

  private void take(CsvRecord row) {
    List<String> fields = row.getFields().stream().map(String::strip).toList();
    String line = "line " + row.getStartingLineNumber();
    if (isHeader(fields)) {
      header = fields.stream().map(PlaceTable::column).toList();
    } else if (!header.isEmpty() && !String.join("", fields).isEmpty()) {
      if (fields.stream().anyMatch(field -> field.lines().count() > 1 || field.endsWith("\n"))) {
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

  private void add(String line, List<String> fields) {
    ObjectNode feature = Json.MAPPER.createObjectNode().put("type", "Feature");
    ObjectNode properties = feature.putObject("properties");
    for (int i = 0; i < header.size(); i++) {
      properties.put(header.get(i), i < fields.size() ? fields.get(i) : "");
    }
    if (!properties.path("parent_station").asText().isEmpty()) {
      partsOfStations++;
      return;
    }
    var position = feature.putObject("geometry").put("type", "Point").putArray("coordinates");
    boolean decimalComma = false;
    for (List<String> names : List.of(LONGITUDES, LATITUDES)) {
      String column = names.stream().filter(header::contains).findFirst().orElseThrow();
      Double degrees =
          Doubles.tryParse(properties.path(column).asText().replace(',', '.').replace('−', '-'));
      if (degrees == null) {
        faults.accept("%s: %s must be a number of degrees".formatted(line, column));
        return;
      }
      position.add(degrees);
      decimalComma |= properties.path(column).asText().contains(",");
    }
    String radius = properties.path("radius").asText();
    if (decimalComma && radius.matches(".*\\.\\d{3}")) {
      faults.accept(
          "%s: radius may have a thousands separator; write it without one".formatted(line));
      return;
    } else if (decimalComma && radius.contains(",")) {
      properties.put("radius", radius.replace(',', '.'));
    }
    (properties.path("location_type").asText().equals("1") ? stations : features)
        .put(line, feature);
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
        "it is not GeoJSON, a GTFS feed, or CSV with the columns name, lat and lon");
  }

  private static String column(String name) {
    return Ascii.toLowerCase(name.strip()).replaceFirst("^stop (id|name|lat|lon)$", "stop_$1");
  }

  private static boolean isHeader(List<String> fields) {
    List<String> names = fields.stream().map(PlaceTable::column).toList();
    return names.stream().anyMatch(LATITUDES::contains)
        && names.stream().anyMatch(LONGITUDES::contains);
  }
}
