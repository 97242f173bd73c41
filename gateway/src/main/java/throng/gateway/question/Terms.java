package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a {@link Question} but its ground, and so what the items of a {@link Batch} share.
 *
 * @param stepMillis the length of each point of the series, or 0 for no series
 * @param localDays whether the step is in days of the zone, which are not all equally long
 * @param forecast whether an open window gets an estimate beside its exact numbers
 * @param zone the question's {@code time_zone}
 * @param usual whether the usual level is wanted
 * @param people whether each point has its step's visitors
 * @param estimate whether the exact numbers have estimates beside them
 * @param columns whether JSON has the series as a list for each field
 */
public record Terms(
    When when,
    long stepMillis,
    boolean localDays,
    boolean forecast,
    Events events,
    @Nullable ZoneId zone,
    boolean usual,
    boolean people,
    boolean estimate,
    boolean columns) {
  private static final List<String> FIELDS =
      List.of(
          "from",
          "to",
          "step",
          "forecast",
          "events",
          "time_zone",
          "usual",
          "people",
          "estimate",
          "columns",
          "max_staleness");

  /** The fields of a body that has these terms and some others. */
  static List<String> fieldsWith(String... others) {
    return ImmutableList.<String>builder().add(others).addAll(FIELDS).build();
  }

  static Terms read(Fields fields) {
    When when = fields.when("from");
    long stepMillis = fields.millis("step");
    JsonNode step = fields.get("step");
    boolean estimate = fields.get("estimate") == null || fields.flag("estimate");
    for (String estimated : List.of("forecast", "usual")) {
      if (!estimate && fields.flag(estimated)) {
        throw Problem.invalid(estimated, "is an estimate, so it can't go with \"estimate\": false");
      }
    }
    if (stepMillis == 0 && fields.flag("columns")) {
      throw Problem.invalid("step", "is needed for 'columns', which hold the series");
    }
    return new Terms(
        when,
        stepMillis,
        fields.zone() != null
            && step != null
            && Ascii.toLowerCase(step.asText().strip()).endsWith("d"),
        fields.get("forecast") == null ? estimate && stepMillis > 0 : fields.flag("forecast"),
        Events.read(fields),
        fields.zone(),
        fields.flag("usual"),
        fields.flag("people"),
        estimate,
        fields.flag("columns"));
  }

  /** For the totals of a window, with no series. */
  public static Terms of(When when, Events events) {
    return new Terms(when, 0, false, true, events, null, false, false, true, false);
  }

  /** The same with a series. */
  public Terms inSteps(long millis) {
    return new Terms(when, millis, false, forecast, events, zone, usual, people, estimate, columns);
  }

  /** The zone that the answer's times are written in. */
  public ZoneId answerZone() {
    return zone == null ? ZoneOffset.UTC : zone;
  }
}
