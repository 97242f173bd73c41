package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import throng.index.forecast.Event;
import throng.model.Epochs;

/** A question's {@code events}, before it is known which epoch is the newest. */
public record Events(List<Times> all) {
  private static final String FIELD = "events";
  private static final List<String> FIELDS = List.of("start", "end");

  /** One event. */
  public record Times(Moment start, Moment end) {}

  static Events of(List<Event> events) {
    return new Events(
        events.stream()
            .map(
                each ->
                    new Times(
                        Moment.at(each.start().toEpochMilli()),
                        Moment.at(each.end().toEpochMilli())))
            .toList());
  }

  static Events read(Fields fields) {
    JsonNode list = fields.get(FIELD);
    if (list == null) {
      return new Events(List.of());
    }
    if (!list.isArray()) {
      throw Problem.invalid(FIELD, "must be a list, such as [{\"start\": TIME, \"end\": TIME}]");
    }
    if (list.size() > Limits.MAX_EVENTS) {
      throw Problem.invalid(
          FIELD,
          "has %d, and the limit is %d; leave out the oldest"
              .formatted(list.size(), Limits.MAX_EVENTS));
    }
    List<Times> all = new ArrayList<>();
    for (JsonNode json : list) {
      Fields event = fields.inside(json, path(all.size()), FIELDS);
      all.add(new Times(event.neededTime("start"), event.neededTime("end")));
    }
    return new Events(all);
  }

  /** Throws a {@link Problem} if one ends before it starts. */
  public List<Event> at(Epochs epochs, long newest) {
    List<Event> events = new ArrayList<>();
    for (Times times : all) {
      Instant start = Instant.ofEpochMilli(times.start.unixMillis(epochs.endMillis(newest)));
      Instant end = Instant.ofEpochMilli(times.end.unixMillis(epochs.endMillis(newest)));
      if (end.isBefore(start)) {
        throw Problem.invalid(
            path(events.size()) + ".end", "%s is before 'start' (%s)".formatted(end, start));
      }
      events.add(new Event(start, end));
    }
    return events;
  }

  private static String path(int index) {
    return FIELD + "[" + index + "]";
  }
}
