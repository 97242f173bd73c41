package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Wgs84;

class EdgeRegionsTest {
  @Test
  void aCrowdInTheServiceAreasCornerIsReleasedInTheMinimumArea() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    for (int phone = 0; phone < 40; phone++) {
      cluster.send(feed, new Report("p" + phone, cluster.world.nowMillis(), 45, 10, 0, 0));
    }
    cluster.finish(feed);

    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    CloakedObjects objects = cluster.archive.objects(cluster.sent.get(0).epoch);
    assertThat(objects.size()).isPositive();
    for (int i = 0; i < objects.size(); i++) {
      Box served = grid.servedBox(objects.region(i));
      double across = (served.east() - served.west()) * Wgs84.metresPerDegreeOfLongitude(45);
      double along = (served.north() - served.south()) * Wgs84.metresPerDegreeOfLatitude(45);

      assertThat(across * along / Grid.UNITS_PER_DEGREE / Grid.UNITS_PER_DEGREE)
          .isGreaterThanOrEqualTo(100 * 100);
    }
  }
}
