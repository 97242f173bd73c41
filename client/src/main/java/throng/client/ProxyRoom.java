package throng.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Shards;
import throng.model.Node;

/** Adds up the room of the proxies that answer. Each report takes some on both of its holders. */
final class ProxyRoom {
  private ProxyRoom() {}

  /** How many reports of an epoch the feed's source can send before the fullest proxy sheds. */
  static double of(Shards shards, Function<Node, Optional<View>> views) {
    Multiset<Node> held = HashMultiset.create();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<Node> up =
          shards.preference(shard).stream().filter(each -> views.apply(each).isPresent()).toList();
      up.stream().findFirst().ifPresent(held::add);
      up.stream()
          .skip(1)
          .filter(each -> shards.sites().apart(up.get(0).name(), each.name()))
          .findFirst()
          .ifPresent(held::add);
    }
    double least = Double.POSITIVE_INFINITY;
    for (Node proxy : held.elementSet()) {
      Long room = views.apply(proxy).orElseThrow().room();
      if (room != null) {
        least = Math.min(least, (double) room * Shards.COUNT / held.count(proxy));
      }
    }
    return least;
  }
}
