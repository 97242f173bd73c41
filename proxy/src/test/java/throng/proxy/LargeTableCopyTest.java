package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.wire.Shards;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** One shard has so many phones and visitors that a proxy needs several epochs to copy it. */
class LargeTableCopyTest {
  private static final int SHARD = 0;
  private static final int NEW_PHONES = 3000;
  private static final int FILLING_EPOCHS = 25;

  private final ProxyCluster cluster =
      ProxyCluster.withAnHoursCarry("   ", 10_000, Long.MAX_VALUE, 1 << 26);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");
  private final Iterator<String> names =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "p" + number)
          .filter(name -> Shards.of(ProxyCluster.phone(name)) == SHARD)
          .iterator();

  @Test
  void visitorsOutlastARollingRestartThoughEachCopyTakesEpochs() {
    for (int epoch = 0; epoch < FILLING_EPOCHS; epoch++) {
      visit(NEW_PHONES);
    }
    for (SimMachine<ProxyService> proxy : cluster.proxies.subList(0, 2)) {
      proxy.restart();
      world.throttle(proxy.node().name(), 250_000);
      Set<Long> tablesAskedFor = new HashSet<>();
      world.tap(
          call ->
              call.request(ProxyProtocol.FETCH_TABLE)
                  .filter(request -> request.shard() == SHARD)
                  .filter(request -> call.from().equals(proxy.node().name()))
                  .ifPresent(request -> tablesAskedFor.add(request.table())));
      visit(10);
      visit(10);
      assertThat(isCopying(proxy)).isTrue();
      for (int epoch = 0; epoch < 8; epoch++) {
        visit(10);
      }
      assertThat(isCopying(proxy)).isFalse();
      assertThat(tablesAskedFor).hasSizeLessThan(4);
      world.heal();
    }
    cluster.finish(feed);

    assertThat(
            cluster.archive.manifests().stream()
                .filter(manifest -> !manifest.gap())
                .map(manifest -> cluster.archive.places(manifest.epoch()).since())
                .distinct())
        .hasSize(1);
  }

  @Test
  void oneShardMayTakeAllTheRoomForVisitors() {
    MemoryAccount account = new MemoryAccount(16L << 30);
    assertThat(account.visitorsFullness(5L << 30)).isEqualTo(1);
    assertThat(account.visitorsFullness((5L << 30) + 1)).isGreaterThan(1);
  }

  private static boolean isCopying(SimMachine<ProxyService> proxy) {
    return proxy.service().status().problems().stream()
        .anyMatch(problem -> problem.startsWith("is copying the last reports"));
  }

  private void visit(int phones) {
    world.runFor(14_000 - world.nowMillis() % 10_000);
    for (int phone = 0; phone < phones; phone++) {
      cluster.send(feed, new Report(names.next(), world.nowMillis(), 45.002, 10.002, 0, 0));
    }
  }
}
