package throng.ledger;

import java.util.Optional;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The only caller of the replica. It outlives restarts of the {@link Member} and skips what they
 * replay, so the replica sees each place in the log once, in order.
 */
final class Applier {
  private final Ledger.Replica replica;
  private final byte[] initial;
  private final Chunks chunks = new Chunks();
  private Position applied = Position.NONE;

  Applier(Ledger.Replica replica) {
    this.replica = replica;
    this.initial = replica.snapshot();
  }

  /**
   * Takes the next Raft entry; one of Ratis's own has no chunk. Returns whether that completed an
   * entry for the replica.
   */
  synchronized boolean apply(Position at, @Nullable ByteString chunk) {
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
  synchronized Optional<byte[]> snapshot(Position at) {
    return at.equals(applied) && chunks.betweenEntries()
        ? Optional.of(replica.snapshot())
        : Optional.empty();
  }

  synchronized void restore(Position at, byte[] state) {
    if (applied.before(at)) {
      jump(at, state);
    }
  }

  /** Goes back to before the first entry. */
  synchronized void forget() {
    if (!applied.equals(Position.NONE)) {
      jump(Position.NONE, initial);
    }
  }

  private void jump(Position at, byte[] state) {
    replica.restore(state);
    chunks.abandon();
    applied = at;
  }
}
