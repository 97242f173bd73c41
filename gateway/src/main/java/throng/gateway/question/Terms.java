package throng.gateway.question;

import com.google.common.collect.ImmutableList;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a {@link Question} but its ground, and so what the items of a {@link Batch} share.
 *
 * @param forecast whether an open window gets an estimate beside its exact numbers
 * @param zone the question's {@code time_zone} or, if it needs one, the cluster's
 * @param usual whether the usual level is wanted
 * @param people whether each point has its step's visitors
 * @param estimate whether the exact numbers have estimates beside them
 * @param columns whether JSON has the series as a list for each field
 */
public record Terms(
    When when,
    Step step,
    Additions additions,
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
          "unit",
          "arrivals",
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
    Step step = Step.read(fields);
    Additions additions = Additions.read(fields, step);
    boolean estimate = fields.get("estimate") == null || fields.flag("estimate");
    for (String estimated : List.of("forecast", "usual", "arrivals")) {
      if (!estimate && fields.flag(estimated)) {
        throw Problem.invalid(estimated, "is an estimate, so it can't go with \"estimate\": false");
      }
    }
    if (!estimate && additions.inPeople()) {
      throw Problem.invalid(
          Unit.FIELD, "only estimates can be in people, so it can't go with \"estimate\": false");
    }
    if (step.millis() == 0 && fields.flag("columns")) {
      throw Problem.invalid("step", "is needed for 'columns', which hold the series");
    }
    return new Terms(
        when,
        step,
        additions,
        fields.get("forecast") == null ? estimate && step.millis() > 0 : fields.flag("forecast"),
        Events.read(fields),
        fields.zone(),
        fields.flag("usual"),
        fields.flag("people"),
        estimate,
        fields.flag("columns"));
  }

  /** Those of a heat map, whose time may start in another field. */
  static Terms ofMap(Fields fields, String start) {
    When when = fields.when(start);
    Step step = Step.read(fields);
    Unit unit = Unit.read(fields);
    Additions additions =
        new Additions(unit == null && step.millis() > 0 ? Unit.PHONES : unit, false, false);
    return new Terms(
        when, step, additions, true, Events.read(fields), fields.zone(), false, false, true, false);
  }

  /** For the totals of one cell of a heat map, which is scaled as a whole. */
  public Terms ofCell() {
    return of(
        when, events, additions.any() ? new Additions(Unit.PHONES, false, false) : Additions.NONE);
  }

  /** For the totals of a window, with no series. */
  public static Terms of(When when, Events events) {
    return of(when, events, Additions.NONE);
  }

  private static Terms of(When when, Events events, Additions additions) {
    return new Terms(when, Step.NONE, additions, true, events, null, false, false, true, false);
  }

  /** For the totals of any window, with these events and in this unit. */
  public Terms totals() {
    return of(when, events, new Additions(additions.unit(), false, false));
  }

  /** The length of each point of the series, or 0 for no series. */
  public long stepMillis() {
    return step.millis();
  }

  /** The same with a series. */
  public Terms inSteps(long millis) {
    return new Terms(
        when,
        new Step(millis, null),
        additions,
        forecast,
        events,
        zone,
        usual,
        people,
        estimate,
        columns);
  }

  /** The zone that the answer's times are written in. */
  public ZoneId answerZone() {
    return zone == null ? ZoneOffset.UTC : zone;
  }
}
