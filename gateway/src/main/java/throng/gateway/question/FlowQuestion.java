package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import throng.index.zones.TimeZones;
import throng.model.flows.FlowLevel;

/**
 * The body of {@code /v1/flows} or {@code /v1/dwell}.
 *
 * @param origins none if it asks about dwell times
 * @param destinations or the places of a question about dwell times
 */
public record FlowQuestion(
    List<String> origins, List<String> destinations, FlowLevel level, Terms terms) {
  public static final String ALL = "*";
  public static final String LEVEL = "level";

  private static final List<String> TERMS =
      List.of("from", "to", "step", "unit", "time_zone", "max_staleness");

  public static FlowQuestion ofTrips(TimeZones zones, byte[] body) {
    Fields fields = Fields.read(body, termsWith("origins", "destinations", LEVEL), zones);
    return of(fields, names(fields, "origins"), names(fields, "destinations"));
  }

  public static FlowQuestion ofVisits(TimeZones zones, byte[] body) {
    Fields fields = Fields.read(body, termsWith("places"), zones);
    return of(fields, List.of(), names(fields, "places"));
  }

  /** The body of {@code /v1/zones}, which asks for the ends that some time has. */
  public static FlowQuestion ofZones(TimeZones zones, byte[] body) {
    Fields fields = Fields.read(body, List.of(LEVEL, "time", "time_zone"), zones);
    Terms at = Terms.of(new When(fields.start("time"), null, 0), Events.read(fields));
    return new FlowQuestion(List.of(ALL), List.of(ALL), level(fields), at);
  }

  public boolean isOfVisits() {
    return origins.isEmpty();
  }

  public static String word(FlowLevel level) {
    return Ascii.toLowerCase(level.name());
  }

  private static FlowQuestion of(Fields fields, List<String> origins, List<String> destinations) {
    FlowLevel level = level(fields);
    Terms terms = Terms.ofMap(fields, "from");
    if (terms.stepMillis() % Duration.ofHours(level.isDaily() ? 24 : 1).toMillis() != 0) {
      throw Problem.invalid(
          Step.FIELD,
          level.isDaily()
              ? "must be whole days, since zones are counted by the day; level 'group' has hours"
              : "must be whole hours, since these are counted by the hour");
    }
    return new FlowQuestion(origins, destinations, level, terms);
  }

  private static List<String> termsWith(String... others) {
    return ImmutableList.<String>builder().add(others).addAll(TERMS).build();
  }

  private static FlowLevel level(Fields fields) {
    String typed = fields.text(LEVEL);
    if (typed == null) {
      return FlowLevel.GROUP;
    }
    return Arrays.stream(FlowLevel.values())
        .filter(level -> Ascii.equalsIgnoreCase(level.name(), typed.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                Problem.invalid(
                    LEVEL, "must be zone, group or region, not " + Fields.quote(typed)));
  }

  private static List<String> names(Fields fields, String field) {
    JsonNode given = fields.get(field);
    if (given == null) {
      return List.of(ALL);
    }
    List<JsonNode> each = given.isArray() ? ImmutableList.copyOf(given) : List.of(given);
    if (each.isEmpty() || each.size() > Limits.MAX_BATCH_PLACES) {
      throw Problem.invalid(
          field, "must have from 1 to %d ids, or \"*\" for all".formatted(Limits.MAX_BATCH_PLACES));
    }
    if (!each.stream().allMatch(name -> name.isTextual() || name.isIntegralNumber())) {
      throw Problem.invalid(
          field, "must be ids or names, which /v1/zones lists; a drawn area has no flows");
    }
    return each.stream().map(JsonNode::asText).toList();
  }
}
