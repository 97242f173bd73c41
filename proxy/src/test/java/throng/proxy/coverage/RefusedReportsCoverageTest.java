package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Manifest;

/** Coverage when a feed refuses some of its own reports, and delivers the rest. */
class RefusedReportsCoverageTest extends TwoTowns {
  /** 1.5% in each epoch. */
  private static final int CHURN = 12;

  enum Flaw implements UnaryOperator<Report> {
    LATE,
    HOURS_LATE,
    FUTURE,
    NO_PHONE;

    @Override
    public Report apply(Report good) {
      long shift =
          switch (this) {
            case LATE -> -40_000;
            case HOURS_LATE -> -2 * HOUR_MILLIS;
            case FUTURE -> HOUR_MILLIS;
            case NO_PHONE -> 0;
          };
      String phone = this == NO_PHONE ? "NULL" : good.phone();
      return new Report(phone, good.timeMillis() + shift, good.lat(), good.lon(), 0, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 26000", "true, 28000", "false, 28000"})
  void aFeedThatRefusesAFewOfItsPhonesAsLateLacksThem(boolean library, long lagMillis) {
    start(library ? cluster.feed("east") : cluster.mute("east"));
    east.lagMillis = lagMillis;
    run(80_000);
    assertThat(afterFault()).anyMatch(each -> cluster.archive.weight(each) < 1.9 * PHONES);
    east.lagMillis = 0;
    run(60_000);

    assertTrueThroughout();
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "LATE, 4, true",
    "LATE, 20, false",
    "HOURS_LATE, 20, true",
    "FUTURE, 4, true",
    "FUTURE, 30, false",
    "NO_PHONE, 4, false",
    "NO_PHONE, 30, true",
    "NO_PHONE, 90, true"
  })
  void thePhonesWhoseReportsAreRefusedAreMissing(Flaw flaw, int percent, boolean library) {
    start(library ? cluster.feed("east") : cluster.mute("east"));
    east.spoil = flaw;
    east.spoiledPercent = percent;
    run(147_000);
    assertThat(east.coverage(newest())).isCloseTo(1 - percent / 100.0, within(DOUBT));
    east.spoiledPercent = 0;
    run(80_000);

    assertTrueThroughout();
    assertThat(newest().coverage()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "NO_PHONE"})
  void thoseThatSwitchOffMeanwhileDoNotAddUp(Flaw flaw) {
    start(cluster.feed("east"));
    east.churn = CHURN;
    run(100_000);
    east.spoil = flaw;
    east.spoiledPercent = 10;
    run(600_000);

    assertThat(east.coverage(newest())).isCloseTo(0.9, within(DOUBT));
  }

  @Test
  void aFeedThatLagsFromItsStartLacksItsTown() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.lagMillis = 40_000;
    run(60_000);

    assertTrue(newest());
  }

  @Test
  void aFeedThatIsClosedAndStartsAgainWithALagLacksItsTown() {
    start(cluster.feed("east"));
    CompletableFuture<Void> closed = east.feed.finish();
    east.feed = cluster.feed("again");
    east.lagMillis = 40_000;
    run(70_000);
    assertThat(closed).isCompleted();
    cluster.world.machine("again").crash();
    east.feed = null;
    run(70_000);

    assertTrueThroughout();
  }

  @Test
  void epochsWithNothingButLateReportsAreGaps() {
    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, 3, cluster.world.nowMillis() - 40_000);
    cluster.finish(feed);
    cluster.world.runFor(20_000);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.LATE);
    assertThat(cluster.archive.manifests()).isNotEmpty().allMatch(Manifest::gap);
  }

  @ParameterizedTest
  @CsvSource({"LATE, 0", "FUTURE, 0", "NO_PHONE, 0", "NO_PHONE, 100000"})
  void strayRowsThatKeepNobodyOutLowerNothing(Flaw flaw, long fromMillis) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    Town strays = new Town(cluster, Town.EAST, PHONES / 10, east.feed);
    strays.spoil = flaw;
    strays.spoiledPercent = 101;
    east.churn = CHURN;
    strays.churn = CHURN;
    run(fromMillis);
    Town.run(300_000, west, east, strays);

    assertThat(released()).allMatch(each -> east.coverage(each) > 1 - DOUBT);
  }
}
