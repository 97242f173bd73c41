package throng.gateway.question;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import throng.model.Json;
import throng.model.JsonInput;
import throng.net.http.Request;

/**
 * A question in an address, for programs that can only fetch one. It becomes the body that a POST
 * would have, so both are read, cached and audited alike.
 */
public final class Address {
  private static final String FORMAT = "format";

  /** Clients add it, with the time, to get past caches. */
  private static final String IGNORED = "_";

  private static final JsonInput JSON = JsonInput.upTo(10_000);
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Splitter COMMAS = Splitter.on(',').trimResults();

  /** A plus that was not escaped arrives as a space, at the start or before an offset. */
  private static final Pattern LOST_PLUS =
      Pattern.compile("(?<=^|^now|\\d:\\d\\d|\\.\\d{1,9}) (?=\\d[\\w:]*$)");

  private enum Kind {
    TEXT,
    TIME,
    FLAG,
    NUMBER,
    NUMBERS,
    CIRCLE,
    NAMES,
    JSON
  }

  private static final Map<String, Kind> KINDS =
      ImmutableListMultimap.<Kind, String>builder()
          .putAll(Kind.TEXT, "place", "level", "step", "unit", "time_zone", "max_staleness")
          .putAll(Kind.TIME, "from", "to", "time")
          .putAll(
              Kind.FLAG,
              "forecast",
              "usual",
              "people",
              "arrivals",
              "flat",
              "regions",
              "estimate",
              "columns")
          .put(Kind.NUMBER, "cell")
          .put(Kind.NUMBERS, "bbox")
          .put(Kind.CIRCLE, "circle")
          .putAll(Kind.NAMES, "places", "origins", "destinations")
          .putAll(Kind.JSON, "area", "areas", "events")
          .build()
          .entries()
          .stream()
          .collect(ImmutableMap.toImmutableMap(Map.Entry::getValue, Map.Entry::getKey));

  private Address() {}

  /** The same request, with its question as its body. Throws a {@link Problem}. */
  public static Request asBody(Request request) {
    ObjectNode body = NODES.objectNode();
    request.query().forEach((name, values) -> add(body, name, values));
    return new Request(
        request.method(),
        request.path(),
        Maps.filterKeys(request.query(), FORMAT::equals),
        request.headers(),
        Json.write(body),
        request.caller(),
        request.address(),
        request.memory(),
        request.early());
  }

  private static void add(ObjectNode body, String name, List<String> values) {
    if (name.equals(FORMAT) || name.equals(IGNORED)) {
      return;
    }
    Kind kind = KINDS.get(name);
    if (kind == null) {
      throw Problem.invalid(
          Fields.shorten(name),
          "no such parameter; the address takes a question's fields and 'format', and the API key goes in a header");
    }
    if (values.size() > 1 && kind != Kind.NAMES) {
      throw Problem.invalid(name, "is given more than once");
    }
    // A dashboard leaves a variable empty that is not set.
    if (values.size() == 1 && values.get(0).isEmpty()) {
      return;
    }
    JsonNode value =
        values.size() > 1 ? Json.MAPPER.valueToTree(values) : value(name, kind, values.get(0));
    if (body.replace(kind == Kind.CIRCLE ? "area" : name, value) != null) {
      throw Problem.invalid(name, "give 'area' or 'circle', not both");
    }
  }

  /** Text that is not of its kind stays text, for the field's reader to refuse. */
  private static JsonNode value(String name, Kind kind, String text) {
    return switch (kind) {
      case TEXT -> NODES.textNode(text);
      case TIME -> NODES.textNode(LOST_PLUS.matcher(text).replaceFirst("+"));
      case FLAG ->
          switch (Ascii.toLowerCase(text)) {
            case "true", "1" -> NODES.booleanNode(true);
            case "false", "0" -> NODES.booleanNode(false);
            default -> NODES.textNode(text);
          };
      case NUMBER -> number(text);
      case NUMBERS -> numbers(text);
      case CIRCLE -> circle(name, numbers(text));
      case NAMES -> names(name, text);
      case JSON -> json(name, text);
    };
  }

  private static JsonNode number(String text) {
    Double number = Doubles.tryParse(text);
    return number == null || !Double.isFinite(number)
        ? NODES.textNode(text)
        : NODES.numberNode(number);
  }

  private static ArrayNode numbers(String text) {
    return NODES.arrayNode().addAll(COMMAS.splitToStream(text).map(Address::number).toList());
  }

  private static JsonNode circle(String name, ArrayNode numbers) {
    if (numbers.size() != 3 || !Streams.stream(numbers).allMatch(JsonNode::isNumber)) {
      throw Problem.invalid(name, "must be three numbers: longitude,latitude,metres");
    }
    ObjectNode circle = NODES.objectNode().put("type", "Circle");
    circle.putArray("center").add(numbers.get(0)).add(numbers.get(1));
    return circle.set("radius", numbers.get(2));
  }

  private static JsonNode names(String name, String row) {
    try {
      return Json.MAPPER.valueToTree(Batch.names(row));
    } catch (IllegalArgumentException e) {
      throw Problem.invalid(name, String.valueOf(e.getMessage()));
    }
  }

  private static JsonNode json(String name, String text) {
    try {
      return JSON.read(text.getBytes(UTF_8));
    } catch (JsonInput.Malformed e) {
      throw Problem.invalid(name, "must be JSON, as in a body: " + e.getMessage());
    }
  }
}
