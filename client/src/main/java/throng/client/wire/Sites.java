package throng.client.wire;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Node;
import throng.model.Quorum;

/**
 * Which proxies may be lost together: those of one rack. The cluster does not outlive a rack that
 * holds most of the voters, so copies beyond it would save nothing, and could crowd the few proxies
 * there. Each proxy of such a rack is a site of its own, as is one that has no rack.
 */
public final class Sites {
  private record Site(String rack, String proxy) {}

  private final Map<String, Site> sites = new HashMap<>();

  public Sites(List<Node> proxies) {
    List<Node> voters = proxies.stream().filter(Node::voter).toList();
    Map<String, Long> votes = voters.stream().collect(groupingBy(Node::rack, counting()));
    for (Node proxy : proxies) {
      long others = voters.size() - votes.getOrDefault(proxy.rack(), 0L);
      if (!proxy.rack().isEmpty() && Quorum.reached(others, voters.size())) {
        sites.put(proxy.name(), new Site(proxy.rack(), ""));
      }
    }
  }

  /** Whether two proxies are in different sites. */
  public boolean apart(String one, String other) {
    return !of(one).equals(of(other));
  }

  /** Whether these proxies are in two sites or more, and so may have every copy of something. */
  public boolean span(Collection<String> proxies) {
    return proxies.stream().map(this::of).distinct().count() >= 2;
  }

  private Site of(String proxy) {
    return sites.getOrDefault(proxy, new Site("", proxy));
  }
}
