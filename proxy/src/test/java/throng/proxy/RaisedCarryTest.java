package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.SourceRule;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster.Sent;

/** Late reports, around the hour from which the carry is 2 minutes and no longer 30 s. */
class RaisedCarryTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long HOUR = 179_916_840;
  private static final long HOUR_MILLIS = HOUR * EPOCH_MILLIS;
  private static final double LAT = 45.0005;
  private static final double INSIDE = 10.0005;
  private static final double OUTSIDE = 11;
  private static final int CROWD = 20;
  private static final int PHONES = 100;

  private final ProxyCluster cluster =
      ProxyCluster.withDefaults(1, 3, EPOCH_MILLIS, ClockSource.FEED);

  @BeforeEach
  void raiseFromTheHour() {
    Feed first = cluster.feed("first");
    cluster.sendCrowd(first, CROWD, (HOUR - 100) * EPOCH_MILLIS);
    cluster.finish(first);
    RuleChange longer =
        new RuleChange(
            HOUR,
            cluster.parameters.bounds(),
            ProxyCluster.K,
            120_000,
            cluster.parameters.retentionMillis());
    Catalog now = cluster.world.catalog();
    Catalog next =
        new Catalog(
            2,
            now.nodes(),
            now.places(),
            List.of(),
            List.of(),
            List.of(),
            List.of(longer),
            now.parts());
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    cluster.world.await(
        operator.call(cluster.proxies.get(0).node(), AdminProtocol.PROPOSE, next, 5000));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void anOlderReportNeverBeatsANewerOneThatHasRunOut(int epochsPast) {
    Feed before = cluster.feed("before");
    send(before, HOUR_MILLIS - 45_000, OUTSIDE);
    runUntil(before, HOUR + epochsPast);

    assertThat(sendLate(HOUR + epochsPast, HOUR_MILLIS - 55_000))
        .allMatch(each -> each.verdict == Verdict.LATE);
    assertThat(lastWeight()).isEqualTo(CROWD);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 9})
  void whatStoodInTheLastEpochBeforeTheHourIsTakenForTheNewCarry(int epochsPast) {
    runUntil(cluster.feed("before"), HOUR + epochsPast);

    assertThat(sendLate(HOUR + epochsPast, HOUR_MILLIS - 20_000))
        .allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(lastWeight()).isEqualTo(CROWD + PHONES);
  }

  @Test
  void aSourceThatWasNotCompleteSettlesForTheNewCarry() {
    Feed feed = cluster.feed("young");
    for (long epoch = HOUR - 1; epoch < HOUR + 8; epoch++) {
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, PHONES, epoch * EPOCH_MILLIS);
    }
    cluster.finish(feed);

    assertThat(cluster.sources())
        .filteredOn(each -> each.name().equals("young"))
        .singleElement()
        .matches(each -> each.brokenRules().contains(SourceRule.SETTLING));
  }

  private void runUntil(Feed feed, long end) {
    for (long epoch = HOUR - 5; epoch < end; epoch++) {
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, CROWD, epoch * EPOCH_MILLIS);
    }
    cluster.finish(feed);
  }

  private List<Sent> sendLate(long epoch, long time) {
    Feed feed = cluster.feed("late");
    cluster.sendCrowd(feed, CROWD, epoch * EPOCH_MILLIS);
    List<Sent> late = send(feed, time, INSIDE);
    cluster.finish(feed);
    return late;
  }

  private List<Sent> send(Feed feed, long time, double lon) {
    return IntStream.range(0, PHONES)
        .mapToObj(i -> cluster.send(feed, new Report("late" + i, time, LAT, lon, 0, 0)))
        .toList();
  }

  private long lastWeight() {
    return cluster.archive.weight(Iterables.getLast(cluster.archive.manifests()));
  }
}
