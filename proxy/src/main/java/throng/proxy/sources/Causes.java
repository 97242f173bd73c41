package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Accounts;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;

/** Whether a source lacks enough phones for the operator to be told, and why. */
final class Causes {
  private final Subject source;
  private final SenderCount count;
  private final Accounts accounts;

  Causes(Subject source) {
    this.source = source;
    count = source.count();
    accounts = source.declared().all();
  }

  /**
   * Those that matter.
   *
   * @param somewhere some area has too many missing, so that any do
   */
  List<Failure> of(List<SenderJudge> senders, boolean somewhere) {
    List<Failure> failures = ofMissing(senders, somewhere);
    double phones = (double) count.phones();
    List<SenderJudge> away = senders.stream().filter(each -> each.away).toList();
    double theirs = (double) SourceJudge.sum(away, each -> each.phones() + each.missing());
    if (source.over(Counted.AWAY, theirs, 0, phones)) {
      away.stream().map(this::of).forEach(failures::add);
    }
    double nameless = (double) accounts.sum(Account::nameless);
    if (source.over(
        Counted.REFUSED, nameless, somewhere ? 0 : Subject.SLACK, (double) accounts.rows())) {
      failures.add(new Failure(SourceRule.REFUSED, Failure.WHOLE, refusedShare(accounts)));
    }
    if (source.over(Counted.UNPLACED, (double) count.unplaced(), MOST_MISSING, phones)) {
      failures.add(
          new Failure(SourceRule.UNPLACED, Failure.WHOLE, (double) count.unplaced() / phones));
    }
    return failures;
  }

  /** Those of them that are about missing phones, and those of bad rows. */
  List<Failure> ofMissing(List<SenderJudge> senders, boolean somewhere) {
    List<Failure> failures = new ArrayList<>();
    double phones = (double) count.phones();
    List<SenderJudge> behind = senders.stream().filter(each -> each.unexcused() > 0).toList();
    double missing =
        senders.stream().mapToDouble(each -> each.unexcused() / (each.word.lags() ? 2 : 1)).sum();
    if (source.over(Counted.ABSENT, missing, somewhere ? 0 : Subject.SLACK, phones)) {
      // A forgotten sender is behind only since another is.
      senders.stream()
          .filter(
              each ->
                  !each.forgotten()
                      && (each.unexcused() > 0
                          || (each.word.behind()
                              && behind.stream().allMatch(SenderJudge::forgotten))))
          .map(this::of)
          .forEach(failures::add);
    }
    ofTooManyMarks(ofBadRows(), somewhere).ifPresent(failures::add);
    return failures;
  }

  /**
   * The phones that bad rows of all kinds keep out. One with no id stands for as many as a good row
   * does, within a carry, and so long as that is no wild guess from a few rows.
   */
  long ofBadRows() {
    EpochFacts facts = source.facts();
    long longest = Math.min(facts.carryMillis(), SenderCount.LATELY_MILLIS);
    double perRow =
        Math.min(
            (double) count.phones() / (double) Math.max(1, accounts.rows()),
            Math.max(1, (double) longest / (double) facts.epochMillis()));
    long nameless = Math.min(accounts.sum(Account::nameless), accounts.sum(Account::refused));
    return count.marked() + Math.round(perRow * (double) nameless);
  }

  /** The cause of so many marked phones, if they matter. Every source has a few with no fix. */
  Optional<Failure> ofTooManyMarks(long marked, boolean somewhere) {
    Failure marks = ofMarks(marked);
    double most = marks.rule() == SourceRule.NO_FIX ? MOST_MISSING : Subject.SLACK;
    return source.over(
            Counted.FIXLESS, (double) marked, somewhere ? 0 : most, (double) count.phones())
        ? Optional.of(marks)
        : Optional.empty();
  }

  /** A gap counts no phones. */
  List<Failure> inAGap(List<SenderJudge> senders) {
    return senders.stream()
        .filter(each -> !each.forgotten() && each.peak.phones() > 0)
        .filter(each -> each.word.silent() || each.word.lost != null)
        .map(this::of)
        .toList();
  }

  /** Of so many marked phones. A mark does not say what was wrong with its row. */
  private Failure ofMarks(long marked) {
    long refused = accounts.sum(Account::refused);
    long delayed = accounts.sum(Account::delayed);
    SourceRule rule =
        (double) (refused + delayed) > Subject.SLACK * (double) marked
            ? refused >= delayed ? SourceRule.REFUSED : SourceRule.DELAYED
            : Stream.of(SourceRule.REFUSED, SourceRule.DELAYED)
                .filter(source.before()::fails)
                .findFirst()
                .orElse(accounts.rows() > 0 ? SourceRule.NO_FIX : SourceRule.SILENT);
    return new Failure(
        rule,
        Failure.WHOLE,
        rule == SourceRule.NO_FIX
            ? (double) marked / (double) (count.phones() + marked)
            : refusedShare(accounts));
  }

  Failure of(SenderJudge sender) {
    SourceRule rule = ruleOf(sender);
    return new Failure(
        rule,
        sender.name.part(),
        rule == SourceRule.REFUSED ? refusedShare(sender.accounts) : Double.NaN);
  }

  private SourceRule ruleOf(SenderJudge sender) {
    Accounts own = sender.accounts;
    if (sender.word.lost != null) {
      return sender.word.lost;
    } else if (sender.word.rhythm.usualPause() > source.longestPause()
        && sender.word.silence() < 2 * sender.word.rhythm.usualPause()) {
      return SourceRule.HOLE;
    } else if (own.arrivals().findAny().isEmpty()) {
      return SourceRule.SILENT;
    } else if (2 * own.sum(Account::refused) > own.sum(Account::received)) {
      return SourceRule.REFUSED;
    } else if (!sender.word.wentOn && own.sum(Account::delayed) == 0 && sender.count.marked() > 0) {
      return ofMarks(sender.count.marked()).rule();
    } else if (sender.word.forNobody() && !sender.word.silent()) {
      return Stream.of(SourceRule.LOST, SourceRule.REFUSED)
          .filter(source.before()::fails)
          .findFirst()
          .orElse(SourceRule.HOLE);
    }
    boolean flowing = own.arrivals().anyMatch(each -> each.last() >= source.facts().middleMillis());
    return flowing ? SourceRule.DELAYED : SourceRule.SILENT;
  }

  private static double refusedShare(Accounts some) {
    double refused = (double) some.sum(Account::refused) + (double) some.sum(Account::skipped);
    return refused == 0
        ? Double.NaN
        : Math.min(1, refused / (double) Math.max(1, some.sum(Account::received)));
  }
}
