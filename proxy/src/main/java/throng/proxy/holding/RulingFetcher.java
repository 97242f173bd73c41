package throng.proxy.holding;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.RulingsRequest;

/**
 * Copies the rulings that this proxy lacks of the shards that feeds send to it, so that they have
 * two holders again after a fault. Each other proxy is asked for an epoch until it has no more.
 */
final class RulingFetcher {
  private final String self;
  private final Loop loop;
  private final PeerClient peers;
  private final RulingStore rulings;

  /** For each other proxy, the epoch up to which it has nothing that this one wants. */
  private final Map<String, Long> askedThrough = new HashMap<>();

  private final Set<String> asking = new HashSet<>();
  private LedgerState state = LedgerState.NOTHING;
  private @Nullable Shards shards;
  private List<Integer> own = List.of();

  RulingFetcher(NodeContext context, PeerClient peers, RulingStore rulings) {
    this.peers = peers;
    this.rulings = rulings;
    self = context.self().name();
    loop = context.loop();
  }

  /** Takes the ledger's state, once this proxy has made what rulings it can of it. */
  void follow(LedgerState now) {
    state = now;
  }

  /** Whether a proxy that is up may have some that this one should have. */
  boolean lacking() {
    return peers.others().stream().anyMatch(peer -> peers.up(peer) && !wantedOf(peer).isEmpty());
  }

  void poll() {
    for (Node peer : peers.others()) {
      if (peers.up(peer) && !asking.contains(peer.name())) {
        ask(peer);
      }
    }
  }

  private void ask(Node peer) {
    SortedMap<Long, List<Integer>> wanted = wantedOf(peer);
    long published = state.published();
    if (wanted.isEmpty()) {
      askedThrough.put(peer.name(), published);
      return;
    }
    List<Integer> asked = own;
    asking.add(peer.name());
    loop.when(
        peers.call(peer, ProxyProtocol.FETCH_RULINGS, new RulingsRequest(wanted)),
        page -> {
          asking.remove(peer.name());
          page.copies().forEach(rulings::add);
          if (!page.more() && asked.equals(own)) {
            askedThrough.put(peer.name(), published);
          }
        },
        failure -> asking.remove(peer.name()));
  }

  private SortedMap<Long, List<Integer>> wantedOf(Node peer) {
    followShards();
    long after = askedThrough.getOrDefault(peer.name(), Epochs.NONE);
    SortedMap<Long, List<Integer>> wanted = new TreeMap<>();
    for (Decision decision : state.recent()) {
      long epoch = decision.epoch();
      if (epoch > after && epoch <= state.published()) {
        wanted.put(
            epoch,
            own.stream()
                .filter(shard -> decision.shards().get(shard).parcels() != Decision.NONE)
                .filter(shard -> !rulings.has(epoch, shard))
                .toList());
      }
    }
    wanted.values().removeIf(List::isEmpty);
    return wanted;
  }

  private void followShards() {
    Shards now = peers.shards();
    if (!now.equals(shards)) {
      shards = now;
      own =
          IntStream.range(0, Shards.COUNT)
              .filter(shard -> TableFetcher.isSentTo(self, now, shard))
              .boxed()
              .toList();
      askedThrough.clear();
    }
  }
}
