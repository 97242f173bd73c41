package throng.proxy.sources;

import throng.client.wire.Shedding;
import throng.model.Source;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;

/**
 * One source, with all that an epoch knows of it.
 *
 * @param count of all its senders
 * @param everybody the phones of all sources, with those that are missing or marked
 */
record Subject(
    EpochFacts facts,
    SourceNoise noise,
    SourceState before,
    Source limits,
    Declarations declared,
    SenderCount count,
    long everybody) {
  /** The share of its rows that a sender may lose. */
  static final double SLACK = 0.01;

  private static final long USUAL_EPOCH_MILLIS = 10_000;

  /** As if it had only the phones of one sender. */
  Subject with(SenderCount own) {
    return new Subject(facts, noise, before, limits, declared, own, everybody);
  }

  int number() {
    return count.sender();
  }

  /** A source may send once an epoch, so a longer epoch than the usual adds to its max-delay. */
  long longestPause() {
    return limits.maxDelayMillis() + Math.max(0, facts.epochMillis() - USUAL_EPOCH_MILLIS);
  }

  /** All the phones that some of the never shed stand for. */
  double unshed(long phones) {
    return (double) phones * Shedding.ALL / Math.max(1, facts.leastAdmitted());
  }

  /** Its phones, as if none had been shed, and as held back. */
  long heldPhones() {
    return noise.phones(Counted.PHONES, number(), unshed(count.neverShed()));
  }

  /** The same, with those on excluded ground. */
  long heldWithExcluded() {
    return noise.phones(Counted.PHONES, number(), unshed(count.neverShed() + count.excluded()));
  }

  /** The same, of those that were heard lately. */
  long heldLately() {
    return noise.phones(Counted.PHONES, number(), unshed(count.lately()));
  }

  /** Some phones or rows as held back, which is 0 for a few. It never hides most of everybody. */
  long shown(Counted kind, int whose, double some) {
    return 2 * some > (double) everybody
        ? Math.round(some)
        : noise.shown(kind, whose, Math.round(some));
  }

  /** Whether some of its phones or rows show, and are over a share of others. */
  boolean over(Counted kind, double some, double share, double total) {
    boolean most = 2 * some > total && some > 0 && 2 * count.phones() > everybody;
    return most || (double) shown(kind, number(), some) > share * total;
  }
}
