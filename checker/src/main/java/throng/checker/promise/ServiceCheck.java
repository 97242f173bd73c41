package throng.checker.promise;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.AnswerWindow;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.protocol.BlockReader.StoredEpoch;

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

  /**
   * Checks the verdicts.
   *
   * @param phones how many the well-behaved feeds carry
   * @return when each epoch's first report was acknowledged
   */
  public Map<Long, Long> checkVerdicts(
      Reports reports, int phones, NavigableMap<Long, StoredEpoch> stored) {
    long due = 0;
    long acknowledged = 0;
    Map<Long, Multiset<Verdict>> shortEpochs = new TreeMap<>();
    for (long epoch = reports.epochs().first(); epoch <= reports.epochs().last(); epoch++) {
      Multiset<Verdict> verdicts = EnumMultiset.create(Verdict.class);
      for (ReportSheet sheet : reports.sheets(epoch)) {
        Multiset<Verdict> heard = read(epoch, sheet);
        if (!sheet.lane().unruly()) {
          verdicts.addAll(heard);
        }
      }
      StoredEpoch held = stored.get(epoch);
      boolean gap = held == null || held.summary().gap();
      findings.count("epochs", 1);
      findings.count("gaps", gap ? 1 : 0);
      if (promised(epoch)) {
        findings.count("epochs_within_budget", 1);
        due += phones - verdicts.count(Verdict.SPARSE);
        acknowledged += verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.DUPLICATE);
        if (verdicts.count(Verdict.SPARSE)
                + verdicts.count(Verdict.COUNTED)
                + verdicts.count(Verdict.DUPLICATE)
            < phones) {
          shortEpochs.put(epoch, verdicts);
        }
        if (gap) {
          findings.add(Promise.AVAILABLE, "epoch %d is a gap", epoch);
        }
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
    return acknowledgedMillis;
  }

  private void checkLossAllowed(long epoch, Multiset<Verdict> verdicts) {
    if (lossless.stream()
        .anyMatch(
            interval -> interval.overlaps(epochs.startMillis(epoch), epochs.endMillis(epoch)))) {
      findings.add(
          Promise.AVAILABLE,
          "epoch %d lost reports to faults that waited until all was well: %s",
          epoch,
          verdicts);
    }
  }

  private Multiset<Verdict> read(long epoch, ReportSheet sheet) {
    Multiset<Verdict> verdicts = EnumMultiset.create(Verdict.class);
    long firstSent = Long.MAX_VALUE;
    long firstAnswered = Long.MAX_VALUE;
    for (int phone = sheet.lane().firstPhone(); phone < sheet.lane().endPhone(); phone++) {
      Verdict verdict = sheet.verdict(phone);
      if (verdict != null) {
        verdicts.add(verdict);
      }
      if (verdict == Verdict.COUNTED) {
        firstSent = Math.min(firstSent, sheet.sentMillis(phone));
        firstAnswered = Math.min(firstAnswered, sheet.answeredMillis(phone));
      }
    }
    if (firstSent != Long.MAX_VALUE) {
      sentMillis.merge(epoch, firstSent, Math::min);
      acknowledgedMillis.merge(epoch, firstAnswered, Math::min);
    }
    verdicts.forEachEntry(
        (verdict, count) ->
            findings.count("verdict_" + verdict.name().toLowerCase(Locale.ROOT), count));
    findings.count("counted_from_" + sheet.lane().name(), verdicts.count(Verdict.COUNTED));
    return verdicts;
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
    return excused.stream().anyMatch(interval -> interval.overlaps(from, to));
  }
}
