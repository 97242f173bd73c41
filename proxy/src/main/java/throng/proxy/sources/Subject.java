package throng.proxy.sources;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.client.wire.Shedding;
import throng.model.Source;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews.Refusals;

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

  /** The same, with those on excluded ground. */
  long heldWithExcluded() {
    double excluded = (double) count.excluded() * Shedding.ALL / Math.max(1, facts.leastAdmitted());
    return noise.phones(number(), unshedPhones() + excluded);
  }

  /** Where its phones were that have run out, as held back. */
  Layer absent(Patches patches) {
    return patches.hold(Counted.ABSENT, number(), patches.sum(count.absent().byTile()));
  }

  /** Where its counted phones are, as held back; nowhere without a census. */
  Layer present(Patches patches) {
    return patches.hold(Counted.PHONES, number(), patches.sum(count.census().byTile()));
  }

  /**
   * How far the rows of its live parts are behind the epoch's end. A new one may have any share.
   */
  double behindMillis(Collection<Part> parts) {
    double ofKnown = 0;
    double ofNew = 0;
    for (Part part : parts) {
      Rhythm rhythm = part.rhythm();
      if (rhythm != null
          && !part.closed()
          && requireNonNullElse(part.declaredMillis(), 0L) >= facts.endMillis()) {
        // Rows that come in the grace are tallied before they are declared.
        long newest =
            declared.of(part.id()).stream()
                .flatMap(each -> Stream.ofNullable(count.runs().get(each.run().feed())))
                .mapToLong(SourceCount.Run::newestMillis)
                .reduce(rhythm.newestMillis(), Math::max);
        double behind = (double) Math.max(0, facts.endMillis() - newest);
        if (rhythm.known()) {
          ofKnown += shareOf(rhythm) * behind;
        } else {
          ofNew = Math.max(ofNew, behind);
        }
      }
    }
    return Math.max(ofKnown, ofNew);
  }

  /** Whether it has had enough phones in the last hour to show, with those that it keeps out. */
  boolean sizeable() {
    double rowsOut =
        declared.refusals().stream().mapToDouble(Refusals::refused).sum()
            + (double) Declared.sum(declared.all(), Account::delayed)
            + (double) declared.lost(count);
    double phones = unshedPhones() + (double) count.gone() + rowsOut * phonesPerRow();
    return noise.shown(Counted.HEARD, number(), Math.round(phones)) > 0;
  }

  /** How many phones a row of the last carry stands for, as if none had been shed. */
  double phonesPerRow() {
    double sent =
        declared.refusals().stream().mapToDouble(each -> each.received() - each.refused()).sum();
    double phones =
        (double) count.phones()
            + (double) count.excluded() * facts.admitted() / Math.max(1, facts.leastAdmitted());
    return phones > 0 && sent > 0
        ? phones / facts.admittedShare() / sent
        : 1.0 / facts.carryEpochs();
  }

  /**
   * The rows that are refused, late or without a fix in a carry, at this epoch's rate. Each keeps
   * one phone out at most.
   */
  long spoiledRows() {
    double rows =
        (double) Declared.sum(declared.all(), Account::refused)
            + (double) Declared.sum(declared.all(), Account::skipped)
            + (double) Declared.sum(declared.all(), Account::delayed);
    double sampled =
        (double) count.lateEpochs() * facts.carryEpochs() + (double) count.fixless().total();
    return Math.round(
        rows * facts.carryEpochs() + sampled * Shedding.ALL / Math.max(1, facts.admitted()));
  }

  /** The share of its phones that are out for want of a fix. */
  double fixlessShare() {
    long fixless = count.fixless().total();
    return (double) fixless / (double) Math.max(1, count.phones() + fixless);
  }

  boolean over(Counted kind, long some, double share, long total) {
    return noise.over(kind, number(), some, share, total);
  }

  /** The share that some rows or phones are, if that is over the slack; else 0. */
  double beyondSlack(Counted kind, long some, long total) {
    return over(kind, some, SLACK, total)
        ? Math.min(1, (double) some / (double) Math.max(1, total))
        : 0;
  }

  /** About how many of its phones came through rows with some rhythm. */
  long phonesOf(Rhythm rhythm) {
    return Math.round(shareOf(rhythm) * Math.max(before.phones(), count.phones() + count.ranOut()));
  }

  /** The share of its rows that have that rhythm. */
  double shareOf(Rhythm rhythm) {
    long epoch = facts.epochMillis();
    double all = before.rhythm() == null ? 0 : before.rhythm().rowsIn(epoch, epoch);
    return Math.min(1, rhythm.rowsIn(epoch, epoch) / Math.max(1, all));
  }

  /** How many new phones some rows would have brought. No table can see those run out. */
  long newcomersAmong(double rows) {
    return Math.round(rows * count.newcomers() / Math.max(1, received()));
  }

  long received() {
    return Declared.sum(declared.all(), Account::received);
  }

  /** Its phones that have a new report, as if none had been shed, and as held back. */
  long heldReporting() {
    return noise.phones(
        Counted.REPORTING,
        number(),
        (double) count.reporting() * Shedding.ALL / Math.max(1, facts.admitted()));
  }

  Trend trend() {
    return requireNonNullElse(before.marks().trend(), Trend.NONE);
  }

  /** The share of its rows that are of phones that have opted out, or are outside. */
  double leftOutShare() {
    return leftOut() / Math.max(1, leftOut() + (double) received());
  }

  /** Whether so many fewer rows are left out than a carry ago that some new phones are theirs. */
  boolean wereLeftOut(long phones) {
    double usual = trend().leastLeftOut(facts, leftOut() + (double) received());
    double fewer = usual - leftOut();
    double chance = 3 * Math.sqrt(usual);
    return fewer > chance && fewer + chance >= (double) phones;
  }

  /** Whether most of some returning phones may be ones whose reports were late until now. */
  boolean wereRefused(long phones) {
    return facts.keepsTrends() && phones > 0 && 2 * declared.noLongerRefused() > phones;
  }

  double leftOut() {
    return (double) Declared.sum(declared.all(), Account::leftOut);
  }
}
