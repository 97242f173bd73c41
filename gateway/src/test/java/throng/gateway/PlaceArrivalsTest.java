package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.assertHolds;
import static throng.gateway.StationCrowds.assertNear;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** A named place's arrivals, where its visits leave something unsaid. */
class PlaceArrivalsTest {
  @Test
  void aCrowdThatProvesItsStayAnewHasNotArrivedAgain() {
    StationCrowds station = restarted(4);

    assertNear(arrivals(station, 0, 400), 2000 + 600, 0.08);
    assertHolds(arrivals(station, 240, 300), 0);
    assertThat(arrivals(station, 240, 300).at("/estimate/value").asInt()).isLessThan(100);
    assertNear(arrivals(station, 330, 400), 600, 0.1);
  }

  @Test
  void thoseWhoComeJustAfterTheStartAreNoSeatedCrowd() {
    StationCrowds station = new StationCrowds(1, 600_000);
    station.cluster.publisher.nameEstimator(4);
    station.since = 0;
    for (int epoch = 0; epoch < 30; epoch++) {
      station.stay("coming " + epoch, 100, 61 + epoch, ALWAYS);
    }
    station.publish(0, 150);

    assertNear(arrivals(station, 0, 150), 3000, 0.08);
    assertNear(arrivals(station, 60, 90), 2900, 0.08);
  }

  @Test
  void anEarlierEstimatorsAnswerStands() {
    assertNear(arrivals(restarted(3), 240, 300), 2000, 0.08);
  }

  @Test
  void eachPointIsItsStepAskedAlone() {
    StationCrowds station = restarted(4);
    JsonNode series = ask(station, 0, 390, ",'step':'5m'").get("series");

    assertThat(series).hasSize(13);
    for (int point = 0; point < series.size(); point++) {
      assertThat(series.get(point).get("arrivals"))
          .isEqualTo(arrivals(station, 30 * point, 30 * point + 30));
    }
  }

  @Test
  void theRangeAllowsForPhonesWithNoVisitLeft() {
    StationCrowds station = new StationCrowds(1, 0).stay("staff", 500, 10, ALWAYS);
    station.cluster.publisher.nameEstimator(4);
    station.publish(0, 60);
    station.refused = 400;
    station.publish(60, 420);

    assertThat(arrivals(station, 0, 60).at("/estimate/high").asInt()).isLessThan(700);
    // They come every ten minutes.
    assertHolds(arrivals(station, 0, 420), 500 + 6 * 400);
  }

  /** The proxies lose their memory at epoch 200. A stay takes 60 epochs to prove. */
  private static StationCrowds restarted(int estimator) {
    StationCrowds station = new StationCrowds(1, 600_000).stay("fans", 2000, 90, 200);
    station.cluster.publisher.nameEstimator(estimator);
    station.publish(0, 200);
    station.since = 200;
    station.stay("fans", 2000, 260, ALWAYS).stay("late", 600, 350, ALWAYS).publish(200, 400);
    return station;
  }

  private static JsonNode arrivals(StationCrowds station, long first, long end) {
    return ask(station, first, end, "").get("arrivals");
  }

  private static JsonNode ask(StationCrowds station, long first, long end, String more) {
    return station
        .cluster
        .count(
            "{'place':'Quay Station','from':'%s','to':'%s','arrivals':true%s}"
                .formatted(time(START + first), time(START + end), more))
        .json();
  }
}
