package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.wire.Shedding;
import throng.model.Manifest;

/** Under an hour's carry, phones in the square report once, and are silent through an overload. */
class ShedSilentPhonesTest {
  private static final int SILENT = 600;

  private ProxyCluster cluster;
  private Feed feed;

  @Test
  void theyAreAFairSampleThroughoutAndAllCountAgainAtOnce() {
    start(300, 1 << 26);
    int present = present();

    for (int epoch = 0; epoch < 30; epoch++) {
      // The share wavers, so some phones are shed and taken again.
      run("busy", 0, epoch % 6 < 3 ? 2000 : 1000, 11);
      if (epoch > 0) {
        assertThat(admitted()).isLessThan(Shedding.ALL * 6 / 10);
        assertThat(cluster.archive.weight(newest())).isEqualTo(admittedOfSilent(admitted()));
      }
    }
    IntStream.range(0, 3).forEach(epoch -> run("busy", 0, 10, 11));

    assertThat(cluster.archive.weight(newest())).isEqualTo(SILENT);
    assertThat(present()).isCloseTo(present, within(5));
  }

  @Test
  void tablesThatFillUpStillShedDownToTheirRoom() {
    // Room for about 140,000 phones that are silent and at rest.
    start(Long.MAX_VALUE, 7_650_000);

    int least = Shedding.ALL;
    for (int epoch = 0; epoch < 12; epoch++) {
      run("new", epoch * 15_000, 15_000, 10.015);
      least = Math.min(least, admitted());
    }

    assertThat(least).isBetween(6000, 9500);
    assertThat(cluster.archive.weight(newest())).isBetween(120_000, 155_000);
  }

  private void start(long maxReports, long maxBytes) {
    cluster = ProxyCluster.withAnHoursCarry("abc", 10_000, maxReports, maxBytes);
    feed = cluster.feed("feed");
    cluster.world.runFor(14_000 - cluster.world.nowMillis() % 10_000);
    for (int phone = 0; phone < SILENT; phone++) {
      cluster.send(feed, new Report("s" + phone, cluster.world.nowMillis(), 45.002, 10.002, 0, 0));
      if (phone % 200 == 199) {
        cluster.world.runFor(10_000);
      }
    }
  }

  /** Sends some phones' reports, and runs until their epoch is stored. */
  private void run(String name, int first, int phones, double lon) {
    for (int phone = first; phone < first + phones; phone++) {
      cluster.send(feed, new Report(name + phone, cluster.world.nowMillis(), 45.0005, lon, 0, 0));
    }
    cluster.world.runFor(10_000);
  }

  private static long admittedOfSilent(int admitted) {
    return IntStream.range(0, SILENT)
        .filter(phone -> Shedding.admits(ProxyCluster.phone("s" + phone), admitted))
        .count();
  }

  private int admitted() {
    return ProxyCluster.coverage(newest()).admitted();
  }

  private int present() {
    return cluster.archive.places(newest().epoch()).entries().get(0).present();
  }

  private Manifest newest() {
    return Iterables.getLast(cluster.archive.manifests());
  }
}
