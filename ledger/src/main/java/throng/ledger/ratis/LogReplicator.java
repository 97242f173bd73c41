package throng.ledger.ratis;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;
import throng.ledger.log.SnapshotFile;
import throng.model.FormatException;

/** Copies the leader's log to one follower, even one whose log has gone backwards. */
final class LogReplicator extends GrpcLogAppender {
  /** After this, a follower is dialled afresh, and gets only heartbeats until it answers. */
  static final Duration SILENCE = Duration.ofSeconds(5);

  private final FaultLatch faults;
  private Timestamp dialled = Timestamp.currentTime();

  LogReplicator(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower, FaultLatch faults) {
    super(server, leader, follower);
    this.faults = faults;
  }

  /** A revoked proxy may stay a member for a while, but gets nothing more. */
  @Override
  public boolean isRunning() {
    return super.isRunning() && !transport().isRevoked(getFollowerId());
  }

  /**
   * Takes the follower's word for where its log ends. Ratis would never go back past what it once
   * acknowledged. That it still counts as a holder of those entries is safe: its floor covers them.
   */
  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    return replyNextIndex == requestFirstIndex
        ? Math.max(RaftLog.LEAST_VALID_LOG_INDEX, replyNextIndex - 1)
        : replyNextIndex;
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    long next = getFollower().getNextIndex();
    try {
      return super.newAppendEntriesRequest(callId, heartbeat || silent());
    } catch (RaftLogIOException e) {
      // Ratis throws the same for an entry that was purged meanwhile.
      if (next >= getRaftLog().getStartIndex()) {
        faults.stop("cannot read its log", Throwables.getRootCause(e));
      }
      throw e;
    }
  }

  @Override
  public boolean hasAppendEntries() {
    return !silent() && super.hasAppendEntries();
  }

  /**
   * Ratis would try five times a second, and keep each copy in memory until its call's time-out.
   */
  @Override
  public @Nullable SnapshotInfo shouldInstallSnapshot() {
    return silent() ? null : super.shouldInstallSnapshot();
  }

  @Override
  public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(
      String requestId, SnapshotInfo snapshot) {
    try {
      SnapshotFile.read(snapshot.getFiles().get(0).getPath());
    } catch (FormatException e) {
      faults.stop("cannot read its snapshot", e);
      throw e;
    } catch (IOException e) {
      throw new IllegalStateException("the snapshot was replaced; the next try sends the new", e);
    }
    return super.newInstallSnapshotRequests(requestId, snapshot);
  }

  /** Ratis may be blocked on a dead connection, so another thread calls this now and then. */
  void redialIfSilent() {
    Timestamp heard = Timestamp.latest(dialled, getFollower().getLastRpcResponseTime());
    if (heard.elapsedTimeMs() > SILENCE.toMillis()) {
      dialled = Timestamp.currentTime();
      transport().redial(getFollowerId());
    }
  }

  @Override
  public GrpcServicesImpl getServerRpc() {
    return transport().grpc();
  }

  private boolean silent() {
    return getFollower().getLastRpcResponseTime().elapsedTimeMs() > SILENCE.toMillis();
  }

  private GatedTransport transport() {
    return (GatedTransport) getServer().getRaftServer().getServerRpc();
  }
}
