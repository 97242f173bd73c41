package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rest;

/** An answer's numbers must be in the order that their meanings give them, whatever the grid. */
class OrderTest {
  private static final int EPOCHS = 32;
  private static final long END = START + EPOCHS;

  /** One whole tile, and three that are cut short. */
  private static final Parameters SMALL_TOWN =
      Parameters.defaults(new Bounds(10, 45, 10.023, 45.0163), ClockSource.FEED);

  static Stream<Arguments> seeds() {
    return LongStream.range(0, 16)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCountIsWithinItsBounds(long seed, boolean versionOne) {
    RandomGenerator random = new SplittableRandom(seed);
    Parameters parameters = oddParameters(random);
    GatewayCluster cluster = new GatewayCluster(seed, parameters);
    if (versionOne) {
      cluster.publisher.followVersionOne();
    }
    Grid grid = cluster.publisher.grid();
    for (long epoch = START; epoch < END; epoch++) {
      int tiles = grid.tiles();
      int leftOver = tiles * parameters.mostLeftOver() - random.nextInt(tiles);
      Rest rest = new Rest(grid.extent(), Math.max(parameters.k(), leftOver));
      cluster.publisher.publish(epoch, oneInEachTile(parameters, grid, random), () -> rest);
    }

    for (int i = 0; i < 12; i++) {
      Bounds box = degrees(grid, grid.servedTileBox(i % 2 * random.nextInt(grid.tiles())));
      long first = START + random.nextInt(-3, EPOCHS + 5);
      long end = first + random.nextInt(1, 20);
      String series = question(box, first, end, ",'step':'" + random.nextInt(1, 4) + "0s'");
      checkCount(cluster.count(series).json());
      checkCount(cluster.count(question(box, START - 10_000, end, "")).json());
      checkCsv(cluster.post("/v1/count?format=csv", series).text());
    }
    for (long epoch : new long[] {START, END + 3}) {
      for (int cell = parameters.minCell(); cell <= parameters.maxCell(); cell *= 2) {
        String map = "{'cell':%d,'time':'%s'}".formatted(cell, time(epoch));
        checkHeatMap(cluster.post("/v1/grid", map).json().required("cells"));
      }
    }
    checkDensity(cluster, parameters.bounds());
  }

  @Test
  void aCrowdThatGathersWithoutVectorsIsInTheVisits() {
    Bounds tile = degrees(SMALL_TOWN.grid(), SMALL_TOWN.grid().tileBox(0));
    JsonNode answer = crowdGathers().count(question(tile, START + 2, START + 4, "")).json();
    checkCount(answer);
    assertThat(answer.at("/people/count").asDouble()).isEqualTo(80 + 23);
  }

  @Test
  void camaraGivesNoCountForAPeriodWithOneGap() {
    GatewayCluster cluster = crowdGathers();
    String period =
        """
        {'area':{'areaType':'CIRCLE','center':{'latitude':45.003,'longitude':10.003},'radius':450},
         'starttime':'%s','endtime':'%s'}
        """;
    String devices = "/region-device-count/v0.2/count";
    assertThat(cluster.post(devices, period.formatted(time(START), time(START + 3))).text())
        .contains("count");
    assertThat(cluster.post(devices, period.formatted(time(START - 1), time(START + 3))).text())
        .contains("TIME_INTERVAL_NO_DATA_FOUND");
  }

  /** In each epoch of version 1, the first tile has k more people who stand still. */
  private static GatewayCluster crowdGathers() {
    Parameters town = SMALL_TOWN;
    Grid grid = town.grid();
    GatewayCluster cluster = new GatewayCluster(1, town);
    cluster.publisher.followVersionOne();
    for (int i = 0; i < 4; i++) {
      CloakedObjects.Builder objects = new CloakedObjects.Builder();
      objects.add(CloakedObjects.key(grid.region(0, 0, 0), 0), town.k() * (i + 1));
      Rest rest = new Rest(grid.extent(), 40 + 10 * i);
      cluster.publisher.publish(START + i, objects.build(), () -> rest);
    }
    return cluster;
  }

  /** From one to three tiles a side, of which the last is usually cut short. */
  private static Parameters oddParameters(RandomGenerator random) {
    int k = random.nextInt(2, 60);
    int minCell = random.nextInt(50, 300);
    int maxCell = minCell << random.nextInt(5);
    double south = random.nextInt(-60, 60);
    double tile = (maxCell + 2) / 110_500.0;
    double wide = tile * random.nextDouble(1.1, 3) / Math.cos(Math.toRadians(Math.abs(south) + 1));
    double tall = tile * random.nextDouble(1.1, 3);
    return new Parameters(
            new Bounds(
                10, south, 10 + Math.ceil(wide * 1e5) / 1e5, south + Math.ceil(tall * 1e5) / 1e5),
            k,
            minCell,
            maxCell,
            Parameters.DEFAULT_SPEEDS,
            Parameters.DEFAULT_EPOCH_MILLIS,
            Parameters.DEFAULT_GRACE_MILLIS,
            Parameters.DEFAULT_RETENTION_MILLIS,
            ClockSource.FEED)
        .withMargin(random.nextInt(k));
  }

  private static CloakedObjects oneInEachTile(
      Parameters parameters, Grid grid, RandomGenerator random) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile = 0; tile < grid.tiles(); tile++) {
      long[] cells = grid.cells(grid.servedTileBox(tile)).toArray();
      long cell = cells[random.nextBoolean() ? 0 : random.nextInt(cells.length)];
      long region = grid.regionOfCell(cell, random.nextInt(grid.topLevel() + 1));
      int motion = random.nextBoolean() ? 0 : random.nextInt(parameters.motions().size());
      objects.add(CloakedObjects.key(region, motion), parameters.k() * random.nextInt(1, 4));
    }
    return objects.build();
  }

  private static Bounds degrees(Grid grid, Box box) {
    return new Bounds(
        grid.longitude(box.west()),
        grid.latitude(box.south()),
        grid.longitude(box.east()),
        grid.latitude(box.north()));
  }

  private static void checkCount(JsonNode answer) {
    assertThat(answer.findParents("count"))
        .hasSizeGreaterThan(2)
        .allSatisfy(each -> inOrder(each.get("min"), each.get("count"), each.get("max")));
    inOrder(answer.at("/mean/count"), answer.at("/peak/count"), answer.at("/people/count"));
  }

  private static void checkCsv(String csv) {
    for (String row : csv.lines().skip(1).filter(line -> !line.contains("Z,,")).toList()) {
      List<String> cells = Splitter.on(',').splitToList(row);
      assertThat(List.of("0" + cells.get(2), cells.get(1), cells.get(3)))
          .map(Double::valueOf)
          .isSorted();
    }
  }

  private static void checkHeatMap(JsonNode cells) {
    for (int row = 0; row < cells.get("count").size(); row++) {
      for (int column = 0; column < cells.get("count").get(row).size(); column++) {
        String at = "/" + row + "/" + column;
        inOrder(cells.at("/min" + at), cells.at("/count" + at), cells.at("/max" + at));
      }
    }
  }

  private static void checkDensity(GatewayCluster cluster, Bounds served) {
    String body =
        """
        {'area':{'areaType':'POLYGON','boundary':[{'longitude':%1$s,'latitude':%2$s},
         {'longitude':%3$s,'latitude':%2$s},{'longitude':%1$s,'latitude':%4$s}]},
         'startTime':'%5$s','endTime':'%6$s','precision':6}
        """
            .formatted(
                served.west(),
                served.south(),
                served.east(),
                served.north(),
                time(START),
                time(END));
    JsonNode answer = cluster.post("/population-density-data/v0.3/retrieve", body).json();
    assertThat(answer.findParents("dataType")).as("%s", answer).isNotEmpty();
    for (JsonNode cell : answer.findParents("pplDensity")) {
      inOrder(cell.get("minPplDensity"), cell.get("pplDensity"), cell.get("maxPplDensity"));
    }
  }

  private static void inOrder(JsonNode... numbers) {
    assertThat(List.of(numbers)).map(JsonNode::asDouble).isSorted();
  }
}
