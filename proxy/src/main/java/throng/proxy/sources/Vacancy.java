package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import java.util.List;
import java.util.function.DoubleSupplier;
import throng.model.Build;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * Whether a stopped sender's place is empty, though other senders get its phones. Phones walk from
 * one sender's ground to another's, and a log's keys may spread them over its partitions. See
 * {@code journal/bug-cover-135-phones-that-walk-out-pass-for-a-handover.md}.
 */
final class Vacancy {
  /** As in the next epoch's {@link Sender}. */
  final long walkedOut;

  private final Subject source;
  private final SenderJudge sender;

  Vacancy(Subject source, SenderJudge sender, Grounds grounds) {
    this.source = source;
    this.sender = sender;
    boolean dead = !sender.word.wentOn && (sender.closed || sender.accounts.all().isEmpty());
    if (dead && source.before().listed() && source.facts().inVersion(Build.VERSION_8)) {
      long departed = sender.count.departed();
      long toHeirs = Math.min(departed, grounds.gainedByHeirs(source.before().name(), heirsFrom()));
      walkedOut = sender.walkedOut + (departed - toHeirs) - toHeirs;
    } else {
      walkedOut = sender.walkedOut;
    }
  }

  /**
   * A source that was born after this time may be its own under a new name. Any other is a
   * neighbour.
   */
  private long heirsFrom() {
    EpochFacts facts = source.facts();
    long newest = sender.word.newestMillis();
    long grown = source.before().marks().bornMillis() + facts.carryMillis();
    return Math.min(newest, Math.max(grown, newest - facts.watchMillis()));
  }

  /**
   * Takes the other running senders of its name.
   *
   * @param lacking the share of its phones that its source has lost since its last row
   */
  boolean isOpen(List<SenderJudge> others, DoubleSupplier lacking) {
    if (sender.name.named() && others.isEmpty() && sender.unread() && isStated()) {
      return true;
    }
    long newest = sender.word.newestMillis();
    return source.noise().shown(Counted.WALKED_OUT, sender.last.id(), walkedOut) > 0
        && lacking.getAsDouble() > MOST_MISSING
        && others.stream()
            .noneMatch(each -> each.last.startMillis() > newest && each.established());
  }

  /** Whether some run says that its source still has its part. */
  private boolean isStated() {
    return source.declared().all().all().stream()
        .map(each -> each.run().origin())
        .anyMatch(each -> each.log() == sender.name.log() && each.parts() > sender.name.part());
  }
}
