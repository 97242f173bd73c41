package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Exclusion;
import throng.model.Place;

/** The station is excluded for the second slot. The third has yet to begin. */
class ExcludedAnswerTest {
  private static final long FROM = START + 30;
  private static final long UNTIL = FROM + 30;
  private static final Bounds AROUND = new Bounds(10.06, 45.04, 10.11, 45.08);
  private static final String VIEW = "'bbox':[10.06,45.04,10.11,45.08],'cell':400";

  private static GatewayCluster cluster;
  private static List<String> beforeAdding;
  private static List<String> beforeRemoving;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(FROM - 2, FROM);
    beforeAdding = answers(0, FROM - 2);
    Exclusion station =
        new Exclusion(1, "a secret", GatewayCluster.wkt(STATION), FROM / 30, Place.FOREVER);
    cluster.publisher.exclude(List.of(station));
    cluster.publisher.publish(FROM, FROM + 2);
    beforeRemoving = answers(0, FROM);
    cluster.publisher.exclude(List.of(station.withSlots(FROM / 30, UNTIL / 30)));
    cluster.publisher.publish(UNTIL - 1);
    cluster.world.runFor(1000);
  }

  @Test
  void noClosedAnswerChangesWhenGroundIsAddedOrRemoved() {
    assertThat(answers(1, FROM - 2))
        .isEqualTo(beforeAdding)
        .noneMatch(each -> each.contains("excluded"));
    assertThat(answers(1, FROM))
        .isEqualTo(beforeRemoving)
        .allMatch(each -> each.contains("\"excluded\":") && !each.contains("secret"));
  }

  @Test
  void anAreaThatIsAllExcludedHasNoNumbersAndIsNoGap() {
    JsonNode answer = cluster.count(question(STATION, FROM, FROM + 2, "")).json();

    assertThat(answer.get("excluded").asText()).isEqualTo("1");
    for (String number : List.of("count", "min", "max", "estimate")) {
      assertThat(answer.findValues(number)).hasSize(3).allMatch(JsonNode::isNull);
    }
    assertThat(answer.get("gaps")).isEmpty();
    assertThat(answer.get("coverage").asDouble()).isEqualTo(1);
  }

  @Test
  void eachPointAndRowHasItsOwnShare() {
    String body = question(STATION, FROM - 1, FROM + 1, ",'step':'10s'");
    JsonNode answer = cluster.count(body).json();

    assertThat(answer.get("excluded").asDouble()).isEqualTo(0.5);
    assertThat(answer.get("series"))
        .map(point -> point.path("excluded").asText() + "," + point.get("count").isNull())
        .containsExactly(",false", "1,true");
    assertThat(cluster.post("/v1/count?format=csv", body).text().lines())
        .map(row -> row.substring(row.lastIndexOf(',') + 1))
        .containsExactly("excluded", "", "1");
  }

  @Test
  void aWiderAreaKeepsItsNumbersAndOneElsewhereHasNoMark() {
    JsonNode wider = cluster.count(question(AROUND, FROM, FROM + 2, "")).json();
    Bounds elsewhere = new Bounds(10.12, 45.04, 10.15, 45.08);

    // The station's outline has 0.0825 of it, and each side grows by less than a cell.
    assertThat(wider.get("excluded").asDouble()).isBetween(0.0825, 0.115);
    assertThat(wider.at("/mean/count").asDouble()).isPositive();
    assertThat(cluster.count(question(elsewhere, FROM, FROM + 2, "")).text())
        .doesNotContain("excluded");
  }

  @Test
  void aWatchIsNotCalmWhereAnyGroundIsExcluded() {
    for (Bounds area : List.of(STATION, AROUND)) {
      String body =
          question(area, FROM, FROM + 1, ",'above':1000000000")
              .replace(time(FROM), "-10s")
              .replace(time(FROM + 1), "now");

      assertThat(new WatchClient(cluster, 0, GatewayCluster.KEY, body, "").events)
          .map(event -> event.data().at("/alert/present/state").asText())
          .containsExactly("excluded");
    }
  }

  @Test
  void nothingIsForecastFromAnEpochInWhichItWasExcluded() {
    JsonNode answer = cluster.count(question(STATION, UNTIL, UNTIL + 6, ",'forecast':true")).json();

    assertThat(answer.get("excluded").asDouble()).isEqualTo(1);
    assertThat(answer.at("/forecast/peak").isNull()).isTrue();
  }

  @Test
  void eachCellOfAHeatMapHasTheShareOfItsOwnCount() {
    JsonNode grid =
        cluster
            .post("/v1/grid", "{%s,'time':'%s','regions':true}".formatted(VIEW, time(FROM)))
            .json();
    int row = grid.get("latitudes").size() / 2 - 1;
    JsonNode shares = grid.at("/cells/excluded/" + row);

    assertThat(shares).map(JsonNode::asDouble).contains(0.0, 1.0);
    for (int column = 0; column < shares.size(); column++) {
      Bounds cell =
          new Bounds(
              grid.at("/longitudes/" + column).asDouble(),
              grid.at("/latitudes/" + row).asDouble(),
              grid.at("/longitudes/" + (column + 1)).asDouble(),
              grid.at("/latitudes/" + (row + 1)).asDouble());
      JsonNode count = cluster.count(question(cell, FROM, FROM + 1, "")).json();
      assertThat(shares.get(column).asDouble()).isEqualTo(count.path("excluded").asDouble());
      assertThat(grid.at("/cells/count/%d/%d".formatted(row, column)))
          .isEqualTo(count.at("/mean/count"));
    }
    assertThat(grid.get("regions"))
        .filteredOn(region -> region.get("kind").asText().equals("cell"))
        .map(region -> region.has("excluded"))
        .contains(true, false);
  }

  /** Of each kind, about two epochs. */
  private static List<String> answers(int gateway, long first) {
    cluster.world.runFor(1000);
    String period = "'from':'%s','to':'%s'".formatted(time(first), time(first + 2));
    return List.of(
        ask(gateway, "count", question(AROUND, first, first + 2, ",'step':'10s'")),
        ask(gateway, "counts", "{'places':'*',%s}".formatted(period)),
        ask(gateway, "grid", "{%s,%s}".formatted(VIEW, period)),
        ask(gateway, "grid", "{%s,'time':'%s','regions':true}".formatted(VIEW, time(first))));
  }

  private static String ask(int gateway, String route, String body) {
    GatewayCluster.Reply reply =
        cluster.world.await(
            cluster.send(
                gateway, GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/" + route, body)));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.text();
  }
}
