package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.ClockSource;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.proxy.intake.JsonIntake;
import throng.testkit.World;

/**
 * A proxy that can't pass reports on says so at once, and a client that tries the next loses none.
 */
class JsonFaultsTest {
  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private final World world = cluster.world;
  private final List<JsonIntake> intakes =
      cluster.proxies.stream().map(LateReportsTest::intake).toList();
  private final int follower = cluster.ledger.leader().equals("proxy-0") ? 1 : 0;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 5000})
  void aProxyThatIsCutOffAnswers503(int sinceMillis) {
    world.isolate(List.of("proxy-" + follower));
    world.runFor(sinceMillis);

    CompletableFuture<Response> response = post(follower, "a");
    world.runUntil(response::isDone, 1100);
    assertThat(response.join().status()).isEqualTo(503);

    world.heal();
    world.runFor(30_000);
    assertThat(cluster.archive.manifests()).as("a 503 adds nothing").allMatch(each -> each.gap());
  }

  /** Its two proxies can tell each other the time, but not give a receipt. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 10_000})
  void soDoesASiteThatIsCutOff(int sinceMillis) {
    ProxyCluster sites = ProxyCluster.inRacks(1, "abcab", Long.MAX_VALUE);
    sites.world.isolate(List.of("proxy-0", "proxy-3"));
    sites.world.runFor(sinceMillis);

    CompletableFuture<Response> response =
        LateReportsTest.intake(sites.proxies.get(0))
            .handle(LateReportsTest.request("x", "a", sites.world.nowMillis()));
    sites.world.runUntil(response::isDone, 1100);
    assertThat(response.join().status()).isEqualTo(503);
  }

  @Test
  void soDoesTheOnlyProxyThatIsUp() {
    cluster.proxies.get(1).crash();
    cluster.proxies.get(2).crash();
    world.runFor(1000);

    CompletableFuture<Response> response = post(0, "a");
    world.runUntil(response::isDone, 100);
    assertThat(response.join().status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 140, 190, 250, 330, 500})
  void aClientOfASlowProxyIsCountedInTime(int delayMillis) {
    world.delay("proxy-" + follower, delayMillis);
    world.runFor(3000);
    assertThat(waitsOfAClientThatTriesTheNext()).allMatch(millis -> millis <= 14_000);
  }

  /** Its round trips are quick until a body fills its links, and that one must not be late. */
  @ParameterizedTest
  @ValueSource(ints = {5000, 50_000, 130_000})
  void aLargeBodyThatAThinProxyCannotPassOnIsCountedInTimeThroughTheNext(int bytesPerSecond) {
    world.throttle("proxy-" + follower, bytesPerSecond);
    for (int phase : new int[] {1000, 6000, 8500, 9800}) {
      assertLargeBodyCounts(phase);
    }
  }

  private void assertLargeBodyCounts(int phase) {
    world.runFor(20_000 - world.nowMillis() % 10_000 + phase);
    long sentAt = world.nowMillis();
    Request body = LateReportsTest.request("x", "a", 5000, sentAt);
    Response first = world.await(intakes.get(follower).handle(body));
    Response last = first.status() == 503 ? world.await(intakes.get(2).handle(body)) : first;
    assertThat(new String(last.body(), UTF_8)).doesNotContain("refused", "unknown");
    assertThat(world.nowMillis() - sentAt).isLessThanOrEqualTo(14_000);
    assertThat(cluster.archive.manifests())
        .last()
        .extracting(cluster.archive::weight)
        .isEqualTo(5000);
  }

  @Test
  void aBodyThatIsStillArrivingAtASlowProxyIsRefusedInTimeForAnother() {
    world.runFor(15_000 - world.nowMillis() % 10_000);
    world.delay("proxy-" + follower, 60);
    Request head = LateReportsTest.request("x", "a", world.nowMillis());
    CompletableFuture<String> atSlow = intakes.get(follower).whenOverdue(head);
    CompletableFuture<String> atSound = intakes.get(2).whenOverdue(head);

    world.runFor(3900);
    assertThat(atSlow).isNotDone();
    world.runFor(200);
    assertThat(atSlow).isCompleted();
    world.runFor(30_000);
    assertThat(atSound).as("the client's own link is slow").isNotDone();
  }

  @Test
  void aProxyThatHasLongBeenSlowDoesNotWaitForTheBody() {
    world.delay("proxy-" + follower, 250);
    world.runFor(22_000 - world.nowMillis() % 10_000);
    Request head = LateReportsTest.request("x", "a", world.nowMillis());
    CompletableFuture<String> overdue = intakes.get(follower).whenOverdue(head);

    world.runFor(10);
    assertThat(overdue).isCompleted();
  }

  /** As in a collection, or when a feed's first large bodies meet cold code. */
  @ParameterizedTest
  @ValueSource(ints = {350, 400, 450, 500, 600, 1000})
  void aProxyThatStoodStillAFewTimesTakesReportsAtOnce(int stallMillis) {
    world.runFor(3000);
    stutter(5, stallMillis);

    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int body = 0; body < 30; body++) {
      responses.add(post(follower, "b" + body + "-"));
      world.runFor(230);
    }
    responses.forEach(response -> assertCounted(world.await(response)));
  }

  @Test
  void soDoesOneThatStandsStillWhileARequestFindsTheOthers() {
    world.runFor(3000);
    world.delay("proxy-" + follower, 20);
    CompletableFuture<Response> response = post(follower, "a");
    world.runFor(30);
    stutter(1, 1100);
    assertCounted(world.await(response));
  }

  @Test
  void oneThatKeepsStandingStillAnswers503() {
    stutter(35, 450);
    assertThat(world.await(post(follower, "a")).status()).isEqualTo(503);
  }

  @Test
  void aRequestThatWaitsWhileItsProxysClockLeapsIsCounted() {
    world.runFor(3000);
    CompletableFuture<Response> response = post(follower, "a");
    world.runFor(500);
    cluster.proxies.get(follower).leap(3_600_000);
    assertCounted(world.await(response));
  }

  private void stutter(int times, int millis) {
    for (int i = 0; i < times; i++) {
      cluster.proxies.get(follower).pause();
      world.runFor(millis);
      cluster.proxies.get(follower).resume();
      world.runFor(5);
    }
  }

  private static void assertCounted(Response response) {
    assertThat(new String(response.body(), UTF_8))
        .contains("counted")
        .doesNotContain("refused", "unknown");
  }

  private List<Long> waitsOfAClientThatTriesTheNext() {
    List<CompletableFuture<Long>> waits = new ArrayList<>();
    for (int body = 0; body < 100; body++) {
      String phones = "b" + body + "-";
      long sentAt = world.nowMillis();
      waits.add(
          post(follower, phones)
              .thenCompose(
                  first ->
                      first.status() == 503
                          ? post(2, phones)
                          : CompletableFuture.completedFuture(first))
              .thenApply(
                  response -> {
                    assertCounted(response);
                    return world.nowMillis() - sentAt;
                  }));
      world.runFor(230);
    }
    return waits.stream().map(world::await).toList();
  }

  private CompletableFuture<Response> post(int proxy, String phones) {
    return intakes.get(proxy).handle(LateReportsTest.request("x", phones, world.nowMillis()));
  }
}
