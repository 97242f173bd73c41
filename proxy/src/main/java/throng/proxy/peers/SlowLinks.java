package throng.proxy.peers;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import throng.model.ClockSource;
import throng.model.Node;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * What the round trips between proxies show. No sealer goes by them, since it races the work
 * itself. They serve for what can't be raced: the ledger's commits, a JSON client's choice of
 * proxy, and the operator's warning.
 *
 * <p>A proxy's <em>lag</em> is its round trip to half of the others, which is what a commit costs
 * while it leads.
 */
public final class SlowLinks {
  /** A lag is the mean of so many heartbeats' ticks, since a thin link is slow only on and off. */
  static final int LAG_TICKS = 15;

  /** The operator is told of a link that was slow in three quarters of so many. */
  static final int LASTING_TICKS = 25;

  /** Deciding and publishing take a dozen round trips, and have about 2 s. */
  private static final long SLOW_TO_LEAD_MILLIS = 150;

  /** After the leader's loss, an election and those round trips would be too slow. */
  private static final long SLOW_TO_STAND_IN_MILLIS = 200;

  /** A JSON request makes several in a row before its epoch closes. */
  private static final long SLOW_TO_PASS_ON_MILLIS = 300;

  /** When all are slow the cause is load or distance, and no other proxy would do better. */
  private static final int TIMES_SLOWER = 3;

  private final PeerClient peers;
  private final ClockSource clock;
  private int laggingTicks;

  SlowLinks(PeerClient peers, ClockSource clock) {
    this.peers = peers;
    this.clock = clock;
  }

  /**
   * Whether another proxy is gone, or would be much slower to commit than this one.
   *
   * @param busyMillis how much slower the lead would make this one too
   */
  boolean slowToLead(String proxy, LongSupplier busyMillis) {
    boolean gone = peers.peer(proxy).failed;
    if (!gone && linkMillis(proxy) < peers.hedgeMillis(SLOW_TO_LEAD_MILLIS)) {
      return false;
    }
    long millis =
        gone
            ? clock.timeoutMillis(PeerClient.SILENCE_MILLIS)
            : linkMillis(proxy) - busyMillis.getAsLong();
    return (gone || (millis >= peers.hedgeMillis(SLOW_TO_LEAD_MILLIS) && isOnlyFault(proxy)))
        && millis / TIMES_SLOWER > lagMillis();
  }

  /** While another site is down, whoever leads is busy with its work, and an election only adds. */
  private boolean isOnlyFault(String proxy) {
    return peers.down().stream()
        .noneMatch(other -> !other.equals(proxy) && peers.shards().sites().apart(proxy, other));
  }

  /**
   * Whether reports that are sent on from here would be late, unlike those from another. A lag that
   * only the others measure comes of this process's stalls, and is over with them unless it lasts.
   */
  boolean slowToPassOn() {
    return laggingTicks > LASTING_TICKS || isSlow(median(this::meanMillis), SLOW_TO_PASS_ON_MILLIS);
  }

  /** Whether work that is late here would fare better on another proxy. */
  public boolean anotherIsQuicker() {
    return isSlow(lagMillis(), 0);
  }

  /** The others that are up, but have long been too slow to take another's place. */
  public Set<String> lastinglySlow() {
    long limit =
        Math.max(clock.timeoutMillis(SLOW_TO_STAND_IN_MILLIS), TIMES_SLOWER * lagMillis() + 1);
    return peers.others().stream()
        .filter(peers::up)
        .filter(
            node ->
                4 * peers.peer(node).roundTrips.stream().filter(each -> each >= limit).count()
                    > 3 * LASTING_TICKS)
        .map(Node::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  long lagMillis() {
    return median(this::linkMillis);
  }

  private long median(ToLongFunction<String> millis) {
    long[] sorted = peers.recentWords().map(Heartbeat::proxy).mapToLong(millis).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** A link counts by its slower end's measure, since a proxy can't time its own stalls. */
  private long linkMillis(String proxy) {
    Heartbeat told = peers.peer(proxy).told;
    return Math.max(meanMillis(proxy), told == null ? 0 : told.roundTripMillis());
  }

  /** The least lag of any other that could lead, or {@link Long#MAX_VALUE}. */
  private long bestLagMillis() {
    return peers
        .recentWords()
        .filter(told -> peers.couldLead(told.proxy()))
        .mapToLong(Heartbeat::lagMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** The quickest of the last few seconds' round trips to another proxy. */
  public long leastMillis(Node node) {
    return peers.peer(node).roundTrips.stream().min(Long::compare).orElse(0L);
  }

  /** How long the last empty call to another proxy took. */
  public long probeMillis(Node node) {
    return peers.peer(node).probes.millis();
  }

  /**
   * Whether calls queue on the link to a proxy, so that it has no room for any that can be spared.
   */
  public boolean isBackedUp(String proxy) {
    return Math.max(peers.peer(proxy).probes.millis(), linkMillis(proxy))
        >= peers.hedgeMillis(SLOW_TO_STAND_IN_MILLIS);
  }

  long meanMillis(String proxy) {
    return peers.peer(proxy).meanMillis;
  }

  /**
   * To be called as often as heartbeats are sent. A peer whose calls fail is down, and not slow.
   */
  void tick() {
    for (Node node : peers.others()) {
      Peer peer = peers.peer(node);
      if (!peer.failed || peers.isTalking(peer)) {
        long millis = Math.max(peer.heartbeats.millis(), peer.probes.millis());
        // One pause of a process must not pass for a lasting lag.
        peer.roundTrips.add(Math.min(millis, clock.timeoutMillis(PeerClient.SILENCE_MILLIS)));
        int older = Math.max(0, peer.roundTrips.size() - LAG_TICKS);
        peer.meanMillis =
            peer.roundTrips.stream().skip(older).mapToLong(Long::longValue).sum() / LAG_TICKS;
      }
    }
    laggingTicks = isSlow(lagMillis(), SLOW_TO_STAND_IN_MILLIS) ? laggingTicks + 1 : 0;
  }

  private boolean isSlow(long lagMillis, long limitMillis) {
    return lagMillis >= clock.timeoutMillis(limitMillis)
        && lagMillis / TIMES_SLOWER > bestLagMillis();
  }
}
