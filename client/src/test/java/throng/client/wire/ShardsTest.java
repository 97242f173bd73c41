package throng.client.wire;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void aRackThatTheLedgerCannotLoseIsNoSite() {
    Sites sites = new Sites(proxies("aaabb"));
    assertThat(sites.apart("p0", "p1")).isTrue();
    assertThat(sites.apart("p3", "p4")).isFalse();
    assertThat(sites.span(List.of("p3", "p4"))).isFalse();
    assertThat(sites.span(List.of("p0", "p4"))).isTrue();
    assertThat(new Sites(proxies("aaa")).span(List.of("p0", "p1"))).isTrue();
  }

  /** A letter for each proxy's rack. The first five vote. */
  private static List<Node> proxies(String racks) {
    return IntStream.range(0, racks.length())
        .mapToObj(i -> new Node("p" + i, Role.PROXY, "host", i, "" + racks.charAt(i), i < 5, false))
        .toList();
  }
}
