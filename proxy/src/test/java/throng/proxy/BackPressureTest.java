package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;

/** These senders wait for room as Kafka members do while they have a backlog. */
class BackPressureTest {
  private static final int PHONES = 900;
  private static final int ROWS = 6 * PHONES;
  private static final long BACKLOG_MILLIS = 30 * 60_000;

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "1, 600"})
  void aSenderThatWaitsForRoomLosesNoneOfItsBacklog(int members, int otherPhones) {
    ProxyCluster cluster = ProxyCluster.withAnHoursCarry("abc", 10_000, 1000, 1 << 26);
    List<Feed> feeds = new ArrayList<>();
    for (int part = 0; part < members; part++) {
      Feed feed = cluster.feed("member" + part, FeedSource.named("topic").shared());
      feed.parts().hold(Set.of(part), members);
      feed.parts().turnTo(part);
      feeds.add(feed);
    }
    Feed other = cluster.feed("other");
    live(cluster, other, otherPhones, 30_000);
    long oldest = cluster.world.nowMillis() - BACKLOG_MILLIS;

    for (int row = 0; row < ROWS; row++) {
      Feed feed = feeds.get(row % members);
      for (int waited = 0; !feed.hasRoom() || feed.parts().isTooFast(); waited += 2) {
        assertThat(waited).isLessThan(11_000);
        live(cluster, other, otherPhones, 2);
      }
      cluster.send(
          feed,
          new Report(
              "p" + row % PHONES, oldest + row * BACKLOG_MILLIS / ROWS, 45.0005, 10.0005, 0, 0));
      live(cluster, other, otherPhones, 2);
    }
    feeds.forEach(cluster::finish);
    cluster.finish(other);

    assertThat(cluster.totals()).doesNotContainKey(Verdict.OVERLOADED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 4000, 8500})
  void norDoSendersThatHandItToEachOtherInsideAnEpoch(int everyMillis) {
    ProxyCluster cluster = ProxyCluster.withAnHoursCarry("abc", 10_000, 1000, 1 << 26);
    FeedSource topic = FeedSource.named("topic").shared();
    List<Feed> feeds = List.of(cluster.feed("old", topic), cluster.feed("new", topic));

    for (int turn = 0, row = 0; row < ROWS; turn++) {
      assertThat(turn * everyMillis).isLessThan(60_000);
      Feed feed = feeds.get(turn % 2);
      feed.parts().hold(Set.of(0), 1);
      feed.parts().turnTo(0);
      for (int millis = 0; millis < everyMillis; millis += 2) {
        if (!feed.parts().isTooFast()) {
          long time = cluster.world.nowMillis() - 13_000;
          cluster.send(feed, new Report("p" + row++ % PHONES, time, 45.0005, 10.0005, 0, 0));
        }
        cluster.world.runFor(2);
      }
      feed.parts().hold(Set.of(), 1);
    }
    feeds.forEach(cluster::finish);

    assertThat(cluster.totals()).doesNotContainKey(Verdict.OVERLOADED);
  }

  /** One of eight parts brings nearly all of a load that takes three quarters of the room. */
  @Test
  void aBusyPartAndIdleOnesAllGainOnTheirBacklogsWithNoRowShed() {
    ProxyCluster cluster = ProxyCluster.withAnHoursCarry("abc", 10_000, 1000, 1 << 26);
    FeedSource topic = FeedSource.named("topic").shared();
    List<Feed> feeds = List.of(cluster.feed("busy", topic), cluster.feed("idle", topic));
    feeds.get(0).parts().hold(Set.of(0), 8);
    feeds.get(1).parts().hold(Set.of(1, 2, 3, 4, 5, 6, 7), 8);
    int[] aSecond = {105, 5};
    int[] sent = new int[2];
    for (int i = 0; i < 2; i++) {
      feeds.get(i).parts().turnTo(i);
      feeds.get(i).parts().inflow(aSecond[i], 110);
    }
    cluster.world.runFor(30_000);

    for (int millis = 0, row = 0; millis < 40_000; millis++) {
      int i = millis % 2;
      if (!feeds.get(i).parts().isTooFast()) {
        long time = cluster.world.nowMillis() - 13_000;
        cluster.send(feeds.get(i), new Report("p" + row++ % PHONES, time, 45.0005, 10.0005, 0, 0));
        sent[i]++;
      }
      cluster.world.runFor(1);
    }
    feeds.forEach(cluster::finish);

    assertThat(cluster.totals()).doesNotContainKey(Verdict.OVERLOADED);
    assertThat(sent[0]).isGreaterThan(44 * aSecond[0]);
    assertThat(sent[1]).isGreaterThan(44 * aSecond[1]);
  }

  /** Lets time pass, while each of another source's phones reports once an epoch. */
  private static void live(ProxyCluster cluster, Feed feed, int phones, long millis) {
    for (long left = millis; left > 0; left -= 2) {
      long now = cluster.world.nowMillis();
      long turn = now * phones / 10_000;
      if (turn < (now + 2) * phones / 10_000) {
        cluster.send(feed, new Report("o" + turn % phones, now, 45.0005, 10.0005, 0, 0));
      }
      cluster.world.runFor(2);
    }
  }
}
