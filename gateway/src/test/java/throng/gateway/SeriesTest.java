package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Place;

/**
 * Nine days with data in some hours, of varying coverage, and a place that is redrawn three times:
 * on the hour, within an hour, and in the future.
 */
class SeriesTest {
  private static final int SLOT = 30;
  private static final int HOUR = 360;
  private static final int[] HOURS_WITH_DATA = {-216, -169, -100, -34, -33, -25, -24, -3, -1};
  private static final long[] REDRAWN = {
    START - 100 * HOUR, START - 33 * HOUR + 5 * SLOT, START + SLOT
  };
  private static final List<Bounds> SHAPES =
      List.of(
          new Bounds(10.01, 45.01, 10.05, 45.04),
          new Bounds(10.03, 45.02, 10.11, 45.06),
          new Bounds(10.12, 45.08, 10.15, 45.11),
          new Bounds(10.06, 45.05, 10.09, 45.12));

  /** A point's fields, and where an answer about its step alone has them. */
  private static final Map<String, String> ALONE =
      Map.of(
          "time",
          "/from",
          "count",
          "/mean/count",
          "estimate",
          "/mean/estimate",
          "min",
          "/mean/min",
          "max",
          "/mean/max",
          "peak",
          "/peak/count",
          "forecast",
          "/forecast/mean",
          "coverage",
          "/coverage",
          "withheld_at_most",
          "/withheld_at_most",
          "data_share",
          "/data_share");

  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.change(
        List.of(
            market(0, Place.ALWAYS, REDRAWN[0] / SLOT - 2),
            market(1, REDRAWN[0] / SLOT, REDRAWN[1] / SLOT),
            market(2, REDRAWN[1] / SLOT, REDRAWN[2] / SLOT),
            market(3, REDRAWN[2] / SLOT, Place.FOREVER)),
        cluster.world.catalog().keys());
    RandomGenerator random = new SplittableRandom(1);
    for (int hour : HOURS_WITH_DATA) {
      for (int offset : new int[] {0, 149, 150, HOUR - 1 - SLOT, HOUR - 1}) {
        boolean whole = hour == -1 || random.nextBoolean();
        cluster.publisher.wholeShards = FakePublisher.SHARDS - (whole ? 0 : random.nextInt(4));
        cluster.publisher.publish(START + (long) hour * HOUR + offset);
      }
    }
    cluster.world.runFor(30_000);
  }

  private static Place market(int shape, long from, long until) {
    return new Place(shape + 1, "Market", GatewayCluster.wkt(SHAPES.get(shape)), from, until);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void everyStepHasTheNumbersOfTheSameQuestionAskedAlone(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int withData = 0;
    for (int i = 0; i < 12; i++) {
      String where =
          i % 2 == 0
              ? "'place':'Market'"
              : "'area':" + GatewayCluster.polygon(PublishedScan.randomBox(random));
      long step =
          new int[] {1, 7, SLOT, HOUR, 500, 6 * HOUR, 24 * HOUR, 30 * HOUR}[random.nextInt(8)];
      long around = START + (long) HOURS_WITH_DATA[random.nextInt(HOURS_WITH_DATA.length)] * HOUR;
      around = i % 3 == 0 ? START : around;
      long first = around - random.nextInt(1, 20) * step - random.nextInt(2) * random.nextInt(HOUR);
      first = Math.max(START - 230 * HOUR, first);
      long end = Math.min(START + HOUR, around + random.nextLong(1, 20 * step));
      end = Math.min(end, first + 40 * step);

      for (JsonNode point : ask(where, first, end, ",'step':" + 10 * step).get("series")) {
        long from = PublishedScan.epoch(point.get("time"));
        JsonNode alone = ask(where, from, Math.min(end, from + step), ",'forecast':true");
        assertThat(point)
            .as("%s in %d..%d by %d", where, first, end, step)
            .isEqualTo(asPoint(alone));
        withData += point.get("count").isNull() ? 0 : 1;
      }
    }
    assertThat(withData).isGreaterThan(12);
  }

  @Test
  void eachEpochOfARedrawnPlaceIsCountedInTheShapeThatItHadThen() {
    JsonNode series = ask("'place':'Market'", START - 216 * HOUR, START + HOUR, ",'step':'5m'");

    for (JsonNode point : series.get("series")) {
      long from = PublishedScan.epoch(point.get("time"));
      int shape = from >= START ? 3 : from >= REDRAWN[1] ? 2 : from >= REDRAWN[0] ? 1 : 0;
      PublishedScan.checkMeans(
          point, new PublishedScan(cluster, SHAPES.get(shape)).rows(from, from + SLOT, START - 1));
    }
  }

  @Test
  void aRowOfCsvSaysHowMuchOfItsHourHadData() {
    String body = question(SHAPES.get(0), START - 2 * HOUR, START, ",'step':'1h'");

    List<String> rows = cluster.post("/v1/count?format=csv", body).text().lines().toList();

    assertThat(rows.get(1)).endsWith("Z,,,,,false,,,,0,,,,,");
    assertThat(rows.get(2)).matches(".*,false,,1\\.0,\\d+,0\\.0138888,\\d+,\\d+,\\d+,,");
    assertThat(cluster.count(body).json().get("data_share").asText()).isEqualTo("0.00694444");
  }

  private static JsonNode ask(String where, long first, long end, String more) {
    GatewayCluster.Reply reply =
        cluster.count(
            "{%s,'from':'%s','to':'%s'%s}".formatted(where, time(first), time(end), more));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }

  private static JsonNode asPoint(JsonNode answer) {
    ObjectNode point = Json.MAPPER.createObjectNode();
    point.put("predicted", !answer.get("closed").booleanValue());
    point.set("complete", answer.get("complete"));
    ALONE.forEach(
        (field, path) -> {
          if (!answer.at(path).isMissingNode()) {
            point.set(field, answer.at(path));
          }
        });
    return point;
  }
}
