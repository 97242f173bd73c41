package throng.proxy.intake;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.proxy.peers.PeerClient;
import throng.proxy.shedding.LinkUse;

/** For how long this proxy's copies have been on their way to each holder, and have taken. */
final class LinkQueues {
  /** Sealing makes about ten calls in a row, and each waits behind the copies on its link. */
  private static final long QUEUE_MILLIS = 100;

  /** One is for the answer, and one for a connection that has been idle to gather speed. */
  private static final int ROUND_TRIPS = 2;

  /** An answer may be so much later than the quickest on an idle link. */
  private static final long JITTER_MILLIS = 5;

  private final Loop loop;
  private final PeerClient peers;

  /** Oldest first. */
  private final ListMultimap<Node, Long> sentAt = LinkedListMultimap.create();

  private final Map<Node, Long> answeredAt = new HashMap<>();
  private long rows;
  private double busyMillis;

  LinkQueues(Loop loop, PeerClient peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** Takes a copy of so many rows that has just been sent. */
  void add(Node holder, long itsRows, CompletableFuture<?> call) {
    Long now = loop.runningMillis();
    sentAt.put(holder, now);
    loop.when(
        call,
        answer -> {
          countBusyTime(holder);
          rows += itsRows;
          sentAt.remove(holder, now);
        },
        failure -> sentAt.remove(holder, now));
  }

  /** A link has been busy since its last answer, or since its oldest copy could have had one. */
  private void countBusyTime(Node holder) {
    long now = loop.runningMillis();
    long due = sentAt.get(holder).get(0) + peers.links().leastMillis(holder) + JITTER_MILLIS;
    long millis = now - Math.max(due, answeredAt.getOrDefault(holder, due));
    busyMillis += (double) Math.max(0, millis) / Math.max(1, peers.apart().size());
    answeredAt.put(holder, now);
  }

  LinkUse use(long queuedMillis) {
    return new LinkUse(queuedMillis, rows, busyMillis);
  }

  /** Whether copies queue for most holders. Those of one slow holder can go to the others. */
  boolean areLong() {
    List<Node> holders = peers.apart();
    return 2 * holders.stream().filter(this::isLong).count() > holders.size();
  }

  private boolean isLong(Node holder) {
    return sentAt.containsKey(holder)
        && loop.runningMillis() - sentAt.get(holder).get(0)
            > QUEUE_MILLIS + ROUND_TRIPS * peers.links().leastMillis(holder);
  }
}
