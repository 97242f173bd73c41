package throng.ledger;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Asks the other members, round after round, until their answers open the {@link Gate}. */
final class Entrance {
  private final Gate gate;
  private final Peers peers;
  private final Faults faults;
  private final Supplier<Standing> self;

  /**
   * An election that this member voted in just before it stopped may still be open, with no other
   * voter yet aware of it. Only answers from after its time-out are sure to show its term.
   */
  private final long notBeforeNanos = System.nanoTime() + Tuning.ELECTION_MAX.toNanos();

  Entrance(Gate gate, Peers peers, Faults faults, Supplier<Standing> self) {
    this.gate = gate;
    this.peers = peers;
    this.faults = faults;
    this.self = self;
  }

  /** Blocks for a round or two. Returns what the member waits for, or empty if the gate opened. */
  Optional<String> knock() {
    boolean early = System.nanoTime() - notBeforeNanos < 0;
    Survey survey = survey(0);
    if (survey.foreign()) {
      // With its later terms it would win an election, and make all the others forget instead.
      faults.stop(Faults.FOREIGN_LOG, Faults.Remedy.FORGET);
      return Optional.of(Member.STARTING);
    }
    if (survey.shortfall().isPresent()) {
      return survey.shortfall();
    }
    if (early) {
      return Optional.of(Member.STARTING);
    }
    long fence = survey.fence(Instant.now());
    if (fence > 0) {
      survey = survey(fence);
    }
    if (survey.shortfall().isEmpty()) {
      gate.open(survey);
    }
    return survey.shortfall();
  }

  private Survey survey(long fence) {
    Standing own = gate.promise(fence, self);
    peers.learn(own.roster());
    List<Standing> answers = peers.askAll(fence);
    Survey survey = new Survey(own, answers);
    // Voters that nobody asked may have the newest log, and should not be fenced out unheard.
    return peers.learn(survey.roster()) ? survey(fence) : survey;
  }
}
