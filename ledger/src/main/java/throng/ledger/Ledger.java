package throng.ledger;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.model.Node;

/** One proxy's way into the replicated log. No method blocks, but for {@link #close}. */
public interface Ledger extends AutoCloseable {
  int MAX_ENTRY_BYTES = 48 << 20;

  /** The state that the log's entries build. It is called on one thread at a time. */
  interface Replica {
    /** Applies a committed entry. An entry may be in the log more than once. */
    void apply(byte[] entry);

    byte[] snapshot();

    void restore(byte[] snapshot);

    /**
     * Marks the point in the log at which an operator restarted it without a majority of its disks.
     * Entries that were committed, and acted on, may be missing just before this point.
     */
    default void recovered() {}
  }

  /**
   * Appends through whichever member leads. The future completes, on any thread, once the entry is
   * committed. If it fails, the entry may be committed all the same. Entries that are under way
   * together may be committed in any order.
   */
  CompletableFuture<Void> append(byte[] entry);

  /**
   * Completes, on any thread, once most voters have said that their logs are in the term of what
   * this member has applied. No history repeats another's term, so its own still lives.
   */
  CompletableFuture<Void> confirm();

  /** Whether this member believes that it leads, and has applied all earlier leaders' entries. */
  boolean leading();

  /** The member that this one takes for the leader, if any. */
  Optional<String> leader();

  /** Why this member is not following a leader; empty once it is, and has caught up. */
  List<String> problems();

  /**
   * Reads this member's files back, and completes on any thread with the damage, if there is any.
   * If the others can do without it, it then starts again, and they refill it.
   */
  CompletableFuture<Optional<String>> scrub();

  /**
   * Says which proxies should be members, after each change of the catalog. The leader makes it so,
   * and hands the lead to another if it is draining.
   */
  void members(List<Node> proxies);

  /** Names the proxies of a catalog that the ledger has lost, so that a recovery asks them too. */
  default void hearOf(List<Node> proxies) {}

  /**
   * The proxies whose votes the ledger needs, or is about to: the catalog only says which should
   * vote. Only the leader's answer is sure to be whole.
   */
  Set<String> voters();

  /** The others that this member has failed to reach for some seconds, if it and they vote. */
  Set<String> unreachableVoters();

  /** If this member leads, it soon hands the lead to another voter that is up. */
  void standAside();

  /**
   * If this voter follows that leader and reaches most voters, it soon calls an election. That
   * needs nothing of the leader.
   */
  void takeOverFrom(String leader);

  @Override
  void close();
}
