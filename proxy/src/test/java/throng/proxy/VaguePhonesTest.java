package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.NoVelocityPatches;
import throng.model.Parameters;
import throng.model.VaguePhones;

/** What a manifest states of the phones that a feed sends with no position or no velocity. */
class VaguePhonesTest {
  @Test
  void bothAreStatedWithNoise() {
    List<VaguePhones> stated = stated(1000, 600);

    assertThat(stated)
        .allSatisfy(
            each -> {
              assertThat(each.phones()).isEqualTo(2100);
              assertThat(each.withoutPosition()).isBetween(880, 1120);
              assertThat(each.withoutVelocity()).isBetween(480, 720);
            });
    assertThat(stated.stream().map(VaguePhones::withoutVelocity).distinct()).hasSizeGreaterThan(1);
  }

  @Test
  void aFewAreNot() {
    assertThat(stated(ProxyCluster.K - 1, ProxyCluster.K - 1)).containsOnly(VaguePhones.NONE);
  }

  @Test
  void aTownWhereNoneHasAVelocityIsListed() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    for (int phone = 0; phone < 5000; phone++) {
      // One in ten of the city's phones has none either, which is under their overall share.
      double speed = phone < 1000 || phone % 10 == 0 ? Double.NaN : 0;
      double longitude = phone < 1000 ? 10.0199 : 10.0001;
      cluster.send(feed, new Report("p" + phone, now, 45.002, longitude, speed, -1, 5));
    }
    cluster.world.runFor(10_000);
    cluster.finish(feed);

    EpochTotals totals =
        cluster.archive.manifests().stream()
            .filter(each -> !each.gap())
            .findFirst()
            .orElseThrow()
            .totals();
    Parameters parameters = cluster.world.parameters();
    int town = parameters.grid(parameters.initialRules()).nearestTileTo(100_199_000, 450_020_000);
    assertThat(NoVelocityPatches.of(totals).surplus()).containsOnlyKeys(Grid.tilePatch(town));
    double allowed = 1000 * VaguePhones.of(totals).mostWithoutVelocity();
    assertThat(allowed + NoVelocityPatches.of(totals).mostIn(patch -> true))
        .isBetween(880.0, 1120.0);
  }

  /** 500 more stand still, and so have a speed but no heading. */
  private static List<VaguePhones> stated(int coarse, int withoutVelocity) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    for (int epoch = 0; epoch < 4; epoch++) {
      long now = cluster.world.nowMillis();
      for (int phone = 0; phone < 500 + coarse + withoutVelocity; phone++) {
        double speed = phone < withoutVelocity ? Double.NaN : 0;
        double accuracy = phone < 500 + withoutVelocity ? 5 : 30_000;
        cluster.send(feed, new Report("p" + phone, now, 45.002, 10.002, speed, -1, accuracy));
      }
      cluster.world.runFor(10_000);
    }
    cluster.finish(feed);
    List<VaguePhones> stated =
        cluster.archive.manifests().stream()
            .filter(manifest -> !manifest.gap())
            .map(manifest -> VaguePhones.of(manifest.totals()))
            .toList();
    assertThat(stated).hasSizeGreaterThanOrEqualTo(4);
    return stated;
  }
}
