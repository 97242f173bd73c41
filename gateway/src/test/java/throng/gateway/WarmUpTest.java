package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.START;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.gateway.service.GatewayService;
import throng.index.geometry.ReferenceFrames;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.net.node.NodeStatus;

class WarmUpTest {
  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private int fanOuts;

  /** With someone in every cell, there are objects enough for a thousand questions. */
  @BeforeEach
  void publishALargeCity() {
    Grid grid = cluster.publisher.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile = 0; tile < grid.tiles(); tile++) {
      for (int cell = 0; cell < grid.regionsPerTile(0); cell++) {
        long region = grid.region(tile, 0, cell);
        if (!grid.servedBox(region).isEmpty()) {
          objects.add(CloakedObjects.key(region, 0), 20);
        }
      }
    }
    cluster.publisher.publish(START - 5, START);
    cluster.publisher.publish(START, objects.build());
  }

  private void restart() {
    cluster.gateways.get(0).restart();
    for (int i = 0; i < 1000 && !status().problems().toString().contains("warming up"); i++) {
      cluster.world.runFor(1);
    }
  }

  private NodeStatus status() {
    return cluster.gateways.get(0).service().status();
  }

  @Test
  void aRestartedGatewayIsReadyOnlyOnceItHoldsTheLastHour() {
    restart();
    assertThat(status().ready()).isFalse();
    assertThat(status().problems()).singleElement().asString().contains("warming up");

    cluster.world.runFor(WarmUp.MAX_MILLIS / 2);
    cluster.world.tap(delivery -> fanOuts += CountCalls.of(delivery).isPresent() ? 1 : 0);

    assertThat(status().ready()).isTrue();
    assertThat(cluster.gateways.get(0).context().data().resolve("audit")).doesNotExist();
    assertThat(cluster.count("{'place':'Quay Station','from':'-1m','to':'now'}").status())
        .isEqualTo(200);
    assertThat(fanOuts).isZero();
  }

  @Test
  void partnersAreAnsweredMeanwhile() {
    restart();
    assertThat(cluster.count("{'place':'Quay Station'}").status()).isEqualTo(200);
    assertThat(status().ready()).isFalse();
  }

  @Test
  void aGatewayThatStartedBeforeTheDataWarmsUpAfterItAndStaysReady() {
    for (long waited = 0;
        waited < WarmUp.AFTER_FIRST_DATA_MILLIS + WarmUp.MAX_MILLIS;
        waited += 50) {
      cluster.world.runFor(50);
      assertThat(status().ready()).isTrue();
    }
    cluster.world.tap(delivery -> fanOuts += CountCalls.of(delivery).isPresent() ? 1 : 0);

    assertThat(cluster.count("{'place':'Quay Station','from':'-1m','to':'now'}").status())
        .isEqualTo(200);
    assertThat(fanOuts).isZero();
  }

  @Test
  void aCountrysGatewayRehearsesOnAMadeUpTownWhichNoAnswerShows() {
    Parameters country = Parameters.defaults(new Bounds(4, 41, 16, 49), ClockSource.FEED);
    GatewayCluster empty = new GatewayCluster(2, country);
    GatewayService gateway = empty.gateways.get(0).service();
    assertThat(gateway.status().problems()).singleElement().asString().contains("warming up");
    assertThat(empty.count("{'area':%s}".formatted(GatewayCluster.polygon(BOUNDS))).status())
        .isEqualTo(503);

    empty.publisher.publishGap(START);
    empty.world.runFor(100);
    assertThat(gateway.status().ready()).isTrue();
  }

  @Test
  void aMadeUpTownHasPeopleInItsPastAndItsFuture() throws IOException {
    ReferenceFrames frames = new ReferenceFrames(cluster.world.parameters());
    MadeUpTown town =
        new MadeUpTown(
            frames.of(frames.parameters().initialRules()),
            TimeZones.of(cluster.world.catalog()),
            500_000);
    List<JsonNode> answers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      answers.add(Json.MAPPER.readTree(town.answerOne()));
    }

    assertThat(answers)
        .filteredOn(answer -> answer.at("/mean/estimate/value").asDouble() > 0)
        .hasSizeGreaterThan(150)
        .extracting(answer -> answer.get("closed").asBoolean())
        .contains(true, false);
  }

  @Test
  void aGatewayOfAnEmptyClusterHasNothingToWarmUp() {
    assertThat(new GatewayCluster(2, ClockSource.FEED).gateways)
        .allMatch(gateway -> gateway.service().status().ready());
  }
}
