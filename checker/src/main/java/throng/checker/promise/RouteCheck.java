package throng.checker.promise;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Route;
import throng.checker.scan.AnswerWindow;
import throng.checker.scan.CellCheck;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;
import throng.model.Json;
import throng.protocol.EpochSummary;

/**
 * Checks the answers that are not plain counts (P3). Heat maps and densities are held to the scan.
 * CSV and device counts are held to the count that they restate, which {@link CountCheck} scans.
 */
public final class RouteCheck {
  private static final String HEADER =
      "time,count,min,max,peak,predicted,forecast,coverage,withheld_at_most,data_share,estimate,low,high,complete,excluded";
  private static final Map<String, String> NESTED =
      Map.of("estimate", "estimate/value", "low", "estimate/low", "high", "estimate/high");
  private static final Splitter COMMAS = Splitter.on(',');

  private final StoredObjects history;
  private final CellCheck cells;
  private final int k;
  private final Epochs epochs;
  private final Findings findings;
  private final Map<JsonNode, JsonNode> closedCounts = new HashMap<>();

  /** By gateway, the answers about its newest epoch. */
  private final ListMultimap<String, Exchange> probes = ArrayListMultimap.create();

  public RouteCheck(StoredObjects history, Findings findings) {
    epochs = history.parameters().epochs();
    this.history = history;
    this.findings = findings;
    cells = new CellCheck(history);
    k = history.parameters().k();
  }

  public void check(List<Exchange> exchanges) {
    exchanges.stream()
        .filter(exchange -> exchange.counted() && exchange.closed())
        .forEach(exchange -> closedCounts.put(exchange.question(), exchange.answer()));
    exchanges.stream()
        .filter(exchange -> exchange.counted() && !exchange.question().has("from"))
        .forEach(exchange -> probes.put(exchange.gateway(), exchange));
    exchanges.parallelStream()
        .filter(exchange -> exchange.succeeded() && exchange.route() != Route.COUNT)
        .forEach(this::check);
  }

  private void check(Exchange exchange) {
    findings.count("answers_checked_" + exchange.route().name().toLowerCase(Locale.ROOT), 1);
    List<String> differences = differences(exchange);
    if (!differences.isEmpty()) {
      findings.add(
          Promise.P3,
          "%s: %s; the question was %s",
          CountCheck.name(exchange),
          differences.get(0),
          exchange.question());
    }
  }

  private List<String> differences(Exchange exchange) {
    JsonNode answer = exchange.answer();
    if (exchange.route() == Route.GRID) {
      return cells.ofHeatMap(answer);
    }
    if (exchange.route() == Route.DENSITY) {
      return ofDensity(exchange);
    }
    JsonNode count = closedCounts.get(exchange.question());
    if (count == null) {
      return List.of("no gateway gave the count that it restates");
    }
    return exchange.route() == Route.CSV ? ofCsv(answer.asText(), count) : ofDevices(answer, count);
  }

  /** The answer does not say when "now" was, so the probes before and after it must. */
  private List<String> ofDensity(Exchange exchange) {
    long earliest = epochs.at(AnswerWindow.millis(exchange.question().path("to"))) - 1;
    long latest = epochs.at(exchange.answeredMillis()) - 1;
    for (Exchange probe : probes.get(exchange.gateway())) {
      long newest = AnswerWindow.of(probe.answer(), epochs).newest();
      if (probe.answeredMillis() < exchange.askedMillis()) {
        earliest = Math.max(earliest, newest);
      } else if (probe.askedMillis() > exchange.answeredMillis()) {
        latest = Math.min(latest, newest);
      }
    }
    return LongStream.rangeClosed(Math.min(earliest, latest), Math.max(earliest, latest))
        .mapToObj(newest -> cells.ofDensity(exchange.answer(), newest, closedCounts::get))
        .min(Comparator.comparingInt(List::size))
        .orElseThrow();
  }

  private static List<String> ofCsv(String csv, JsonNode count) {
    List<List<Object>> rows = new ArrayList<>(List.of(cells(HEADER)));
    for (JsonNode point : count.path("series")) {
      rows.add(COMMAS.splitToStream(HEADER).map(column -> cell(point, column)).toList());
    }
    List<List<Object>> said = csv.lines().map(RouteCheck::cells).toList();
    return said.equals(rows) ? List.of() : List.of("the rows are " + said + ", not " + rows);
  }

  /** A 0 that only says that nothing was released is an empty cell. */
  private static Object cell(JsonNode point, String column) {
    JsonNode node = point.at("/" + NESTED.getOrDefault(column, column));
    boolean zeroIsWithheld =
        switch (column) {
          case "count", "max", "peak" -> true;
          case "min" -> point.path("count").asDouble() == 0 || !point.hasNonNull("estimate");
          case "forecast" -> !point.hasNonNull("estimate");
          default -> false;
        };
    return value(node.isNull() || (zeroIsWithheld && node.asDouble() == 0) ? "" : node.asText());
  }

  private static List<Object> cells(String line) {
    return COMMAS.splitToStream(line).map(RouteCheck::value).toList();
  }

  private static Object value(String cell) {
    return Objects.requireNonNullElse(Doubles.tryParse(cell), cell);
  }

  private List<String> ofDevices(JsonNode answer, JsonNode count) {
    JsonNode said = count.path("people");
    double people = said.at(said.has("estimate") ? "/estimate/value" : "/count").asDouble();
    ObjectNode expected = Json.MAPPER.createObjectNode();
    if (!CellCheck.isWholeEnough(
        count.path("data_share").asDouble(),
        !count.path("complete").asBoolean(true),
        count.path("coverage").asDouble())) {
      expected.put("status", "TIME_INTERVAL_NO_DATA_FOUND");
    } else if (people < k) {
      expected.put("status", "DENSITY_BELOW_PRIVACY_THRESHOLD");
    } else if (said.at("/estimate/high").asDouble() - said.at("/estimate/low").asDouble()
            > 2 * people
        && (count.has("blur") || said.at("/estimate/low").asDouble() < people / 2)
        && hasEstimatorTwo(AnswerWindow.of(count, epochs))) {
      expected.put("status", "TIME_INTERVAL_NO_DATA_FOUND");
    } else {
      boolean clipped = count.path("clipped").asBoolean();
      expected.put("status", clipped ? "PART_OF_AREA_NOT_SUPPORTED" : "SUPPORTED_AREA");
      expected.put("count", Math.toIntExact(Math.round(people)));
    }
    return answer.equals(expected) ? List.of() : List.of(answer + " should be " + expected);
  }

  /** A window of only earlier estimators keeps its count, however wide its range. */
  private boolean hasEstimatorTwo(AnswerWindow window) {
    return LongStream.rangeClosed(window.first(), window.last())
        .anyMatch(
            epoch -> {
              EpochSummary manifest = history.manifest(epoch);
              return manifest != null && !manifest.gap() && manifest.totals().estimator() >= 2;
            });
  }
}
