package throng.checker.promise;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Location;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.Exchange;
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
  private final StoredObjects history;
  private final Epochs epochs;
  private final List<Place> places;
  private final Map<Long, EpochPhones> phones;
  private final Map<String, PlaceCheck> byName = new HashMap<>();
  private final Findings findings;

  public CountCheck(
      StoredObjects history,
      List<Place> places,
      NavigableMap<Long, EpochPhones> phones,
      Findings findings) {
    this.history = history;
    this.epochs = history.parameters().epochs();
    this.places = places;
    this.phones = phones;
    this.findings = findings;
    places.forEach(
        place ->
            byName.put(
                place.name(),
                new PlaceCheck(
                    place, epochs, phones, epoch -> history.shedShare(epoch) > 0, findings)));
  }

  public void check(List<Exchange> exchanges) {
    exchanges.stream()
        .filter(Exchange::counted)
        .collect(groupingBy(Exchange::subject))
        .entrySet()
        .parallelStream()
        .forEach(about -> about.getValue().forEach(new Subject(about.getKey())::check));
  }

  /** As {@link PlaceCheck#check}, for every named place. */
  public void checkPlaces(boolean usedBefore) {
    byName.values().forEach(place -> place.check(history, usedBefore));
  }

  /** The answers about one area or place. */
  private final class Subject {
    private final AnswerCheck scan;
    private final Map<Long, Truth> truths = new HashMap<>();
    private final Map<List<JsonNode>, Exchange> firstClosed = new HashMap<>();
    private final Map<List<JsonNode>, Exchange> firstForecast = new HashMap<>();
    private final Set<List<JsonNode>> scanned = new HashSet<>();

    private final @Nullable PlaceCheck place;

    Subject(JsonNode subject) {
      place = byName.get(subject.path("place").asText());
      scan = new AnswerCheck(history, places, subject);
    }

    void check(Exchange exchange) {
      JsonNode question = exchange.question();
      JsonNode answer = exchange.answer();
      findings.count("answers_checked", 1);
      if (exchange.closed()) {
        checkRepeat(exchange, firstClosed, "closed_answers_repeated");
      } else {
        checkRepeat(exchange, firstForecast, "forecasts_repeated");
      }
      if (scanned.add(List.of(question, answer))) {
        List<String> differences = scan.differences(question, answer);
        if (!differences.isEmpty()) {
          findings.add(
              Promise.P3,
              place == null ? "%s: %s; the question was %s" : "%s: %s; the place question was %s",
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
        Truth all = new Truth();
        for (long epoch = window.first(); epoch <= window.last(); epoch++) {
          all.add(truth(epoch));
        }
        String method = people.path("method").asText();
        checkBounds(exchange, method, people, all);
      }
      JsonNode series = answer.path("series");
      if (series.size() == window.length()) {
        for (int i = 0; i < series.size(); i++) {
          checkBounds(exchange, "series", series.get(i), truth(window.first() + i));
        }
      }
    }

    /** A cluster that was running before may hold people of whom this run knows nothing. */
    private boolean reportsCover(AnswerWindow window) {
      for (long epoch = window.first(); epoch <= window.last(); epoch++) {
        if (!phones.containsKey(epoch) && history.weight(epoch) > 0) {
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
      if (!history.isStored(epoch)) {
        return new Truth();
      }
      if (place != null) {
        return place.present(epoch);
      }
      Truth truth = new Truth();
      EpochPhones rows = phones.get(epoch);
      for (int row = 0; rows != null && row < rows.rows(); row++) {
        if (rows.positioned(row)) {
          int where = scan.locate(rows.longitude(row), rows.latitude(row), rows.doubtDegrees(row));
          if (where != Location.EXTERIOR) {
            truth.perhaps().set(rows.phone(row));
          }
          if (where == Location.INTERIOR && rows.is(EpochPhones.ONLY, row)) {
            truth.surely().set(rows.phone(row));
          }
        }
      }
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
