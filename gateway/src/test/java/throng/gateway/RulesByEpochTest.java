package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.BOUNDS;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.legacy.EpochCoverage;

/** A cluster is upgraded late in an hour, and from the next has a higher k and more ground. */
class RulesByEpochTest {
  private static final Bounds WIDE = new Bounds(9.7, 44.9, 10.3, 45.3);
  private static final Bounds NEW_GROUND = new Bounds(9.75, 45.2, 9.8, 45.25);
  private static final Rules WIDENED = new Rules(2, WIDE, 30, 0.5, 0);

  private final GatewayCluster cluster = new GatewayCluster(9, ClockSource.FEED);
  private final Parameters parameters = cluster.world.parameters();
  private final FakePublisher publisher = cluster.publisher;
  private final RandomGenerator random = cluster.world.random();
  private int fanOuts;

  private void upgrade() {
    publisher.followVersionOne();
    publisher.publish(START - 8, START - 5);
    publisher.follow(parameters.initialRules());
    publisher.publishGap(START - 4);
    publisher.publish(START - 3, START);
  }

  private void widen() {
    publisher.follow(WIDENED);
    publisher.publish(START);
    publisher.districts =
        IntStream.range(0, parameters.grid(WIDENED).districts())
            .mapToObj(each -> new EpochCoverage.District(each, 9000, random.nextInt(9000)))
            .toList();
    publisher.publish(START + 1, START + 3);
  }

  private JsonNode check(Bounds box, long first, long end) {
    JsonNode answer = cluster.count(question(box, first, end, ",'step':'10s'")).json();
    new PublishedScan(cluster, box).check(answer, first, end, 1);
    return answer;
  }

  @Test
  void aWindowAcrossBothChangesIsExactFromStorageAndFromTheGatewaysCopies() {
    upgrade();
    widen();
    cluster.world.tap(delivery -> fanOuts += CountCalls.of(delivery).isPresent() ? 1 : 0);
    for (int i = 0; i < 130; i++) {
      check(PublishedScan.randomBox(random), START - 9, START + 6);
    }
    cluster.world.runFor(1000);
    fanOuts = 0;
    check(WIDE, START - 9, START + 3);
    assertThat(fanOuts).as("calls once the last hour is in memory").isZero();

    publisher.publish(START + 1000);
    cluster.world.runFor(10_000);
    for (int i = 0; i < 60; i++) {
      fanOuts = 0;
      check(WIDE, START - 9, START + 3);
      cluster.world.runFor(100);
    }
    assertThat(fanOuts).as("calls once the segments are copied").isZero();
  }

  @Test
  void closedAnswersStayAsTheyWere() {
    upgrade();
    Bounds overTheEdge = new Bounds(9.9, 45.01, 10.05, 45.06);
    String count = question(overTheEdge, START - 8, START, ",'step':'20s'");
    List<String> maps =
        List.of("{'time':'" + time(START - 7) + "'}", "{'time':'" + time(START - 1) + "'}");
    String before = cluster.count(0, count).text();
    List<String> drawn = maps.stream().map(map -> cluster.post("/v1/grid", map).text()).toList();

    widen();

    assertThat(cluster.count(1, count).text()).isEqualTo(before).contains("\"clipped\":true");
    assertThat(maps).map(map -> cluster.post("/v1/grid", map).text()).isEqualTo(drawn);
    assertThat(check(overTheEdge, START, START + 3).get("clipped").asBoolean()).isFalse();
  }

  @Test
  void groundThatWasNotServedIsAGapAndNotEmpty() {
    upgrade();
    assertThat(cluster.count(question(NEW_GROUND, START - 3, START, "")).status()).isEqualTo(422);
    widen();

    JsonNode answer = check(NEW_GROUND, START - 3, START + 3);

    assertThat(answer.at("/gaps/0/to").asText()).isEqualTo(time(START));
  }

  @Test
  void theRestIsInTheTotalAndInNoBlankTile() {
    Grid grid = parameters.grid(parameters.initialRules());
    publisher.follow(parameters.initialRules());
    CloakedObjects.Builder oneTile = new CloakedObjects.Builder();
    oneTile.add(CloakedObjects.key(grid.region(0, grid.topLevel(), 0), 0), 40);
    publisher.publish(START, oneTile.build(), () -> new Rest(grid.extent(), 90_000));
    publisher.publish(START + 1, new CloakedObjects.Builder().build(), () -> null);
    Bounds blank = new Bounds(10.1, 45.1, 10.1001, 45.1001);

    assertThat(numbers(BOUNDS, START)).startsWith(90_040, 40, 90_040);
    assertThat(numbers(blank, START)).containsExactly(0, 0, 179, 179);
    assertThat(numbers(blank, START + 1)).containsExactly(0, 0, 19, 19);
  }

  @Test
  void aClosedHeatMapOfAGapStaysAsItWas() {
    upgrade();
    String map = "{'time':'" + time(START - 4) + "'}";
    String before = cluster.post("/v1/grid", map).text();

    widen();

    assertThat(cluster.post("/v1/grid", map).text()).isEqualTo(before);
  }

  @Test
  void aClosedHeatMapIsStillAllowed() {
    upgrade();
    String map = "{'cell':100,'time':'" + time(START - 1) + "'}";
    String before = cluster.post("/v1/grid", map).text();

    widen();

    assertThat(cluster.post("/v1/grid", map).text()).isEqualTo(before);
  }

  @Test
  void aClosedCountInAGapStaysClipped() {
    upgrade();
    String count = question(new Bounds(9.9, 45.01, 10.05, 45.06), START - 4, START - 3, "");
    String before = cluster.count(0, count).text();

    widen();

    assertThat(cluster.count(1, count).text()).isEqualTo(before);
  }

  @Test
  void aHeatMapOfGroundThatWasNotServedIsAGap() {
    upgrade();
    widen();

    String map = "{'bbox':[9.75,45.2,9.8,45.25],'time':'" + time(START - 1) + "'}";
    assertThat(cluster.post("/v1/grid", map).json().get("cells").isNull()).isTrue();
  }

  @Test
  void aHeatMapOfAnEpochWithoutAManifestKeepsItsGridThroughTheUpgradeAndAWidening() {
    publisher.followVersionOne();
    publisher.publish(START - 2000);
    publisher.publish(START - 10);
    String old = "{'time':'" + time(START - 1500) + "'}";
    String oldBefore = cluster.post("/v1/grid", old).text();
    publisher.follow(parameters.initialRules());
    publisher.publish(START - 1);
    String recent = "{'time':'" + time(START - 5) + "'}";
    String recentBefore = cluster.post("/v1/grid", recent).text();

    widen();

    assertThat(cluster.post("/v1/grid", old).text()).isEqualTo(oldBefore).contains("longitudes");
    assertThat(cluster.post("/v1/grid", recent).text()).isEqualTo(recentBefore);
  }

  @Test
  void anEpochWithoutAManifestHasTheGridOfTheReleaseThatPassedOverIt() {
    publisher.follow(parameters.initialRules().inVersion(2));
    publisher.publish(START - 10);
    publisher.publish(START - 1);
    publisher.follow(parameters.initialRules());
    publisher.publish(START);

    List<JsonNode> edges =
        Stream.of(START - 5, START - 1, START)
            .map(epoch -> cluster.post("/v1/grid", "{'cell':100,'time':'" + time(epoch) + "'}"))
            .map(map -> map.json().get("longitudes"))
            .toList();

    assertThat(edges.get(0)).isEqualTo(edges.get(1)).isNotEqualTo(edges.get(2));
  }

  @Test
  void anOutlineIsHeldToTheLimitWithinItsWindowsServiceArea() {
    upgrade();
    String teeth =
        IntStream.range(0, 120)
            .mapToObj(i -> "[%s,45.6],[%s,45.13]".formatted(10 + i / 1e3, 10.0005 + i / 1e3))
            .collect(Collectors.joining(","));
    String comb =
        "{'area':{'type':'Polygon','coordinates':[[[10,45.12],%s,[10.12,45.12]]]},'from':'%s'}";
    String closed = comb.formatted(teeth, time(START - 1));
    String before = cluster.count(0, closed).text();

    publisher.follow(new Rules(2, new Bounds(9.7, 44.9, 10.3, 45.7), 30, 0.5, 0));
    publisher.publish(START);

    assertThat(cluster.count(1, closed).text()).isEqualTo(before).contains("\"closed\":true");
    assertThat(cluster.count(1, comb.formatted(teeth, time(START))).text()).contains("outline");
  }

  private List<Integer> numbers(Bounds box, long epoch) {
    JsonNode answer = cluster.count(question(box, epoch, epoch + 1, "")).json();
    return List.of("/people/count", "/people/min", "/people/max", "/withheld_at_most").stream()
        .map(field -> answer.at(field).asInt())
        .toList();
  }
}
