package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Place;
import throng.model.PlaceCount;

/**
 * Version 1's counts of places, for six slots from 16:00. The fourth has no manifest, and in the
 * sixth the proxies lost the past.
 */
class DistinctTest {
  private static final int SLOT = 30;
  private static final long FIRST_SLOT = START / SLOT;
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.followVersionOne();
    cluster.publisher.change(
        List.of(
            cluster.world.catalog().places().get(0),
            market(2, new Bounds(10.01, 45.01, 10.03, 45.03), FIRST_SLOT + 1, FIRST_SLOT + 2),
            market(3, new Bounds(10.11, 45.01, 10.13, 45.03), FIRST_SLOT + 4, Place.FOREVER)),
        cluster.world.catalog().keys());
    slot(0, new PlaceCount(1, List.of(1000, 900, 800)));
    slot(1, new PlaceCount(1, List.of(2000, 200, 100)), new PlaceCount(2, List.of(60)));
    slot(2, new PlaceCount(1, List.of(3000, 300, 40)));
    slot(4, new PlaceCount(1, List.of(500, 500, 400, 80, 20)), new PlaceCount(3, List.of(140)));
    slot(5, new PlaceCount(1, List.of(600)));
    cluster.world.runFor(100);
  }

  private static Place market(int id, Bounds shape, long from, long until) {
    return new Place(id, "Market", GatewayCluster.wkt(shape), from, until);
  }

  private static void slot(int slot, PlaceCount... counts) {
    cluster.publisher.places = List.of();
    cluster.publisher.publish(START + (long) slot * SLOT);
    cluster.publisher.places = List.of(counts);
    cluster.publisher.publishGap(START + (slot + 1L) * SLOT - 1);
  }

  private static JsonNode people(String place, long first, long end) {
    return cluster
        .count(
            "{'place':'%s','from':'%s','to':'%s'}"
                .formatted(place, time(START + first), time(START + end)))
        .json()
        .get("people");
  }

  @ParameterizedTest
  @CsvSource({
    "Quay Station, 0, 1, 1000",
    "Quay Station, 0, 3, 1240",
    "Quay Station, 1, 3, 2300",
    "Quay Station, 0, 5, 1260",
    "Quay Station, 5, 6, 600",
    "Market, 1, 2, 60",
    "Market, 4, 5, 140"
  })
  void slotsAddUpToTheDifferentVisitors(String place, long first, long end, long count) {
    JsonNode people = people(place, first * SLOT, end * SLOT);

    assertThat(people.toString().replace('"', '\''))
        .isEqualTo(
            "{'count':%d,'min':%1$d,'max':%d,'method':'distinct'}"
                .formatted(count, count + 19 * (end - first)));
  }

  @ParameterizedTest(name = "{3}")
  @CsvSource({
    "Quay Station, 1, 60, it starts inside a slot",
    "Quay Station, 0, 61, it ends inside a slot",
    "Quay Station, -240, 150, it is longer than an hour",
    "Quay Station, 120, 180, the proxies lost what it needs",
    "Quay Station, 150, 210, it reaches into the future",
    "Market, 0, 60, the place was not yet named",
    "Market, 30, 90, the place was retired",
    "Market, 150, 180, a count is missing"
  })
  void anyOtherWindowFallsBackToVisits(String place, long first, long end, String why) {
    assertThat(people(place, first, end).get("method").asText()).as(why).isEqualTo("visits");
  }

  @Test
  void placesAreListedAsGeoJson() {
    JsonNode features = cluster.get("/v1/places").json().get("features");

    assertThat(features.findValuesAsText("name"))
        .containsExactly("Quay Station", "Market", "Market");
    assertThat(features.at("/1/properties/distinct_from").asText()).isEqualTo(time(START + SLOT));
    assertThat(features.at("/0/properties/distinct_until").isNull()).isTrue();
    assertThat(cluster.count("{'area':" + features.get(0) + "}").text())
        .isEqualTo(cluster.count("{'place':'Quay Station'}").text());
  }
}
