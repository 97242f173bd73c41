package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * Holds a source's phones to their usual number. Reports that are lost before the feed look like
 * phones that switch off, so after a large and sudden fall nobody knows whether it is complete.
 */
public final class Fall {
  /** A source that has lost a larger share of its phones needs a reason. */
  static final double LARGE = 0.15;

  /** The usual number follows a night's switching off, and neither a surge nor an outage. */
  static final double DRIFT_A_MINUTE = 0.02;

  static final Failure FAILURE = new Failure(SourceRule.FALLEN, Failure.WHOLE, Double.NaN);

  /** A small source gains and loses so many deviations of its phones by chance. */
  private static final double DEVIATIONS = 4;

  private final Subject subject;
  private final EpochFacts facts;
  private final Findings findings;
  private final double rows;

  /** Whether this epoch's phones say nothing new. */
  private final boolean blind;

  /**
   * A source's usual phones, as held back.
   *
   * @param heard with those that have opted out, or are outside or on excluded ground
   */
  public record Usual(double counted, double heard) {}

  Fall(Subject subject, Findings findings) {
    this.subject = subject;
    this.findings = findings;
    facts = subject.facts();
    rows =
        (double) subject.received()
            + (double) Declared.sum(subject.declared().all(), Account::leftOut);
    blind = facts.gap() || findings.faulty() || rows == 0;
  }

  /** Adds to the findings, and gives what is usual after this epoch. */
  @Nullable Usual judge() {
    SourceState before = subject.before();
    if (!facts.inVersion(SourceRule.FALLEN.since())
        || before.parts().stream().anyMatch(Part::ended)) {
      return null;
    }
    double counted = (double) subject.heldPhones();
    double heard =
        (double) subject.heldWithExcluded() * rows / (double) Math.max(1, subject.received());
    Usual last = before.marks().usual();
    if (last == null) {
      return blind ? null : new Usual(counted, heard);
    }
    Usual usual =
        new Usual(
            follow(last.counted, counted), follow(last.heard, rows == 0 ? last.heard : heard));
    boolean fewer = fell(usual.counted, counted);
    boolean unexplained = fewer && fell(usual.heard, heard);
    // A fault explains the phones that go during it, and not those that had gone before.
    if (blind ? before.fails(SourceRule.FALLEN) : unexplained) {
      findings.fail(FAILURE);
      return usual;
    }
    return fewer && !blind ? new Usual(counted, usual.heard) : usual;
  }

  private double follow(double usual, double now) {
    double drift = DRIFT_A_MINUTE * (double) facts.millisSince(facts.previous()) / 60_000;
    long moved = subject.noise().shown(Counted.MOVED, subject.number(), subject.count().moved());
    double last = Math.max(0, usual - (double) moved / facts.admittedShare());
    return Math.max(
        last * StrictMath.exp(-drift), Math.min(now, blind ? last : last + drift * now));
  }

  private boolean fell(double usual, double now) {
    long fewer = subject.noise().shown(Counted.FEWER, subject.number(), Math.round(usual - now));
    return (double) fewer > Math.max(LARGE * usual, DEVIATIONS * Math.sqrt(usual));
  }
}
