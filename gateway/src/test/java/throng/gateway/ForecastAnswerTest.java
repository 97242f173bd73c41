package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.net.http.Request;

/** One still crowd in the middle of the service area. {@code START} is the newest epoch. */
class ForecastAnswerTest {
  private static final int DAY = 8640;
  private static final String AREA = "'area':{'type':'Circle','center':[10.1,45.07],'radius':500}";
  private static final String NEXT = "{" + AREA + ",'from':'now','to':'+15m'%s}";
  private static final String BY_STEPS = NEXT.formatted(",'step':'5m'");

  private final GatewayCluster cluster = new GatewayCluster(5, ClockSource.FEED);

  @Test
  void aGrowingCrowdIsForecastToGrowWhileStraightLinesHoldItStill() {
    grow(0);

    JsonNode answer = cluster.count(BY_STEPS).json();

    double now = answer.at("/peak/count").asDouble();
    assertThat(answer.at("/forecast/estimate").asBoolean()).isTrue();
    assertThat(answer.at("/forecast/peak").asDouble()).isGreaterThan(now + 10_000);
    assertThat(answer.at("/forecast/peak_time").asText()).isEqualTo(time(START + 90));
    assertThat(answer.at("/forecast/earlier_days").asInt()).isZero();
    assertThat(answer.get("series").findValues("forecast"))
        .extracting(JsonNode::asDouble)
        .hasSize(3)
        .isSorted()
        .allMatch(count -> count > now);
    assertThat(cluster.count(1, BY_STEPS).json()).isEqualTo(answer);
  }

  @Test
  void itComesWithAStepOrOnRequestAndChangesNoExactNumber() {
    grow(0);

    JsonNode with = cluster.count(BY_STEPS).json();
    JsonNode without = cluster.count(NEXT.formatted(",'step':'5m','forecast':false")).json();

    with.findParents("forecast").forEach(parent -> ((ObjectNode) parent).remove("forecast"));
    with.get("series").forEach(point -> ((ObjectNode) point).remove("forecast"));
    assertThat(with).isEqualTo(without);
    assertThat(cluster.count(NEXT.formatted("")).json().has("forecast")).isFalse();
    assertThat(cluster.count(NEXT.formatted(",'forecast':true")).json().has("forecast")).isTrue();
    assertThat(cluster.count("{" + AREA + ",'forecast':true}").json().has("forecast")).isFalse();
    assertThat(cluster.count(NEXT.formatted(",'forecast':'yes'")).status()).isEqualTo(400);
  }

  @Test
  void inAMixedWindowOnlyPredictedPointsHaveOne() {
    grow(0);

    JsonNode answer = cluster.count("{" + AREA + ",'from':'-7m','to':'+4m','step':'5m'}").json();

    assertThat(answer.at("/forecast/from").asText()).isEqualTo(time(START + 1));
    assertThat(answer.get("series"))
        .extracting(point -> point.has("forecast"))
        .containsExactly(false, true, true);
  }

  @Test
  void yesterdayShowsWhereTheGrowthEnds() {
    grow(DAY);
    publish(START - DAY + 90, 2000);
    grow(0);

    JsonNode answer = cluster.count(NEXT.formatted(",'step':'10s'")).json();

    assertThat(answer.at("/forecast/earlier_days").asInt()).isOne();
    assertThat(answer.at("/series/89/forecast").asDouble()).isBetween(1900.0, 2200.0);
  }

  @Test
  void withoutHistoryItsNumbersAreNull() {
    publish(START, 10_000);

    assertExactOnly(cluster.count(BY_STEPS).json());
  }

  @ParameterizedTest
  @CsvSource({"7, 8", "8, 7"})
  void aFewLostReportsAreNoTrend(int eighthsBefore, int eighthsNow) {
    List.of(30, 20, 10).forEach(ago -> publishShort(START - ago, eighthsBefore));
    publishShort(START, eighthsNow);

    JsonNode answer = cluster.count(BY_STEPS).json();

    assertThat(answer.at("/forecast/mean").asDouble())
        .isCloseTo(answer.at("/mean/count").asDouble(), withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"6, 8", "8, 6"})
  void anEpochThatLostManyIsAsAGap(int eighthsBefore, int eighthsNow) {
    List.of(30, 20, 10).forEach(ago -> publishShort(START - ago, eighthsBefore));
    publishShort(START, eighthsNow);

    assertExactOnly(cluster.count(BY_STEPS).json());
  }

  /** No new epoch comes, as after a recording, so the question's plan stays the same. */
  @Test
  void aForecastWhosePastCannotBeReadIsRefusedUntilItCan() {
    grow(0);
    cluster.count(BY_STEPS.replace("500", "400"));
    cluster.servers.forEach(server -> server.pause());
    Request request = GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/count", BY_STEPS);
    for (var asked : List.of(cluster.send(0, request), cluster.send(0, request))) {
      assertThat(cluster.world.await(asked).status()).isEqualTo(503);
    }
    cluster.servers.forEach(server -> server.resume());
    cluster.world.runFor(2000);

    assertThat(cluster.count(BY_STEPS).json().at("/forecast/mean").isNumber()).isTrue();
  }

  @Test
  void theForecastIsTheEstimateOfTheFutureWhetherOrNotItIsAskedFor() {
    grow(0);

    JsonNode forecast = cluster.count(BY_STEPS).json().get("forecast");
    JsonNode answer = cluster.count(NEXT.formatted("")).json();

    for (String field : List.of("peak", "mean")) {
      JsonNode estimate = answer.get(field).get("estimate");
      assertThat(estimate.get("value").asDouble())
          .isCloseTo(forecast.get(field).asDouble(), within(0.51))
          .isStrictlyBetween(estimate.get("low").asDouble(), estimate.get("high").asDouble());
    }
    assertThat(answer.at("/people/estimate/value").asLong())
        .isGreaterThanOrEqualTo(answer.at("/peak/estimate/value").asLong());
  }

  private static void assertExactOnly(JsonNode answer) {
    assertThat(answer.at("/mean/count").asDouble()).isGreaterThanOrEqualTo(10_000);
    assertThat(answer.at("/forecast/mean").isNull()).isTrue();
    assertThat(answer.at("/series/0").has("forecast")).isFalse();
  }

  private void grow(int epochsAgo) {
    for (int part = 0; part <= 3; part++) {
      publish(START - epochsAgo - 30 + 10 * part, 5000 + 5000 * part / 60 * 20);
    }
  }

  /** Some eighths of a steady crowd. */
  private void publishShort(long epoch, int eighths) {
    cluster.publisher.wholeShards = eighths * FakePublisher.SHARDS / 8;
    publish(epoch, eighths * 2000);
  }

  private void publish(long epoch, int people) {
    Grid grid = cluster.publisher.grid();
    long region = grid.regionAt(0, grid.columns() / 2, grid.rows() / 2);
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    // The city has enough phones for the crowd to grow.
    objects.add(CloakedObjects.key(grid.regionAt(0, 0, 0), Motions.STILL), 100_000);
    objects.add(CloakedObjects.key(region, Motions.STILL), people);
    cluster.publisher.publish(epoch, objects.build());
    cluster.world.runFor(200);
  }
}
