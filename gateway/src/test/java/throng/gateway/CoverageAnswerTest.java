package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.legacy.EpochCoverage.District;
import throng.model.legacy.EpochCoverage.Patch;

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
  void anAreaThatCutsACrowdBesideALossHasNoCoverageFromVersionFourOn() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    Parameters parameters = cluster.world.parameters();
    Grid grid = parameters.grid(parameters.initialRules());
    long dead = grid.regionAt(0, 40, 40);
    long live = grid.regionAt(0, 41, 40);
    int district = grid.district(grid.tile(dead));
    cluster.publisher.districts =
        List.of(
            new District(district, 0, 9000, List.of(new Patch(Grid.innerPatch(dead), 9000))),
            new District(district, 9000, 0, List.of(new Patch(Grid.innerPatch(live), 9000))),
            new District(Grid.NOWHERE, 0, 18_000));
    cluster.publisher.publish(START);
    cluster.publisher.fine = true;
    cluster.publisher.publish(START + 1);
    Box both = grid.box(dead).union(grid.box(live));
    Box cut = new Box(both.west(), both.south(), both.east() - 5000, both.north());
    Function<Box, JsonNode> ask =
        box -> {
          Bounds area =
              new Bounds(
                  grid.longitude(box.west()),
                  grid.latitude(box.south()),
                  grid.longitude(box.east()),
                  grid.latitude(box.north()));
          return cluster.count(question(area, START, START + 2, ",'step':'10s'")).json();
        };

    assertThat(ask.apply(grid.box(live)).get("coverage").asDouble()).isGreaterThan(0.999);
    assertThat(ask.apply(both).get("coverage").asDouble()).isBetween(0.499, 0.501);
    assertThat(ask.apply(grid.extent()).get("coverage").asDouble()).isEqualTo(0.25);
    JsonNode doubtful = ask.apply(cut);
    assertThat(doubtful.at("/series/0/coverage").isNumber()).isTrue();
    assertThat(List.of("/coverage", "/series/1/coverage", "/series/1/estimate"))
        .allMatch(path -> doubtful.at(path).isNull());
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
