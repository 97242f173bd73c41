package throng.proxy.sources;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.Parameters;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;

/** What has been found wrong with one source in one epoch, so far. */
final class Findings {
  /** A source of many parts can fail in all of them. An operator needs only some examples. */
  private static final int MAX_PARTS_A_RULE = 8;

  private final EpochFacts facts;
  private final List<Failure> failures = new ArrayList<>();
  private long settlingThrough;
  private boolean held;
  private double missedMillis;
  private @Nullable Interruption interruption;
  private @Nullable Interruption suspect;

  Findings(EpochFacts facts, SourceState before) {
    this.facts = facts;
    settlingThrough = before.marks().settlingThrough();
    missedMillis = facts.faded(before.marks().missedMillis());
  }

  /** Notes a failure of this epoch alone. One of the whole source yields to one of its parts. */
  void fail(Failure failure) {
    List<Failure> alike = failures.stream().filter(each -> each.rule() == failure.rule()).toList();
    boolean known =
        alike.stream()
            .anyMatch(each -> failure.part() == Failure.WHOLE || each.part() == failure.part());
    if (!known && alike.size() < MAX_PARTS_A_RULE) {
      failures.add(failure);
    }
  }

  /** Notes a failure after which every phone must report again. */
  void hold(Failure failure) {
    fail(failure);
    settle();
    held = true;
  }

  boolean held() {
    return held;
  }

  void settleAtMostThrough(long epoch) {
    settlingThrough = Math.min(settlingThrough, epoch);
  }

  /** Keeps the source incomplete for a carry. */
  void settle() {
    settleThrough(facts.heldThrough());
  }

  void settleThrough(long epoch) {
    settlingThrough = Math.max(settlingThrough, epoch);
  }

  /**
   * Adds rows that never came, as time of the whole flow, and says whether all such now matter. The
   * caller then interrupts, and the sum starts anew.
   */
  boolean miss(double millis) {
    missedMillis += millis;
    boolean matter = facts.matters(missedMillis);
    missedMillis = matter ? 0 : missedMillis;
    return matter;
  }

  double missedMillis() {
    return missedMillis;
  }

  void interrupt(Interruption another) {
    interruption = another.and(interruption);
  }

  /** Notes a loss of rows that is too brief to matter, unless phones report together. */
  void suspect(Failure cause, long phones) {
    if (Parameters.isLongCarry(facts.rules().carryMillis())) {
      suspect = new Interruption(cause, facts.heldThrough(), phones, 0, true).and(suspect);
    }
  }

  @Nullable Interruption suspect() {
    return suspect;
  }

  List<Failure> failures() {
    return List.copyOf(failures);
  }

  boolean fails(SourceRule rule) {
    return failures.stream().anyMatch(each -> each.rule() == rule);
  }

  boolean settling() {
    return settlingThrough >= facts.epoch();
  }

  /** Whether some of its rows have yet to come. */
  boolean stalled() {
    return fails(SourceRule.SILENT) || fails(SourceRule.DELAYED);
  }

  boolean faulty() {
    return settling() || failures.stream().anyMatch(SourceState::isFault);
  }

  long settlingThrough() {
    return settlingThrough;
  }

  @Nullable Interruption interruption() {
    return interruption;
  }
}
