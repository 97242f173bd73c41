package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.request;
import static throng.gateway.GatewayCluster.time;

import com.google.common.collect.MoreCollectors;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster.Reply;
import throng.gateway.question.Footprint;
import throng.net.MemoryBudget;
import throng.net.http.Request;

/** The first gateway has little memory, and the second has the usual. */
class QuestionMemoryTest {
  private static final int LIMIT = 300_000;

  private final StationCrowds station = new StationCrowds(1, 0).stay("crowd", 900, 0, 99);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void startSmallGateway() {
    station.publish(0, 30);
    cluster.heapBytes = LIMIT;
    cluster.gateways.get(0).restart();
    cluster.world.runFor(WarmUp.MAX_MILLIS);
  }

  @Test
  void everyRouteRefusesWhatItHasNoRoomForBeforeItStarts() {
    String many = "{'places':[%s]".formatted(places(1000));
    assertThat(
            List.of(
                cluster.post("/v1/counts", many + "}"),
                cluster.post("/v1/watch", many + "}"),
                cluster.post("/v1/watch", many + ",'above':500}"),
                cluster.get("/v1/metrics?places=" + places(300).replace("'", "").replace(' ', '+')),
                cluster.post("/v1/grid", "{'cell':200}")))
        .allSatisfy(
            reply -> {
              assertThat(reply.status()).isEqualTo(503);
              assertThat(reply.text()).contains("MB of memory that this question needs");
            });
    assertThat(cluster.post("/v1/counts", board(100, 0)).status()).isEqualTo(200);
  }

  @Test
  void aBurstOfBoardsStartsOnlyThoseThatFitAndLeavesNothingPinned() {
    double idle = gauge("pinned_bytes");
    List<CompletableFuture<Reply>> burst =
        IntStream.range(0, 30)
            .mapToObj(at -> cluster.send(0, request(KEY, "POST", "/v1/counts", board(400, at))))
            .toList();

    assertThat(burst).map(reply -> cluster.world.await(reply).status()).containsOnly(200, 503);
    assertThat(gauge("pinned_bytes")).isEqualTo(idle);
  }

  @Test
  void cachesKeepToTheLimitAndChangeNoAnswer() {
    for (int at = 0; at < 30; at++) {
      String board = board(100, at);
      Reply roomy = cluster.world.await(cluster.send(1, request(KEY, "POST", "/v1/counts", board)));
      assertThat(cluster.post("/v1/counts", board).text()).isEqualTo(roomy.text());
      cluster.world.runFor(10);
      assertThat(gauge("cached_bytes") + gauge("pinned_bytes")).isLessThanOrEqualTo(LIMIT);
    }
    assertThat(gauge("cached_bytes")).isGreaterThan(LIMIT / 4.0);
  }

  @Test
  void aBoardUnderWayIsNotChargedTwiceForItsList() {
    String text = askRoomy().text();
    Reply reply = askWithRoomFor(text, "/v1/counts");

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.text()).isEqualTo(text);
  }

  @Test
  void aWatchIsNotChargedTwiceForItsList() {
    assertThat(askWithRoomFor(askRoomy().text(), "/v1/watch").status()).isEqualTo(200);
  }

  private Reply askRoomy() {
    return cluster.world.await(cluster.send(1, request(KEY, "POST", "/v1/counts", longList())));
  }

  /** The space keeps an earlier answer from being given again. */
  private Reply askWithRoomFor(String text, String path) {
    Request plain = request(KEY, "POST", path, longList() + " ");
    // A key that is alone may have half of seven eighths.
    MemoryBudget budget =
        new MemoryBudget((Footprint.ofKept(plain.body()) + text.length()) * 16 / 7);
    return cluster.world.await(
        cluster.send(
            1,
            new Request(
                plain.method(),
                plain.path(),
                plain.query(),
                plain.headers(),
                plain.body(),
                null,
                plain.address(),
                budget.open("key"),
                plain.early())));
  }

  private static String longList() {
    return "{'places':[%s]}".formatted(places(5000));
  }

  private static String board(int places, int epoch) {
    return "{'places':[%s],'from':'%s'}".formatted(places(places), time(START + epoch));
  }

  private static String places(int count) {
    return String.join(",", Collections.nCopies(count, "'Quay Station'"));
  }

  private double gauge(String name) {
    return cluster.gateways.get(0).context().metrics().scrape().stream()
        .filter(metric -> metric.getMetadata().getName().equals("throng_gateway_" + name))
        .map(metric -> ((GaugeSnapshot) metric).getDataPoints().get(0).getValue())
        .collect(MoreCollectors.onlyElement());
  }
}
