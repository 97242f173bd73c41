package throng.model;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final int SPANS = 250;

  private static List<Node> servers(int count, IntFunction<String> rack) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Node("s" + i, Role.STORAGE, "h", 1, rack.apply(i), false, false))
        .toList();
  }

  /** The ranking of every partition in many spans. */
  private static List<List<Node>> rankings(List<Node> servers) {
    Placement placement =
        new Placement(new Catalog(1, servers, List.of(), List.of(), List.of()), new Epochs(10_000));
    return IntStream.range(0, SPANS * Partitions.COUNT)
        .mapToObj(i -> placement.rank(i % Partitions.COUNT, 500_000 + i / Partitions.COUNT))
        .toList();
  }

  private static List<List<Node>> homes(List<Node> servers) {
    return rankings(servers).stream().map(all -> all.subList(0, Placement.COPIES)).toList();
  }

  @Test
  void everyServerGetsAboutTheSameShare() {
    Map<Node, Long> copies =
        homes(servers(40, i -> "")).stream()
            .flatMap(List::stream)
            .collect(groupingBy(server -> server, counting()));
    long fair = SPANS * Partitions.COUNT * Placement.COPIES / 40;
    assertThat(copies).hasSize(40);
    assertThat(copies.values()).allMatch(count -> Math.abs(count - fair) < fair / 5);
  }

  @Test
  void copiesAreInAsManyRacksAsThereCanBe() {
    for (int racks : List.of(1, 2, 3, 7)) {
      for (List<Node> homes : homes(servers(12, i -> "rack" + i % racks))) {
        assertThat(homes).doesNotHaveDuplicates();
        assertThat(homes.stream().map(Node::rack).distinct())
            .hasSize(Math.min(racks, Placement.COPIES));
      }
    }
  }

  @Test
  void theBestButForAbsentServersAreTheFirstOfTheWholeRanking() {
    for (IntFunction<String> rack : List.<IntFunction<String>>of(i -> "", i -> "rack" + i % 3)) {
      Catalog catalog = new Catalog(1, servers(9, rack), List.of(), List.of(), List.of());
      Placement placement = new Placement(catalog, new Epochs(10_000));
      Set<String> absent = Set.of("s0", "s4");
      for (int span = 0; span < SPANS; span++) {
        assertThat(placement.best(16, span, 3, absent))
            .isEqualTo(
                placement.rank(16, span).stream()
                    .filter(server -> !absent.contains(server.name()))
                    .limit(3)
                    .toList());
      }
    }
  }

  @Test
  void newServerMovesCopiesOnlyToItself() {
    for (IntFunction<String> rack : List.<IntFunction<String>>of(i -> "", i -> "rack" + i % 4)) {
      List<Node> grown = servers(21, rack);
      List<List<Node>> before = homes(grown.subList(0, 20));
      List<List<Node>> after = homes(grown);
      for (int i = 0; i < before.size(); i++) {
        assertThat(after.get(i).stream().filter(server -> !server.equals(grown.get(20))))
            .isSubsetOf(before.get(i));
      }
    }
  }

  @Test
  void drainingServerComesLast() {
    List<Node> staying = servers(5, i -> "");
    Node leaving = new Node("leaving", Role.STORAGE, "h", 1, "", false, true);
    List<Node> all = new ArrayList<>(staying);
    all.add(0, leaving);
    assertThat(homes(all)).isEqualTo(homes(staying));
    assertThat(rankings(all)).allMatch(ranking -> ranking.indexOf(leaving) == staying.size());
  }

  @Test
  void orderOfTheCatalogChangesNothing() {
    List<Node> servers = servers(9, i -> "rack" + i % 3);
    List<Node> reversed = new ArrayList<>(servers);
    Collections.reverse(reversed);
    assertThat(rankings(reversed)).isEqualTo(rankings(servers));
  }
}
