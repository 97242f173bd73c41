package throng.proxy.sealing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.proxy.peers.PeerClient;
import throng.proxy.sealing.TallyPlan.Task;

/**
 * What the attempts at one decision have learned. A receipt means two holders, so at first a proxy
 * that is slow is passed over like one that is dead. Once it turns out to be needed, the attempts
 * are patient, and wait for every proxy that is up.
 */
final class Attempts {
  /** The last decided epoch. */
  final long after;

  boolean patient;
  long waitingSince = Long.MAX_VALUE;
  int failures;
  List<Task> tasks = List.of();
  Relay relay = Relay.NONE;

  private final PeerClient peers;

  /** The proxy that last let a tally down. */
  private @Nullable String suspect;

  /** A holder that could not fetch from another, though both are up. Either may be at fault. */
  record BadLink(String holder, String source) {}

  Attempts(long after, PeerClient peers) {
    this.after = after;
    this.peers = peers;
  }

  /** The proxies that are passed over, or else tally only what no other can. */
  Set<String> shunned() {
    Set<String> slow = peers.slow();
    return slow.isEmpty() && suspect != null ? Set.of(suspect) : slow;
  }

  boolean hasSuspect() {
    return suspect != null;
  }

  void suspect(String proxy) {
    suspect = proxy;
  }

  /** Suspects the proxy that most of these links have in common. */
  void suspect(Collection<BadLink> links) {
    Multiset<String> ends = HashMultiset.create();
    links.forEach(link -> ends.addAll(List.of(link.holder, link.source)));
    ends.elementSet().stream()
        .sorted()
        .max(Comparator.<String>comparingInt(ends::count).thenComparingLong(peers::lagMillis))
        .ifPresent(this::suspect);
  }

  /** Gives up on some work as soon as a proxy that it waits for is slow, unless patient. */
  <T> CompletableFuture<T> relyingOn(Collection<String> proxies, CompletableFuture<T> work) {
    return patient ? work : peers.unlessSlow(proxies, work);
  }
}
