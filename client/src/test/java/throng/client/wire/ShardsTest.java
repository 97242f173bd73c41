package throng.client.wire;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Node;
import throng.model.Role;

class ShardsTest {
  @ParameterizedTest
  @ValueSource(strings = {"abc", "aabbc", "abcab", "abcabcabcabc"})
  void aShardsTwoHoldersAreInDifferentSitesAndNoProxyHasMuchMoreThanItsShare(String racks) {
    Shards shards = new Shards(proxies(racks));
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<Node> order = shards.preference(shard);
      assertThat(order).containsExactlyInAnyOrderElementsOf(proxies(racks));
      assertThat(order.get(0).name()).isEqualTo("p" + shard % racks.length());
      assertThat(order.get(1).rack()).isNotEqualTo(order.get(0).rack());
    }
    Map<Node, Long> held =
        IntStream.range(0, Shards.COUNT)
            .boxed()
            .flatMap(shard -> shards.preference(shard).stream().limit(2))
            .collect(groupingBy(node -> node, counting()));
    assertThat(held.values()).allMatch(count -> count <= 1.25 * 2 * Shards.COUNT / racks.length());
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaaaabbbbbccccc", "abcabcabcabcabc", "abcabc", "abcdabcdabcd"})
  void aLostSitesShardsAreSharedEvenly(String racks) {
    Shards shards = new Shards(proxies(racks));
    for (String lost : List.of("a", "b", "c")) {
      Multiset<Node> held = HashMultiset.create();
      for (int shard = 0; shard < Shards.COUNT; shard++) {
        List<Node> up =
            shards.preference(shard).stream().filter(node -> !node.rack().equals(lost)).toList();
        held.add(up.get(0));
        held.add(
            up.stream()
                .filter(node -> !node.rack().equals(up.get(0).rack()))
                .findFirst()
                .orElseThrow());
      }
      long left = proxies(racks).stream().filter(node -> !node.rack().equals(lost)).count();
      assertThat(held.entrySet())
          .as("without " + lost)
          .allMatch(each -> each.getCount() <= 1.15 * 2 * Shards.COUNT / left);
    }
  }

  @Test
  void copiesThatPassOverASiteAndTheirHeirAreSpreadToo() {
    Shards shards = new Shards(proxies("aaaaabbbbbccccc"));
    Multiset<Node> next = HashMultiset.create();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      shards.preference(shard).stream()
          .skip(3)
          .filter(node -> !node.rack().equals("b"))
          .limit(1)
          .forEach(next::add);
    }
    assertThat(next.entrySet()).allMatch(each -> each.getCount() <= 1.6 * Shards.COUNT / 10);
  }

  @Test
  void aRackThatTheLedgerCannotLoseIsNoSite() {
    Sites sites = new Sites(proxies("aaabb"));
    assertThat(sites.apart("p0", "p1")).isTrue();
    assertThat(sites.apart("p3", "p4")).isFalse();
    assertThat(sites.span(List.of("p3", "p4"))).isFalse();
    assertThat(sites.span(List.of("p0", "p4"))).isTrue();
    assertThat(new Sites(proxies("aaa")).span(List.of("p0", "p1"))).isTrue();
  }

  /** A letter for each proxy's rack. Five vote, from as many racks as can be. */
  private static List<Node> proxies(String racks) {
    List<Integer> voters =
        IntStream.range(0, racks.length())
            .boxed()
            .sorted(
                Comparator.comparing(
                    i ->
                        racks
                            .substring(0, i)
                            .chars()
                            .filter(rack -> rack == racks.charAt(i))
                            .count()))
            .limit(5)
            .toList();
    return IntStream.range(0, racks.length())
        .mapToObj(
            i ->
                new Node(
                    "p" + i,
                    Role.PROXY,
                    "host",
                    i,
                    "" + racks.charAt(i),
                    voters.contains(i),
                    false))
        .toList();
  }
}
