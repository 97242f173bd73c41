package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;

/** Counts over one history: 15:56:40 to 16:05, with two gaps and an epoch that lost a shard. */
class CountTest {
  private static final Bounds BOX = new Bounds(10.0503, 45.0301, 10.1207, 45.0902);
  private static final long NEWEST = START + 29;
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    FakePublisher publisher = cluster.publisher;
    publisher.publish(START - 20, START + 5);
    publisher.publishGap(START + 5);
    publisher.publish(START + 6, START + 10);
    publisher.wholeShards--;
    publisher.publish(START + 13);
    publisher.wholeShards++;
    publisher.publish(START + 14, NEWEST + 1);
    cluster.world.runFor(100);
  }

  private static JsonNode count(String fields) {
    GatewayCluster.Reply reply =
        cluster.count("{'area':" + GatewayCluster.polygon(BOX) + fields + "}");
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply.json();
  }

  @Test
  void everyWindowEqualsAPlainScan() {
    RandomGenerator random = cluster.world.random();
    for (int i = 0; i < 200; i++) {
      Bounds box = PublishedScan.randomBox(random);
      long first = START + random.nextInt(-30, 45);
      long end = first + random.nextInt(1, 50);
      long step = random.nextInt(8);
      String body = question(box, first, end, step == 0 ? "" : ",'step':'" + step * 10 + "s'");
      new PublishedScan(cluster, box).check(cluster.count(i % 2, body).json(), first, end, step);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                               |  29 |  30 | snapshot
          ,'from':null,'to':null                                           |  29 |  30 | snapshot
          ,'from':'2027-01-05T16:00:13Z'                                   |   1 |   2 | snapshot
          ,'from':'2027-01-05T16:00:10Z','to':'2027-01-05T16:00:10Z'       |   1 |   2 | snapshot
          ,'from':'2027-01-05T16:00:10Z','to':'2027-01-05T16:00:20Z'       |   1 |   2 | snapshot
          ,'from':'2027-01-05T16:00:19.9Z','to':'2027-01-05T16:00:20.0001Z'|   1 |   3 | visits
          ,'from':'2027-01-05 17:00:00+01:00','to':'2027-01-05t16:01:00z'  |   0 |   6 | visits
          ,'from':'-2m','to':'now'                                         |  18 |  30 | visits
          ,'from':'now-1m','to':'+1m'                                      |  24 |  36 | visits
          ,'from':'now'                                                    |  30 |  31 | predicted
          ,'from':'+5m'                                                    |  60 |  61 | predicted
          ,'from':'now','to':'+15m'                                        |  30 | 120 | predicted
          ,'to':'+1h'                                                      |  30 | 390 | predicted
          """)
  void aWindowIsEveryEpochThatItOverlaps(String times, long first, long end, String method) {
    JsonNode answer = count(times);

    new PublishedScan(cluster, BOX).check(answer, START + first, START + end, 0);
    assertThat(answer.at("/people/method").asText()).isEqualTo(method);
    assertThat(answer.path("as_of").asText()).isEqualTo(end > 30 ? time(NEWEST) : "");
  }

  @Test
  void aWindowOverAClockChangeKeepsBothHours() {
    JsonNode answer =
        count(",'from':'2026-10-25T02:00:00+02:00','to':'2026-10-25T03:00:00+01:00','step':'1h'");

    assertThat(answer.get("series").findValuesAsText("time"))
        .containsExactly("2026-10-25T00:00:00Z", "2026-10-25T01:00:00Z");
  }

  @Test
  void aWindowThatIsAllGapHasNullsAndNeverZeros() {
    GatewayCluster.Reply reply =
        cluster.count(question(BOX, START + 10, START + 12, ",'step':'20s'"));

    assertThat(reply.text().replace('"', '\''))
        .isEqualTo(
            """
            {'from':'2027-01-05T16:01:40Z','to':'2027-01-05T16:02:00Z','closed':true,\
            'people':{'count':null,'min':null,'max':null,'method':'visits'},\
            'peak':{'time':null,'over':'10s','count':null,'min':null,'max':null},\
            'mean':{'count':null,'min':null,'max':null},\
            'series':[{'time':'2027-01-05T16:01:40Z','count':null,'min':null,'max':null,\
            'peak':null,'predicted':false,\
            'complete':null,'coverage':null,'withheld_at_most':null,'data_share':0}],\
            'gaps':[{'from':'2027-01-05T16:01:40Z','to':'2027-01-05T16:02:00Z'}],\
            'complete':null,'coverage':null,'withheld_at_most':null,'data_share':0,'clipped':false}""");
  }

  @Test
  void thePeakHasTheTimeOfTheHighestCount() {
    JsonNode answer = count(",'from':'-5m','to':'now'");

    long epoch = PublishedScan.epoch(answer.at("/peak/time"));
    PublishedScan.checkMeans(
        count(",'from':'" + time(epoch) + "'").get("people"), rows(epoch, epoch + 1));
    PublishedScan.checkNumber(answer.at("/peak/count"), rows(epoch, epoch + 1).get(0).count());
  }

  @Test
  void visitsLieBetweenTheHighestMinAndTheSumOfMaxes() {
    for (long end : new long[] {NEWEST, NEWEST + 20}) {
      JsonNode people = cluster.count(question(BOX, START, end, "")).json().get("people");

      List<PublishedScan.Row> rows = rows(START, end);
      PublishedScan.checkHighest(people.get("min"), rows, PublishedScan.Row::min);
      PublishedScan.checkNumber(
          people.get("max"), rows.stream().mapToDouble(PublishedScan.Row::max).sum());
      assertThat(people.get("count").asDouble())
          .isGreaterThan(rows.get(0).count())
          .isBetween(people.get("min").asDouble(), people.get("max").asDouble());
    }
  }

  @Test
  void predictedPeopleIncludePassersByButNobodyTwice() {
    JsonNode answer = count(",'from':'now','to':'+15m'");
    JsonNode everyone =
        cluster.count("{'area':" + GatewayCluster.polygon(GatewayCluster.BOUNDS) + "}").json();

    assertThat(answer.at("/people/count").asDouble())
        .isGreaterThan(answer.at("/peak/count").asDouble())
        .isLessThan(everyone.at("/people/count").asDouble());
  }

  @Test
  void anAreaThatIsPartlyOutsideIsClippedAndSaysSo() {
    JsonNode whole =
        cluster.count("{'area':" + GatewayCluster.polygon(GatewayCluster.BOUNDS) + "}").json();
    JsonNode earth =
        cluster.count("{'area':{'type':'Circle','center':[10.1,45.1],'radius':5e7}}").json();

    assertThat(whole.get("clipped").booleanValue()).isFalse();
    assertThat(earth.get("clipped").booleanValue()).isTrue();
    assertThat(earth.get("people")).isEqualTo(whole.get("people"));
  }

  @Test
  void aSeriesComesAsCsvOnRequest() {
    String body = question(BOX, START + 4, START + 6, ",'step':10");
    JsonNode answer = cluster.count(body).json();
    JsonNode point = answer.at("/series/0");
    JsonNode estimate = point.get("estimate");
    String caveats = "," + answer.get("coverage") + "," + answer.get("withheld_at_most");

    GatewayCluster.Reply reply = cluster.post("/v1/count?format=csv", body);

    assertThat(reply.response().headers()).containsEntry("Content-Type", "text/csv; charset=utf-8");
    assertThat(reply.text().lines())
        .containsExactly(
            "time,count,min,max,peak,predicted,forecast,coverage,withheld_at_most,data_share,estimate,low,high,complete,excluded",
            "2027-01-05T16:00:40Z,%s,%s,%s,%1$s,false,"
                    .formatted(point.get("count"), point.get("min"), point.get("max"))
                + caveats
                + ",1,%s,%s,%s,,"
                    .formatted(estimate.get("value"), estimate.get("low"), estimate.get("high")),
            "2027-01-05T16:00:50Z,,,,,false,,,,0,,,,,");
  }

  @Test
  void infoSaysHowLongAFeedHasStoodStillIfTheGatewaySawItStop() {
    GatewayCluster own = new GatewayCluster(2, ClockSource.FEED);
    own.publisher.publish(START);
    own.world.runFor(5000);
    own.publisher.publish(START + 1);
    own.world.runFor(90_500);
    assertThat(own.get("/v1/info").json().path("unchanged_for").asText()).startsWith("1m30s");

    own.gateways.get(0).crash();
    own.gateways.get(0).start();
    own.world.runFor(5000);

    JsonNode info = own.get("/v1/info").json();
    assertThat(info.get("newest").asText()).isEqualTo(time(START + 1));
    assertThat(info.get("unchanged_for").isNull()).isTrue();
  }

  @Test
  void infoSaysWhatIsStored() {
    JsonNode info = cluster.get("/v1/info").json();

    assertThat(info.get("service_area"))
        .map(JsonNode::asDouble)
        .containsExactly(10., 45., 10.2, 45.14);
    assertThat(info.get("k").asInt()).isEqualTo(20);
    assertThat(info.get("epoch").asText()).isEqualTo("10s");
    assertThat(info.get("oldest").asText()).isEqualTo(time(START - 20));
    assertThat(info.get("newest").asText()).isEqualTo(time(NEWEST));
    assertThat(info.get("now").asText()).isEqualTo(time(NEWEST + 1));
  }

  @ParameterizedTest
  @CsvSource({"-1m, 24", "+2m, 42"})
  void eachCellOfAHeatMapIsTheCountOfThatRectangle(String when, long epoch) {
    JsonNode grid =
        cluster
            .post("/v1/grid", "{'bbox':[10.05,45.03,10.12,45.09],'cell':800,'time':'" + when + "'}")
            .json();

    JsonNode xs = grid.get("longitudes");
    JsonNode ys = grid.get("latitudes");
    assertThat(grid.at("/cells/count")).hasSize(ys.size() - 1).hasSizeGreaterThan(5);
    for (int row = 0; row + 1 < ys.size(); row++) {
      for (int column = 0; column + 1 < xs.size(); column++) {
        Bounds cell =
            new Bounds(
                xs.get(column).asDouble(),
                ys.get(row).asDouble(),
                xs.get(column + 1).asDouble(),
                ys.get(row + 1).asDouble());
        PublishedScan.Row expected =
            new PublishedScan(cluster, cell).rows(START + epoch, START + epoch + 1, NEWEST).get(0);
        String at = "/" + row + "/" + column;
        PublishedScan.checkNumber(grid.at("/cells/count" + at), expected.count());
        PublishedScan.checkNumber(grid.at("/cells/min" + at), expected.min());
        PublishedScan.checkNumber(grid.at("/cells/max" + at), expected.max());
        PublishedScan.checkNumber(grid.at("/cells/withheld_at_most" + at), expected.withheld());
      }
    }
  }

  @Test
  void theRegionsOfAHeatMapHoldEverybody() {
    JsonNode regions = cluster.post("/v1/grid", "{'regions':true}").json().get("regions");
    JsonNode everyone =
        cluster.count("{'area':" + GatewayCluster.polygon(GatewayCluster.BOUNDS) + "}").json();

    assertThat(regions).hasSize(cluster.publisher.releases().get(NEWEST).objects().size() + 1);
    assertThat(regions.findValues("weight").stream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(everyone.at("/people/count").asInt());
  }

  @Test
  void aHeatMapOfAGapHasNoCells() {
    JsonNode grid = cluster.post("/v1/grid", "{'time':'" + time(START + 5) + "'}").json();

    assertThat(grid.get("cells").isNull()).isTrue();
  }

  private static List<PublishedScan.Row> rows(long first, long end) {
    return new PublishedScan(cluster, BOX).rows(first, end, NEWEST);
  }
}
