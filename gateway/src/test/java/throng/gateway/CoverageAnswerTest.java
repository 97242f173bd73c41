package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.EpochCoverage.District;
import throng.model.Parameters;

/** How an epoch's coverage reaches answers. */
class CoverageAnswerTest {
  @Test
  void anEpochOfUnknownCoverageHasCountsButNoCoverageAndNoEstimate() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(START);
    cluster.publisher.wholeShards = 0;
    cluster.publisher.publish(START + 1);

    JsonNode answer = cluster.count(question(BOUNDS, START, START + 2, ",'step':'10s'")).json();
    JsonNode ahead = cluster.count(question(BOUNDS, START + 3, START + 4, "")).json();
    JsonNode map = cluster.post("/v1/grid", "{'cell':1600}").json();

    assertThat(answer.at("/series/0/coverage").asDouble()).isOne();
    assertThat(answer.at("/series/0/estimate").isObject()).isTrue();
    assertThat(answer.at("/series/1/count").asDouble()).isPositive();
    assertThat(
            List.of(
                "/coverage",
                "/series/1/coverage",
                "/series/1/estimate",
                "/people/estimate",
                "/peak/estimate",
                "/mean/estimate"))
        .allMatch(path -> answer.at(path).isNull());
    assertThat(List.of("/coverage", "/people/estimate")).allMatch(path -> ahead.at(path).isNull());
    assertThat(map.get("coverage").isNull()).isTrue();
    assertThat(map.at("/cells/estimate/value"))
        .isNotEmpty()
        .allSatisfy(row -> assertThat(row).allMatch(JsonNode::isNull));
  }

  @Test
  void aWideHeatMapIsAnsweredWhilePhonesAreMissing() {
    Parameters parameters = Parameters.defaults(new Bounds(-10, 35, 30, 60), ClockSource.FEED);
    GatewayCluster cluster = new GatewayCluster(1, parameters);
    cluster.publisher.districts = List.of(new District(0, 0, 300));
    cluster.publisher.publish(START, new CloakedObjects.Builder().build());

    GatewayCluster.Reply reply = cluster.post("/v1/grid", "{'bbox':[0,40,20,55]}");

    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    assertThat(reply.json().get("coverage").asDouble()).isOne();
  }
}
