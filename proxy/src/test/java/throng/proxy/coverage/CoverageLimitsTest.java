package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;

/** The known issues of coverage. The journal gives each a twin with the same input. */
class CoverageLimitsTest extends TwoTowns {
  @Test
  @ExpectedToFail(
      value = "cover-1: phones that switch off during an outage are missing",
      withExceptions = AssertionError.class)
  void aFeedThatIsBackLacksNoPhonesThatHaveSwitchedOff() {
    start(cluster.mute("east"));
    Feed feed = east.feed;
    east.feed = null;
    run(50_000);
    east.phones = PHONES / 2;
    east.feed = feed;
    run(25_000);

    assertThat(east.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  /** In the last epoch, every phone that is on has long been counted again. */
  @Test
  @ExpectedToFail(
      value = "cover-1: so are those of a feed that was cut off, though all others are back",
      withExceptions = AssertionError.class)
  void norDoesOneThatWasCutOffOnceItsPhonesAreBack() {
    start(cluster.feed("east"));
    east.periodMillis = 10_000;
    east.churn = 24;
    run(100_000);
    cluster.proxies.forEach(proxy -> cluster.world.cut("east", proxy.name()));
    run(23_000);
    cluster.world.heal();
    run(32_000);

    assertThat(east.coverage(newest())).isGreaterThan(1 - DOUBT);
  }

  @Test
  @ExpectedToFail(
      value = "cover-2: phones are not missed before their first late report comes",
      withExceptions = AssertionError.class)
  void phonesThatStartToLagAreMissingAtOnce() {
    start(cluster.feed("east"));
    east.phones = PHONES * 4 / 5;
    run(40_000);
    Town lagging = new Town(cluster, Town.EAST, PHONES, east.feed);
    lagging.lagMillis = 40_000;
    Town.run(20_000, west, east, lagging);

    assertTrueThroughout();
  }

  @Test
  @ExpectedToFail(
      value = "cover-3: a successor with most of the phones hides the rest",
      withExceptions = AssertionError.class)
  void aSuccessorThatLacksAThirdOfTheTownShowsIt() {
    start(cluster.feed("east"));
    killEast();
    east.phones = PHONES * 2 / 3;
    east.feed = cluster.feed("again");
    run(100_000);

    assertTrue(newest());
  }

  @Test
  @ExpectedToFail(
      value = "cover-3: a small feed that dies with the ledger is not missed",
      withExceptions = AssertionError.class)
  void aSmallFeedThatDiesWithTheLedgerIsMissed() {
    west = new Town(cluster, Town.WEST, 10 * PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, 50, cluster.feed("east"));
    run(40_000);
    killEast();
    restart(3, true);
    run(80_000);

    assertThat(east.coverage(newest()) > DOUBT).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "cover-3: after an hour, a tile that another feed serves is whole",
      withExceptions = AssertionError.class)
  void aTownWithTwoFeedsGoesOnLackingTheDeadOnes() {
    west = new Town(cluster, Town.EAST + 1e-5, 100, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, 100, cluster.feed("east"));
    run(40_000);
    killEast();
    run(HOUR_MILLIS + 60_000);

    assertThat(east.coverage(newest())).isLessThan(0.5 + DOUBT);
  }

  @Test
  @ExpectedToFail(
      value = "cover-9: phones that are refused from the start are never missed",
      withExceptions = AssertionError.class)
  void phonesWhoseClocksAreAheadFromTheStartAreMissing() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, west.feed);
    east.lagMillis = -HOUR_MILLIS;
    run(60_000);

    assertThat(east.coverage(newest()) > DOUBT).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "cover-9: nor are those of a next run, if they are under half of it",
      withExceptions = AssertionError.class)
  void soAreThoseThatANextRunRefuses() {
    start(cluster.feed("east"));
    east.feed.finish();
    east.feed = cluster.feed("again");
    east.spoil = RefusedReportsCoverageTest.Flaw.NO_PHONE;
    east.spoiledPercent = 45;
    run(80_000);

    assertThat(east.coverage(newest()) > 0.55 + DOUBT).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "cover-12: a batch that lacks under 5% of the phones does not show",
      withExceptions = AssertionError.class)
  void aFeedThatSendsInBatchesLacksAFewPhonesThatItDropped() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.mute("east"));
    east.batches = true;
    run(100_000);
    before = released().size();
    east.phones = PHONES * 96 / 100;
    run(40_000);
    east.phones = PHONES;
    run(30_000);

    assertTrueThroughout();
  }
}
