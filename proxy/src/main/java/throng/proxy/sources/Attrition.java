package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * Compares the phones of a source that run out with those that usually do, by switching off. Under
 * a long carry a brief loss of rows passes for harmless, since it hits few of the idle phones. If
 * they reported together it hits them all, and that shows here.
 *
 * @param mean how many run out in an epoch, with no crowd that leaves at once
 * @param epochs how many that is a mean of, up to a carry
 * @param usual the mean as it was before the suspected loss
 * @param excess how many more have run out since then, or else lately
 * @param suspect the loss that they are put down to
 */
public record Attrition(
    double mean, int epochs, double usual, double excess, @Nullable Interruption suspect) {
  static final Attrition NONE = new Attrition(0, 0, 0, 0, null);

  /**
   * After one more epoch. A suspected loss that proves to keep phones out is a finding.
   *
   * @param lostRows one that is not kept, since its rows may yet be sent again
   */
  Attrition judge(Subject subject, Findings findings, @Nullable Interruption lostRows) {
    EpochFacts facts = subject.facts();
    Interruption earlier = suspect != null && suspect.through() >= facts.epoch() ? suspect : null;
    Interruption fresh = findings.suspect();
    Interruption loss = fresh == null ? earlier : fresh.and(earlier);
    if (facts.gap() || facts.shed()) {
      return new Attrition(mean, epochs, usual, excess, loss);
    }
    double standardError = Math.sqrt(mean / Math.max(1, epochs));
    double expected = fresh == null && earlier != null ? usual : mean + standardError;
    Interruption blamed = loss == null ? lostRows : loss.and(lostRows);
    // A hole is known only when it ends, and its phones may have run out by then.
    boolean quiet = findings.interruption() == null;
    double left = blamed == null && quiet ? 1 - 1.0 / facts.probationEpochs() : 1;
    double ranOut = (double) subject.count().ranOut();
    double beyond = Math.max(0, left * excess + ranOut - expected);
    long phones = blamed == null ? subject.before().phones() : blamed.phones();
    boolean crowd = subject.over(Counted.RAN_OUT, Math.round(beyond), Subject.SLACK, phones);
    if (crowd && blamed != null) {
      findings.interrupt(blamed.plus(Math.round(beyond)));
      return new Attrition(mean, epochs, mean, 0, null);
    }
    Interruption open = subject.before().interruption();
    if (!quiet
        || (open != null && open.mayBeResent())
        || findings.settling()
        || (crowd && ranOut > mean)) {
      return new Attrition(mean, epochs, expected, beyond, loss);
    }
    int all = Math.min(epochs + 1, facts.carryEpochs());
    return new Attrition(mean + (ranOut - mean) / all, all, expected, beyond, loss);
  }

  /** Whether so many more than usual have run out lately that it matters to some phones. */
  boolean isUnusual(Subject subject, long phones) {
    long beyond = Math.round(excess + (double) subject.count().ranOut() - mean);
    return epochs >= subject.facts().probationEpochs()
        && subject.over(Counted.RAN_OUT, beyond, Subject.SLACK, phones);
  }
}
