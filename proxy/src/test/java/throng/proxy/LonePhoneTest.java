package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Manifest;
import throng.testkit.SimMachine;

/** One phone stays too few to show in coverage, however few of the phone tables are left. */
class LonePhoneTest {
  private static final int FARMS = 11;
  private static final int TOWN = 1000;
  private static final int FEW_TABLES = 5;

  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private final Feed town = cluster.feed("town");

  @Test
  void noFarmsTileIsListedWhenOnlyAFewTablesAreLeft() {
    Feed rural = cluster.feed("rural");
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Set<Integer> farms = new HashSet<>();
    for (int farm = 1; farm <= FARMS; farm++) {
      double longitude = 10.001 + farm % 4 * 0.006;
      double latitude = 45.001 + Math.floorDiv(farm, 4) * 0.004;
      long now = cluster.world.nowMillis();
      cluster.send(rural, new Report(phoneOf(farm), now, latitude, longitude, 0, 0));
      farms.add(Grid.tilePatch(grid.nearestTile(grid.x(longitude), grid.y(latitude))));
    }
    assertThat(farms).hasSize(FARMS);
    runTown(2);
    cluster.world.machine("rural").crash();
    runTown(5);
    cluster.world.runFor(3000);

    // It copies its tables in the order of their shards, and the others die once it has begun.
    SimMachine<ProxyService> survivor = cluster.proxies.get(0);
    List<SimMachine<ProxyService>> others = cluster.proxies.subList(1, 3);
    long newest = survivor.service().status().newest();
    survivor.restart();
    cluster.world.runUntil(() -> survivor.service().status().newest() == newest, 20_000);
    int tables = lacking(survivor);
    cluster.world.runUntil(() -> lacking(survivor) == tables - FEW_TABLES, 20_000);
    others.forEach(SimMachine::restart);
    int before = cluster.archive.manifests().size();
    runTown(10);

    List<Manifest> after = cluster.archive.manifests().stream().skip(before).toList();
    assertThat(after)
        .filteredOn(manifest -> !manifest.gap())
        .hasSizeGreaterThan(5)
        .flatMap(manifest -> ProxyCluster.coverage(manifest).districts())
        .flatMap(district -> district.patches())
        .map(patch -> patch.outer(grid))
        .doesNotContainAnyElementsOf(farms);
  }

  private static String phoneOf(int shard) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "farm" + i)
        .filter(name -> Shards.of(ProxyCluster.phone(name)) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** The tables that a proxy says it has yet to copy. */
  private static int lacking(SimMachine<ProxyService> proxy) {
    return proxy.service().status().problems().stream()
        .filter(problem -> problem.contains("copying the last reports"))
        .mapToInt(problem -> Integer.parseInt(problem.replaceAll("\\D", "")))
        .sum();
  }

  private void runTown(int epochs) {
    for (int i = 0; i < epochs; i++) {
      cluster.sendCrowd(town, TOWN, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
  }
}
