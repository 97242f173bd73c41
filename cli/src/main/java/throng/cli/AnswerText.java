package throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A gateway's answer, for a person to read. */
final class AnswerText {
  private static final int MAX_GAPS_SHOWN = 5;
  private static final MathContext COARSE = new MathContext(2, RoundingMode.DOWN);

  /** One hour of a month shows in these. */
  private static final MathContext FINE = new MathContext(4, RoundingMode.DOWN);

  private static final String TRIAL_ADVICE =
      "for a trial with a small crowd, a cluster made with --holdback 0 has fewer held back";

  private AnswerText() {}

  /** The answer as a partner sees it. */
  static String of(JsonNode answer) {
    return of(answer, false);
  }

  /** Takes whether the reader made the cluster, and could make one that holds fewer phones back. */
  static String of(JsonNode answer, boolean mayHoldBackLess) {
    String state =
        answer.path("closed").asBoolean() ? "closed" : "open, as of " + text(answer, "as_of");
    Table table = new Table("window", span(answer) + " (" + state + ")");
    JsonNode people = answer.path("people");
    JsonNode peak = answer.path("peak");
    if (answer.path("excluded").asDouble() < 1) {
      table.add("people", figure(people) + suffix(", ", people, "method"));
      table.add("peak", figure(peak) + suffix(" at ", peak, "time"));
      table.add("mean", figure(answer.path("mean")));
    }
    if (answer.has("arrivals")) {
      table.add("arrivals", arrivals(answer));
    }
    if (answer.has("usual")) {
      table.add("usual", usual(answer));
    }
    if (answer.has("scale")) {
      table.add("scale", text(answer, "scale") + " people for each phone; each count is of phones");
    }

    JsonNode gaps = answer.path("gaps");
    for (int i = 0; i < Math.min(gaps.size(), MAX_GAPS_SHOWN); i++) {
      table.add("no data", span(gaps.get(i)));
    }
    if (gaps.size() > MAX_GAPS_SHOWN) {
      table.add("no data", "in " + (gaps.size() - MAX_GAPS_SHOWN) + " more gaps");
    }
    if (isShort(answer, people)) {
      table.add("complete", "no: phones may be missing (coverage " + coverage(answer) + ")");
    }
    boolean uncounted = answer.path("uncounted").asBoolean();
    if (uncounted) {
      table.add("uncounted", "a crowd may be here that is not counted: " + whyUncounted(answer));
    } else if (answer.path("withheld_at_most").asLong() > 0) {
      table.add(
          "withheld",
          "at most " + text(answer, "withheld_at_most") + ", where too few were counted");
    }
    if (people.path("estimate").isNull()
        && answer.path("coverage").asDouble(1) == 1
        && !uncounted
        && !answer.has("blur")
        && people.path("min").asLong() == 0
        && answer.path("withheld_at_most").asLong() > 0) {
      table.add(
          "",
          "too few phones were counted here to show, so that none stands out: try a larger area");
      if (mayHoldBackLess) {
        table.add("", TRIAL_ADVICE);
      }
    }
    if (answer.has("excluded")) {
      table.add("excluded", excluded(answer) + "; nobody there is counted");
    }
    if (answer.path("clipped").asBoolean()) {
      table.add("clipped", "part of the area is outside the service area");
    }
    return headline(answer)
        + "\n\n"
        + table
        + (answer.has("series") ? "\n\n" + series(answer.path("series")) : "");
  }

  private static String whyUncounted(JsonNode answer) {
    return answer.has("blur")
        ? "its positions would be too coarse"
        : "a place counts a phone only once it is known to have stayed for its min_stay";
  }

  /** The one number to use, and what it is. */
  static String headline(JsonNode answer) {
    JsonNode people = answer.path("people");
    if (!people.path("count").isNumber()) {
      return answer.path("excluded").asDouble() == 1
          ? "Excluded: nobody is counted here"
          : "No data";
    }
    String what =
        switch (text(people, "method")) {
          case "snapshot" -> unit(answer) + " present";
          case "distinct" -> "different " + unit(answer);
          case "distinct_by_part" -> "visitors, in " + unit(answer);
          case "predicted" -> unit(answer) + " expected";
          default -> "visits, in " + unit(answer);
        };
    JsonNode estimate = people.path("estimate");
    String lead =
        estimate.isObject()
            ? "About %s %s (%s)".formatted(text(estimate, "value"), what, range(estimate))
            : "No estimate of " + what + ": " + best(people);
    String remarks = remarks(answer, people);
    return remarks.isEmpty() ? lead : lead + "; " + remarks;
  }

  /** An answer that names none is in phones. */
  static String unit(JsonNode answer) {
    return answer.path("unit").asText("phones");
  }

  /** Nothing unless they were asked for. */
  static String arrivals(JsonNode answer) {
    return answer.has("arrivals") ? estimate(answer.at("/arrivals/estimate")).orElse("-") : "";
  }

  /** A figure's estimate, or else what bounds it. */
  static String best(JsonNode figure) {
    if (!figure.path("count").isNumber()) {
      return "no data";
    }
    return estimate(figure.path("estimate"))
        .orElse(
            (figure.path("min").asLong() == 0 ? "at most " : min(figure) + " to ")
                + max(figure)
                + " phones counted");
  }

  /** Nothing unless it was asked for. */
  static String usual(JsonNode answer) {
    if (answer.path("usual_withheld").asBoolean()) {
      return "withheld";
    }
    return answer.has("usual") ? number(answer.get("usual")) : "";
  }

  static Table series(JsonNode points) {
    boolean people = points.path(0).has("people");
    Table table =
        new Table(
            "TIME",
            "ESTIMATE",
            points.path(0).has("usual") ? "USUAL" : "",
            people ? "VISITORS" : "",
            points.path(0).has("arrivals") ? "ARRIVALS" : "",
            "COUNT",
            "MIN",
            "MAX",
            "PEAK",
            "");
    for (JsonNode point : points) {
      table.add(
          text(point, "time"),
          estimate(point.path("estimate")).orElse("-"),
          usual(point),
          people ? best(point.path("people")) : "",
          arrivals(point),
          number(point.path("count")),
          min(point),
          max(point),
          number(point.path("peak")),
          remarks(point, point));
    }
    return table;
  }

  /** The caveats of a point, or of a whole answer and one of its figures. */
  static String remarks(JsonNode point, JsonNode figure) {
    List<String> remarks = new ArrayList<>();
    if (point.path("predicted").asBoolean()) {
      remarks.add("predicted");
    }
    BigDecimal share = point.path("data_share").decimalValue();
    if (share.signum() > 0 && share.compareTo(BigDecimal.ONE) < 0) {
      remarks.add("data in " + percent(share) + " of its epochs");
    }
    if (isShort(point, figure)) {
      remarks.add("not complete, coverage " + coverage(point));
      BigDecimal complete = point.path("complete_share").decimalValue();
      if (complete.signum() > 0) {
        remarks.add("complete in " + percent(complete, FINE) + " of its epochs");
      }
    }
    if (point.path("clipped").asBoolean()) {
      remarks.add("partly outside the service area");
    }
    if (point.has("excluded")) {
      remarks.add("excluded: " + excluded(point));
    }
    if (point.has("blur")) {
      remarks.add(
          "positions are about %s m off%s"
              .formatted(
                  text(point, "blur"),
                  figure.path("estimate").isNull() ? ", so try a larger area" : ""));
    }
    return String.join("; ", remarks);
  }

  private static String excluded(JsonNode caveats) {
    BigDecimal share = caveats.path("excluded").decimalValue();
    return (share.compareTo(BigDecimal.ONE) == 0 ? "all" : percent(share))
        + " of this ground and time";
  }

  private static String percent(BigDecimal share) {
    return percent(share, COARSE);
  }

  private static String percent(BigDecimal share, MathContext digits) {
    return share.movePointRight(2).round(digits).toPlainString() + "%";
  }

  /** Coverage is 1 only if no epoch is known to lack phones, whatever release stored it. */
  private static boolean isShort(JsonNode caveats, JsonNode figure) {
    JsonNode coverage = caveats.path("coverage");
    return coverage.isNull() ? figure.path("count").isNumber() : coverage.asDouble(1) < 1;
  }

  private static String coverage(JsonNode caveats) {
    JsonNode share = caveats.path("coverage");
    return share.isNull()
        ? "unknown"
        : share.decimalValue().setScale(4, RoundingMode.DOWN).stripTrailingZeros().toPlainString();
  }

  private static String span(JsonNode window) {
    return text(window, "from") + " to " + text(window, "to");
  }

  private static String figure(JsonNode figure) {
    if (!figure.path("count").isNumber()) {
      return "no data";
    }
    String bounds = " (%s to %s)".formatted(min(figure), max(figure));
    String count = number(figure.path("count")) + (figure.has("min") ? bounds : "");
    return figure.has("estimate")
        ? estimate(figure.path("estimate")).map(known -> "about " + known).orElse("no estimate")
            + "; count "
            + count
        : count;
  }

  static Optional<String> estimate(JsonNode estimate) {
    if (!estimate.isObject()) {
      return Optional.empty();
    }
    return Optional.of("%s (%s)".formatted(text(estimate, "value"), range(estimate)));
  }

  private static String range(JsonNode estimate) {
    return text(estimate, "low")
        + (estimate.hasNonNull("high") ? " to " + text(estimate, "high") : " or more");
  }

  private static String number(JsonNode number) {
    return whole(number, RoundingMode.HALF_UP);
  }

  /** Bounds are rounded outwards, so that they still hold. */
  private static String min(JsonNode figure) {
    return whole(figure.path("min"), RoundingMode.FLOOR);
  }

  private static String max(JsonNode figure) {
    return whole(figure.path("max"), RoundingMode.CEILING);
  }

  private static String whole(JsonNode number, RoundingMode mode) {
    return number.isNumber() ? number.decimalValue().setScale(0, mode).toPlainString() : "-";
  }

  private static String suffix(String joint, JsonNode json, String field) {
    return json.hasNonNull(field) ? joint + text(json, field) : "";
  }

  private static String text(JsonNode json, String field) {
    return json.path(field).asText();
  }
}
