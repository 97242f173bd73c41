package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Label;
import throng.client.wire.Label.Kind;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster.Sent;

/** What a feed's parcels say of their rows. */
class LabelsTest {
  private final List<Parcel> parcels = new ArrayList<>();
  private ProxyCluster cluster;

  private void start(ProxyCluster wanted) {
    cluster = wanted;
    cluster.world.tap(
        call ->
            call.request(FeedProtocol.SUBMIT).ifPresent(batch -> parcels.addAll(batch.parcels())));
  }

  @Test
  void aFeedSendsWhatTheReleaseBeforeReadsUntilTheUpgradeIsFinished() {
    start(ProxyCluster.ofVersion(Build.VERSION_7 - 1, ClockSource.WALL));
    Feed feed = cluster.feed("a", FeedSource.named("west").part(3, 4));
    List<Sent> before = sendCrowdAndALateOne(feed);

    assertThat(parcels).isNotEmpty().allMatch(each -> each.label().equals(Label.NONE));
    assertThat(parcels).allMatch(each -> Math.abs(new Rows(each.rows()).time(0)) <= 10_000);

    Catalog old = cluster.world.catalog();
    cluster.world.setCatalog(old.with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7));
    cluster.propose(old.withVersion(old.version() + 1));
    cluster.world.runFor(2000);
    parcels.clear();
    List<Sent> after = sendCrowdAndALateOne(feed);

    assertThat(parcels).map(each -> each.label().kind()).containsOnly(Kind.REPORTS, Kind.MARKS);
    assertThat(parcels).allMatch(each -> Rows.partOf(new Rows(each.rows()).time(0)) == 3);
    assertThat(List.of(before, after))
        .allMatch(crowd -> crowd.stream().allMatch(each -> each.verdict == Verdict.COUNTED));
  }

  @Test
  void aRowKeepsItsPartWhenItMissesItsEpoch() {
    start(ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL));
    Feed feed = cluster.feed("a", FeedSource.named("topic").shared());
    feed.parts().nameLog("log");
    feed.parts().hold(Set.of(7, 1023), 1024);
    feed.parts().turnTo(1023);
    cluster.world.runFor(19_000 - cluster.world.nowMillis() % 10_000);
    long now = cluster.world.nowMillis();
    cluster.world.isolate(List.of("a"));
    List<Sent> crowd = cluster.sendCrowd(feed, 20, now);
    feed.parts().turnTo(7);
    cluster.world.runFor(6000);
    cluster.world.heal();
    cluster.finish(feed);

    assertThat(crowd)
        .allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch > now / 10_000);
    assertThat(parcels).allMatch(each -> Rows.partOf(new Rows(each.rows()).time(0)) == 1023);
  }

  @Test
  void aPhoneThatHasOptedOutOrIsOutsideIsNeverMarked() {
    start(ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL));
    Feed feed = cluster.feed("a");
    long listed = feed.phone("listed");
    feed.optOut(phone -> phone == listed);
    long old = cluster.world.nowMillis() - 600_000;
    cluster.send(feed, new Report("listed", old, 45.0005, 10.0005, 0, 0));
    cluster.send(feed, new Report("far", old, 41, 12, 0, 0));
    feed.mark(listed, old, 45.0005, 10.0005, 5);
    feed.mark(feed.phone("far"), old, 41, 12, 5);
    feed.mark(feed.phone("nowhere"), old, Double.NaN, Double.NaN, Double.NaN);
    cluster.finish(feed);

    assertThat(parcels)
        .map(each -> new Rows(each.rows()))
        .singleElement()
        .matches(rows -> rows.size() == 1 && rows.phone(0) == feed.phone("nowhere"));
  }

  @Test
  void aPoorFixThatTakesNoEffectSaysWhy() {
    start(ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL));
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    for (long time : new long[] {now, now - 600_000, now + 600_000}) {
      cluster.send(feed, new Report("p" + time, time, 45.0005, 10.0005, 0, 0, 30_000));
    }
    cluster.finish(feed);

    assertThat(cluster.sent)
        .map(each -> each.verdict)
        .containsExactly(Verdict.INACCURATE, Verdict.LATE, Verdict.FUTURE);
  }

  private List<Sent> sendCrowdAndALateOne(Feed feed) {
    long now = cluster.world.nowMillis();
    List<Sent> crowd = cluster.sendCrowd(feed, 20, now);
    cluster.send(feed, new Report("late", now - 600_000, 45.0005, 10.0005, 0, 0));
    cluster.world.runFor(15_000);
    return crowd;
  }
}
