package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.index.zones.TimeZones;

/**
 * A question that is asked again in each epoch.
 *
 * @param single whether it was asked as of {@code /v1/count}, and so is the batch's only item
 * @param above the threshold, if only its crossings are wanted
 * @param aboveById the items that have a threshold of their own
 * @param debounce null if every change is sent at once
 */
public record Watch(
    Batch batch,
    boolean single,
    @Nullable BigDecimal above,
    Map<String, BigDecimal> aboveById,
    @Nullable Debounce debounce) {
  public static final String BY_ID = "above_by_id";
  private static final List<String> GROUNDS = List.of("place", "area", "places", "areas");
  private static final List<String> FIELDS =
      Terms.fieldsWith("place", "area", "places", "areas", "above", BY_ID, "clear", "for", "hold");

  /** Reads the body of {@code POST /v1/watch}, in the newest frame. */
  public static Watch read(ReferenceFrame frame, TimeZones zones, byte[] body) {
    Fields fields = Fields.read(body, FIELDS, zones);
    List<String> given = GROUNDS.stream().filter(field -> fields.get(field) != null).toList();
    if (given.size() != 1) {
      throw Problem.invalid(
          Iterables.getLast(given, "place"),
          "give exactly one of 'place', 'area', 'places' and 'areas'");
    }
    JsonNode above = fields.get("above");
    Map<String, BigDecimal> byId = byId(fields.get(BY_ID));
    if (above == null && !byId.isEmpty()) {
      throw Problem.invalid(
          "above", "is needed beside '" + BY_ID + "', for those that it leaves out");
    }
    boolean single = given.contains("place") || given.contains("area");
    BigDecimal threshold = above == null ? null : threshold("above", above);
    return new Watch(
        single ? single(frame, fields, given.get(0)) : Batch.read(frame, fields),
        single,
        threshold,
        byId,
        Debounce.read(fields, threshold));
  }

  private static Batch single(ReferenceFrame frame, Fields fields, String field) {
    Terms terms = Terms.read(fields);
    Batch.Item item =
        new Batch.Item(field, "", null, () -> Question.where(frame, fields), field.equals("area"));
    return new Batch(List.of(item), terms);
  }

  private static Map<String, BigDecimal> byId(@Nullable JsonNode json) {
    if (json == null) {
      return Map.of();
    }
    if (!json.isObject()) {
      throw Problem.invalid(BY_ID, "must be an object, such as {\"Quay Station\": 3000}");
    }
    Map<String, BigDecimal> all = new LinkedHashMap<>();
    json.properties()
        .forEach(
            each ->
                all.put(
                    each.getKey(),
                    threshold(BY_ID + "." + Fields.shorten(each.getKey()), each.getValue())));
    return all;
  }

  static BigDecimal threshold(String field, JsonNode value) {
    if (!value.isNumber() || !Double.isFinite(value.doubleValue()) || value.doubleValue() < 0) {
      throw Problem.invalid(field, "must be a number, 0 or more");
    }
    return value.decimalValue();
  }
}
