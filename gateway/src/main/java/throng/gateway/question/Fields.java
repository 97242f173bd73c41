package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.index.zones.TimeZones;
import throng.model.Durations;
import throng.model.JsonInput;
import throng.model.Times;

/** The fields of a request's JSON body. A null field is absent; a bad one is a {@link Problem}. */
public final class Fields {
  /** An area of the most vertices has a fifth of these, which leaves plenty for properties. */
  private static final int MAX_TOKENS = 250_000;

  private static final JsonInput INPUT = JsonInput.upTo(MAX_TOKENS).allowingNaN();

  private static final String TIME_ZONE = "time_zone";

  private static final List<String> WINDOW = List.of("from", "time", "to");

  private static final int MAX_QUOTED = 60;
  private static final long MAX_SECONDS = 1_000_000_000;

  private final JsonNode json;

  /** Starts the path of each field in a message. */
  private final String prefix;

  private final List<String> known;

  /** The body's {@code time_zone} or, if its window or step needs one, the cluster's. */
  private final @Nullable ZoneId zone;

  /** Null for a body whose times all need an offset. */
  private final @Nullable TimeZones zones;

  private Fields(
      JsonNode json,
      String prefix,
      List<String> known,
      @Nullable ZoneId zone,
      @Nullable TimeZones zones) {
    this.zones = zones;
    this.known = known;
    this.zone = zone;
    this.prefix = prefix;
    this.json = json;
  }

  /** Reads a JSON object that has no fields but the {@code known}. */
  public static Fields read(byte[] body, List<String> known) {
    return new Fields(object(body, known), "", known, null, null);
  }

  /** The same, for a body that may have a {@code time_zone}. */
  static Fields read(byte[] body, List<String> known, TimeZones zones) {
    JsonNode json = object(body, known);
    ZoneId zone =
        json.hasNonNull(TIME_ZONE) ? named(json.get(TIME_ZONE), zones) : ofCluster(json, zones);
    return new Fields(json, "", known, zone, zones);
  }

  private static JsonNode object(byte[] body, List<String> known) {
    JsonNode json;
    try {
      json = INPUT.read(body);
    } catch (JsonInput.Malformed e) {
      throw Problem.invalid("body", String.valueOf(e.getMessage()));
    }
    if (!json.isObject()) {
      throw Problem.invalid("body", "must be a JSON object");
    }
    requireKnown(json, "", known);
    return json;
  }

  /** The zone that the cluster had at the window's start, so that a closed answer never changes. */
  private static @Nullable ZoneId ofCluster(JsonNode json, TimeZones zones) {
    List<String> times = Lists.transform(WINDOW, field -> json.path(field).asText());
    if (times.stream().noneMatch(Times::isLocal) && !Step.isWeeksOrMonths(json.path(Step.FIELD))) {
      return null;
    }
    for (String time : times) {
      try {
        return zones.ownAt(zone -> Times.parseLocal(time, zone));
      } catch (DateTimeException e) {
        // It is absent or relative, or it is refused when its field is read.
      }
    }
    return zones.own();
  }

  private static ZoneId named(JsonNode name, TimeZones zones) {
    return zones
        .named(name.asText().strip())
        .orElseThrow(
            () ->
                Problem.invalid(
                    TIME_ZONE,
                    quote(name.asText()) + " is not an IANA time zone such as Europe/Rome"));
  }

  @Nullable ZoneId zone() {
    return zone;
  }

  /** GeoJSON lets a Feature have members of its own, but one of the body's is a misplaced brace. */
  void requireNoneInside(String field) {
    for (String other : known) {
      if (json.path(field).has(other) && !other.equals(field)) {
        throw Problem.invalid(field + "." + other, "belongs beside '" + field + "', not inside it");
      }
    }
  }

  /** The same for an object at some path within the body. */
  Fields inside(JsonNode inner, String path, List<String> itsFields) {
    if (!inner.isObject()) {
      throw Problem.invalid(path, "must be an object with " + String.join(" and ", itsFields));
    }
    requireKnown(inner, path + ".", itsFields);
    return new Fields(inner, path + ".", itsFields, zone, zones);
  }

  /** Refuses any member of an object but the {@code known}. {@code prefix} starts its path. */
  public static void requireKnown(JsonNode object, String prefix, List<String> known) {
    object
        .fieldNames()
        .forEachRemaining(
            name -> {
              if (!known.contains(name)) {
                throw Problem.invalid(
                    prefix + shorten(name),
                    known.isEmpty()
                        ? "no such field; this route takes none"
                        : "no such field; the fields are " + String.join(", ", known));
              }
            });
  }

  /** A partner's text, cut to a length that suits a message. */
  public static String quote(String text) {
    return "'" + shorten(text) + "'";
  }

  static String shorten(String text) {
    return Ascii.truncate(text, MAX_QUOTED, "...");
  }

  public @Nullable JsonNode get(String field) {
    return json.hasNonNull(field) ? json.get(field) : null;
  }

  public @Nullable String text(String field) {
    JsonNode value = get(field);
    if (value != null && !value.isTextual()) {
      throw Problem.invalid(prefix + field, "must be a string");
    }
    return value == null ? null : value.textValue();
  }

  public boolean flag(String field) {
    JsonNode value = get(field);
    if (value != null && !value.isBoolean()) {
      throw Problem.invalid(prefix + field, "must be true or false");
    }
    return value != null && value.booleanValue();
  }

  /** A positive length of time, as {@code "10s"} or a number of seconds; 0 if it is absent. */
  public long millis(String field) {
    long millis = millisOrZero(field);
    if (millis == 0 && get(field) != null) {
      throw Problem.invalid(prefix + field, "must be longer than zero");
    }
    return millis;
  }

  /** The same, where no time at all has a meaning. */
  long millisOrZero(String field) {
    JsonNode value = get(field);
    if (value == null) {
      return 0;
    }
    if (!value.isTextual() && !(value.isNumber() && value.doubleValue() <= MAX_SECONDS)) {
      throw Problem.invalid(prefix + field, "must be a length of time such as \"10s\" or \"5m\"");
    }
    long millis =
        value.isNumber() ? Math.round(value.doubleValue() * 1000) : length(field, value.asText());
    if (millis < 0) {
      throw Problem.invalid(prefix + field, "must be longer than zero");
    }
    return millis;
  }

  /**
   * The time that a question is about, from some field to {@code to}. A date is the start of its
   * day, so one that is all of the window would count a single epoch where a day was meant.
   */
  When when(String start) {
    When when = new When(start(start), end("to"), millis("max_staleness"));
    if (when.from() != null && (when.to() == null || when.to().equals(when.from()))) {
      for (String field : List.of("to", start)) {
        String text = text(field);
        if (text != null && Times.isDate(text)) {
          throw Problem.invalid(
              field,
              "a date is the start of its day; for that whole day, give 'from' %s and 'to' %s"
                  .formatted(text, LocalDate.parse(text).plusDays(1)));
        }
      }
    }
    return when;
  }

  /** A time, rounded down to a millisecond. */
  public @Nullable Moment start(String field) {
    return moment(field, 0);
  }

  /** The same, of a field that must be there. */
  Moment neededTime(String field) {
    Moment moment = start(field);
    if (moment == null) {
      throw Problem.invalid(prefix + field, "is needed");
    }
    return moment;
  }

  /** A time, rounded up to a millisecond. */
  public @Nullable Moment end(String field) {
    return moment(field, ChronoUnit.MILLIS.getDuration().toNanos() - 1);
  }

  private @Nullable Moment moment(String field, long roundingNanos) {
    String text = text(field);
    if (text == null) {
      return null;
    }
    try {
      return Times.fromNow(shorten(text))
          .map(distance -> Moment.fromNow(distance.toMillis()))
          .orElseGet(() -> Moment.at(instant(field).plusNanos(roundingNanos).toEpochMilli()));
    } catch (IllegalArgumentException e) {
      throw Problem.invalid(prefix + field, String.valueOf(e.getMessage()));
    }
  }

  /** A time that must be there, and be neither {@code now} nor relative to it. */
  public Instant instant(String field) {
    String text = text(field);
    if (text == null) {
      throw Problem.invalid(prefix + field, "is needed");
    }
    try {
      ZoneId in = zone == null && zones != null && Times.isLocal(text) ? zones.own() : zone;
      return in == null ? Times.parse(text) : Times.parseLocal(text, in);
    } catch (DateTimeException e) {
      throw Problem.invalid(prefix + field, quote(text) + " " + e.getMessage());
    }
  }

  private long length(String field, String text) {
    try {
      return Durations.parse(shorten(text)).toMillis();
    } catch (IllegalArgumentException e) {
      String others = field.equals(Step.FIELD) ? ", or weeks or months such as 1w or 1mo" : "";
      throw Problem.invalid(prefix + field, e.getMessage() + others);
    }
  }
}
