package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.PlaceBlock;
import throng.testkit.World;

/** In each epoch new phones cross a named place, so its visitors grow while the tables don't. */
class FullVisitorsTest {
  private static final int PHONES = 300;
  private static final int EPOCHS = 70;

  @Test
  void visitorsAreCountedAfreshEachTimeThatTheyFillTheirMemory() {
    List<PlaceBlock> blocks = run(ProxyCluster.withMemory(1, 340_000));

    assertThat(blocks.stream().map(PlaceBlock::since).distinct()).hasSizeBetween(2, 4);
    for (PlaceBlock block : blocks.subList(1, EPOCHS)) {
      PlaceBlock.Entry square = block.entries().get(0);
      long visits = PHONES * (block.epoch() - block.since() + 1);
      assertThat(square.present()).isBetween(PHONES - 20, PHONES);
      assertThat((long) square.visits()).isBetween(visits - 20, visits);
    }
  }

  @Test
  void visitorsThatFitAreKept() {
    List<PlaceBlock> blocks = run(ProxyCluster.withMemory(1, 1 << 24));

    assertThat(blocks.stream().map(PlaceBlock::since).distinct()).hasSize(1);
  }

  /** Even one proxy alone has room for these 600 reports and 1,500 phones. */
  @Test
  void nobodyIsShedWithinTheStatedCapacity() {
    assertThat(run(ProxyCluster.withMemory(1, 200_000))).isNotEmpty();
  }

  /** Each proxy restarts, so the tables of the standbys and the copies are used too. */
  private static List<PlaceBlock> run(ProxyCluster cluster) {
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      world.runFor(14_000 - world.nowMillis() % 10_000);
      for (int phone = 0; phone < PHONES; phone++) {
        long now = world.nowMillis();
        cluster.send(feed, new Report(epoch + "-" + phone, now, 45.002, 10.002, 0, 0));
        cluster.send(feed, new Report((epoch - 1) + "-" + phone, now, 45.009, 10.019, 0, 0));
      }
      if (epoch % 3 == 2) {
        cluster.proxies.get(epoch / 3 % 3).restart();
      }
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    return cluster.archive.manifests().stream()
        .filter(manifest -> !manifest.gap())
        .map(manifest -> cluster.archive.places(manifest.epoch()))
        .toList();
  }
}
