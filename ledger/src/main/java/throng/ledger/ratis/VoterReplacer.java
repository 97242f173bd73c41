package throng.ledger.ratis;

import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import throng.ledger.gate.QuorumProbe;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

/**
 * Lets a recovery keep a log most of whose voters are revoked, and so can elect nobody. One member
 * that has it adds an entry that names the {@link Founders}. They then recover from that log as
 * from any other.
 */
final class VoterReplacer {
  private final Founders founders;
  private final Supplier<RaftLog> log;
  private final FaultLatch faults;

  VoterReplacer(Founders founders, Supplier<RaftLog> log, FaultLatch faults) {
    this.founders = founders;
    this.log = log;
    this.faults = faults;
  }

  /** Adds the entry if it is this member's turn, and says what it waits for. Only at the gate. */
  String tend(QuorumProbe probe) {
    MemberConfiguration members = founders.get();
    Optional<LogPosition> last = probe.logToHandTo(members);
    if (last.isEmpty()) {
      return "waits for revoked voters; start the other proxies, each with the newest settings.json";
    }
    log.get().appendEntry(entry(last.get().nextInNewGeneration(), members)).join();
    // Ratis reads its members from the log only as it starts.
    faults.stop("replaces the revoked voters of its log", FaultLatch.Remedy.RESTART);
    return RaftMember.STARTING;
  }

  private static LogEntryProto entry(LogPosition at, MemberConfiguration members) {
    return LogEntryProto.newBuilder()
        .setTerm(at.term())
        .setIndex(at.index())
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(members.peers(RaftPeerRole.FOLLOWER)))
                .addAllListeners(ProtoUtils.toRaftPeerProtos(members.peers(RaftPeerRole.LISTENER))))
        .build();
  }
}
