package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.model.Completeness;
import throng.model.SourceRule;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * Holds a source's or a sender's phones to their usual number. Reports that are lost before the
 * feed look like phones that switch off, so after a large and sudden fall nobody knows whether it
 * is complete.
 */
public final class Fall {
  /** A source that has lost a larger share of its phones needs a reason. */
  static final double LARGE = 0.15;

  /** The usual number follows a night's switching off, and neither a surge nor an outage. */
  private static final double DRIFT_A_MINUTE = 0.02;

  /** A small source gains and loses so many deviations of its phones by chance. */
  private static final double DEVIATIONS = 4;

  /** What is usual after this epoch. */
  final @Nullable Usual usual;

  final boolean fallen;

  /** It has fewer than usual, though perhaps not yet so many fewer. */
  final boolean sinks;

  private final Subject subject;

  /** Whether this epoch's phones say nothing new. */
  private final boolean blind;

  /**
   * A source's usual phones, as held back.
   *
   * @param heard with those that have opted out, or are outside or on excluded ground
   */
  public record Usual(double counted, double heard) {
    /** With the phones that a new sender has brought, as far as the source has so many now. */
    Usual plus(double brought, double now) {
      double more = Math.max(0, Math.min(brought, now - counted));
      return new Usual(counted + more, heard + more);
    }
  }

  /** While it has a fault, the usual number also keeps so many phones that are out by that. */
  Fall(Subject subject, Accounts accounts, @Nullable Usual last, boolean faulty, double absent) {
    this.subject = subject;
    double received = (double) accounts.sum(Account::received);
    double rows = received + (double) accounts.sum(Account::leftOut);
    blind = subject.facts().gap() || faulty || rows == 0;
    double counted = (double) subject.heldPhones();
    double heard = (double) subject.heldWithExcluded() * rows / Math.max(1, received);
    if (last == null) {
      usual = blind ? null : new Usual(counted, heard);
      fallen = false;
      sinks = false;
      return;
    }
    double out = blind ? absent : 0;
    Usual now =
        new Usual(
            follow(last.counted, counted + out),
            follow(last.heard, rows == 0 ? last.heard : heard + out));
    boolean fewer = fell(now.counted, counted);
    sinks = !blind && fewer(now.counted, counted) > Completeness.MOST_MISSING * now.counted;
    // A fault explains the phones that go during it, and not those that had gone before.
    fallen = blind ? subject.before().fails(SourceRule.FALLEN) : fewer && fell(now.heard, heard);
    usual = fewer && !blind && !fallen ? new Usual(counted, now.heard) : now;
  }

  /** Whether some number of phones is far more than usual. */
  static boolean isSurge(Usual usual, double phones) {
    return phones - usual.counted
        > Math.max(LARGE * usual.counted, DEVIATIONS * Math.sqrt(usual.counted));
  }

  /** The share of its phones that a source may lose in a length of time, as they switch off. */
  static double drift(long millis) {
    return DRIFT_A_MINUTE * (double) millis / 60_000;
  }

  private double follow(double usually, double now) {
    EpochFacts facts = subject.facts();
    double drift = drift(facts.millisSince(facts.previous()));
    long net = subject.count().departed() - subject.count().gained();
    long moved = subject.noise().shown(Counted.MOVED, subject.number(), net);
    double last = Math.max(0, usually - (double) moved / facts.admittedShare());
    return Math.max(
        last * StrictMath.exp(-drift), Math.min(now, blind ? last : last + drift * now));
  }

  private double fewer(double usually, double now) {
    return (double)
        subject.noise().shown(Counted.FEWER, subject.number(), Math.round(usually - now));
  }

  private boolean fell(double usually, double now) {
    return fewer(usually, now) > Math.max(LARGE * usually, DEVIATIONS * Math.sqrt(usually));
  }
}
