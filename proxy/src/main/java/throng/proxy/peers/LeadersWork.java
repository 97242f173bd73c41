package throng.proxy.peers;

import com.google.common.collect.EvictingQueue;
import java.util.Collections;
import java.util.Queue;
import throng.ledger.Ledger;
import throng.net.loop.Loop;

/**
 * How much this proxy's own work has lately delayed its answers while it led. To the others a busy
 * leader looks like one that is starved or on a slow link. Only it can tell them apart, by the time
 * that its loop has had on a core.
 */
final class LeadersWork {
  /** Three epochs of the usual length, since the work comes once in each. */
  private static final long MEMORY_MILLIS = 30_000;

  private static final long LAG_MILLIS = SlowLinks.LAG_TICKS * Gossip.HEARTBEAT_MILLIS;

  private final Loop loop;
  private final Ledger ledger;

  /** The loop's work in each of the ticks that a lag is the mean of. */
  private final Queue<Long> spells = EvictingQueue.create(SlowLinks.LAG_TICKS);

  private final Queue<Long> delays =
      EvictingQueue.create((int) (MEMORY_MILLIS / Gossip.HEARTBEAT_MILLIS));
  private long worked;
  private boolean led;
  private long delayMillis;

  LeadersWork(Loop loop, Ledger ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /** To be called as often as heartbeats are sent. */
  void tick() {
    long before = worked;
    worked = loop.workedMillis();
    spells.add(led ? worked - before : 0);
    led = ledger.leading();
    // At worst a spell is one task. A round trip then takes that long, for that long and as long
    // again, since the others go by it until they have timed the next.
    delays.add(2 * spells.stream().mapToLong(millis -> millis * millis).sum() / LAG_MILLIS);
    delayMillis = Collections.max(delays);
  }

  /** The most that this work can have added to a {@linkplain SlowLinks lag}. */
  long delayMillis() {
    return delayMillis;
  }
}
