package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Flows or dwell times, for a person to read. */
final class FlowText {
  private static final String CLOSING =
      "An hour closes about 21 minutes after its end, and a day with its last hour.";

  private FlowText() {}

  static String of(JsonNode answer, boolean stepped) {
    boolean trips = answer.has("level");
    String legs = trips ? "trips" : "visits";
    String from = answer.path("from").asText();
    String until = answer.path("closed_until").asText();
    if (until.equals(from)) {
      return "Nothing from %s on has closed yet. %s".formatted(from, CLOSING);
    }
    JsonNode gaps = answer.path("gaps");
    if (gaps.at("/0/from").asText().equals(from) && gaps.at("/0/to").asText().equals(until)) {
      return "No data from %s to %s. %s".formatted(from, until, CLOSING);
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s, in %s, that ended from %s to %s"
            .formatted(trips ? "Trips" : "Visits", answer.path("unit").asText(), from, until));
    if (!answer.path("rows").isEmpty()) {
      lines.add(table(answer.path("rows"), legs, trips, stepped).toString());
    }
    if (answer.path("withheld_at_most").asLong() > 0) {
      lines.add(
          "A %s with no row had too few %s to release: at most %d%s, in phones."
              .formatted(
                  trips ? "pair" : "place",
                  legs,
                  answer.path("withheld_at_most").asLong(),
                  stepped ? " in a step" : ""));
    }
    for (JsonNode gap : gaps) {
      lines.add(
          "No data from %s to %s.".formatted(gap.path("from").asText(), gap.path("to").asText()));
    }
    if (isIncomplete(answer)) {
      lines.add("Not complete: some phones were not followed, then or in the hours before.");
    }
    if (!answer.path("closed").asBoolean()) {
      lines.add("The time after %s has yet to close.".formatted(until));
    }
    return String.join("\n", lines);
  }

  private static Table table(JsonNode rows, String legs, boolean trips, boolean stepped) {
    Table table =
        new Table(
            stepped ? "TIME" : "",
            trips ? "ORIGIN" : "",
            trips ? "DESTINATION" : "PLACE",
            Ascii.toUpperCase(legs),
            "MEDIAN",
            trips ? "" : "9 IN 10 UNDER",
            "");
    for (JsonNode row : rows) {
      table.add(
          stepped ? row.path("time").asText() : "",
          trips ? label(row, "origin", "origin_name") : "",
          trips ? label(row, "destination", "destination_name") : label(row, "place", "name"),
          number(row.path(legs)),
          minutes(row.path("median_seconds")),
          trips ? "" : minutes(row.path("p90_seconds")),
          remarks(row));
    }
    return table;
  }

  private static String label(JsonNode row, String idField, String nameField) {
    String id = row.path(idField).asText();
    String name = row.path(nameField).asText();
    return name.equals(id) ? id : name + " (" + id + ")";
  }

  private static String number(JsonNode legs) {
    return legs.isNull()
        ? "-"
        : AnswerText.estimate(legs.path("estimate")).orElse("at most " + legs.path("max").asLong());
  }

  private static String minutes(JsonNode seconds) {
    return seconds.isNumber()
        ? String.format(Locale.ROOT, "%.1f min", seconds.asDouble() / 60)
        : "-";
  }

  private static String remarks(JsonNode row) {
    return Joiner.on("; ")
        .skipNulls()
        .join(
            isIncomplete(row) ? "not complete" : null,
            !row.path("closed").asBoolean() && row.path("data_share").asDouble() == 0
                ? "not closed"
                : null,
            row.has("blur") ? "positions are about " + row.get("blur") + " m off" : null);
  }

  private static boolean isIncomplete(JsonNode json) {
    return !json.path("complete").asBoolean(true);
  }
}
