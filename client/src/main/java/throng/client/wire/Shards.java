package throng.client.wire;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.Node;

/**
 * Deals phones into shards, and gives each shard an order of preference among the proxies. The
 * order only steers traffic: sealing asks every proxy what it holds, so nodes that disagree about
 * it cost time, never a report.
 */
public final class Shards {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  public static final int HOLDERS = 2;

  public static final int BITS = 7;
  public static final int COUNT = 1 << BITS;

  private final Sites sites;
  private final List<List<Node>> preferences;

  public Shards(List<Node> proxies) {
    sites = new Sites(proxies);
    List<Node> serving = proxies.stream().filter(proxy -> !proxy.draining()).toList();
    List<Node> draining = proxies.stream().filter(Node::draining).toList();
    List<List<Node>> orders =
        IntStream.range(0, COUNT).mapToObj(shard -> order(shard, serving)).toList();
    spreadHeirs(orders);
    preferences =
        orders.stream()
            .map(order -> Stream.concat(order.stream(), draining.stream()).toList())
            .toList();
  }

  public static int of(long phone) {
    return (int) (mix(phone) >>> (Long.SIZE - BITS));
  }

  /** A one-to-one scramble of a phone, whose top bits are its shard. */
  public static long mix(long phone) {
    return phone * GOLDEN_RATIO;
  }

  public Sites sites() {
    return sites;
  }

  /**
   * Every proxy, best first. A shard's holders are the first that is up, and the first that is up
   * in another site.
   */
  public List<Node> preference(int shard) {
    return preferences.get(shard);
  }

  /** Proxies take turns at being first, and each one's shards fall back evenly on other sites. */
  private List<Node> order(int shard, List<Node> serving) {
    List<Node> order = new ArrayList<>(serving);
    if (!order.isEmpty()) {
      Collections.rotate(order, -shard);
      String first = order.get(0).name();
      List<Node> rest = order.subList(1, order.size());
      Comparator<Node> apartFirst =
          Comparator.comparing(proxy -> !sites.apart(first, proxy.name()));
      rest.sort(apartFirst);
      int apart = (int) rest.stream().filter(proxy -> sites.apart(first, proxy.name())).count();
      Collections.rotate(rest.subList(0, apart), -(shard / order.size()));
      // In the order of the list, whoever passed over a site would come to the same proxy.
      List<Node> others = order.subList(Math.min(HOLDERS, order.size()), order.size());
      Collections.shuffle(others, new Random(mix(shard)));
      others.sort(apartFirst);
    }
    return order;
  }

  /**
   * Chooses each shard's <em>heir</em>, which comes third, and so takes the place of either holder.
   * It is the proxy with the fewest shards in a third site, so that a lost site's work is shared.
   */
  private void spreadHeirs(List<List<Node>> orders) {
    Multiset<Node> shards = HashMultiset.create();
    orders.forEach(order -> order.stream().limit(HOLDERS).forEach(shards::add));
    for (List<Node> order : orders) {
      order.stream()
          .skip(HOLDERS)
          .filter(
              proxy ->
                  order.stream()
                      .limit(HOLDERS)
                      .allMatch(holder -> sites.apart(holder.name(), proxy.name())))
          .min(Comparator.comparingInt(shards::count))
          .ifPresent(
              heir -> {
                order.remove(heir);
                order.add(HOLDERS, heir);
                shards.add(heir);
              });
    }
  }
}
