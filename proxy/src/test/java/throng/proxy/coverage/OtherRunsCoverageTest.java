package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Report;

/** Coverage when feeds are run again, copied, or send in batches, around another fault. */
class OtherRunsCoverageTest extends TwoTowns {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void anotherTownsNextRunDoesNotStandForADeadFeed(int proxiesRestarted) {
    start(cluster.feed("east"));
    killEast();
    run(40_000);
    restart(proxiesRestarted, false);
    run(30_000);
    west.feed.finish();
    west.feed = cluster.feed("again");
    run(90_000);
    assertTrueOrUnknown();
    east.feed = cluster.feed("back");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aMirrorThatRefusesSomeOfItsReportsChangesNothing() {
    start(cluster.feed("east"));
    Town mirror = new Town(cluster, Town.EAST, PHONES, cluster.feed("mirror"));
    mirror.lagMillis = 100;
    mirror.spoiledPercent = 25;
    mirror.spoil = report -> new Report(report.phone(), report.timeMillis(), 95, 10, 0, 0);
    Town.run(90_000, west, east, mirror);

    assertThat(afterFault()).map(east::coverage).containsOnly(1.0);
  }

  @ParameterizedTest
  @CsvSource({"400000, true", "-3600000, true", "-3600000, false"})
  void aNextRunThatRefusesEveryReportMakesItUnknown(long lagMillis, boolean library) {
    start(cluster.feed("east"));
    east.feed.finish();
    east.feed = library ? cluster.feed("again") : cluster.mute("again");
    east.lagMillis = lagMillis;
    run(80_000);
    assertThat(newest().coverage()).isNaN();
    east.lagMillis = 0;
    run(60_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 30_000})
  void aNewFeedThatDiesInASecondOutageIsWaitedFor(int millisBetween) {
    start(cluster.feed("east"));
    killEast();
    restart(3, false);
    east.feed = cluster.feed("again");
    run(10_000 + millisBetween);
    cluster.world.machine("again").crash();
    east.feed = null;
    restart(3, false);
    run(90_000);

    assertTrueOrUnknown();
  }

  @Test
  void oneThatOutlivesItEndsTheWait() {
    start(cluster.feed("east"));
    killEast();
    restart(3, false);
    east.feed = cluster.feed("again");
    run(18_000);
    restart(3, false);
    run(90_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aLateCopyThatClosesLeavesASilentFeedsPhonesMissing() {
    start(cluster.feed("east"));
    east.feed = cluster.feed("copy");
    east.lagMillis = 40_000;
    run(40_000);
    east.feed.finish();
    east.feed = null;
    run(90_000);

    assertTrueThroughout();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void feedsThatSendInBatchesEndTheUnknownThoughSomePhonesHaveSwitchedOff(int laterMillis) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.batches = true;
    run(100_000 + laterMillis);
    east.phones = PHONES * 97 / 100;
    restart(3, false);
    run(65_000);
    before = released().size();
    run(40_000);

    assertThat(afterFault()).hasSize(4).allMatch(each -> each.coverage() == 1);
  }
}
