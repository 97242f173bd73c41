package throng.cluster.admin;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import throng.client.wire.Shards;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeStatus;

/** Whether the other proxies have the memory for the shards of one that stops. */
final class RoomCheck {
  private RoomCheck() {}

  /** A keyed hash deals the phones out, so a proxy fills in step with its number of shards. */
  static List<String> obstacles(ClusterStatus status, Node leaving) {
    List<Member> proxies =
        status.nodes().stream().filter(member -> member.node().role() == Role.PROXY).toList();
    Shards shards = new Shards(proxies.stream().map(Member::node).toList());
    Multiset<String> now = held(shards, proxy -> true);
    Multiset<String> then = held(shards, proxy -> !proxy.equals(leaving));
    List<String> obstacles = new ArrayList<>();
    for (Member proxy : proxies) {
      NodeStatus answer = proxy.answer();
      int own = now.count(proxy.name());
      if (answer != null && own > 0 && then.count(proxy.name()) > own) {
        int percent = answer.percentFull() * then.count(proxy.name()) / own;
        if (percent > 100) {
          obstacles.add(
              "%s would be at %d%% of its limit of memory, and shed phones or forget visitors; add a proxy, or wait for a quieter hour"
                  .formatted(proxy.name(), percent));
        }
      }
    }
    return obstacles;
  }

  /** Each proxy's name, once for each shard that it holds. */
  private static Multiset<String> held(Shards shards, Predicate<Node> up) {
    Multiset<String> held = HashMultiset.create();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<String> order = shards.preference(shard).stream().filter(up).map(Node::name).toList();
      if (order.size() >= Shards.HOLDERS) {
        held.add(order.get(0));
        held.add(
            order.stream()
                .skip(1)
                .filter(other -> shards.sites().apart(order.get(0), other))
                .findFirst()
                .orElse(order.get(1)));
      }
    }
    return held;
  }
}
