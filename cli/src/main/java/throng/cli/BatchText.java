package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;

/** Many answers, for a person to read: a line for each. */
final class BatchText {
  private BatchText() {}

  /** A batch's answers, and then any series. */
  static String table(JsonNode batch) {
    boolean usual = batch.at("/answers/0").has("usual");
    Table table =
        new Table(
            "PLACE",
            Ascii.toUpperCase(AnswerText.unit(batch.at("/answers/0"))),
            "PEAK",
            "MEAN",
            batch.at("/answers/0").has("arrivals") ? "ARRIVALS" : "",
            usual ? "USUAL" : "",
            "");
    StringBuilder series = new StringBuilder();
    for (JsonNode answer : batch.path("answers")) {
      table.add(
          label(answer),
          AnswerText.best(answer.path("people")),
          AnswerText.best(answer.path("peak")),
          AnswerText.best(answer.path("mean")),
          AnswerText.arrivals(answer),
          AnswerText.usual(answer),
          AnswerText.remarks(answer, answer.path("people")));
      if (answer.has("series")) {
        series
            .append("\n\n")
            .append(new Table(label(answer)))
            .append('\n')
            .append(AnswerText.series(answer.path("series")));
      }
    }
    return table + series.toString();
  }

  /** One event of a watch, with the id of its epoch. */
  static String lines(String id, JsonNode event) {
    List<String> lines = new ArrayList<>();
    for (JsonNode answer : event.has("answers") ? event.get("answers") : List.of(event)) {
      ZoneOffset offset =
          OffsetDateTime.parse(answer.path("as_of").asText(answer.path("to").asText())).getOffset();
      String time =
          DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(Instant.parse(id).atOffset(offset));
      String news = answer.has("alert") ? alert(answer) : AnswerText.headline(answer);
      lines.add(new Table(time, label(answer), news).toString());
    }
    return String.join("\n", lines);
  }

  private static String alert(JsonNode answer) {
    JsonNode alert = answer.get("alert");
    if (alert.path("ended").asBoolean()) {
      return "no longer watched: retired, or redrawn outside the key's area";
    }
    return "now "
        + level(alert, "present")
        + (alert.has("forecast") ? "; forecast " + level(alert, "forecast") : "")
        + "; in "
        + AnswerText.unit(answer);
  }

  private static String level(JsonNode alert, String which) {
    String state = alert.path(which).path("state").asText();
    String words =
        switch (state) {
          case "above", "below" -> state + " " + alert.get("above");
          case "possible" -> "possibly above " + alert.get("above");
          default -> state;
        };
    return words
        + AnswerText.estimate(alert.path(which).path("estimate"))
            .map(known -> ": about " + known)
            .orElse("")
        + (alert.path(which).has("lacks") && (state.equals("above") || state.equals("possible"))
            ? ", and more may be uncounted"
            : "");
  }

  private static String label(JsonNode answer) {
    String id = answer.path("id").asText();
    String name = answer.path("name").asText(id);
    return name.equals(id) ? id : name + " (" + id + ")";
  }
}
