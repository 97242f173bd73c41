package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Completeness;
import throng.model.ScaleChange;
import throng.protocol.PlaceProtocol;
import throng.protocol.ReadProtocol;

/** A batch of 40 places is swept, and one of a single place is not. */
class PlaceSweepTest {
  private static final String MANY = String.join(",", Collections.nCopies(40, "'Quay Station'"));

  private final StationCrowds station =
      new StationCrowds(1, 0)
          .stay("few", 10, 0, 99)
          .stay("crowd", 900, 2, 99)
          .stay(StationCrowds.AT_EDGE, 200, 3, 99);
  private final GatewayCluster cluster = station.cluster;

  /** Blank, busy, complete, shed, a gap, without notes, and of the newest estimator. */
  @BeforeEach
  void publishEachKindOfEpoch() {
    cluster.publisher.addScale(ScaleChange.everywhere(START / 30, 2.6));
    station.publish(0, 3);
    cluster.publisher.completeness = Completeness.COMPLETE;
    station.publish(3, 4);
    cluster.publisher.admitted = Completeness.WHOLE / 2;
    station.publish(4, 5);
    cluster.publisher.admitted = Completeness.WHOLE;
    station.noted = false;
    station.publish(6, 7);
    station.noted = true;
    cluster.publisher.nameEstimator(3);
    station.publish(7, 9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'unit':'phones'", ",'unit':'people'", ",'time_zone':'Asia/Tokyo'"})
  void aSweptPlaceHasTheBytesOfItsOwnCount(String more) {
    for (int epoch = 0; epoch < 9; epoch++) {
      String asked = "{'places':[%s],'from':'" + time(START + epoch) + "'" + more + "}";
      for (String format : new String[] {"json", "geojson"}) {
        String route = "/v1/counts?format=" + format;
        String list = format.equals("json") ? "answers" : "features";
        JsonNode alone = cluster.post(route, asked.formatted("'Quay Station'")).json().get(list);

        assertThat(cluster.post(route, asked.formatted(MANY)).json().get(list))
            .as("epoch %d", epoch)
            .hasSize(40)
            .allSatisfy(each -> assertThat(each).hasToString(alone.get(0).toString()));
      }
    }
  }

  @Test
  void boardsScrapesAndWatchesShareOneBlockOfAnEpoch() {
    AtomicInteger calls = new AtomicInteger();
    cluster.world.tap(
        call -> {
          call.request(PlaceProtocol.COLUMNS).ifPresent(any -> calls.incrementAndGet());
          call.request(ReadProtocol.BLOCKS).ifPresent(any -> calls.incrementAndGet());
        });

    cluster.post("/v1/counts", "{'places':[%s]}".formatted(MANY)).json();
    String scraped =
        cluster
            .get("/v1/metrics?unit=people&places=" + MANY.replace("'", "").replace(' ', '+'))
            .text();
    WatchClient watch =
        new WatchClient(
            cluster, 0, GatewayCluster.KEY, "{'places':[%s],'above':500}".formatted(MANY), "");

    assertThat(scraped).contains("throng_place_present{");
    assertThat(watch.events.get(0).data().get("answers")).hasSize(40);
    assertThat(calls).hasValue(1);
  }

  @Test
  void anEventThatChangesVeryManyPlacesLeavesOutTheirCounts() {
    String all = String.join(",", Collections.nCopies(10_001, "'Quay Station'"));

    WatchClient watch =
        new WatchClient(
            cluster, 0, GatewayCluster.KEY, "{'places':[%s],'above':500}".formatted(all), "");

    JsonNode answers = watch.events.get(0).data().get("answers");
    assertThat(answers).hasSize(10_001);
    assertThat(answers.get(10_000).fieldNames())
        .toIterable()
        .containsExactly("id", "name", "alert", "to", "complete", "unit");
  }

  @Test
  void aNameThatIsUnknownIsRefusedByItsIndex() {
    assertThat(cluster.post("/v1/counts", "{'places':[%s,'Pier']}".formatted(MANY)).text())
        .contains("400", "places[40]", "no place is called");
  }

  @Test
  void theListOfPlacesCanBeSearchedAndCutShort() {
    assertThat(cluster.get("/v1/places").json().has("numberMatched")).isFalse();
    assertThat(cluster.get("/v1/places?search=QU%C3%81Y").json().get("features")).hasSize(1);
    assertThat(cluster.get("/v1/places?search=pier").json().get("features")).isEmpty();
    assertThat(cluster.get("/v1/places?limit=0").text())
        .endsWith("\"features\":[],\"numberMatched\":1}");
    assertThat(cluster.get("/v1/places?limit=-1").text()).contains("400", "limit: must be");
  }
}
