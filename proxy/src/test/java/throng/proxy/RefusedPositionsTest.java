package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.PlaceBlock;
import throng.proxy.ProxyCluster.Sent;

/** A position that was refused as sparse should have no later effect. */
class RefusedPositionsTest {
  private static Sent send(ProxyCluster cluster, Feed feed, String phone, double lat, double lon) {
    return cluster.send(feed, new Report(phone, cluster.world.nowMillis(), lat, lon, 0, 0));
  }

  /** Fails with an error that is not the expected one, so that a test can't pass for nothing. */
  private static void requireAllSparse(Iterable<Sent> sent) {
    for (Sent each : sent) {
      if (each.verdict != Verdict.SPARSE) {
        throw new IllegalStateException("not sparse: " + each);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "leak-7: a sparse position is carried",
      withExceptions = AssertionError.class)
  void itIsNotCarriedIntoTheNextEpoch() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    var refused = cluster.sendCrowd(feed, ProxyCluster.K - 1, cluster.world.nowMillis());
    cluster.world.runFor(10_000);
    Sent alone = send(cluster, feed, "alone", 45.0005, 10.0005);
    cluster.finish(feed);
    requireAllSparse(refused);

    assertThat(alone.verdict).isEqualTo(Verdict.SPARSE);
  }

  @Test
  @ExpectedToFail(
      value = "leak-7: a sparse position is a named place's visit",
      withExceptions = AssertionError.class)
  void itIsNoVisitToANamedPlace() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    for (int visitor = 0; visitor < 3 * ProxyCluster.K; visitor++) {
      send(cluster, feed, "p" + visitor, 45.002, 10.002);
      cluster.world.runFor(10_000);
    }
    cluster.finish(feed);
    requireAllSparse(cluster.sent);

    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> !manifest.gap())
        .flatMap(manifest -> cluster.archive.places(manifest.epoch()).entries())
        .map(PlaceBlock.Entry::visits)
        .containsOnly(0);
  }

  @Test
  @ExpectedToFail(
      value = "leak-7: a sparse position is in a district's coverage",
      withExceptions = AssertionError.class)
  void itPutsNoMissingPhoneInADistrict() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed rural = cluster.feed("rural");
    Feed other = cluster.feed("other");
    for (int epoch = 0; epoch < 14; epoch++) {
      for (int phone = 0; epoch < 7 && phone < 18; phone++) {
        send(cluster, rural, "p" + phone, 45.0005 + phone % 3 * 0.004, 10.0005 + phone / 6 * 0.007);
      }
      send(cluster, other, "steady", 45.0005, 10.0005);
      if (epoch == 6) {
        cluster.world.runFor(3000);
        cluster.world.machine("rural").crash();
      }
      cluster.world.runFor(10_000);
    }
    cluster.finish(other);
    requireAllSparse(cluster.sent.stream().filter(each -> each.verdict != null).toList());

    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> !manifest.gap())
        .allSatisfy(
            manifest ->
                assertThat(manifest.totals().completeness().orElseThrow().districts()).isEmpty());
  }
}
