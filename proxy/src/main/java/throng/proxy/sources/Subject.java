package throng.proxy.sources;

import throng.client.wire.Shedding;
import throng.model.Source;
import throng.proxy.sources.SourceNoise.Kind;
import throng.proxy.wire.SourceCount;

/** One source, with all that an epoch knows of it. */
record Subject(
    EpochFacts facts,
    SourceNoise noise,
    SourceState before,
    Source limits,
    Declarations declared,
    SourceCount count) {
  /** The share of its rows, or of its phones, that a complete source may lack. */
  static final double SLACK = 0.01;

  int number() {
    return count.source();
  }

  /** Its phones, as if none had been shed. */
  double unshedPhones() {
    return (double) count.neverShed() * Shedding.ALL / Math.max(1, facts.leastAdmitted());
  }

  /** Those, as held back. */
  long heldPhones() {
    return noise.phones(number(), unshedPhones());
  }

  /** Where its phones were that have run out, as held back. */
  Layer absent(Patches patches) {
    return patches.hold(Kind.ABSENT, number(), patches.sum(count.absent()));
  }

  boolean over(Kind kind, double some, double share, double total) {
    return noise.over(kind, number(), some, share, total);
  }

  /** The share that some rows or phones are, if that is over the slack; else 0. */
  double beyondSlack(Kind kind, double some, double total) {
    return over(kind, some, SLACK, total) ? Math.min(1, some / Math.max(1, total)) : 0;
  }

  /** About how many of its phones came through rows with some rhythm. */
  long phonesOf(Rhythm rhythm) {
    long epoch = facts.epochMillis();
    double all = before.rhythm() == null ? 0 : before.rhythm().rowsIn(epoch, epoch);
    double share = Math.min(1, rhythm.rowsIn(epoch, epoch) / Math.max(1, all));
    return Math.round(share * Math.max(before.phones(), count.phones() + count.ranOut()));
  }
}
