package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Coverage;
import throng.model.SourceRule;

/** A feed that has stopped is expected until its phones are back, whatever the others do. */
class ExpectedFeedsTest extends TwoTowns {
  private static final FeedSource CITY = FeedSource.named("city");

  @ParameterizedTest
  @CsvSource({"2000, 8000, 800", "2000, 2000, 800", "20000, 9500, 800", "500, 8000, 8000"})
  void aDeadFeedIsNotTakenOverByANewerNeighbour(int periodMillis, int intoEpoch, int others) {
    west = town(Town.WEST, PHONES, runOf(CITY));
    west.periodMillis = periodMillis;
    settle();
    east = town(Town.EAST, others, runOf(CITY));
    run(20_000);
    settle();
    run(intoEpoch);
    kill(west);
    run(120_000);

    assertThat(now(west).whole()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"restarts", "restarts slowly", "pauses", "is deployed"})
  void norIsItForgottenWhenTheNeighbour(String does) {
    west = town(Town.WEST, PHONES, runOf(CITY));
    settle();
    east = town(Town.EAST, PHONES, runOf(CITY));
    run(20_000);
    settle();
    run(2000);
    kill(west);
    run(does.equals("restarts") ? 12_000 : 70_000);
    switch (does) {
      case "pauses" -> silence(28_000);
      case "is deployed" -> {
        Town copy = town(Town.EAST, PHONES, runOf(CITY));
        run(60_000);
        close(east);
        east = copy;
      }
      default -> {
        kill(east);
        run(does.equals("restarts") ? 0 : 50_000);
        east.feed = runOf(CITY);
      }
    }
    run(120_000);
    assertThat(failed("city")).containsExactly(SourceRule.SILENT);

    west.feed = runOf(CITY);
    run(60_000);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void norDoesAnotherTownThatStartsJustThenStandInForIt() {
    east = town(Town.EAST, PHONES, runOf(CITY));
    settle();
    west = town(Town.WEST, PHONES, runOf(CITY));
    run(5000);
    kill(east);
    run(80_000);

    assertThat(now(east).whole()).isFalse();
  }

  @Test
  void aPartThatWasAddedIsExpectedThoughTheOthersNeverCountedIt() {
    west = town(Town.WEST, PHONES, runOf(CITY.part(0, 1)));
    east = town(Town.EAST, PHONES, runOf(CITY.part(1, 2)));
    settle();
    kill(east);
    run(120_000);

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void oneWhosePhonesGoToFewerPartsIsNot(int pauseMillis) {
    west = town(Town.WEST, PHONES, runOf(CITY.part(0, 2)));
    east = town(Town.EAST, PHONES, runOf(CITY.part(1, 2)));
    settle();
    close(west);
    close(east);
    run(pauseMillis);
    west.feed = runOf(CITY.part(0, 1));
    east.feed = west.feed;
    run(80_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aDeployIsCompleteThoughItIsTriedTwice() {
    deployBothTowns(true);
  }

  @Test
  void orThoughPhonesSwitchOff() {
    deployBothTowns(false);
  }

  private void deployBothTowns(boolean twice) {
    start(null);
    Feed old = west.feed;
    west.phones = 10 * PHONES;
    run(30_000);
    settle();
    west.phones -= twice ? 0 : 250;
    run(8000);
    west.feed = runOf("west");
    run(5000);
    if (twice) {
      close(west);
      west.feed = runOf("west");
      run(25_000);
    }
    east.feed = west.feed;
    assertThat(old.finish()).isNotNull();
    run(100_000);

    assertCompleteThroughout(east);
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 40_000})
  void aDeployEndsCompleteThoughTheNewRunIsHeldUp(int afterMillis) {
    west = town(Town.WEST, PHONES, runOf(CITY));
    west.periodMillis = 10_000;
    settle();
    Town copy = town(Town.WEST, PHONES, runOf(CITY));
    copy.periodMillis = 10_000;
    run(13_000);
    close(west);
    run(afterMillis);
    copy.heldUntil = cluster.world.nowMillis() + 15_000;
    run(90_000);

    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "10, false", "3, true", "10, true"})
  void aNewRunThatLacksSomePercentOfThePhonesReplacesNone(int percent, boolean closes) {
    west = town(Town.WEST, 4 * PHONES, runOf(CITY));
    settle();
    Town copy = town(Town.WEST, west.phones, runOf(CITY));
    copy.dropped = west.phones * percent / 100;
    run(25_000);
    stop(west, closes);
    run(330_000);
    assertThat(failed("city")).containsExactly(closes ? SourceRule.FALLEN : SourceRule.SILENT);
    copy.dropped = 0;
    run(60_000);
    assertThat(sinceEverywhere())
        .filteredOn(each -> each.counted() < 1 - DOUBT)
        .noneMatch(each -> each.said().equals(Coverage.COMPLETE));
    unseen = closes ? fallenEpochs() : unseen;

    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aDeployIsCompleteWhilePhonesSwitchOffSteadily() {
    west = town(Town.WEST, 10 * PHONES, runOf(CITY));
    settle();

    for (int second = 0; second < 200; second++) {
      west.phones -= 2;
      if (second == 103) {
        east = town(Town.WEST, PHONES, west.feed);
        west.feed = runOf(CITY);
      } else if (second == 108) {
        close(east);
      }
      run(1000);
    }

    assertCompleteThroughout(west);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 6000})
  void soIsOneJustAfterSomeDid(int intoEpoch) {
    deployJustAfterSomeSwitchOff(intoEpoch);
  }

  @Test
  void atAnyTimeInTheEpoch() {
    for (int intoEpoch : new int[] {0, 2000, 8000}) {
      new ExpectedFeedsTest().deployJustAfterSomeSwitchOff(intoEpoch);
    }
  }

  private void deployJustAfterSomeSwitchOff(int intoEpoch) {
    start(null);
    Feed old = west.feed;
    west.phones = 10 * PHONES;
    west.periodMillis = 10_000;
    run(30_000);
    settle();

    run(intoEpoch);
    west.phones -= 300;
    run(13_000);
    west.feed = runOf("west");
    run(1000);
    east.feed = west.feed;
    assertThat(old.finish()).isNotNull();
    run(80_000);

    assertCompleteThroughout(east);
  }

  @Test
  void theBatchesThatARunHasMissedAreNoPhonesThatSwitchedOff() {
    west = town(Town.WEST, 8 * PHONES, runOf(CITY));
    east = town(Town.WEST + 1e-5, PHONES, runOf(CITY));
    west.periodMillis = 10_000;
    east.periodMillis = 10_000;
    east.polled = true;
    settle();
    for (int epoch = 0; epoch < 12; epoch++) {
      east.heldUntil = cluster.world.nowMillis() + 7000;
      east.lagMillis = -7000;
      run(10_000);
    }

    east.dropped = PHONES;
    run(100_000);

    assertThat(failed("city")).containsExactly(SourceRule.SILENT);
  }

  @Test
  void phonesThatGoToAnotherSourceAfterADeployAreNotOwed() {
    start(cluster.feed("east"));
    Town roaming = town(Town.EAST + 1e-5, PHONES / 10, east.feed);
    settle();
    Town copy = town(Town.EAST, PHONES, runOf("east"));
    roaming.feed = copy.feed;
    run(15_000);
    close(east);

    run(10_000);
    roaming.feed = west.feed;
    run(80_000);

    assertCompleteThroughout(east);
  }

  @Test
  void soAreManyAsASmallSourceFallsByTwoPercentAMinute() {
    west = town(Town.WEST, PHONES, runOf(CITY));
    settle();

    for (int second = 0; second < 900; second++) {
      west.phones = (int) (PHONES * Math.exp(-0.019 * second / 60));
      if (second % 83 == 82) {
        deploy(west);
      }
      run(1000);
    }

    assertCompleteThroughout(west);
  }

  @Test
  void theNextDeployOwesNoPhonesThatHaveSwitchedOffSince() {
    west = town(Town.WEST, 4 * PHONES, runOf(CITY));
    settle();
    deploy(west);
    west.phones = west.phones * 95 / 100;
    run(100_000);
    assertThat(failed("city")).containsExactly(SourceRule.FALLEN);
    assertThat(afterAnEveningAndADeploy()).as("the first's lack").isEqualTo(Coverage.FALLEN);

    for (int epoch = 0; epoch < 40; epoch++) {
      west.phones += 16;
      run(10_000);
    }
    run(300_000);

    assertThat(afterAnEveningAndADeploy()).isEqualTo(Coverage.COMPLETE);
    unseen = epochsSinceFault();
  }

  private Coverage afterAnEveningAndADeploy() {
    for (int epoch = 0; epoch < 60; epoch++) {
      west.phones -= 8;
      run(10_000);
    }
    deploy(west);
    run(100_000);
    return now(west).said();
  }

  private void deploy(Town town) {
    Town copy = town(town.longitude, town.phones, runOf(CITY));
    run(2000);
    scenario.towns.remove(copy);
    close(town);
    town.feed = copy.feed;
  }
}
