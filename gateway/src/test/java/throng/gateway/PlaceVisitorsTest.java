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
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.EpochCoverage;
import throng.model.Place;

/** A named place's different visitors, where its numbers leave something unsaid. */
class PlaceVisitorsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void trainsAfterTheLastLadderCountInFull(long seed) {
    StationCrowds station = new StationCrowds(seed, 0).stay("staff", 300, 0, ALWAYS);
    for (int comes : new int[] {121, 128, 135}) {
      station.stay("train " + comes, 1000, comes, comes + 6);
    }
    station.publish(0, 147);

    assertNear(station.ask(27, 147).get("people"), 3300, 0.03);
  }

  @Test
  void aCrowdThatComesAfterTheLastLadderMayBeOneThatLeft() {
    StationCrowds station =
        new StationCrowds(1, 0).stay("fans", 5000, 0, 40).stay("fans", 5000, 155, ALWAYS);
    station.publish(0, 170);

    assertHolds(station.ask(0, 170).get("people"), 5000);
  }

  @Test
  void aCrowdInAPlaceThatWasEmptyIsNotTooFew() {
    StationCrowds station = new StationCrowds(1, 0).stay("fans", 5000, 125, ALWAYS);
    station.publish(0, 147);

    JsonNode answer = station.ask(27, 147);

    assertNear(answer.get("people"), 5000, 0.03);
    assertNear(answer.get("mean"), 5000 * 22 / 120, 0.06);
    assertThat(station.ask(27, 120).at("/people/estimate").isNull()).isTrue();
  }

  @Test
  void theEndOfABlankIsNoArrival() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 110, 0, ALWAYS);
    for (int outing = 0; outing < 5; outing++) {
      station.stay("staff", 110, -10 - outing, -9 - outing);
    }
    station.gateOpen = false;
    station.publish(0, 10);
    station.gateOpen = true;
    station.publish(10, 20);

    assertNear(station.ask(2, 20).get("people"), 110, 0.3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void thoseWhoStayThroughARestartAreOneVisitor(int minStay) {
    StationCrowds station =
        new StationCrowds(1, minStay * 10_000L)
            .stay("staff", 1000, minStay, 60)
            .stay("staff", 1000, 60 + minStay, ALWAYS);
    station.publish(0, 60);
    station.since = 60;
    station.publish(60, 120);

    assertNear(station.ask(0, 120).get("people"), 1000, 0.08);
  }

  /** A quarter of the phones are taken from epoch 20 on. */
  @ParameterizedTest
  @CsvSource({"5, 3000", "22, 750"})
  void visitorsAreScaledByTheShareThatWasTakenWhenTheyCame(int comes, int counted) {
    StationCrowds station = new StationCrowds(1, 0).stay("early", 500, -9, -8);
    station.stay("crowd", counted, comes, comes + 4).publish(0, 20);
    station.cluster.publisher.admitted = EpochCoverage.WHOLE / 4;
    station.publish(20, 28);

    assertNear(station.ask(0, 28).get("people"), 3000, 0.1);
  }

  @Test
  void aPlaceThatWasMovedHasTheVisitorsOfBothGrounds() {
    StationCrowds station = new StationCrowds(1, 0).stay("old", 1000, 0, SLOT);
    long moved = START / SLOT + 1;
    String ground = GatewayCluster.wkt(new Bounds(10.01, 45.01, 10.03, 45.03));
    station.cluster.publisher.change(
        List.of(
            station.cluster.world.catalog().places().get(0).retiredAt(moved),
            new Place(2, "Quay Station", ground, moved, Place.FOREVER)),
        station.cluster.world.catalog().keys());
    station.publish(0, SLOT);
    station.place = 2;
    station.since = SLOT;
    station.stay("new", 600, SLOT, ALWAYS).publish(SLOT, 2 * SLOT);

    assertNear(station.ask(0, 2 * SLOT).get("people"), 1600, 0.05);
  }
}
