package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.Manifest;
import throng.proxy.ProxyCluster;

/** A feed has come back, and just over 2% of its town have yet to report again. */
class LastPhonesTest {
  private static final int PHONES = 8000;

  /** About as many as it takes to show. */
  private static final int LAST = 164;

  private static final int PERIOD_SECONDS = 5;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theTownIsStillShortByAsMany(int seed) {
    ProxyCluster cluster =
        ProxyCluster.lifeSize(seed, new Bounds(9.62, 44.73, 10.38, 45.27), Long.MAX_VALUE);
    Feed feed = cluster.feed("town");
    Feed other = cluster.feed("village");
    run(cluster, feed, other, 55, phone -> true);
    run(cluster, feed, other, 50, phone -> false);
    run(cluster, feed, other, 12, phone -> phone >= LAST);

    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Box town =
        new Box((int) grid.x(9.9), (int) grid.y(44.9), (int) grid.x(10.1), (int) grid.y(45.1));
    for (int epoch = 0; epoch < 2; epoch++) {
      run(cluster, feed, other, 10, phone -> phone >= LAST);
      List<Manifest> all = cluster.archive.manifests();
      Coverage said = new Scenario(cluster).coverage(all.get(all.size() - 1), town);
      assertThat(said.isIncomplete()).isTrue();
      assertThat(said.share()).isCloseTo(1 - (double) LAST / PHONES, within(0.02));
    }
  }

  /**
   * As in a fault run: two epochs of phones that were heard only once, and then the fault's own.
   */
  @Test
  void aYoungSourcesFirstRunOutsAreNotTakenForUsual() {
    Turnover turnover = new Turnover(List.of(0, 6175, 4540, 100, 899), 0);

    assertThat(turnover.share()).isEqualTo(100 / 1e6);
    assertThat(new Turnover(List.of(6175, 4540, 100, 899), 0).share()).isEqualTo(100 / 1e6);
  }

  private static void run(
      ProxyCluster cluster, Feed town, Feed village, int seconds, IntPredicate reports) {
    for (int second = 0; second < seconds; second++) {
      long now = cluster.world.nowMillis();
      for (int i = (int) (now / 1000 % PERIOD_SECONDS); i < PHONES; i += PERIOD_SECONDS) {
        Random home = new Random(i * 1_000_003L);
        if (reports.test(i)) {
          double lat = 45 + 0.01 * home.nextGaussian();
          cluster.send(town, new Report("t" + i, now, lat, 10 + 0.01 * home.nextGaussian(), 0, 0));
        }
        if (i < PHONES / 8) {
          cluster.send(village, new Report("v" + i, now, 44.8, 9.7, 0, 0));
        }
      }
      cluster.world.runFor(1000);
    }
  }
}
