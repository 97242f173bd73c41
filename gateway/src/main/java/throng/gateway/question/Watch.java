package throng.gateway.question;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    Batch batch = single ? single(frame, fields, given.get(0)) : Batch.read(frame, fields);
    Watch watch = new Watch(batch, single, threshold, byId, Debounce.read(fields, threshold));
    return threshold != null && given.contains("areas") ? watch.withDistinctIds() : watch;
  }

  /** An event names only the areas that changed, so no two may have one id. */
  private Watch withDistinctIds() {
    List<Batch.Item> given = requireNonNull(batch.listed());
    Set<String> taken = given.stream().map(Batch.Item::id).collect(toSet());
    Multiset<String> seen = HashMultiset.create();
    Map<String, BigDecimal> thresholds = new LinkedHashMap<>(aboveById);
    List<Batch.Item> items = new ArrayList<>();
    for (Batch.Item item : given) {
      String id;
      int number;
      do {
        number = seen.add(item.id(), 1) + 1;
        id = number == 1 ? item.id() : item.id() + " (" + number + ")";
      } while (number > 1 && taken.contains(id));
      thresholds.computeIfAbsent(id, renamed -> aboveById.get(item.id()));
      items.add(new Batch.Item(item.path(), id, item.name(), item.where(), item.drawn()));
    }
    return new Watch(new Batch(items, batch.terms()), single, above, thresholds, debounce);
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
