package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Completeness;

/** A named place's numbers in and after an overload. */
class ShedVisitorsTest {

  /** A crowd came while 30% were taken. The others' stays began only when that ended. */
  private static StationCrowds overloadedUntil(int end) {
    StationCrowds station =
        new StationCrowds(1, 120_000)
            .stay("taken", 900, end - 16, ALWAYS)
            .stay("shed", 2100, end + 12, ALWAYS);
    station.cluster.publisher.admitted = Completeness.WHOLE * 3 / 10;
    station.publish(end - 30, end);
    station.cluster.publisher.admitted = Completeness.WHOLE;
    station.publish(end, end + 30);
    return station;
  }

  @Test
  void theOverloadMayHaveEndedWithTheHourBefore() {
    assertHolds(overloadedUntil(360).ask(365, 366).get("people"), 3000);
  }

  @Test
  void thoseWhoCameInAnOverloadMayHaveYetToProveTheirStay() {
    StationCrowds station = overloadedUntil(30);

    for (int epoch = 20; epoch < 60; epoch++) {
      assertHolds(station.ask(epoch, epoch + 1).get("people"), 3000);
    }
    assertThat(station.ask(59, 60).at("/people/estimate/high").asInt()).isLessThan(3500);
  }

  /** Up to version 2, shed phones stayed in their places for four carries: 12 epochs. */
  private static StationCrowds overloadedInVersionTwo(int overload) {
    StationCrowds station =
        new StationCrowds(1, 0).stay("taken", 1500, 0, ALWAYS).stay("shed", 3500, 0, overload + 12);
    station.noted = false;
    station.cluster.publisher.follow(
        station.cluster.world.parameters().initialRules().inVersion(2));
    station.publish(0, overload);
    station.cluster.publisher.admitted = Completeness.WHOLE * 3 / 10;
    station.publish(overload, overload + 30);
    return station;
  }

  @Test
  void shedPhonesThatAnEarlierReleaseStillCountedAreNotScaledUp() {
    StationCrowds station = overloadedInVersionTwo(20);

    for (int epoch = 20; epoch < 50; epoch++) {
      assertNear(station.ask(epoch, epoch + 1).get("people"), 5000, 0.03);
    }
    for (String field : List.of("people", "peak", "mean")) {
      assertNear(station.ask(27, 50).get(field), 5000, 0.05);
    }
  }

  @Test
  void theyMayBeLeftFromTheHourBefore() {
    int hour = 12 * SLOT - Math.floorMod(START, 12 * SLOT);
    StationCrowds station = overloadedInVersionTwo(hour - 6);

    for (int epoch = hour; epoch < hour + 20; epoch++) {
      assertHolds(station.ask(epoch, epoch + 1).get("people"), 5000);
    }
  }

  /** A quarter of the phones are taken from epoch 20 on. */
  @ParameterizedTest
  @CsvSource({"5, 3000", "22, 750"})
  void visitorsAreScaledByTheShareThatWasTakenWhenTheyCame(int comes, int counted) {
    StationCrowds station = new StationCrowds(1, 0).stay("early", 500, -9, -8);
    station.stay("crowd", counted, comes, comes + 4).publish(0, 20);
    station.cluster.publisher.admitted = Completeness.WHOLE / 4;
    station.publish(20, 28);

    assertNear(station.ask(0, 28).get("people"), 3000, 0.1);
  }

  /** The shed phones are back at once, or over three epochs. */
  @ParameterizedTest
  @CsvSource({"5, 0, 0.05", "5, 1, 0.05", "32, 0, 0.05", "38, 0, 0.12"})
  void phonesThatAreTakenAgainAreNoNewVisitors(int from, int lag, double error) {
    StationCrowds station = new StationCrowds(1, 0).stay("taken", 900, 0, ALWAYS);
    for (int third = 0; third < 3; third++) {
      station
          .stay("shed " + third, 700, 0, 35)
          .stay("shed " + third, 700, 41 + lag * third, ALWAYS);
    }
    overloadAndEase(station.stay("train", 500, 50, 53));

    JsonNode people = station.ask(from, 58).get("people");

    assertNear(people, 3500, error);
    assertThat(people.get("count").asInt()).isBetween(3300, 3600);
  }

  @Test
  void aSmallCrowdThatIsTakenAgainCountsOnce() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("taken", 60, 0, ALWAYS).stay("shed", 140, 0, 35);
    overloadAndEase(station.stay("shed", 140, 41, ALWAYS));

    assertThat(station.ask(31, 58).at("/people/count").asInt()).isLessThanOrEqualTo(200);
    assertNear(station.ask(31, 58).get("people"), 200, 0.2);
  }

  @Test
  void withNoNotesTheVisitsAfterAnOverloadAreTakenForReturns() {
    StationCrowds station = new StationCrowds(1, 0).stay("taken", 900, 0, ALWAYS);
    station.noted = false;
    overloadAndEase(station.stay("shed", 2100, 0, 35).stay("shed", 2100, 41, ALWAYS));

    assertNear(station.ask(31, 58).get("people"), 3000, 0.05);
    assertThat(station.ask(31, 58).at("/people/count").asInt()).isBetween(2800, 3050);
  }

  /** 30% are taken in epochs 35 to 40. */
  private static void overloadAndEase(StationCrowds station) {
    station.publish(0, 35);
    station.cluster.publisher.admitted = Completeness.WHOLE * 3 / 10;
    station.publish(35, 41);
    station.cluster.publisher.admitted = Completeness.WHOLE;
    station.publish(41, 58);
  }

  @ParameterizedTest
  @CsvSource({"33, 37", "38, 43"})
  void aCrowdThatTakesAnothersPlaceInAnOverloadIsNew(int leaves, int comes) {
    StationCrowds station =
        new StationCrowds(1, 0)
            .stay("first, taken", 150, 0, leaves)
            .stay("first, shed", 350, 0, Math.min(35, leaves))
            .stay("second, taken", 150, comes, ALWAYS)
            .stay("second, shed", 350, Math.max(41, comes), ALWAYS);
    overloadAndEase(station);

    assertThat(station.ask(31, 58).at("/people/count").asInt()).isBetween(800, 1000);
  }
}
