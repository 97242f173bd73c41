package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.model.Completeness.WHOLE;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Grid;

/** How an epoch's completeness reaches answers. */
class CompleteAnswerTest {
  private static final Completeness UNKNOWN = Completeness.everywhere(State.UNKNOWN);
  private static final String STEP = ",'step':'10s'";

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final Grid grid = cluster.publisher.grid();
  private long next = START;

  @Test
  void eachPointAndRowSaysItAndAWindowHasTheWorst() {
    publish(Completeness.COMPLETE, Completeness.everywhere(State.UNDECLARED), null);
    publish(Completeness.everywhere(State.SHORT), lacking(750, 250), UNKNOWN);

    assertThat(ask(0, 6).get("series"))
        .map(CompleteAnswerTest::caveats)
        .containsExactly(
            "true 1.0", "null 1.0", "null 1.0", "false 0.9999", "false 0.75", "false null");
    assertThat(List.of(ask(0, 1), ask(0, 2), ask(0, 5), ask(0, 6)))
        .map(CompleteAnswerTest::caveats)
        .containsExactly("true 1.0", "null 1.0", "false 0.75", "false null");
    String csv = cluster.post("/v1/count?format=csv", question(BOUNDS, START, next, STEP)).text();
    assertThat(csv.lines().map(row -> row.split(",", -1)[13]))
        .containsExactly("complete", "true", "", "", "false", "false", "false");
  }

  @Test
  void aWindowWithAGapIsNeverComplete() {
    publish(Completeness.COMPLETE);
    cluster.publisher.publishGap(next++);
    publish(lacking(500, 500));

    assertThat(List.of(ask(0, 2), ask(1, 2), ask(1, 3)))
        .map(CompleteAnswerTest::caveats)
        .containsExactly("null 1.0", "null null", "false 0.5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEpochThatMayLackEverybodyWidensAWindowsRangeAndKeepsItsEstimate(boolean unknown) {
    publish(Completeness.COMPLETE, Completeness.COMPLETE, Completeness.COMPLETE);
    publish(Completeness.COMPLETE, unknown ? UNKNOWN : lacking(0, 9000));

    for (String figure : List.of("/people/estimate", "/peak/estimate", "/mean/estimate")) {
      JsonNode whole = ask(0, 4).at(figure);
      JsonNode widened = ask(1, 5).at(figure);
      assertThat(widened.get("value")).as(figure).isEqualTo(whole.get("value"));
      assertThat(widened.get("low")).as(figure).isEqualTo(whole.get("low"));
      assertThat(widened.get("high").asDouble() / whole.get("high").asDouble())
          .as(figure)
          .isBetween(1.33, 1.34);
    }
  }

  @Test
  void withNoEpochToGoByAnEstimateHasNoUpperLimit() {
    publish(UNKNOWN, UNKNOWN);
    JsonNode map = cluster.post("/v1/grid", "{'cell':1600}").json();

    for (JsonNode answer : List.of(ask(0, 1), ask(0, 2), ask(3, 5))) {
      assertThat(caveats(answer)).isEqualTo("false null");
      assertThat(answer.findValues("estimate"))
          .filteredOn(estimate -> !estimate.isBoolean())
          .hasSizeGreaterThan(3)
          .allMatch(estimate -> estimate.get("value").asInt() > 0 && estimate.get("high").isNull());
    }
    assertThat(caveats(map)).isEqualTo("false null");
    assertThat(map.at("/cells/estimate/value").toString()).containsPattern("[1-9]");
    assertThat(map.at("/cells/estimate/high").toString()).matches("[\\[\\],nul]+");
  }

  @Test
  void norHasOneAfterASuddenFall() {
    publish(Completeness.everywhere(State.FALLEN));

    assertThat(caveats(ask(0, 1))).isEqualTo("null null");
    JsonNode estimate = ask(0, 1).at("/mean/estimate");
    assertThat(estimate.get("value").asInt()).isPositive();
    assertThat(estimate.get("high").isNull()).isTrue();
  }

  @Test
  void aLossShowsOnlyInAreasAndViewsThatOverlapItsTile() {
    int dead = grid.tileInRow(2, 0) + 1;
    int live = dead + 1;
    publish(
        new Completeness(
            WHOLE,
            WHOLE,
            new Patch(0, 9000, 3000, State.COMPLETE),
            List.of(new Patch(grid.district(dead), 9000, 3000, State.COMPLETE)),
            List.of(new Patch(Grid.tileOfPatch(grid.quarterPatch(dead)), 0, 3000, State.COMPLETE)),
            List.of(new Patch(dead, 0, 3000, State.SHORT))));

    assertThat(List.of(inside(dead), inside(live), BOUNDS))
        .map(area -> caveats(cluster.count(question(area, START, next, "")).json()))
        .containsExactly("false 0.0", "true 1.0", "false 0.75");
    assertThat(List.of(inside(dead), inside(live)))
        .map(view -> List.of(view.west(), view.south(), view.east(), view.north()))
        .map(bbox -> caveats(cluster.post("/v1/grid", "{'cell':100,'bbox':" + bbox + "}").json()))
        .containsExactly("false 0.0", "true 1.0");
  }

  private Bounds inside(int tile) {
    Box box = grid.servedTileBox(tile);
    int margin = (box.north() - box.south()) / 4;
    return new Bounds(
        grid.longitude(box.west() + margin),
        grid.latitude(box.south() + margin),
        grid.longitude(box.east() - margin),
        grid.latitude(box.north() - margin));
  }

  private static Completeness lacking(long present, long missing) {
    Patch whole = new Patch(0, present, missing, State.SHORT);
    return new Completeness(WHOLE, WHOLE, whole, List.of(), List.of(), List.of());
  }

  /** Each epoch has the same still crowd. A null is an epoch as release 0.4.0 stored it. */
  private void publish(Completeness... epochs) {
    for (Completeness each : epochs) {
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      objects.add(CloakedObjects.key(grid.regionAt(0, 3, 3), 0), 4000);
      cluster.publisher.completeness = each;
      cluster.publisher.stamps = each != null;
      cluster.publisher.publish(next++, objects.build(), () -> null);
    }
  }

  private JsonNode ask(int from, int to) {
    return cluster.count(question(BOUNDS, START + from, START + to, STEP)).json();
  }

  private static String caveats(JsonNode answer) {
    return answer.get("complete") + " " + answer.get("coverage");
  }
}
