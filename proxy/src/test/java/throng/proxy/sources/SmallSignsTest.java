package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Coverage;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;

/** Losses and healthy runs that differ from each other in little. */
@Execution(ExecutionMode.CONCURRENT)
class SmallSignsTest {
  private static final int PHONES = TwoTowns.PHONES;

  private final TwoTowns towns = new TwoTowns() {};

  @Test
  void aSurgeThatHasEndedIsNotMissedWhenItsFeedRestarts() {
    restartAfterASurge(2400);
  }

  @Test
  void norIsOneThatWasNotShed() {
    restartAfterASurge(Long.MAX_VALUE);
  }

  @Test
  void rowsThatADeployReadsAgainAreNotDelayed() {
    towns.use(ProxyCluster.withCarry(90_000, 3, Long.MAX_VALUE));
    towns.build(towns.memberOf(FeedSource.named("east"), "log", 1));
    towns.run(120_000);
    towns.settle();
    towns.run(29_000 - towns.cluster.world.nowMillis() % 30_000);
    long committed = towns.cluster.world.nowMillis() - 29_000;
    towns.close(towns.east);
    towns.east.feed = towns.memberOf(FeedSource.named("east"), "log", 1);
    towns.sentFromEast().stream()
        .filter(each -> each.timeMillis() >= committed)
        .forEach(each -> towns.cluster.send(towns.east.feed, each));
    towns.run(90_000);

    towns.assertCompleteThroughout(towns.east);
  }

  private void restartAfterASurge(long maxReports) {
    towns.use(ProxyCluster.inRacks(1, "   ", maxReports));
    towns.build(towns.cluster.feed("east"));
    towns.scenario.towns.forEach(each -> each.periodMillis = 10_000);
    towns.settle();
    towns.east.phones += 8000;
    towns.run(70_000);
    towns.east.phones -= 8000;
    towns.run(15_000);
    towns.kill(towns.east);
    towns.run(4000);
    towns.east.feed = towns.runOf("east");
    towns.run(70_000);

    towns.keepsBothPromises();
  }

  @ParameterizedTest
  @CsvSource({"true, 120000", "true, -120000", "false, 120000"})
  void idlePhonesWhoseRowsAreAllLateAreMissed(boolean library, long lagMillis) {
    missIdlePhones(library, lagMillis, 300);
  }

  @Test
  void evenInAVillage() {
    missIdlePhones(true, 120_000, 100);
  }

  private void missIdlePhones(boolean library, long lagMillis, int phones) {
    towns.use(ProxyCluster.withCarry(60_000, 6, Long.MAX_VALUE));
    towns.west = towns.town(Town.WEST, PHONES, towns.eastern(library));
    towns.east = towns.town(Town.EAST, phones, towns.west.feed);
    towns.west.periodMillis = 1000;
    towns.east.periodMillis = 50_000;
    towns.run(30_000);
    towns.settle();
    towns.east.lagMillis = lagMillis;
    towns.run(80_000);
    assertThat(towns.now(towns.east).whole()).isFalse();
    towns.run(120_000);
    assertThat(towns.now(towns.east).whole()).isFalse();
    assertThat(towns.now(towns.west).whole()).isTrue();
    towns.east.lagMillis = 0;
    towns.run(90_000);

    towns.keepsBothPromises();
  }

  @Test
  void phonesThatBeginToLagStayInTheBaseline() {
    towns.start(towns.cluster.feed("east"));
    Town lagging = towns.town(Town.EAST + 1e-5, PHONES / 8, towns.east.feed);
    towns.settle();
    lagging.feed = null;
    towns.run(60_000);
    towns.unseen = towns.epochsSinceFault();
    lagging.feed = towns.east.feed;
    lagging.lagMillis = 60_000;
    towns.run(12_000);
    towns.unseen = towns.epochsSinceFault();
    towns.run(40_000);

    towns.keepsBothPromises();
  }

  @Test
  void aYoungFeedThatDiesIsMissed() {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("both"));
    towns.settle();
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf("both"));
    towns.run(20_000);
    towns.kill(towns.east);
    towns.run(90_000);

    assertThat(towns.now(towns.east).said()).isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  void soIsAYoungSource() {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("west"));
    towns.settle();

    towns.east = towns.town(Town.EAST, PHONES, towns.runOf("east"));
    towns.run(20_000);
    towns.kill(towns.east);
    towns.run(90_000);

    assertThat(towns.now(towns.east).said()).isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  void swappedCoordinatesGetTheirCoverageOrNone() {
    towns.start(towns.cluster.feed("east"));
    towns.east.spoiledPercent = 50;
    towns.east.spoil =
        good -> {
          towns.east.feed.noteInvalid();
          return new Report(good.phone(), good.timeMillis(), good.lon(), good.lat(), 0, 0);
        };
    towns.run(90_000);

    towns.keepsBothPromises();
  }

  @Test
  void soDoThoseOfATownThatIsNew() {
    towns.start(towns.cluster.feed("east"));
    Town swapped = towns.town(Town.EAST + 1e-5, PHONES, towns.east.feed);
    swapped.spoiledPercent = 101;
    swapped.spoil =
        good -> {
          swapped.feed.noteInvalid();
          return new Report(good.phone(), good.timeMillis(), good.lon(), good.lat(), 0, 0);
        };
    towns.run(90_000);

    towns.keepsBothPromises();
  }

  @Test
  void aNewSourceThatSendsACarrysBacklogIsComplete() {
    towns.use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    Feed feed = towns.cluster.feed("east");
    for (long age = 300_000; age > 0; age -= 10_000) {
      towns.cluster.sendCrowd(feed, PHONES, towns.cluster.world.nowMillis() - age);
    }
    for (int epoch = 0; epoch < 12; epoch++) {
      towns.cluster.sendCrowd(feed, PHONES, towns.cluster.world.nowMillis());
      towns.run(10_000);
    }

    assertThat(towns.failed("east")).isEmpty();
  }

  /** A running feed's pause of five seconds keeps nobody out for an hour either. */
  @Test
  void soIsALogWhoseLastHourHasABriefPause() {
    towns.use(ProxyCluster.withAnHoursCarry("abc", 10_000, Long.MAX_VALUE, 1 << 26));
    Feed feed = towns.memberOf(FeedSource.named("east"), "log", 1);
    towns.run(1000);
    feed.noteSkipped(1_000_000);
    Random random = new Random(1);
    long time = towns.cluster.world.nowMillis() - 3_590_000;
    long pauseAt = time + 600_000;
    for (int second = 0; second < 150; second++) {
      for (;
          time < towns.cluster.world.nowMillis();
          time += (long) (50 * random.nextExponential())) {
        String phone = "p" + random.nextInt(PHONES);
        if (time < pauseAt || time > pauseAt + 5000) {
          towns.cluster.send(feed, new Report(phone, time, Town.LATITUDE, Town.EAST, 0, 0));
        }
      }
      towns.run(1000);
    }

    assertThat(towns.failed("east")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"one row", "half the phones", "a hole", "two minutes"})
  void butNotIfThatHasOnly(String flaw) {
    towns.use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    Feed feed = towns.cluster.feed("east");
    for (long age = 300_000; age > 0; age -= 10_000) {
      int phones =
          switch (flaw) {
            case "one row" -> age == 300_000 ? 1 : 0;
            case "half the phones" -> PHONES / 2;
            case "a hole" -> age == 150_000 ? 0 : PHONES;
            default -> age > 120_000 ? 0 : PHONES;
          };
      towns.cluster.sendCrowd(feed, phones, towns.cluster.world.nowMillis() - age);
    }

    for (int epoch = 0; epoch < 12; epoch++) {
      towns.cluster.sendCrowd(feed, PHONES, towns.cluster.world.nowMillis());
      towns.run(10_000);
    }

    assertThat(towns.failed("east")).containsExactly(SourceRule.SETTLING);
  }

  @Test
  void aFeedThatDiesAgainBeforeItsPhonesAreBackStaysIncomplete() {
    towns.start(towns.cluster.feed("east"));
    towns.run(7500);
    towns.silence(28_000);
    towns.run(14_500);
    towns.kill(towns.east);
    towns.run(40_000);

    towns.keepsBothPromises();
  }

  @Test
  void aHoleJustAfterADeployIsSeen() {
    towns.start(towns.runOf(FeedSource.named("east").part(0, 1)));
    Town copy = towns.town(Town.EAST, PHONES, towns.runOf(FeedSource.named("east").part(0, 1)));
    towns.run(21_000);
    towns.close(towns.east);
    towns.east = copy;
    towns.run(1000);
    towns.silence(5000);
    towns.run(40_000);

    towns.keepsBothPromises();
  }

  @Test
  void aSoundTownKeepsItsCoverageWhileAnotherPartIsDown() {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf(FeedSource.named("both").part(0, 2)));
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf(FeedSource.named("both").part(1, 2)));
    towns.west.churn = 4;
    towns.settle();
    towns.kill(towns.east);
    towns.run(300_000);

    towns.keepsBothPromises();
  }

  @Test
  void oneReportOfANewSourceInAnEpochsGraceChangesNothing() {
    towns.use(ProxyCluster.withGrace(1, 1000));
    Feed stray = towns.runOf("stray");
    towns.start(towns.cluster.feed("east"));
    towns.run(9000);
    towns.cluster.world.runFor(10_050 - towns.cluster.world.nowMillis() % 10_000);
    towns.cluster.sendCrowd(stray, 1, towns.cluster.world.nowMillis() - 1000);
    towns.run(30_000);

    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void phonesThatEndTheirOptOutsDoNotMakeTheCarryTooShort() {
    towns.start(towns.cluster.feed("east"));
    AtomicBoolean listed = new AtomicBoolean(true);
    towns.east.feed.optOut(phone -> listed.get() && phone % 4 == 0);
    towns.run(120_000);
    listed.set(false);
    towns.run(50_000);

    assertThat(towns.failed("east")).isEmpty();
    assertThat(towns.since(towns.east)).allMatch(each -> each.said().equals(Coverage.COMPLETE));
  }

  @Test
  @ExpectedToFail("cover-48: phones that opt out just before a harmless hole count as lost in it")
  void norDoThoseThatOptOutCountAsLostInAHole() {
    towns.start(towns.cluster.feed("east"));
    towns.east.feed.optOut(phone -> phone % 8 == 0);
    towns.run(12_000);
    towns.silence(2000);
    towns.run(50_000);

    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void aDeployWhileAThirdOfThePhonesSwitchOffEndsCompleteOnceTheyAreBack() {
    towns.start(towns.cluster.feed("east"));
    towns.east.phones = PHONES * 2 / 3;
    Town next = towns.town(Town.EAST, towns.east.phones, towns.runOf("east"));
    towns.run(5000);
    towns.close(towns.east);
    towns.run(1_200_000);
    assertThat(towns.failed("east")).containsExactly(SourceRule.FALLEN);

    next.phones = PHONES;
    towns.east.phones = PHONES;
    towns.run(120_000);

    assertThat(towns.failed("east")).isEmpty();
  }

  @Test
  void aFewLateRowsOfAnyPhonesChangeNothingUnderALongCarry() {
    towns.use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    towns.build(towns.cluster.feed("east"));
    towns.east.phones = 5 * PHONES;
    Random random = new Random(1);
    towns.east.spoiledPercent = 101;
    towns.east.spoil = good -> random.nextInt(200) == 0 ? Flaw.HOURS_LATE.apply(good) : good;
    towns.run(300_000);
    towns.settle();

    towns.run(300_000);

    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void aNewTownIsNotTakenForPhonesThatWereLeftOut() {
    towns.build(null);
    Town outside = new Town(11, 10 * PHONES, towns.west.feed);
    for (int step = 0; step < 236; step++) {
      towns.east.phones = step < 200 ? 0 : 3 * PHONES;
      outside
          .step(towns.cluster.world.nowMillis(), phone -> {})
          .forEach(row -> towns.cluster.send(outside.feed, row));
      towns.run(Town.STEP_MILLIS);
    }

    assertThat(towns.failed("west")).containsExactly(SourceRule.NOT_STANDING);
  }

  @Test
  void onePartsBacklogDoesNotSpeakForAnothers() {
    towns.use(ProxyCluster.withLongCarry(30, Long.MAX_VALUE));
    Feed large = towns.runOf(FeedSource.named("both").part(0, 2));
    Feed small = towns.runOf(FeedSource.named("both").part(1, 2));
    towns.cluster.sendCrowd(small, 1, towns.cluster.world.nowMillis() - 300_000);
    for (long age = 300_000; age > 0; age -= 10_000) {
      towns.cluster.sendCrowd(large, PHONES, towns.cluster.world.nowMillis() - age);
    }

    for (int epoch = 0; epoch < 12; epoch++) {
      towns.cluster.sendCrowd(large, PHONES, towns.cluster.world.nowMillis());
      for (int phone = 0; phone < PHONES / 20; phone++) {
        towns.cluster.send(
            small,
            new Report(
                "own" + phone, towns.cluster.world.nowMillis(), Town.LATITUDE, Town.EAST, 0, 0));
      }
      towns.run(10_000);
    }

    assertThat(towns.failed("both")).containsExactly(SourceRule.SETTLING);
  }
}
