package throng.proxy.holding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.rpc.Network;
import throng.net.tls.Identity;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.StorageAudit;

class VerdictTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);

  @Test
  void aBadReportIsRefusedAloneAndSaysWhy() {
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    List<Sent> good = cluster.sendCrowd(feed, ProxyCluster.K, now);
    Map<Verdict, List<Report>> bad =
        Map.of(
            Verdict.DUPLICATE, List.of(new Report("p0", now, 45.009, 10.019, 0, 0)),
            Verdict.SPARSE, List.of(new Report("lone", now, 45.009, 10.019, 0, 0)),
            Verdict.OUTSIDE, List.of(new Report("far", 0, 1, 1, 0, 0)),
            Verdict.INACCURATE, List.of(new Report("null island", now, 0, 0, 0, 0)),
            Verdict.INVALID,
                List.of(
                    new Report("a", now, -96, 10, 0, 0),
                    new Report("b", now, 45, Double.NaN, 0, 0)),
            Verdict.LATE, List.of(at(now - Duration.ofDays(7 * 1024).toMillis()), at(now - 20_000)),
            Verdict.FUTURE, List.of(at(now + Duration.ofDays(330).toMillis()), at(now + 20_000)));
    Map<Report, Sent> sent = new HashMap<>();
    bad.values()
        .forEach(reports -> reports.forEach(each -> sent.put(each, cluster.send(feed, each))));
    cluster.finish(feed);

    assertThat(good).allMatch(each -> each.verdict == Verdict.COUNTED);
    bad.forEach(
        (verdict, reports) ->
            reports.forEach(each -> assertThat(sent.get(each).verdict).isEqualTo(verdict)));
    StorageAudit.check(cluster);
  }

  @Test
  void aSparseReportWaitsForOthersUntilItsEpochCloses() {
    Feed feed = cluster.feed("a");
    List<Sent> joined = cluster.sendCrowd(feed, ProxyCluster.K - 1, cluster.world.nowMillis());
    cluster.world.runFor(8000);
    cluster.send(feed, at(cluster.world.nowMillis()));
    cluster.world.runFor(4000);
    List<Sent> alone = cluster.sendCrowd(feed, ProxyCluster.K - 1, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(joined).allMatch(each -> each.verdict == Verdict.COUNTED);
    assertThat(alone).allMatch(each -> each.verdict == Verdict.SPARSE);
    assertThat(alone)
        .allMatch(each -> each.answeredAt > cluster.parameters.epochs().endMillis(each.epoch));
  }

  @Test
  void anUnsureSpeedOrHeadingCountsAsStill() {
    Feed feed = cluster.feed("a");
    long now = cluster.world.nowMillis();
    double[][] unsure = {{-1, -1}, {5, -1}, {Double.NaN, 90}, {5, Double.NaN}};
    for (int i = 0; i < unsure.length; i++) {
      cluster.send(feed, new Report("p" + i, now, 45.0005, 10.0005, unsure[i][0], unsure[i][1]));
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 4L));
    var objects = cluster.archive.objects(cluster.sent.get(0).epoch);
    assertThat(objects.size()).isOne();
    assertThat(objects.motion(0)).isZero();
  }

  @Test
  void fullProxiesRefuseTheRestAndCountWhatTheyTook() {
    ProxyCluster small =
        new ProxyCluster(
            1, 3, 10_000, ClockSource.WALL, 50 * (Rows.BYTES + HeldEpoch.PARCEL_BYTES));
    Feed feed = small.feed("a");
    for (int phone = 0; phone < 300; phone++) {
      small.send(feed, new Report("p" + phone, small.world.nowMillis(), 45.0005, 10.0005, 0, 0));
      small.world.runFor(20);
    }
    small.finish(feed);

    assertThat(small.totals()).containsOnlyKeys(Verdict.COUNTED, Verdict.OVERLOADED);
    assertThat(small.totals().get(Verdict.COUNTED)).isBetween(50L, 150L);
    assertThat(small.archive.manifests())
        .filteredOn(manifest -> manifest.epoch() == small.sent.get(0).epoch)
        .singleElement()
        .matches(manifest -> Double.isNaN(manifest.coverage()), "nobody knows where the rest are");
    StorageAudit.check(small);
  }

  @Test
  void aFeedThatRunsAheadWaitsForASlowOneAndLeavesItRoom() {
    int crowd = 30;
    ProxyCluster small =
        new ProxyCluster(
            1, 3, 10_000, ClockSource.FEED, 100 * (Rows.BYTES + HeldEpoch.PARCEL_BYTES));
    Feed slow = small.feed("slow");
    Feed fast = small.feed("fast");
    slow.advanceTo(100);
    for (long epoch = 102; epoch < 110; epoch++) {
      fast.advanceTo(epoch);
      small.sendCrowd(fast, crowd, epoch * 10_000);
      small.world.runFor(1000);
    }
    small.world.runFor(300_000);
    small.sendCrowd(slow, crowd, 100 * 10_000);
    small.finish(slow, fast);

    assertThat(small.totals()).isEqualTo(Map.of(Verdict.COUNTED, 9L * crowd));
    StorageAudit.check(small);
  }

  @Test
  void aParcelSentThroughEveryProxyCountsOnceAndAnyProxyGivesItsVerdicts() {
    Network raw = cluster.world.client("raw", Role.FEED).network();
    long[] phones = LongStream.range(0, 9999).filter(p -> Shards.of(p) == 7).limit(6).toArray();
    Rows rows = new Rows(new byte[7 * Rows.BYTES]);
    IntStream.range(0, 5).forEach(i -> rows.set(i, phones[i], 450_005_000, 100_005_000, 0, 0, 0));
    rows.set(5, phones[5], 0, 0, 0, 0, 0);
    rows.set(6, phones[0] + 1, 450_005_000, 100_005_000, 0, 0, 0);
    long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
    Batch batch = new Batch(epoch, List.of(new Parcel(42, 0, 7, rows.bytes())));
    for (var proxy : cluster.proxies) {
      assertThat(cluster.world.await(raw.call(proxy.node(), FeedProtocol.SUBMIT, batch, 1000)))
          .isEqualTo(Receipt.HELD);
    }
    Ask ask = new Ask(42, epoch, List.of(7), false);
    assertThat(
            cluster
                .world
                .await(raw.call(cluster.proxies.get(0).node(), FeedProtocol.ASK, ask, 1000))
                .rulings())
        .isEmpty();
    cluster.world.runFor(65_000);
    cluster.proxies.get(0).restart();
    cluster.awaitReady();

    for (var proxy : cluster.proxies) {
      Ruling ruling =
          cluster.world.await(raw.call(proxy.node(), FeedProtocol.ASK, ask, 1000)).rulings().get(0);
      assertThat(ruling.included()).containsExactly(0);
      assertThat(ruling.exceptions())
          .containsExactly(0, 5, Verdict.OUTSIDE.code(), 0, 6, Verdict.INVALID.code());
    }
  }

  @Test
  void jsonGetsTheSameVerdicts() throws IOException {
    String now = Instant.ofEpochMilli(cluster.world.nowMillis()).toString();
    String row = "{\"phone\": \"%s\", \"time\": \"%s\", \"lat\": 45.0005, \"lon\": 10.0005}";
    List<String> rows = new ArrayList<>();
    List.of("a", "b", "c", "d", "a").forEach(phone -> rows.add(row.formatted(phone, now)));
    rows.add(row.formatted("e", "2027-01-05T17:00:00"));
    String body = "{\"reports\": [" + String.join(",", rows) + "]}";

    JsonNode verdicts = Json.MAPPER.readTree(post(body, Role.FEED).body()).get("verdicts");
    assertThat(verdicts.findValuesAsText("verdict"))
        .containsExactly("counted", "counted", "counted", "counted", "duplicate", "refused");
    assertThat(verdicts.get(5).get("detail").asText()).contains("offset");
    assertThat(post(body, Role.GATEWAY).status()).isEqualTo(403);
    assertThat(post("[", Role.FEED).status()).isEqualTo(400);
  }

  @Test
  void jsonWithStrayTimesIsRefusedAndNoProxyHoldsAReportOfIt() throws IOException {
    String row = "{\"phone\": \"a\", \"time\": \"%s\", \"lat\": 45.0005, \"lon\": 10.0005}";
    String rows =
        IntStream.rangeClosed(1, 200)
            .mapToObj(
                day -> Instant.ofEpochMilli(cluster.world.nowMillis()).plus(Duration.ofDays(day)))
            .map(row::formatted)
            .collect(Collectors.joining(","));
    Response response = post("{\"reports\": [" + rows + "]}", Role.FEED);

    assertThat(Json.MAPPER.readTree(response.body()).findValuesAsText("reason"))
        .hasSize(200)
        .containsOnly("future");
    assertThat(cluster.proxies)
        .flatMap(
            proxy ->
                proxy.context().metrics().scrape("throng_reports_received_total"::equals).stream()
                    .toList())
        .allMatch(metric -> metric.getDataPoints().isEmpty());
  }

  @Test
  void jsonWithMoreValuesThanRealReportsCouldHaveIsRefusedWhole() {
    assertThat(post("{\"reports\": [" + "0,".repeat(100_000) + "0]}", Role.FEED).status())
        .isEqualTo(413);
    assertThat(post("{\"reports\": [[" + "{},".repeat(600_000) + "0]]}", Role.FEED).status())
        .isEqualTo(413);
  }

  @Test
  void anEpochThatIsNotATimeIsNeverHeld() {
    ProxyCluster replay = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Network raw = replay.world.client("raw", Role.FEED).network();
    for (long epoch : new long[] {Long.MAX_VALUE, -(1L << 55)}) {
      Batch batch = new Batch(epoch, List.of(new Parcel(42, 0, 7, new byte[Rows.BYTES])));
      assertThatThrownBy(
              () ->
                  replay.world.await(
                      raw.call(replay.proxies.get(0).node(), FeedProtocol.SUBMIT, batch, 1000)))
          .hasMessageContaining("not a time");
    }
  }

  @Test
  void tinyParcelsAreChargedForTheMemoryThatTheyTake() {
    ProxyCluster small = new ProxyCluster(1, 3, 10_000, ClockSource.WALL, 1000 * Rows.BYTES);
    Network raw = small.world.client("raw", Role.FEED).network();
    Batch batch =
        new Batch(
            small.parameters.epochs().at(small.world.nowMillis()),
            IntStream.range(0, 500)
                .mapToObj(n -> new Parcel(42, n, 7, new byte[Rows.BYTES]))
                .toList());
    Node proxy = small.proxies.get(0).node();

    assertThat(small.world.await(raw.call(proxy, FeedProtocol.SUBMIT, batch, 1000)))
        .isEqualTo(Receipt.HELD);
    assertThat(small.world.await(raw.call(proxy, FeedProtocol.SUBMIT, batch, 1000)))
        .isEqualTo(Receipt.OVERLOADED);
  }

  private Response post(String body, Role role) {
    Request request =
        new Request(
            "POST",
            "/v1/reports",
            Map.of(),
            EmptyHttpHeaders.INSTANCE,
            body.getBytes(UTF_8),
            new Identity("x", role));
    return cluster.world.await(
        cluster
            .proxies
            .get(0)
            .service()
            .jsonIntake(cluster.proxies.get(0).context(), new byte[16])
            .handle(request));
  }

  private static Report at(long timeMillis) {
    return new Report("at " + timeMillis, timeMillis, 45.0005, 10.0005, 0, 0);
  }
}
