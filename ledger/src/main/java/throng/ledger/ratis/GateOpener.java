package throng.ledger.ratis;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import throng.ledger.gate.Absentees;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.QuorumProbe;
import throng.ledger.gate.StartGate;

/** Asks the other members, round after round, until their answers open the {@link StartGate}. */
final class GateOpener {
  /** Long enough for a member that has its log to be elected, if it can be. */
  private static final Duration LOST_FOR = Duration.ofSeconds(3);

  private final StartGate gate;
  private final LedgerFiles folder;
  private final MemberClient peers;
  private final Absentees absentees;
  private final VoterReplacer replacer;
  private final FaultLatch faults;
  private final Supplier<MemberStatus> self;

  private final long startedNanos = System.nanoTime();
  private long hopefulNanos = System.nanoTime();

  GateOpener(
      StartGate gate,
      LedgerFiles folder,
      MemberClient peers,
      Absentees absentees,
      VoterReplacer replacer,
      FaultLatch faults,
      Supplier<MemberStatus> self) {
    this.folder = folder;
    this.gate = gate;
    this.peers = peers;
    this.absentees = absentees;
    this.replacer = replacer;
    this.faults = faults;
    this.self = self;
  }

  /** Blocks for a round or two. Returns what the member waits for, or empty if the gate opened. */
  Optional<String> knock() throws IOException {
    long waitedNanos = System.nanoTime() - startedNanos;
    QuorumProbe probe = probe(0);
    if (probe.foreign()) {
      // With its later terms it would win an election, and make all the others forget instead.
      faults.stop(FaultLatch.FOREIGN_LOG, FaultLatch.Remedy.FORGET);
      return Optional.of(RaftMember.STARTING);
    }
    Optional<String> silent = absentees.after(probe);
    if (silent.isPresent()) {
      return silent;
    }
    if (probe.mustReplaceVoters(peers::isRevoked)) {
      // The promise sends the others to their gates, where they do the same.
      peers.askAll(probe.fence(Instant.now()));
      return Optional.of(replacer.tend(probe));
    }
    if (!probe.hasLostMajorityForGood()) {
      hopefulNanos = System.nanoTime();
    } else if (System.nanoTime() - hopefulNanos > LOST_FOR.toNanos()) {
      folder.askForRecovery();
    }
    if (probe.shortfall().isPresent()) {
      return probe.shortfall();
    }
    // An election that this member voted in just before it stopped may still be open, with only its
    // candidate aware of it. The others' answers are sure to show its term only after its time-out.
    Duration election = probe.allAnswered() ? RatisSettings.ELECTION_MAX : ElectionDeadline.LONGEST;
    if (waitedNanos < election.toNanos()) {
      return Optional.of(RaftMember.STARTING);
    }
    long fence = probe.fence(Instant.now());
    if (fence > 0) {
      probe = probe(fence);
    }
    silent = absentees.after(probe);
    if (silent.isPresent()) {
      return silent;
    }
    List<String> holders = probe.logsToCopy();
    if (!holders.isEmpty()) {
      // One of them may only have that log as its floor, so a second try must be able to ask
      // another.
      String holder = holders.get(ThreadLocalRandom.current().nextInt(holders.size()));
      folder.keep(peers.copyLog(holder));
      faults.stop("it takes the newer log of " + holder, FaultLatch.Remedy.FORGET);
      return Optional.of(RaftMember.STARTING);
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
