package throng.ledger.gate;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

/**
 * Keeps a member out of Raft until it has learned a <em>floor</em> from the others, and then holds
 * it to that floor. Raft assumes that a disk never forgets; with the gate, a member that comes back
 * with an old or empty one acts as if it had not.
 *
 * <p>Whoever changes the log holds this object's monitor from asking {@link #admitsLeader} until
 * the change is in the log, so that no entry slips in between a promise and the answer to it.
 */
public final class StartGate {
  /** The log that candidates must reach, and the members as of it. */
  public record Floor(LogPosition last, MemberConfiguration roster) {}

  private volatile @Nullable Floor floor;
  private volatile long promisedTerm;

  /** Null until the gate is open. */
  public @Nullable Floor floor() {
    return floor;
  }

  public boolean isOpen() {
    return floor != null;
  }

  /** No leader of an earlier term is followed, and no vote is given up to this term. */
  public long promisedTerm() {
    return promisedTerm;
  }

  public synchronized void open(QuorumProbe probe) {
    promisedTerm = Math.max(promisedTerm, probe.term());
    floor = new Floor(probe.floor(), probe.configuration());
  }

  /** Promises to keep to a term, and describes the member as it is from then on. */
  public synchronized MemberStatus promise(long term, Supplier<MemberStatus> status) {
    if (LogPosition.generationOf(term) > LogPosition.generationOf(promisedTerm)) {
      // A recovery has begun. The floor may name entries that were lost, so it is learned again.
      floor = null;
    }
    promisedTerm = Math.max(promisedTerm, term);
    return status.get();
  }

  public boolean admitsLeader(long term) {
    return isOpen() && term >= promisedTerm;
  }

  /** Whether this member may vote for a candidate, which may be itself, to lead in a term. */
  public boolean admitsCandidate(long term, LogPosition last) {
    Floor known = floor;
    return known != null && term > promisedTerm && !last.before(known.last());
  }
}
