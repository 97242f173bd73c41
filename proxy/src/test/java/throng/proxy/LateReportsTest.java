package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Manifest;
import throng.model.Role;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.tls.Identity;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.intake.JsonIntake;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * What feeds do with reports that miss their epoch, and with those that have no use as a position.
 */
class LateReportsTest {
  private static final int CROWD = 50;

  /** The start of the epoch that each test begins in. */
  private static final long START = World.START_MILLIS + 60_000;

  private static final long EPOCH = START / 10_000;

  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);

  @Test
  void aLateReportCountsInTheOpenEpochWithinCarryAndTheProxiesHearOfTheRest() {
    Feed feed = cluster.feed("a");
    runTo(START + 9000);
    List<Sent> late = cluster.sendCrowd(feed, CROWD, START - 25_000);
    List<Sent> tooLate = cluster.sendCrowd(feed, 7, START - 25_001);
    cluster.finish(feed);

    assertThat(late).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == EPOCH);
    assertThat(tooLate).allMatch(each -> each.verdict == Verdict.LATE);
    assertThat(lateReports("moved")).isEqualTo(CROWD);
    assertThat(lateReports("refused")).isEqualTo(7);
    StorageAudit.check(cluster);
  }

  @Test
  void aFeedThatHearsTheTimeLateCallsNoPunctualReportFuture() {
    ProxyCluster brisk = ProxyCluster.withDefaults(1, 3, 2000, ClockSource.WALL);
    Feed feed = brisk.feed("a");
    brisk.world.delay("a", 1900);
    brisk.world.runFor(60_000);
    // The phones' clocks are a second fast, which is within the next epoch.
    for (int step = 0; step < 20; step++) {
      brisk.sendCrowd(feed, 1, brisk.world.nowMillis() + 1000);
      brisk.world.runFor(100);
    }
    assertThat(brisk.sent).noneMatch(each -> each.verdict == Verdict.FUTURE);
    List<Sent> fast = brisk.sendCrowd(feed, 1, brisk.world.nowMillis() + 10_000);
    brisk.world.runFor(0);
    assertThat(fast).allMatch(each -> each.verdict == Verdict.FUTURE);
  }

  /** The first answer after the pause is as old as the link is slow. */
  @ParameterizedTest
  @ValueSource(longs = {0, 500, 1000, 1500})
  void aFeedThatHasStalledCallsNoPunctualReportFuture(long pauseAt) {
    ProxyCluster slow = ProxyCluster.withDefaults(1, 3, 2000, ClockSource.WALL);
    Feed feed = slow.feed("a");
    SimMachine<?> machine = slow.world.machine("a");
    slow.world.runFor(START + pauseAt - slow.world.nowMillis());
    slow.world.delay("a", 2400);
    machine.pause();
    slow.world.runFor(2500);
    machine.resume();
    for (int step = 0; step < 300; step++) {
      slow.send(feed, new Report("p" + step, slow.world.nowMillis(), 45.0005, 10.0005, 0, 0));
      slow.world.runFor(100);
    }
    slow.world.delay("a", 0);
    slow.finish(feed);

    assertThat(slow.totals()).containsKey(Verdict.COUNTED).doesNotContainKey(Verdict.FUTURE);
  }

  @Test
  void aFeedThatHasStalledCountsNoPunctualReportAnEpochEarly() {
    Feed feed = cluster.feed("a");
    SimMachine<?> machine = cluster.world.machine("a");
    runTo(START - 5400);
    machine.pause();
    runTo(START - 2900);
    machine.resume();
    cluster.world.runFor(0);
    // It has asked for the time anew, and only the answers are slow.
    cluster.world.delay("a", 2900);
    cluster.world.runFor(50);
    cluster.world.delay("a", 0);
    runTo(START + 100);
    List<Sent> punctual = cluster.sendCrowd(feed, CROWD, START + 100);
    cluster.finish(feed);

    assertThat(punctual).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == EPOCH);
  }

  @Test
  void noMomentAroundAnEpochsCloseLosesAReport() {
    Feed feed = cluster.feed("a");
    for (int millis = 0; millis < 4000; millis += 10) {
      runTo(START + millis);
      cluster.send(feed, new Report("p" + millis, START - 1, 45.0005, 10.0005, 0, 0));
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent.subList(0, 60)).allMatch(each -> each.epoch == EPOCH - 1);
    assertThat(cluster.sent.subList(100, 400)).allMatch(each -> each.epoch == EPOCH);
    StorageAudit.check(cluster);
  }

  @Test
  void reportsThatAFaultKeptOutAreSentAgainWhileTheyAreWithinCarry() {
    Feed feed = cluster.feed("a");
    runTo(START + 2000);
    cluster.world.isolate(List.of("a"));
    Sent old = cluster.send(feed, new Report("old", START - 20_000, 45.0005, 10.0005, 0, 0));
    List<Sent> fresh = cluster.sendCrowd(feed, CROWD, START + 2000);
    runTo(START + 24_000);
    cluster.world.heal();
    cluster.finish(feed);

    assertThat(fresh).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == EPOCH + 2);
    assertThat(old.verdict).isEqualTo(Verdict.UNAVAILABLE);
    StorageAudit.check(cluster);
  }

  @Test
  void underTheFeedClockALateReportGoesWhereTheFeedStands() {
    ProxyCluster replay = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = replay.feed("a");
    feed.advanceTo(100);
    List<Sent> late = replay.sendCrowd(feed, CROWD, 975_000);
    List<Sent> tooLate = replay.sendCrowd(feed, CROWD, 974_999);
    replay.finish(feed);

    assertThat(late).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == 100);
    assertThat(tooLate).allMatch(each -> each.verdict == Verdict.LATE);
    StorageAudit.check(replay);
  }

  @Test
  void aReportFromOutsideEndsACarryAndAPoorFixIsSentWithoutItsPosition() {
    List<Integer> latitudes = new ArrayList<>();
    Feed feed = cluster.feed("a");
    runTo(START + 5000);
    cluster.sendCrowd(feed, CROWD, START + 5000);
    runTo(START + 15_000);
    cluster.world.tap(
        call ->
            call.request(FeedProtocol.SUBMIT).stream()
                .flatMap(batch -> batch.parcels().stream())
                .forEach(parcel -> latitudes.add(new Rows(parcel.rows()).latitude(0))));
    Sent left = cluster.send(feed, new Report("p0", START + 15_000, 46, 10, 0, 0));
    runTo(START + 25_000);
    Sent poor =
        cluster.send(feed, new Report("new", START + 25_000, 45.0005, 10.0005, 0, 0, 30_000));
    cluster.finish(feed);

    assertThat(left.verdict).isEqualTo(Verdict.OUTSIDE);
    assertThat(poor.verdict).isEqualTo(Verdict.INACCURATE);
    assertThat(latitudes).containsExactly(460_000_000, Rows.NO_POSITION);
    assertThat(released().stream().map(cluster.archive::weight))
        .containsExactly(CROWD, CROWD - 1, CROWD);
  }

  @Test
  void thePhonesOfAFeedThatClosedWithItsFirstReportsAreNotWaitedFor() {
    Feed brief = cluster.feed("brief");
    Feed lasting = cluster.feed("lasting");
    cluster.sendCrowd(brief, 10 * CROWD, cluster.world.nowMillis());
    cluster.finish(brief);
    for (int epoch = 0; epoch < 6; epoch++) {
      cluster.sendCrowd(lasting, CROWD, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
    cluster.finish(lasting);

    assertThat(released()).hasSize(7).last().matches(each -> each.coverage() == 1);
  }

  @Test
  void jsonRequestsOfOneCertificateAreOneSourceAndMayBeLate() throws IOException {
    List<Long> feeds = new ArrayList<>();
    cluster.world.tap(
        call ->
            call.request(FeedProtocol.SUBMIT)
                .ifPresent(batch -> feeds.add(batch.parcels().get(0).feed())));
    runTo(START + 5000);
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (SimMachine<ProxyService> proxy : cluster.proxies) {
      JsonIntake json = intake(proxy);
      responses.add(json.handle(request("x", proxy.name() + "-a", START - 9000)));
      responses.add(json.handle(request("x", proxy.name() + "-b", START - 9000)));
    }
    responses.add(intake(cluster.proxies.get(0)).handle(request("y", "c", START - 9000)));

    for (CompletableFuture<Response> response : responses) {
      JsonNode verdicts = Json.MAPPER.readTree(cluster.world.await(response).body());
      assertThat(verdicts.findValuesAsText("verdict")).containsOnly("counted");
      assertThat(verdicts.findValuesAsText("epoch"))
          .containsOnly(cluster.parameters.epochs().start(EPOCH).toString());
    }
    assertThat(feeds.stream().distinct()).hasSize(7);
    assertThat(feeds.stream().map(Parcel::source).distinct()).hasSize(2);
  }

  @Test
  void thePhonesOfAJsonClientThatIsTurnedAwayAreMissing() {
    JsonIntake json = intake(cluster.proxies.get(0));
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int epoch = 0; epoch < 10; epoch++) {
      runTo(START + epoch * 10_000L + 2000);
      responses.add(json.handle(request("x", "a", cluster.world.nowMillis())));
      Request second = request("x", "b", cluster.world.nowMillis());
      if (epoch < 5) {
        responses.add(json.handle(second));
      } else {
        json.refuse(second, 429, "no room");
      }
    }
    responses.forEach(cluster.world::await);

    assertThat(released().subList(7, 10)).allMatch(each -> Math.abs(each.coverage() - 0.5) < 0.02);
  }

  static JsonIntake intake(SimMachine<ProxyService> proxy) {
    return proxy.service().jsonIntake(proxy.context(), new byte[16]);
  }

  @Test
  void smallJsonRequestsFindACellsPointTogether() {
    JsonIntake json = intake(cluster.proxies.get(0));
    String body =
        "{\"reports\": [{\"phone\": \"p%d\", \"time\": %d, \"lat\": 45.000512, \"lon\": 10.000545}]}";
    List<CompletableFuture<Response>> answers =
        IntStream.range(0, 60)
            .mapToObj(phone -> body.formatted(phone, cluster.world.nowMillis()))
            .map(each -> json.handle(request("a", each)))
            .toList();

    assertThat(answers)
        .map(each -> new String(cluster.world.await(each).body(), UTF_8))
        .filteredOn(each -> each.contains("inaccurate"))
        .hasSizeGreaterThan(40);
  }

  static Request request(String certificate, String phones, long timeMillis) {
    return request(certificate, phones, 4 * CROWD, timeMillis);
  }

  static Request request(String certificate, String phones, int count, long timeMillis) {
    String report = "{\"phone\": \"%s%d\", \"time\": %d, \"lat\": 45.0005, \"lon\": 10.0005}";
    String body =
        IntStream.range(0, count)
            .mapToObj(phone -> report.formatted(phones, phone, timeMillis))
            .collect(Collectors.joining(",", "{\"reports\": [", "]}"));
    return request(certificate, body);
  }

  static Request request(String certificate, String body) {
    return new Request(
        "POST",
        "/v1/reports",
        Map.of(),
        EmptyHttpHeaders.INSTANCE,
        body.getBytes(UTF_8),
        new Identity(certificate, Role.FEED));
  }

  private void runTo(long millis) {
    cluster.world.runFor(millis - cluster.world.nowMillis());
  }

  private List<Manifest> released() {
    return cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  private double lateReports(String outcome) {
    return cluster.proxies.stream()
        .flatMap(proxy -> proxy.context().metrics().scrape().stream())
        .filter(metric -> metric.getMetadata().getName().startsWith("throng_late_reports"))
        .flatMap(metric -> ((CounterSnapshot) metric).getDataPoints().stream())
        .filter(point -> outcome.equals(point.getLabels().get("outcome")))
        .mapToDouble(CounterSnapshot.CounterDataPointSnapshot::getValue)
        .sum();
  }
}
