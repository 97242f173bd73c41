package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;

/** Tells phones that have switched off or moved on from those that a feed's trouble kept out. */
class SwitchedOffPhonesTest extends TwoTowns {
  /** 1.5% in each epoch. */
  private static final int CHURN = 12;

  @Test
  void aFeedThatSendsInBatchesIsNotFailingBetweenThem() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.batches = true;
    east.churn = CHURN;
    run(200_000);

    assertThat(released()).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void aShortPauseThatKeepsNobodyOutIsOverAtOnce() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.periodMillis = 10_000;
    east.churn = CHURN;
    run(59_500 - cluster.world.nowMillis() % 10_000);
    cluster.world.machine("east").pause();
    run(2000);
    cluster.world.machine("east").resume();
    run(70_000);

    assertThat(released()).allMatch(each -> east.coverage(each) > 1 - DOUBT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSilenceShorterThanTheCarryStillShowsThosePhonesThatItKeptOut(boolean library) {
    start(library ? cluster.feed("east") : cluster.mute("east"));
    Feed feed = east.feed;
    east.feed = null;
    run(22_000);
    east.feed = feed;
    run(60_000);

    assertTrueThroughout();
    assertThat(afterFault()).anyMatch(each -> each.coverage() < 0.9);
  }

  /** Most of the town reports so often that the silence costs it nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortSilenceThatKeepsOutAFewPhonesShowsThem(boolean library) {
    Feed feed = library ? cluster.feed("east") : cluster.mute("east");
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES - 120, feed);
    east.periodMillis = 10_000;
    Town slow = new Town(cluster, Town.EAST + 1e-5, 120, feed);
    Town.run(100_000 - cluster.world.nowMillis() % 10_000, west, east, slow);
    before = released().size();
    Town.run(10_000, west);
    Town.run(70_000, west, east, slow);

    assertThat(afterFault()).anyMatch(each -> cluster.archive.weight(each) < (2 - DOUBT) * PHONES);
    assertTrueThroughout();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void phonesThatReportOnceAMinuteDoNotKeepCoverageUnknown(boolean batches) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.mute("east"));
    east.periodMillis = 60_000;
    east.batches = batches;
    run(200_000);
    restart(3, false);
    run(130_000);
    before = released().size();
    run(200_000);

    assertThat(afterFault()).noneMatch(each -> Double.isNaN(each.coverage()));
  }

  /** The count then rises and falls each minute, and is never at its peak for a whole carry. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 30_000, 40_000})
  void norDoPhonesThatReportEarlyInEachMinuteAfterALostLedger(int intoMinuteMillis) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, null);
    east.periodMillis = 30_000;
    runByMinutes(240_000 - cluster.world.nowMillis() % 60_000 + intoMinuteMillis + 2000);
    restart(3, true);
    runByMinutes(130_000);
    before = released().size();
    runByMinutes(100_000);

    assertThat(afterFault()).hasSize(10).allMatch(each -> each.coverage() == 1);
  }

  private void runByMinutes(long millis) {
    for (long left = millis; left > 0; left -= 500) {
      east.feed = cluster.world.nowMillis() % 60_000 < 30_000 ? west.feed : null;
      run(500);
    }
  }

  @Test
  void aSuccessorThatLacksAThinTownDoesNotEmptyIt() {
    Feed both = cluster.feed("both");
    west = new Town(cluster, Town.WEST, PHONES, both);
    east = new Town(cluster, Town.EAST, 50, both);
    run(50_000);
    cluster.world.machine("both").crash();
    west.feed = cluster.feed("again");
    east.feed = null;
    run(150_000);

    assertThat(east.coverage(newest())).isLessThan(DOUBT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aCrowdThatMovesOnIsNotMissedWhenAnotherFeedIsReplaced(int proxiesRestarted) {
    start(cluster.feed("east"));
    for (int step = 0; step < 16; step++) {
      if (step == 2) {
        killEast();
        east.feed = cluster.feed("again");
        restart(proxiesRestarted, false);
      }
      for (int phone = 0; phone < 200; phone++) {
        double longitude = 10.001 + 0.005 * (step % 4);
        double latitude = step < 2 ? 45.0098 : 45.005;
        cluster.send(
            west.feed,
            new Report("t" + phone, cluster.world.nowMillis(), latitude, longitude, 0, 0));
      }
      run(10_000);
    }

    assertThat(released()).filteredOn(each -> each.coverage() < 1).isEmpty();
    assertThat(newest().coverage()).isOne();
  }
}
