package throng.ledger.ratis;

import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import throng.ledger.log.LogPosition;

/** Whether a follower hears from a leader and keeps up with it. */
final class FollowerProgress {
  static final String NO_LEADER = "has no leader: a majority of the voters must be up and in reach";
  static final String BEHIND = "is catching up with the leader";

  /** Long enough that a failover, or one large entry, is not reported as a problem. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private long heardNanos = System.nanoTime() - TIMEOUT.toNanos();
  private long levelNanos = heardNanos;
  private LogPosition leaderCommit = LogPosition.NONE;

  /** A recent commit of the leader's. Its very latest is always a little ahead. */
  private LogPosition goal = LogPosition.NONE;

  synchronized void heard(AppendEntriesRequestProto request) {
    if (request.getLeaderTerm() >= leaderCommit.term()) {
      heardNanos = System.nanoTime();
      // The leader lists itself first; its `leaderCommit` field is capped at the follower's log.
      leaderCommit =
          new LogPosition(request.getLeaderTerm(), request.getCommitInfos(0).getCommitIndex());
    }
  }

  synchronized boolean heardWithin(Duration time) {
    return !leaderCommit.equals(LogPosition.NONE)
        && System.nanoTime() - heardNanos < time.toNanos();
  }

  /** While this member leads, so that handing over does not look like a long silence. */
  synchronized void leading() {
    heardNanos = System.nanoTime();
    levelNanos = heardNanos;
  }

  /** Call this often: it also notes when the follower was last level with the leader. */
  synchronized Optional<String> problem(LogPosition applied) {
    long now = System.nanoTime();
    if (now - heardNanos >= TIMEOUT.toNanos()) {
      goal = LogPosition.NONE;
      return Optional.of(NO_LEADER);
    }
    if (goal.equals(LogPosition.NONE)) {
      goal = leaderCommit;
    }
    if (!applied.before(goal)) {
      levelNanos = now;
      goal = leaderCommit;
    }
    return now - levelNanos < TIMEOUT.toNanos() ? Optional.empty() : Optional.of(BEHIND);
  }
}
