package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;

/** Three epochs of version 1, then eight of today's across the turn of an hour. */
class EstimateAnswerTest {
  private final GatewayCluster cluster = new GatewayCluster(4, ClockSource.FEED);

  @BeforeEach
  void publish() {
    cluster.publisher.followVersionOne();
    cluster.publisher.publish(START - 7, START - 4);
    cluster.publisher.follow(cluster.world.parameters().initialRules());
    cluster.publisher.publish(START - 4, START + 4);
  }

  @Test
  void aStepHasItsOwnEstimateInAnyWindowOnAnyGateway() {
    int known = 0;
    for (int i = 0; i < 20; i++) {
      Bounds box = PublishedScan.randomBox(cluster.world.random());
      JsonNode answer =
          cluster.count(0, question(box, START - 7, START + 8, ",'step':'30s'")).json();

      assertThat(answer.at("/series/0").has("estimate")).as("version 1 has none").isFalse();
      for (int step = 1; step < 5; step++) {
        long from = START - 7 + 3L * step;
        JsonNode alone = cluster.count(1, question(box, from, from + 3, "")).json();
        JsonNode estimate = answer.get("series").get(step).get("estimate");
        assertThat(estimate).isEqualTo(alone.at("/mean/estimate"));
        assertThat(alone.at("/people/estimate/value").asLong())
            .isGreaterThanOrEqualTo(alone.at("/peak/estimate/value").asLong());
        known += estimate.isObject() ? 1 : 0;
      }
    }
    assertThat(known).isGreaterThan(40);
  }

  @Test
  void aHeatMapsCellHasTheEstimateOfAQuestionAboutIt() {
    JsonNode map = cluster.post("/v1/grid", "{'cell':800}").json();
    int known = 0;
    for (int row = 0; row < 12; row++) {
      for (int column = 0; column < 12; column++) {
        Bounds cell =
            new Bounds(
                map.get("longitudes").get(column).asDouble(),
                map.get("latitudes").get(row).asDouble(),
                map.get("longitudes").get(column + 1).asDouble(),
                map.get("latitudes").get(row + 1).asDouble());
        JsonNode estimate =
            cluster.count(question(cell, START + 3, START + 4, "")).json().at("/people/estimate");
        for (String part : new String[] {"value", "low", "high"}) {
          assertThat(map.at("/cells/estimate/%s/%d/%d".formatted(part, row, column)).asDouble(-1))
              .as("%s of %s in row %d, column %d", part, estimate, row, column)
              .isEqualTo(estimate.path(part).asDouble(-1));
        }
        known += estimate.isObject() ? 1 : 0;
      }
    }
    assertThat(known).isPositive();
    assertThat(
            cluster
                .post("/v1/grid", "{'cell':800,'time':'+5m'}")
                .json()
                .at("/cells/estimate/value")
                .size())
        .isEqualTo(map.at("/cells/count").size());
  }

  private static String question(Bounds box, long first, long end, String more) {
    return "{'area':%s,'from':'%s','to':'%s'%s}"
        .formatted(GatewayCluster.polygon(box), time(first), time(end), more);
  }
}
