package throng.cli.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.text.NumberFormat;
import java.util.Collection;
import java.util.Locale;

/** The sentence that a person is paged with. */
final class NoticeText {
  private static final int MAX_NAMES = 10;

  private NoticeText() {}

  static String crowd(String name, JsonNode answer) {
    JsonNode alert = answer.path("alert");
    boolean there = alert.at("/present/state").asText().equals("above");
    JsonNode level = alert.path(there ? "present" : "forecast");
    if (level.at("/estimate/value").asDouble() <= alert.path("above").asDouble()) {
      return "%s was %s its limit of %s within the hour, and has not cleared%s."
          .formatted(name, there ? "over" : "expected to pass", limit(answer), figure(level));
    }
    return "%s is %s its limit of %s%s%s."
        .formatted(
            name,
            there ? "over" : "expected to pass",
            limit(answer),
            figure(level),
            there || !level.hasNonNull("time") ? "" : " at " + level.get("time").asText());
  }

  static String gone(String name, PlaceNews place) {
    if (place.hasEnded()) {
      return "The alert for " + name + " has ended, since it is no longer watched.";
    }
    if (place.hasTooFewToCount()) {
      return "The alert for " + name + " has ended: too few are there to be counted.";
    }
    return "All clear: %s is under its limit of %s%s."
        .formatted(name, limit(place.answer()), figure(place.alert().path("present")));
  }

  static String goneMeanwhile(String name) {
    return "The alert for %s ended while nothing was watching: it cleared, or left the watch."
        .formatted(name);
  }

  static String incomplete(Collection<String> names) {
    return "Counts may lack phones, so a crowd may go unseen at: " + list(names);
  }

  static String excluded(Collection<String> names) {
    return "Some ground is excluded or not served, so a crowd may go unseen at: " + list(names);
  }

  static String ended(Collection<String> names) {
    return "Retired, or redrawn outside the key's area, and so no longer watched: " + list(names);
  }

  private static String list(Collection<String> names) {
    return String.join(", ", Iterables.limit(names, MAX_NAMES))
        + (names.size() > MAX_NAMES ? ", and " + (names.size() - MAX_NAMES) + " more." : ".");
  }

  private static String limit(JsonNode answer) {
    return number(answer.at("/alert/above")) + " " + answer.path("unit").asText("phones");
  }

  private static String figure(JsonNode level) {
    JsonNode value = level.at("/estimate/value");
    return value.isNumber() ? ", with about " + number(value) : "";
  }

  private static String number(JsonNode value) {
    return NumberFormat.getInstance(Locale.ROOT).format(value.decimalValue());
  }
}
