package throng.proxy.sources;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;

/** The signs of a loss that no sender can know of. They only ever take {@code true} away. */
final class Statistics {
  /** The share of phones that may be new, or out between two of their reports. */
  private static final double MOST_NOT_STANDING = 0.05;

  /** What is left of {@link #leftOut} after an epoch. */
  private static final double FADING = 0.9;

  final List<Failure> failures = new ArrayList<>();

  // These are for the source's next state.
  final Absences absences;
  final Fall.@Nullable Usual usual;
  final long leftOut;
  final long strangers;

  private final Subject source;
  private final EpochFacts facts;
  private final SourceState before;
  private final SenderCount count;

  /**
   * @param faulty it is known to lack phones
   * @param filling it is known to be getting new ones
   * @param expected so many new ones only replace those that switched off during its fault
   * @param ending a recording of it has ended
   */
  Statistics(Subject source, boolean faulty, boolean filling, double expected, boolean ending) {
    this.source = source;
    facts = source.facts();
    before = source.before();
    count = source.count();
    leftOut = Math.max(leftOutNow(), (long) (FADING * (double) before.marks().leftOut()));
    long unknown = Math.max(0, count.newcomers() - count.returned());
    strangers = 2 * unknown >= count.reporting() ? before.marks().strangers() + unknown : 0;
    if (!filling && !facts.shed()) {
      judgeNewcomers(expected);
    }
    // Under a short carry, a first epoch may have any share of its phones.
    boolean begins = before.usual() == null && !failures.isEmpty();
    // Phones that come back from a known loss say nothing of how often they report.
    boolean sound =
        !facts.gap()
            && !facts.shed()
            && !filling
            && !before.fails(SourceRule.MIN_PHONES)
            && !wereLeftOut(count.returned());
    absences = sound ? before.absences().at(facts).plus(facts, count) : before.absences().at(facts);
    absences
        .windows()
        .filter(some -> source.over(Counted.OUT, some.out(), MOST_NOT_STANDING, some.phones()))
        .mapToDouble(some -> some.out() / some.phones())
        .max()
        .ifPresent(share -> fail(SourceRule.CARRY_TOO_SHORT, share));
    Fall fall =
        new Fall(
            source,
            source.declared().all(),
            before.usual(),
            faulty || facts.shed() || begins,
            source.unshed(count.missing()) + (double) count.marked() / facts.admittedShare());
    usual = ending ? null : fall.usual;
    if (fall.fallen && !ending) {
      fail(SourceRule.FALLEN, Double.NaN);
    }
  }

  private void judgeNewcomers(double expected) {
    if (count.reporting() == 0) {
      before.failures().stream()
          .filter(each -> each.rule() == SourceRule.NOT_STANDING && count.phones() > 0)
          .forEach(failures::add);
      return;
    }
    // Many may come a few at a time.
    double many = (double) Math.max(count.newcomers(), strangers) - expected;
    if (source.over(Counted.NEWCOMERS, many, MOST_NOT_STANDING, (double) count.reporting())
        && !wereLeftOut(count.newcomers())) {
      fail(SourceRule.NOT_STANDING, (double) count.newcomers() / (double) count.reporting());
    }
  }

  /** Whether so many fewer rows are left out than of late that some new phones are theirs. */
  private boolean wereLeftOut(long phones) {
    double usually = (double) before.marks().leftOut();
    double fewer = usually - (double) leftOutNow();
    double chance = 3 * Math.sqrt(usually);
    return fewer > chance && fewer + chance >= (double) phones;
  }

  private long leftOutNow() {
    return source.declared().all().sum(Account::leftOut);
  }

  private void fail(SourceRule rule, double share) {
    failures.add(new Failure(rule, Failure.WHOLE, share));
  }
}
