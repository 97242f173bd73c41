package throng.checker.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.model.Durations;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceCount;
import throng.protocol.EpochSummary;

/** What one answer should say, by a {@link Scan}. */
final class Expectation {
  /** A number by its JSON pointer; NaN where the answer should have none. */
  record Expected(String path, double number, boolean mayBeWithheld, boolean mayBeStated) {}

  /** The polygon that stands for a circle has other edges, and so another flow across them. */
  private static final double CIRCLE_INFLOW_DOUBT = 0.02;

  private static final double INFLOW_DOUBT = 1e-4;
  private static final double SHARE_DOUBT = 1e-5;
  private static final double MAX_DRIFT_PER_INFLOW = 4;

  private final StoredObjects history;
  private final Epochs epochs;
  private final @Nullable Place place;
  private final Scan scan;
  private final JsonNode question;
  private final JsonNode answer;
  private final AnswerWindow window;
  private final NavigableMap<Long, PlaceSample> samples;
  private final NavigableMap<Long, Numbers> present = new TreeMap<>();
  private final List<Expected> numbers = new ArrayList<>();
  private final List<String> misstatements = new ArrayList<>();
  private double inflow;
  private double inflowPerMetre;

  Expectation(
      StoredObjects history, @Nullable Place place, Scan scan, JsonNode question, JsonNode answer) {
    this.history = history;
    this.place = place;
    this.scan = scan;
    this.question = question;
    this.answer = answer;
    epochs = history.parameters().epochs();
    window = AnswerWindow.of(answer, epochs);
    samples =
        place == null || window.first() > window.newest()
            ? Collections.emptyNavigableMap()
            : history.samples(place).subMap(window.first(), true, window.lastStored(), true);
    for (long epoch = window.first(); epoch <= window.last(); epoch++) {
      PlaceSample sample = samples.get(epoch);
      Numbers then =
          sample != null
              ? sample.present()
              : epoch <= window.newest()
                  ? scan.present(epoch)
                  : scan.predicted(window.newest(), epoch);
      if (then != null) {
        present.put(epoch, then);
      }
    }
    checkWindow();
    expect("/mean", Numbers.mean(present.values()));
    expect("/peak", highest(present.values()));
    expectPeople();
    if (question.has("step")) {
      expectSeries();
    }
    expectCaveats("", window.first(), window.last());
    if (!present.isEmpty()) {
      expectPeakTime();
    }
  }

  /** The same paths in the same order for any scan. */
  List<Expected> numbers() {
    return numbers;
  }

  /** What is wrong with the answer apart from its numbers. */
  List<String> misstatements() {
    return misstatements;
  }

  /**
   * How far {@code people.count} may be off because it includes an inflow. Where a vector runs
   * along a circle, next to nobody enters, and the margin at each end of the edge decides how few.
   */
  double inflowDoubt(boolean circle) {
    return circle
        ? Math.max(inflow * CIRCLE_INFLOW_DOUBT, 2 * AnswerCheck.CIRCLE_MARGIN * inflowPerMetre)
        : inflow * INFLOW_DOUBT;
  }

  /** Whether a sudden fall meets the window. Only manifests can rule one out. */
  boolean mayHaveFallen() {
    return !history.hasManifests()
        || present.keySet().stream().anyMatch(epoch -> coverage(epoch).fallen());
  }

  private ScanCoverage coverage(long epoch) {
    return scan.coverageAndDoubt(Math.min(epoch, window.newest()));
  }

  private void checkWindow() {
    OptionalLong from = instant("from");
    OptionalLong to = instant("to");
    if (from.isPresent()) {
      check("the first epoch", window.first(), epochs.at(from.getAsLong()));
      if (to.isPresent() || !question.has("to")) {
        long lastMillis = Math.max(from.getAsLong(), to.orElse(from.getAsLong()) - 1);
        check("the last epoch", window.last(), epochs.at(lastMillis));
      }
    }
    if (answer.path("closed").asBoolean() && window.last() > window.newest()) {
      misstatements.add("a window that reaches the future is closed");
    }
    List<Long> gaps = new ArrayList<>();
    answer.path("gaps").forEach(gap -> AnswerWindow.of(gap, epochs).epochs().forEach(gaps::add));
    check("gaps", gaps, window.epochs().filter(e -> !present.containsKey(e)).boxed().toList());
  }

  /** A time of the question, unless it is relative to a "now" that the answer does not name. */
  private OptionalLong instant(String field) {
    String text = question.path(field).asText();
    if (text.isEmpty()) {
      return OptionalLong.empty();
    }
    if (Character.isDigit(text.charAt(0))) {
      return OptionalLong.of(Instant.parse(text).toEpochMilli());
    }
    long offset = text.equals("now") ? 0 : Durations.parse(text.substring(1)).toMillis();
    long now = epochs.endMillis(window.newest());
    return answer.hasNonNull("as_of")
        ? OptionalLong.of(text.startsWith("-") ? now - offset : now + offset)
        : OptionalLong.empty();
  }

  private void expectPeople() {
    String method = answer.at("/people/method").asText();
    if (present.isEmpty()) {
      expect("/people", null);
    } else if (window.first() > window.newest()) {
      check("the method", method, "predicted");
      expect("/people", scan.passing(window.newest(), window.first(), window.last()));
    } else if (window.first() == window.last()) {
      check("the method", method, "snapshot");
      expect("/people", present.get(window.first()));
    } else if (place != null && !samples.isEmpty()) {
      expectVisitors(method);
    } else if (method.equals("distinct") && place != null) {
      expectDistinct(place);
    } else {
      check("the method", method, "visits");
      expectVisits();
    }
  }

  /** Before estimator 3, a place's window of several parts was called visits. */
  private boolean byPart() {
    return present.keySet().stream()
        .map(history::manifest)
        .anyMatch(manifest -> manifest != null && manifest.totals().estimator() >= 3);
  }

  /** With other epochs beside a place's own, the count is only held to its bounds. */
  private void expectVisitors(String method) {
    List<Numbers> parts =
        VisitorScan.parts(epochs, samples).stream().map(VisitorScan::visitors).toList();
    Collection<Numbers> others =
        Maps.filterKeys(present, epoch -> !samples.containsKey(epoch)).values();
    boolean distinct = parts.size() == 1 && others.isEmpty() && window.last() <= window.newest();
    check("the method", method, distinct ? "distinct" : byPart() ? "distinct_by_part" : "visits");
    Numbers sum = parts.stream().reduce(Numbers.ZERO, Numbers::plus);
    Numbers peak = highest(present.values());
    double min = Math.max(highest(parts).min(), peak.min());
    double max = Math.max(min, sum.max() + others.stream().mapToDouble(Numbers::max).sum());
    double own = VisitorScan.count(epochs, samples);
    double count = others.isEmpty() ? own : Math.max(own, answer.at("/people/count").asDouble());
    expect("/people", new Numbers(Math.min(max, Math.max(count, peak.count())), min, max));
  }

  /** Predicted epochs come from cells, also for a place. */
  private double withheldAtMost(long epoch) {
    PlaceSample sample = samples.get(epoch);
    if (sample == null) {
      return scan.withheldAtMost(Math.min(epoch, window.newest()));
    }
    return sample.entry().present() == 0 ? sample.present().max() : 0;
  }

  private void expectVisits() {
    double min = present.values().stream().mapToDouble(Numbers::min).max().orElseThrow();
    double max = present.values().stream().mapToDouble(Numbers::max).sum();
    inflow = present.headMap(present.lastKey()).keySet().stream().mapToDouble(scan::inflow).sum();
    double drift =
        present.headMap(present.lastKey()).keySet().stream().mapToDouble(scan::drift).sum();
    inflowPerMetre =
        present.headMap(present.lastKey()).keySet().stream().mapToDouble(scan::inflowPerMetre).sum()
            * (drift > MAX_DRIFT_PER_INFLOW * inflow ? 1 + MAX_DRIFT_PER_INFLOW : 1);
    inflow += Math.min(drift, MAX_DRIFT_PER_INFLOW * inflow);
    // The inflow of predicted epochs is not defined, so then the count is only held to its bounds.
    double count =
        window.last() > window.newest()
            ? answer.at("/people/count").asDouble()
            : present.firstEntry().getValue().count() + inflow;
    double least = highest(present.values()).count();
    expect("/people", new Numbers(Math.max(least, Math.min(max, count)), min, max));
  }

  private void expectDistinct(Place named) {
    if (history.hasManifests()) {
      long firstSlot = epochs.slot(window.first());
      double sum = 0;
      for (long slot = firstSlot; slot <= epochs.slot(window.last()); slot++) {
        sum += newcomers(named, slot, (int) (slot - firstSlot));
      }
      expectNumber("/people/count", sum);
    }
  }

  /** A slot's stored count of visitors who had not been there in some slots before. */
  private int newcomers(Place named, long slot, int slotsBefore) {
    EpochSummary closing = history.manifest((slot + 1) * epochs.perSlot() - 1);
    if (closing == null) {
      return 0;
    }
    for (PlaceCount count : closing.places()) {
      if (count.place() == named.id() && slotsBefore < count.newSince().size()) {
        return count.newSince().get(slotsBefore);
      }
    }
    misstatements.add("the method is distinct, and slot " + slot + " has no stored count for it");
    return 0;
  }

  private void expectSeries() {
    long step = Durations.parse(question.path("step").asText()).toMillis() / epochs.lengthMillis();
    JsonNode series = answer.path("series");
    check(
        "the number of points", (long) series.size(), (window.last() - window.first()) / step + 1);
    for (int i = 0; i < series.size(); i++) {
      String path = "/series/" + i;
      long first = window.first() + i * step;
      Collection<Numbers> inStep = present.subMap(first, first + step).values();
      check(
          path + "/time",
          AnswerWindow.millis(answer.at(path + "/time")),
          epochs.startMillis(first));
      expect(path, Numbers.mean(inStep));
      expectNumber(path + "/peak", highest(inStep).count());
      expectCaveats(path, first, Math.min(window.last(), first + step - 1));
    }
  }

  /** For the whole window, or for one point. A predicted epoch has the newest one's caveats. */
  private void expectCaveats(String path, long first, long last) {
    long[] used =
        present.subMap(first, last + 1).keySet().stream().mapToLong(Long::longValue).toArray();
    expectNumber(
        path + "/withheld_at_most",
        LongStream.of(used).mapToDouble(this::withheldAtMost).max().orElse(Double.NaN));
    if (history.hasManifests()) {
      ScanCoverage lowest =
          LongStream.of(used)
              .mapToObj(this::coverage)
              .reduce(ScanCoverage::and)
              .orElse(ScanCoverage.NONE);
      numbers.add(
          new Expected(
              path + "/coverage", lowest.value(), lowest.mayBeWithheld(), lowest.mayBeStated()));
      Boolean complete = (used.length > last - first ? lowest : lowest.withGap()).complete();
      check(path + "/complete", answer.at(path + "/complete").asText(), String.valueOf(complete));
    }
    // A share is too small for the rounding that counts are allowed, so it is checked as epochs.
    JsonNode share = answer.at(path + "/data_share");
    double epochsWithData = share.asDouble(Double.NaN) * (last - first + 1);
    if (!(Math.abs(epochsWithData - used.length) <= SHARE_DOUBT * used.length)) {
      misstatements.add(
          path + "/data_share is " + share + ", and " + used.length + " epochs have data");
    }
  }

  /** The epoch that the answer names as its peak must have the peak's count. */
  private void expectPeakTime() {
    JsonNode time = answer.at("/peak/time");
    Numbers then = time.isTextual() ? present.get(epochs.at(AnswerWindow.millis(time))) : null;
    expectNumber("/peak/count", then == null ? Double.NaN : then.count());
  }

  private void expect(String path, @Nullable Numbers scanned) {
    Numbers expected = scanned == null ? Numbers.GAP : scanned;
    expectNumber(path + "/count", expected.count());
    expectNumber(path + "/min", expected.min());
    expectNumber(path + "/max", expected.max());
  }

  private void expectNumber(String path, double number) {
    numbers.add(new Expected(path, number, false, true));
  }

  private void check(String name, Object said, Object expected) {
    if (!said.equals(expected)) {
      misstatements.add(name + " is " + said + ", and should be " + expected);
    }
  }

  private static Numbers highest(Collection<Numbers> all) {
    return all.stream().reduce(Numbers::highest).orElse(Numbers.GAP);
  }
}
