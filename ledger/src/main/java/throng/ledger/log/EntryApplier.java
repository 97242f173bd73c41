package throng.ledger.log;

import java.util.Optional;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import throng.ledger.Ledger;

/**
 * The only caller of the replica. It outlives restarts of the {@link
 * throng.ledger.ratis.RaftMember} and skips what they replay, so the replica sees each place in the
 * log once, in order.
 */
public final class EntryApplier {
  private final Ledger.Replica replica;
  private final byte[] initial;
  private final EntryChunks chunks = new EntryChunks();
  private LogPosition applied = LogPosition.NONE;

  public EntryApplier(Ledger.Replica replica) {
    this.replica = replica;
    this.initial = replica.snapshot();
  }

  /**
   * Takes the next Raft entry; one of Ratis's own has no chunk. Returns whether that completed an
   * entry for the replica.
   */
  public synchronized boolean apply(LogPosition at, @Nullable ByteString chunk) {
    if (!applied.before(at)) {
      return false;
    }
    if (at.term() != applied.term()) {
      chunks.abandon();
    }
    if (at.generation() > applied.generation()) {
      replica.recovered();
    }
    byte[] entry = chunk == null ? null : chunks.add(chunk);
    if (entry != null) {
      replica.apply(entry);
    }
    applied = at;
    return entry != null;
  }

  /** Empty if the replica is not exactly there, or that place is in the middle of an entry. */
  public synchronized Optional<byte[]> snapshot(LogPosition at) {
    return at.equals(applied) && chunks.betweenEntries()
        ? Optional.of(replica.snapshot())
        : Optional.empty();
  }

  public synchronized void restore(LogPosition at, byte[] state) {
    if (applied.before(at)) {
      jump(at, state);
    }
  }

  /** Goes back to before the first entry. */
  public synchronized void forget() {
    if (!applied.equals(LogPosition.NONE)) {
      jump(LogPosition.NONE, initial);
    }
  }

  private void jump(LogPosition at, byte[] state) {
    replica.restore(state);
    chunks.abandon();
    applied = at;
  }
}
