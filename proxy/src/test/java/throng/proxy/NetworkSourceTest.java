package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.model.SourceAdvice;
import throng.model.SourceRule;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.proxy.intake.JsonIntake;
import throng.testkit.SimMachine;

/**
 * A {@link NetworkFeed} under an hour's carry. Its first hour takes long to simulate, so each test
 * goes through several events.
 */
@Execution(ExecutionMode.CONCURRENT)
class NetworkSourceTest {
  private static final int PHONES = 3000;
  private static final long EPOCH = 10_000;
  private static final long MINUTE = 60_000;

  private ProxyCluster cluster;
  private NetworkFeed network;
  private Feed feed;
  private int runs;

  @Test
  void itStaysCompleteThroughAllThatLosesNobody() {
    start("abcab");
    network.replaced = false;
    becomeComplete();

    stallAndCatchUp();
    assertThat(cluster.sent)
        .extracting(each -> each.verdict)
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, null);

    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      assertCompleteFor(30_000, "a rolling restart");
      assertThat(cluster.healthy()).isTrue();
    }
    for (int site = 0; site < 2; site++) {
      List<SimMachine<?>> both = List.of(cluster.proxies.get(site), cluster.proxies.get(site + 3));
      both.forEach(SimMachine::crash);
      assertCompleteFor(MINUTE, "the loss of a site");
      both.forEach(SimMachine::start);
      assertCompleteFor(MINUTE, "its return");
    }

    Feed old = feed;
    feed = newRun();
    network.sink = through(old).andThen(through(feed));
    assertCompleteFor(MINUTE, "two runs at once");
    assertThat(old.finish()).isNotNull();
    network.sink = through(feed);
    assertCompleteFor(15 * MINUTE, "a deploy, as the city empties");
  }

  @Test
  void aLossKeepsItIncompleteOnlyWhilePhonesMayBeOut() {
    start("abc");
    becomeComplete();

    for (int phone = 0; phone < 3000; phone++) {
      cluster.send(feed, new Report("far" + phone, cluster.world.nowMillis() - 5000, 45, 11, 0, 0));
    }
    assertThat(completeIn(40_000)).contains(false);
    assertCompleteFor(MINUTE, "a short overload");

    lose(MINUTE);
    assertThat(completeIn(80_000)).contains(false);
    assertCompleteFor(15 * MINUTE, "a short hole");

    Feed stray = newRun();
    cluster.sendCrowd(stray, 1, cluster.world.nowMillis() - 5000);
    assertThat(stray.finish()).isNotNull();
    network.run(6 * MINUTE);
    assertCompleteFor(MINUTE, "a stray run");

    lose(10 * MINUTE);
    List<Boolean> after = completeIn(62 * MINUTE);
    assertThat(after.subList(150, 300)).as("while idle phones are out").containsOnly(false);
    assertThat(after).as("%s", cluster.sources()).endsWith(true);
  }

  @Test
  void aJsonClientCanStallAndCatchUp() {
    start("abc");
    JsonIntake intake = LateReportsTest.intake(cluster.proxies.get(0));
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    List<Report> body = new ArrayList<>();
    network.sink =
        reports -> {
          body.addAll(reports);
          if (body.size() >= 100) {
            responses.add(intake.handle(request(body)));
            body.clear();
          }
        };
    becomeComplete();

    stallAndCatchUp();

    assertThat(responses)
        .map(each -> new String(cluster.world.await(each).body(), UTF_8))
        .allMatch(each -> each.contains("counted"))
        .noneMatch(each -> each.contains("refused") || each.contains("unknown"));
  }

  @Test
  void underTheDefaultCarryItNamesOneThatIsLongEnough() {
    cluster = ProxyCluster.withDefaults(1, 3, EPOCH, ClockSource.WALL);
    network = new NetworkFeed(cluster.world, PHONES, through(newRun()));

    network.run(6 * MINUTE);

    assertThat(SourceAdvice.line(cluster.sources().get(0), SourceRule.CARRY_TOO_SHORT))
        .contains("'throng set carry=1h'");
  }

  @Test
  void aRunThatDiesBesideANewerOneWithOtherPhonesIsWaitedFor() {
    start("abc");
    network.sink = ofHalf(0, feed);
    network.run(7 * MINUTE);
    Feed neighbour = newRun();
    network.sink = ofHalf(0, feed).andThen(ofHalf(1, neighbour));
    network.run(4 * MINUTE);

    cluster.crash(feed);
    network.sink = ofHalf(1, neighbour);
    network.run(7 * MINUTE);

    assertThat(cluster.sources().get(0).brokenRules()).contains(SourceRule.SILENT);
  }

  @Test
  void aStraySourceIsForgottenThoughItsPhonesStand() {
    start("abc");
    Feed stray = cluster.feed("stray");
    for (int phone = 0; phone < 300; phone++) {
      cluster.send(stray, new Report("s" + phone, cluster.world.nowMillis(), 45.002, 10.002, 0, 0));
    }
    assertThat(stray.finish()).isNotNull();

    network.run(6 * MINUTE);

    assertThat(cluster.sources()).extracting(each -> each.name()).containsExactly("network");
  }

  private Consumer<List<Report>> ofHalf(int half, Feed run) {
    return reports ->
        through(run)
            .accept(
                reports.stream().filter(each -> (each.phone().hashCode() & 1) == half).toList());
  }

  private void start(String racks) {
    cluster = ProxyCluster.withAnHoursCarry(racks, EPOCH, 1200, 1 << 26);
    feed = newRun();
    network = new NetworkFeed(cluster.world, PHONES, through(feed));
  }

  private void becomeComplete() {
    network.run(30_000);
    assertThat(completeIn(60 * MINUTE)).endsWith(true);
    assertCompleteFor(2 * MINUTE, "no fault");
  }

  private void stallAndCatchUp() {
    network.speed = 0;
    network.run(40_000);
    assertThat(completeIn(5 * MINUTE - 40_000)).containsOnly(false);
    network.speed = 3;
    while (network.isBehind()) {
      assertThat(completeIn(EPOCH)).containsOnly(false);
    }
    network.speed = 1;
    network.run(EPOCH);
    assertCompleteFor(2 * MINUTE, "catching up");
  }

  private void lose(long millis) {
    network.sink = reports -> {};
    network.run(millis);
    network.sink = through(feed);
  }

  private void assertCompleteFor(long millis, String event) {
    assertThat(completeIn(millis)).as("after %s: %s", event, cluster.sources()).containsOnly(true);
  }

  /** Runs on, and says whether each epoch is complete. One that is may lack 2% of its phones. */
  private List<Boolean> completeIn(long millis) {
    List<Boolean> flags = new ArrayList<>();
    for (long left = millis; left > 0; left -= EPOCH) {
      network.run(EPOCH);
      Manifest newest = cluster.archive.newest();
      flags.add(!newest.gap() && !newest.totals().overall().isIncomplete());
      if (Iterables.getLast(flags)) {
        assertThat((double) cluster.archive.weight(newest))
            .isGreaterThan(0.98 * (double) network.standing());
      }
    }
    return flags;
  }

  private Feed newRun() {
    return cluster.feed("run-" + ++runs, FeedSource.named("network"));
  }

  private Consumer<List<Report>> through(Feed run) {
    return reports -> reports.forEach(report -> cluster.send(run, report));
  }

  private static Request request(List<Report> reports) {
    String row = "{\"phone\": \"%s\", \"time\": %d, \"lat\": 45.002, \"lon\": 10.002}";
    String body =
        reports.stream()
            .map(each -> row.formatted(each.phone(), each.timeMillis()))
            .collect(
                Collectors.joining(
                    ",", "{\"received\": " + reports.size() + ", \"reports\": [", "]}"));
    return LateReportsTest.request("json", body);
  }
}
