package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.index.area.GeoJson;
import throng.index.geometry.ReferenceFrame;
import throng.index.zones.TimeZones;

/**
 * One question about many places or areas.
 *
 * @param listed null for {@code "*"}, which is every place
 */
public record Batch(@Nullable List<Item> listed, Terms terms) {
  private static final List<String> FIELDS = Terms.fieldsWith("places", "areas", "flat");

  /**
   * One place or area.
   *
   * @param path where it stands in the body
   * @param where reads an area anew each time, since one that has been counted holds much memory
   * @param drawn whether that is so, and so too slow for the loop
   */
  public record Item(
      String path, String id, @Nullable String name, Supplier<Where> where, boolean drawn) {
    public static Item named(String path, String place) {
      return new Item(path, place, null, () -> new Where.Named(place), false);
    }
  }

  /** Reads the body of {@code POST /v1/counts}, in the newest frame. */
  public static Batch read(ReferenceFrame frame, TimeZones zones, byte[] body) {
    return read(frame, Fields.read(body, FIELDS, zones));
  }

  static Batch read(ReferenceFrame frame, Fields fields) {
    Terms terms = Terms.read(fields);
    JsonNode places = fields.get("places");
    JsonNode areas = fields.get("areas");
    if (places != null && areas != null) {
      throw Problem.invalid("areas", "give 'places' or 'areas', not both");
    }
    if (places != null) {
      return new Batch(places(places), terms);
    }
    if (areas == null) {
      throw Problem.invalid(
          "places", "give 'places' (names, or \"*\") or 'areas' (a FeatureCollection)");
    }
    fields.requireNoneInside("areas");
    return areas(frame, areas, terms);
  }

  /** The names in a row of CSV, in which one that has a comma goes in double quotes. */
  public static List<String> names(String row) {
    try (CsvReader<CsvRecord> csv =
        CsvReader.builder().trimWhitespacesAroundQuotes(true).ofCsvRecord(row)) {
      return csv.stream().flatMap(line -> line.getFields().stream()).map(String::strip).toList();
    } catch (CsvParseException | IOException e) {
      throw new IllegalArgumentException("put a name that has a comma in double quotes", e);
    }
  }

  /** A generated client's field has one type, so a list of just the star is taken too. */
  private static @Nullable List<Item> places(JsonNode places) {
    if ((places.size() == 1 ? places.path(0) : places).asText().equals("*")) {
      return null;
    }
    if (!places.isArray()) {
      throw Problem.invalid("places", "must be a list of names or ids, or \"*\" for all");
    }
    requireFew("places", places.size(), Limits.MAX_BATCH_PLACES);
    StringBuilder ids = new StringBuilder();
    int[] starts = new int[places.size() + 1];
    for (int at = 0; at < places.size(); at++) {
      JsonNode place = places.get(at);
      if (!place.isTextual() && !place.isIntegralNumber()) {
        throw Problem.invalid(ListedPlaces.path(at), "must be a place's name or id");
      }
      starts[at + 1] = ids.append(place.asText()).length();
    }
    return new ListedPlaces(ids.toString(), starts);
  }

  /**
   * Takes little more than its text, since a watch keeps it between events. It makes an item anew
   * each time, so work on them starts with a copy.
   */
  private static final class ListedPlaces extends AbstractList<Item> implements RandomAccess {
    private final String ids;
    private final int[] starts;

    ListedPlaces(String ids, int[] starts) {
      this.ids = ids;
      this.starts = starts;
    }

    static String path(int at) {
      return "places[" + at + "]";
    }

    @Override
    public Item get(int at) {
      return Item.named(path(at), ids.substring(starts[at], starts[at + 1]));
    }

    @Override
    public int size() {
      return starts.length - 1;
    }
  }

  private static Batch areas(ReferenceFrame frame, JsonNode areas, Terms terms) {
    List<JsonNode> features = GeoJson.features(areas, "areas");
    requireFew("areas.features", features.size(), Limits.MAX_BATCH_ITEMS);
    List<Item> items = new ArrayList<>();
    int vertices = 0;
    for (JsonNode feature : features) {
      String path = "areas.features[" + items.size() + "]";
      vertices += Area.readAnyLength(frame, feature, path).keptVertices();
      if (vertices > Limits.MAX_BATCH_VERTICES) {
        throw Problem.invalid(
            "areas",
            "have over %d vertices together; simplify them, or ask for fewer at a time"
                .formatted(Limits.MAX_BATCH_VERTICES));
      }
      Optional<String> name = property(feature, "name");
      String id =
          label(feature.path("id"))
              .or(() -> property(feature, "id"))
              .or(() -> name)
              .orElse(Integer.toString(items.size()));
      if (Math.max(id.length(), name.orElse("").length()) > Limits.MAX_LABEL_LENGTH) {
        throw Problem.invalid(
            path, "has an id or name of over " + Limits.MAX_LABEL_LENGTH + " characters");
      }
      items.add(
          new Item(
              path,
              id,
              name.orElse(null),
              () -> new Where.Drawn(Area.readAnyLength(frame, feature, path)),
              true));
    }
    return new Batch(items, terms);
  }

  /** A shapefile's properties are in capitals. */
  private static Optional<String> property(JsonNode feature, String name) {
    JsonNode properties = feature.path("properties");
    return label(properties.path(name))
        .or(
            () ->
                properties.properties().stream()
                    .filter(each -> Ascii.equalsIgnoreCase(each.getKey(), name))
                    .flatMap(each -> label(each.getValue()).stream())
                    .findFirst());
  }

  private static Optional<String> label(JsonNode value) {
    return Optional.of(value)
        .filter(json -> json.isTextual() || json.isNumber())
        .map(JsonNode::asText)
        .filter(text -> !text.isBlank());
  }

  /** Refuses more items than a batch may have. */
  private static void requireFew(String field, int items, int most) {
    requireFew(field, items, most, "");
  }

  /** The same for a limit that holds only in some case. */
  public static void requireFew(String field, int items, int most, String when) {
    if (items > most) {
      throw Problem.invalid(
          field,
          "there are %d, and the limit is %d%s; list fewer at a time".formatted(items, most, when));
    }
  }
}
