package throng.checker.promise;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Reports;
import throng.checker.evidence.Reports.Fate;
import throng.checker.scan.AnswerCheck;
import throng.checker.scan.AnswerWindow;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;
import throng.model.Place;

/**
 * Checks every answer: that it equals a scan of what storage holds and its bounds hold the truth
 * (P3), and that a closed one, or a forecast from the same epoch, never changes (P4).
 */
public final class CountCheck {
  /**
   * The phones whose reports in an epoch were released from within an area.
   *
   * @param surely those that were, and were not on its very edge
   * @param perhaps those that may have been
   */
  private record Truth(BitSet surely, BitSet perhaps) {}

  private final StoredObjects history;
  private final Epochs epochs;
  private final List<Place> places;
  private final Reports reports;
  private final Findings findings;

  public CountCheck(StoredObjects history, List<Place> places, Reports reports, Findings findings) {
    this.history = history;
    this.epochs = history.parameters().epochs();
    this.places = places;
    this.reports = reports;
    this.findings = findings;
  }

  public void check(List<Exchange> exchanges) {
    exchanges.stream()
        .filter(Exchange::counted)
        .collect(groupingBy(Exchange::subject))
        .entrySet()
        .parallelStream()
        .forEach(about -> about.getValue().forEach(new Subject(about.getKey())::check));
  }

  /** The answers about one area or place. */
  private final class Subject {
    private final AnswerCheck scan;
    private final Map<Long, Truth> truths = new HashMap<>();
    private final Map<List<JsonNode>, Exchange> firstClosed = new HashMap<>();
    private final Map<List<JsonNode>, Exchange> firstForecast = new HashMap<>();
    private final Set<List<JsonNode>> scanned = new HashSet<>();

    Subject(JsonNode subject) {
      scan = new AnswerCheck(history, places, subject);
    }

    void check(Exchange exchange) {
      JsonNode question = exchange.question();
      JsonNode answer = exchange.answer();
      findings.count("answers_checked", 1);
      if (exchange.closed()) {
        checkRepeat(exchange, firstClosed, "closed_answers_repeated");
      } else if (answer.at("/forecast/mean").isNumber()) {
        checkRepeat(exchange, firstForecast, "forecasts_repeated");
      }
      if (scanned.add(List.of(question, answer))) {
        List<String> differences = scan.differences(question, answer);
        if (!differences.isEmpty()) {
          findings.add(
              Promise.P3,
              "%s: %s; the question was %s",
              name(exchange),
              differences.get(0),
              question);
        }
        checkTruth(exchange);
      }
    }

    private void checkRepeat(Exchange exchange, Map<List<JsonNode>, Exchange> seen, String figure) {
      JsonNode answer = exchange.answer();
      List<JsonNode> window =
          List.of(
              answer.path("from"),
              answer.path("to"),
              answer.path("as_of"),
              exchange.question().path("step"));
      Exchange first = seen.putIfAbsent(window, exchange);
      if (first != null) {
        findings.count(figure, 1);
        if (!first.answer().equals(answer)) {
          findings.add(Promise.P4, "%s differs from %s", name(exchange), name(first));
        }
      }
    }

    private void checkTruth(Exchange exchange) {
      JsonNode answer = exchange.answer();
      AnswerWindow window = AnswerWindow.of(answer, epochs);
      if (window.last() > window.newest() || !reportsCover(window)) {
        return;
      }
      JsonNode people = answer.path("people");
      if (people.hasNonNull("count")) {
        Truth all = new Truth(new BitSet(), new BitSet());
        for (long epoch = window.first(); epoch <= window.last(); epoch++) {
          all.surely().or(truth(epoch).surely());
          all.perhaps().or(truth(epoch).perhaps());
        }
        String method = people.path("method").asText();
        checkBounds(exchange, method, people, all);
        if (exchange.question().has("place") && wholeSlots(window) && !method.equals("distinct")) {
          findings.count("distinct_fell_back", 1);
        }
      }
      JsonNode series = answer.path("series");
      if (series.size() == window.length()) {
        for (int i = 0; i < series.size(); i++) {
          checkBounds(exchange, "series", series.get(i), truth(window.first() + i));
        }
      }
    }

    private boolean wholeSlots(AnswerWindow window) {
      return window.first() % epochs.perSlot() == 0 && (window.last() + 1) % epochs.perSlot() == 0;
    }

    /** A cluster that was running before may hold people of whom this run knows nothing. */
    private boolean reportsCover(AnswerWindow window) {
      for (long epoch = window.first(); epoch <= window.last(); epoch++) {
        if (reports.sheets(epoch).isEmpty() && history.weight(epoch) > 0) {
          return false;
        }
      }
      return true;
    }

    private void checkBounds(Exchange exchange, String kind, JsonNode said, Truth truth) {
      findings.count("bounds_checked_" + kind, 1);
      int fewest = truth.surely().cardinality();
      int most = truth.perhaps().cardinality();
      if (fewest > said.path("max").asDouble() || most < said.path("min").asDouble()) {
        findings.add(
            Promise.P3,
            "%s: %d to %d phones were there, not %s",
            name(exchange),
            fewest,
            most,
            said);
      }
    }

    private Truth truth(long epoch) {
      return truths.computeIfAbsent(epoch, this::findTruth);
    }

    private Truth findTruth(long epoch) {
      Truth truth = new Truth(new BitSet(), new BitSet());
      reports.forEach(
          epoch,
          (sheet, phone, fate) -> {
            double longitude = sheet.longitude(phone);
            double latitude = sheet.latitude(phone);
            if (fate != Fate.NOT_RELEASED && scan.perhapsHolds(longitude, latitude)) {
              truth.perhaps().set(phone);
              if (fate == Fate.RELEASED && scan.surelyHolds(longitude, latitude)) {
                truth.surely().set(phone);
              }
            }
          });
      return truth;
    }
  }

  /** Enough to find an exchange in the run's log. */
  static String name(Exchange exchange) {
    return "the answer to "
        + exchange.route().path()
        + " asked of "
        + exchange.gateway()
        + " at "
        + exchange.askedMillis();
  }
}
