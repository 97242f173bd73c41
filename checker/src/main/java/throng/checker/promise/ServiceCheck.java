package throng.checker.promise;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.AnswerWindow;
import throng.client.Verdict;
import throng.model.Epochs;

/**
 * Checks that the service was fresh (P2) and available, except in the spells when the faults went
 * beyond one proxy and one storage server. Even then, no answer may be stale without saying so.
 */
public final class ServiceCheck {
  private static final double LEAST_SHARE_ACKNOWLEDGED = 0.995;
  private static final long PROMISED_MILLIS = 15_000;

  private final Epochs epochs;
  private final Duration freshWithin;
  private final List<TimeInterval> excused;
  private final List<TimeInterval> lossless;
  private final Findings findings;
  private final NavigableMap<Long, Long> acknowledgedMillis = new TreeMap<>();
  private final NavigableMap<Long, Long> sentMillis = new TreeMap<>();

  /**
   * A check that has seen nothing yet.
   *
   * @param freshWithin the longest from sending a report to counting it
   * @param lossless when every report is due, however many others the run has
   */
  public ServiceCheck(
      Epochs epochs,
      Duration freshWithin,
      List<TimeInterval> excused,
      List<TimeInterval> lossless,
      Findings findings) {
    this.epochs = epochs;
    this.freshWithin = freshWithin;
    this.excused = excused;
    this.lossless = lossless;
    this.findings = findings;
  }

  /** Checks the verdicts, and returns when each epoch's first report was acknowledged. */
  public Map<Long, Long> checkVerdicts(Reports reports, LongPredicate isGap) {
    Map<Long, Multiset<Verdict>> byEpochOfSending = new TreeMap<>();
    Map<String, Multiset<Verdict>> byFeed = new TreeMap<>();
    reports.forEach(
        (sheet, phone) -> {
          Verdict verdict = Objects.requireNonNullElse(sheet.verdict(phone), Verdict.UNKNOWN);
          byFeed
              .computeIfAbsent(sheet.lane().name(), feed -> EnumMultiset.create(Verdict.class))
              .add(verdict);
          if (!sheet.lane().unruly()) {
            byEpochOfSending
                .computeIfAbsent(
                    epochs.at(sheet.sentMillis(phone)), epoch -> EnumMultiset.create(Verdict.class))
                .add(verdict);
          }
          if (verdict == Verdict.COUNTED) {
            noteAcknowledged(sheet, phone);
          }
        });
    byFeed.forEach(
        (feed, verdicts) -> {
          findings.count("counted_from_" + feed, verdicts.count(Verdict.COUNTED));
          verdicts.forEachEntry(
              (verdict, count) ->
                  findings.count("verdict_" + verdict.name().toLowerCase(Locale.ROOT), count));
        });
    for (long epoch : reports.epochs()) {
      findings.count("epochs", 1);
      findings.count("gaps", isGap.test(epoch) ? 1 : 0);
      findings.count("epochs_within_budget", promised(epoch) ? 1 : 0);
      if (promised(epoch) && isGap.test(epoch)) {
        findings.add(Promise.AVAILABLE, "epoch %d is a gap", epoch);
      }
    }
    checkServed(Maps.filterKeys(byEpochOfSending, this::promised));
    return acknowledgedMillis;
  }

  private void checkServed(Map<Long, Multiset<Verdict>> byEpoch) {
    long due = 0;
    long acknowledged = 0;
    Map<Long, Multiset<Verdict>> shortEpochs = new TreeMap<>();
    for (Map.Entry<Long, Multiset<Verdict>> epoch : byEpoch.entrySet()) {
      Multiset<Verdict> verdicts = epoch.getValue();
      int asked =
          verdicts.size()
              - verdicts.count(Verdict.SPARSE)
              - verdicts.count(Verdict.INACCURATE)
              - verdicts.count(Verdict.OUTSIDE)
              - verdicts.count(Verdict.EXCLUDED);
      int served = verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.DUPLICATE);
      due += asked;
      acknowledged += served;
      if (served < asked) {
        shortEpochs.put(epoch.getKey(), verdicts);
      }
    }
    findings.count("reports_due_within_budget", due);
    findings.count("reports_acknowledged_within_budget", acknowledged);
    if (acknowledged < LEAST_SHARE_ACKNOWLEDGED * due) {
      findings.add(
          Promise.AVAILABLE,
          "only %d of %d reports were acknowledged; by epoch: %s",
          acknowledged,
          due,
          shortEpochs);
    }
    shortEpochs.forEach(this::checkLossAllowed);
  }

  private void checkLossAllowed(long epoch, Multiset<Verdict> verdicts) {
    if (TimeInterval.anyOverlaps(lossless, epochs.startMillis(epoch), epochs.endMillis(epoch))) {
      findings.add(
          Promise.AVAILABLE,
          "epoch %d lost reports to faults that may cost none: %s",
          epoch,
          verdicts);
    }
  }

  /** A report that waited in its feed for a fault beyond the budget to end is promised no speed. */
  private void noteAcknowledged(ReportSheet sheet, int phone) {
    long epoch = sheet.epoch(phone);
    long sent = sheet.sentMillis(phone);
    acknowledgedMillis.merge(epoch, sheet.answeredMillis(phone), Math::min);
    if (sent < sentMillis.getOrDefault(epoch, Long.MAX_VALUE)
        && !sheet.lane().unruly()
        && promised(epochs.at(sent))) {
      sentMillis.put(epoch, sent);
    }
  }

  /** Checks the questions. Call it after {@link #checkVerdicts}. */
  public void checkAnswers(List<Exchange> exchanges, long askingSinceMillis) {
    for (Exchange exchange : exchanges) {
      if (exchange.counted()) {
        checkNotStale(exchange);
        checkNamedEpochs(exchange);
      } else if (!exchange.succeeded()) {
        checkFailure(exchange);
      }
    }
    exchanges.stream()
        .filter(Exchange::counted)
        .collect(groupingBy(Exchange::gateway))
        .forEach((gateway, answers) -> checkFresh(gateway, answers, askingSinceMillis));
  }

  private void checkFailure(Exchange exchange) {
    findings.count("counts_failed", 1);
    boolean honest =
        exchange.status() == Exchange.UNAVAILABLE || exchange.status() == Exchange.NO_RESPONSE;
    if (!honest || !excused(exchange.askedMillis(), exchange.answeredMillis())) {
      findings.add(
          Promise.AVAILABLE,
          "%s failed with %d: %s",
          CountCheck.name(exchange),
          exchange.status(),
          exchange.answer());
    }
  }

  /** An answer about "now" must include whatever was acknowledged 15 s before it was asked. */
  private void checkNotStale(Exchange exchange) {
    if (exchange.answer().hasNonNull("as_of") || !exchange.question().has("from")) {
      long newest = AnswerWindow.of(exchange.answer(), epochs).newest();
      Map.Entry<Long, Long> missed = acknowledgedMillis.higherEntry(newest);
      if (missed != null && missed.getValue() + PROMISED_MILLIS < exchange.askedMillis()) {
        findings.add(
            Promise.P2,
            "%s lacks epoch %d, acknowledged %d ms before",
            CountCheck.name(exchange),
            missed.getKey(),
            exchange.askedMillis() - missed.getValue());
      }
    }
  }

  /** Within the budget, a question that names an acknowledged epoch gets it, not a prediction. */
  private void checkNamedEpochs(Exchange exchange) {
    AnswerWindow window = AnswerWindow.of(exchange.answer(), epochs);
    Long acknowledged = acknowledgedMillis.get(window.first());
    if (window.first() > window.newest()
        && exchange.question().path("from").equals(exchange.answer().path("from"))
        && acknowledged != null
        && acknowledged <= exchange.askedMillis()
        && !excused(epochs.startMillis(window.first()), exchange.answeredMillis())) {
      findings.add(
          Promise.P2,
          "%s predicts epoch %d, which had been acknowledged",
          CountCheck.name(exchange),
          window.first());
    }
  }

  private void checkFresh(String gateway, List<Exchange> answers, long askingSinceMillis) {
    NavigableMap<Long, Long> shownMillis = new TreeMap<>();
    for (Exchange answer : answers) {
      long newest = AnswerWindow.of(answer.answer(), epochs).lastStored();
      shownMillis.merge(newest, answer.answeredMillis(), Math::min);
    }
    sentMillis.forEach(
        (epoch, sent) -> {
          if (promised(epoch) && epochs.endMillis(epoch) > askingSinceMillis) {
            long shown =
                shownMillis.tailMap(epoch).values().stream()
                    .min(Long::compare)
                    .orElse(Long.MAX_VALUE);
            findings.highest("slowest_send_to_count_ms", shown - sent);
            if (shown - sent > freshWithin.toMillis()) {
              findings.add(
                  Promise.P2,
                  "epoch %d: %s counted a report %d ms after it was sent",
                  epoch,
                  gateway,
                  shown - sent);
            }
          }
        });
  }

  /** Whether the faults stayed within the budget from an epoch's start to its deadline. */
  private boolean promised(long epoch) {
    long start = epochs.startMillis(epoch);
    return !excused(start, start + freshWithin.toMillis());
  }

  private boolean excused(long from, long to) {
    return TimeInterval.anyOverlaps(excused, from, to);
  }
}
