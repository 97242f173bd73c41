package throng.ledger.ratis;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.QuorumProbe;
import throng.ledger.gate.StartGate;

/** Asks the other members, round after round, until their answers open the {@link StartGate}. */
final class GateOpener {
  private final StartGate gate;
  private final MemberClient peers;
  private final FaultLatch faults;
  private final Supplier<MemberStatus> self;

  /**
   * An election that this member voted in just before it stopped may still be open, with no other
   * voter yet aware of it. Only answers from after its time-out are sure to show its term.
   */
  private final long notBeforeNanos = System.nanoTime() + RatisSettings.ELECTION_MAX.toNanos();

  GateOpener(StartGate gate, MemberClient peers, FaultLatch faults, Supplier<MemberStatus> self) {
    this.gate = gate;
    this.peers = peers;
    this.faults = faults;
    this.self = self;
  }

  /** Blocks for a round or two. Returns what the member waits for, or empty if the gate opened. */
  Optional<String> knock() {
    boolean early = System.nanoTime() - notBeforeNanos < 0;
    QuorumProbe probe = probe(0);
    if (probe.foreign()) {
      // With its later terms it would win an election, and make all the others forget instead.
      faults.stop(FaultLatch.FOREIGN_LOG, FaultLatch.Remedy.FORGET);
      return Optional.of(RaftMember.STARTING);
    }
    if (probe.shortfall().isPresent()) {
      return probe.shortfall();
    }
    if (early) {
      return Optional.of(RaftMember.STARTING);
    }
    long fence = probe.fence(Instant.now());
    if (fence > 0) {
      probe = probe(fence);
    }
    if (probe.shortfall().isEmpty()) {
      gate.open(probe);
    }
    return probe.shortfall();
  }

  private QuorumProbe probe(long fence) {
    MemberStatus own = gate.promise(fence, self);
    peers.learn(own.roster());
    List<MemberStatus> answers = peers.askAll(fence);
    QuorumProbe probe = new QuorumProbe(own, answers);
    // Voters that nobody asked may have the newest log, and should not be fenced out unheard.
    return peers.learn(probe.configuration()) ? probe(fence) : probe;
  }
}
