package throng.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Multiset;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import throng.bench.figures.Figures;
import throng.bench.phones.FeedOutcome;
import throng.bench.questions.AnswerAudit;
import throng.bench.questions.Answers;
import throng.bench.questions.Board;
import throng.bench.questions.PeakSearch;
import throng.bench.servers.InjectedFault;
import throng.checker.scan.StoredObjects;
import throng.client.Verdict;
import throng.model.Json;

/**
 * A benchmark's figures. The JSON is compared across versions: fields may be added, but none may be
 * renamed or change its meaning.
 */
final class Result {
  /** How far back the questions about the past reach. */
  static final long PAST_SECONDS = 1200;

  static final double MAX_COUNT_P99_MILLIS = 20;

  private static final double MIN_SERVED_SHARE = 0.995;
  private static final double MIN_PHONES_SHARE = 0.99;
  private static final double MAX_COUNTABLE_SECONDS = 15;

  private final ObjectNode json = Json.MAPPER.createObjectNode();

  Result(
      ObjectNode options,
      MeasuredRun run,
      Answers answers,
      StoredObjects history,
      AnswerAudit audit) {
    json.put("correct", audit.wrong().isEmpty() && run.meter().crashed().isEmpty());
    json.set("options", options);
    addServers(run, options.path("phones").asDouble());
    addReports(run);
    addProxyCosts(run, options);
    addEpochDelays(run, !options.path("fault").asText().equals(InjectedFault.NONE.toString()));
    addCounts(answers);
    json.set("warmup_count_ms", run.coldAnswers().latencies().get("all"));
    json.put("warmup_counts_failed", run.coldAnswers().failures().size());
    addHistory(run.schedule(), history);
    addPhonesCounted(run, history);
    json.set("checked", audit.totals());
    json.putObject("gates")
        .put("counted", json.path("served_share").asDouble() >= MIN_SERVED_SHARE)
        .put(
            "phones_counted", json.at("/phones_counted_share/worst").asDouble() >= MIN_PHONES_SHARE)
        .put("countable", atMost("/send_to_countable_s/worst", MAX_COUNTABLE_SECONDS))
        .put("count_p99", atMost("/count_ms/all/p99", MAX_COUNT_P99_MILLIS))
        .put("no_failed_count", atMost("/counts_failed", 0))
        .put("no_gap", atMost("/gap_epochs", 0));
  }

  void addPeak(PeakSearch search) {
    json.set("peak", search.json());
  }

  void addBoard(Board board) {
    json.set("board_ms", board.json());
  }

  boolean correct() {
    return json.path("correct").asBoolean();
  }

  JsonNode json() {
    return json;
  }

  /** Prints the figures for a person. */
  void describe(PrintWriter out) {
    line(out, "Phones per core", "%s, on %s cores", "/phones_per_core", "/server_cores");
    line(out, "Cores given", "%s", "/options/cores_given");
    for (var role : json.path("roles").properties()) {
      String at = "/roles/" + role.getKey();
      line(
          out,
          "  " + role.getKey(),
          "%s cores, busiest %s times the mean; largest %s MB, %s MB in all",
          at + "/cores",
          at + "/busiest_to_mean",
          at + "/largest_mb",
          at + "/total_mb");
    }
    line(
        out,
        "Proxies' cost",
        "%s ns a report, %s resident bytes a phone",
        "/proxy_ns_per_report",
        "/proxy_bytes_per_phone");
    line(out, "Share of reports counted", "%s of %s", "/counted_share", "/reports/offered");
    line(out, "Share of reports served", "%s", "/served_share");
    line(
        out,
        "Share of phones counted",
        "mean %s, worst epoch %s",
        "/phones_counted_share/mean",
        "/phones_counted_share/worst");
    line(
        out,
        "Epoch's end to countable, s",
        "p50 %s, worst %s; with the fault %s",
        "/end_to_countable_s/p50",
        "/end_to_countable_s/worst",
        "/end_to_countable_s/fault");
    spread(out, "Send to countable, s", "/send_to_countable_s");
    spread(out, "Send to acknowledged, s", "/send_to_acknowledged_s");
    line(
        out,
        "Share sent late by movers",
        "%s, at worst by %s s",
        "/mover_late_share",
        "/mover_lag_s/worst");
    line(
        out,
        "Counts, ms",
        "%s asked, %s failed %s",
        "/count_ms/all/n",
        "/counts_failed",
        "/count_failures");
    for (var kind : json.path("count_ms").properties()) {
      spread(out, "  " + kind.getKey().replace('_', ' '), "/count_ms/" + kind.getKey());
    }
    spread(out, "  of which, waiting to send", "/asker_lag_ms");
    spread(out, "  in the warm-up", "/warmup_count_ms");
    line(
        out,
        "Board, ms",
        "p50 %s, worst %s; the first %s",
        "/board_ms/p50",
        "/board_ms/worst",
        "/board_ms/first");
    line(out, "Peak counts a second", "%s", "/peak/counts_per_second");
    line(
        out,
        "History in the past 1200 s",
        "%s s at first, %s s at the end; %s gaps since",
        "/history_s/at_start",
        "/history_s/at_end",
        "/gap_epochs");
    line(
        out,
        "Checked",
        "%s answers by scan, %s by repeating, %s epochs by weight: %s wrong",
        "/checked/answers",
        "/checked/repeats",
        "/checked/epochs",
        "/checked/wrong");
    line(out, "Gates", "%s", "/gates");
  }

  private void addServers(MeasuredRun run, double phones) {
    double cores = run.meter().cores();
    json.put("phones_per_core", Figures.round(phones / cores, 0));
    json.put("server_cores", Figures.round(cores, 3));
    json.set("roles", run.meter().byRole());
    json.putPOJO("crashed", run.meter().crashed());
    json.putPOJO("unmetered", run.meter().unread());
  }

  private void addReports(MeasuredRun run) {
    EpochSchedule schedule = run.schedule();
    FeedOutcome total = run.total(schedule.measured());
    Histogram countable = Figures.histogram();
    run.outcomes()
        .tailMap(schedule.measured())
        .forEach(
            (epoch, outcome) ->
                countable.add(outcome.countable(schedule.millis(epoch), run.countableMillis())));
    double offered = total.offered();
    json.set("reports", total.totals());
    json.put("counted_share", Figures.round(total.count(Verdict.COUNTED) / offered, 6));
    json.put("served_share", Figures.round(total.servedShare(), 6));
    json.set("send_to_countable_s", Figures.spread(countable));
    json.set("send_to_acknowledged_s", Figures.spread(total.acknowledged()));
    json.set("mover_lag_s", Figures.spread(total.lag()));
    json.put("mover_late_share", Figures.round(total.sentLate() / offered, 6));
  }

  private void addProxyCosts(MeasuredRun run, JsonNode options) {
    JsonNode proxies =
        run.meter().unread().isEmpty() ? json.at("/roles/proxy") : MissingNode.getInstance();
    double nanos =
        1e9 * proxies.path("cores").asDouble(Double.NaN) * options.path("duration_s").asDouble();
    double bytes = 1e6 * proxies.path("at_once_mb").asDouble(Double.NaN);
    json.put(
        "proxy_ns_per_report", Figures.round(nanos / json.at("/reports/offered").asDouble(), 0));
    json.put("proxy_bytes_per_phone", Figures.round(bytes / options.path("phones").asDouble(), 0));
  }

  /** The spread leaves out the epoch that was being sealed as the fault struck. */
  private void addEpochDelays(MeasuredRun run, boolean struck) {
    EpochSchedule schedule = run.schedule();
    Histogram usual = Figures.histogram();
    ArrayNode each = Json.MAPPER.createArrayNode();
    double withFault = Double.NaN;
    for (var countable : new TreeMap<>(run.countableMillis()).entrySet()) {
      long millis = countable.getValue() - schedule.millis(countable.getKey() + 1);
      each.add(Figures.round(millis / 1e3, 2));
      if (struck && countable.getKey() == schedule.faultEpoch()) {
        withFault = millis / 1e3;
      } else {
        usual.recordValue(millis);
      }
    }
    json.set(
        "end_to_countable_s",
        Figures.spread(usual).put("fault", Figures.round(withFault, 2)).set("epochs", each));
  }

  /** Each epoch's stored total, as a share of the phones that were switched on in its middle. */
  private void addPhonesCounted(MeasuredRun run, StoredObjects history) {
    EpochSchedule schedule = run.schedule();
    LongToDoubleFunction on = run.phones().switchedOn(schedule.parameters().epochs());
    DoubleSummaryStatistics shares =
        LongStream.range(schedule.measured(), schedule.end())
            .mapToDouble(epoch -> history.weight(epoch) / on.applyAsDouble(epoch))
            .summaryStatistics();
    json.putObject("phones_counted_share")
        .put("mean", Figures.round(shares.getAverage(), 4))
        .put("worst", Figures.round(shares.getMin(), 4));
  }

  private void addCounts(Answers answers) {
    Multiset<String> failures = answers.failures();
    json.set("count_ms", answers.latencies());
    json.set("asker_lag_ms", answers.lag());
    json.put("counts_failed", failures.size());
    ObjectNode causes = json.putObject("count_failures");
    failures.forEachEntry(causes::put);
  }

  private void addHistory(EpochSchedule schedule, StoredObjects history) {
    long epochSeconds = schedule.seconds(0, 1);
    long window = PAST_SECONDS / epochSeconds;
    long measured = schedule.measured();
    long end = schedule.end();
    // As an epoch starts, the one before it is still open.
    json.putObject("history_s")
        .put("at_start", epochSeconds * stored(history, measured - 1 - window, measured - 1))
        .put("at_end", epochSeconds * stored(history, end - 1 - window, end - 1));
    json.put("gap_epochs", end - measured - stored(history, measured, end));
  }

  private static long stored(StoredObjects history, long from, long to) {
    return LongStream.range(from, to).filter(epoch -> history.weight(epoch) > 0).count();
  }

  private boolean atMost(String pointer, double limit) {
    return json.at(pointer).isNumber() && json.at(pointer).asDouble() <= limit;
  }

  private void spread(PrintWriter out, String label, String at) {
    line(out, label, "p50 %s, p99 %s, worst %s", at + "/p50", at + "/p99", at + "/worst");
  }

  /** Prints a line, unless its first figure was not measured. */
  private void line(PrintWriter out, String label, String format, String... pointers) {
    if (!json.at(pointers[0]).isNull() && !json.at(pointers[0]).isMissingNode()) {
      Object[] values = Arrays.stream(pointers).map(json::at).toArray();
      out.printf("%-28s%s%n", label, format.formatted(values));
    }
  }
}
