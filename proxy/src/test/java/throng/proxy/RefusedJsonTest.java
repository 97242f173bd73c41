package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.proxy.intake.JsonIntake;

/** A JSON request that is refused is missed by the source that its body names. */
class RefusedJsonTest {
  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whetherOrNotThatBodyWasRead(boolean read) {
    JsonIntake json = LateReportsTest.intake(cluster.proxies.get(0));
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int epoch = 0; epoch < 11; epoch++) {
      cluster.world.runFor(12_000 - cluster.world.nowMillis() % 10_000);
      responses.add(json.handle(ofKiosks("a", 900, "")));
      if (epoch < 6 || read) {
        responses.add(json.handle(ofKiosks("b", 100, epoch < 6 ? "" : "\"unknown\": 1, ")));
      } else {
        json.refuse(ofKiosks("b", 100, ""), 429, "no room");
      }
    }
    responses.forEach(cluster.world::await);

    assertThat(cluster.archive.manifests())
        .last()
        .extracting(Manifest::coverage)
        .matches(share -> Math.abs(share - 0.9) < 0.02);
  }

  private Request ofKiosks(String phones, int count, String members) {
    Request plain = LateReportsTest.request("x", phones, count, cluster.world.nowMillis());
    String rest = new String(plain.body(), StandardCharsets.UTF_8).substring(1);
    return LateReportsTest.request("x", "{\"source\": \"kiosks\", " + members + rest);
  }

  /** Each request has too few of them to show. */
  @Test
  void soAreIdlePhonesWhoseReportsComeLateInManyRequests() {
    ProxyCluster slow = ProxyCluster.withCarry(60_000, 6, Long.MAX_VALUE);
    JsonIntake json = LateReportsTest.intake(slow.proxies.get(0));
    List<CompletableFuture<Response>> responses = new ArrayList<>();

    for (int second = 0; second < 180; second++) {
      slow.world.runFor(1000);
      long now = slow.world.nowMillis();
      responses.add(json.handle(LateReportsTest.request("x", "busy", 400, now)));
      long made = second < 90 ? now : now - 120_000;
      responses.add(json.handle(LateReportsTest.request("x", second % 50 + "idle", 1, made)));
    }
    responses.forEach(slow.world::await);

    assertThat(slow.archive.manifests())
        .last()
        .matches(each -> each.totals().overall().isIncomplete());
  }

  /** Six of 1,000 phones switch off in each epoch, and 100 idle ones are in the refused request. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfItIsSentAgain(boolean again) {
    List<Manifest> last =
        refuseOne(again, 0, (json, now) -> json.refuse(idle(now), 503, "try another"));

    assertThat(last).allMatch(each -> each.totals().overall().isIncomplete() != again);
  }

  /** In the twin, the request is the crowd's, and is never sent again. */
  @Test
  void aCrowdThatSwitchesOffAfterAnUnreadRequestLooksLikeWhatWasInIt() {
    List<Manifest> resent =
        refuseOne(true, 50, (json, now) -> json.refuse(idle(now), 503, "try another"));
    List<Manifest> lost =
        refuseOne(
            true,
            50,
            (json, now) ->
                json.refuse(LateReportsTest.request("x", "busy", 828, now), 503, "try another"));

    assertThat(resent).isEqualTo(lost).allMatch(each -> each.totals().overall().isIncomplete());
  }

  @Test
  void butNotAfterOneThatWasRead() {
    List<Manifest> last =
        refuseOne(
            true,
            50,
            (json, now) -> {
              String rest = new String(idle(now).body(), StandardCharsets.UTF_8).substring(1);
              assertThat(json.handle(LateReportsTest.request("x", "{\"unknown\": 1, " + rest)))
                  .isNotNull();
            });

    assertThat(last).noneMatch(each -> each.totals().overall().isIncomplete());
  }

  /** The idle phones run out two epochs later, if no copy comes. */
  @Test
  void theReportsOfARequestThatWasReadAndNotSentAgainAreMissing() {
    List<Manifest> last =
        refuseOne(
            false,
            0,
            (json, now) -> {
              String rest = new String(idle(now).body(), StandardCharsets.UTF_8).substring(1);
              assertThat(json.handle(LateReportsTest.request("x", "{\"unknown\": 1, " + rest)))
                  .isNotNull();
            });

    assertThat(last)
        .allMatch(each -> each.totals().overall().isIncomplete())
        .allMatch(each -> Math.abs(each.coverage() - 0.9) < 0.02);
  }

  private static Request idle(long now) {
    return LateReportsTest.request("x", "idle", 100, now);
  }

  /** Gives the last five epochs. */
  private static List<Manifest> refuseOne(
      boolean again, int leaving, ObjLongConsumer<JsonIntake> refusal) {
    ProxyCluster slow = ProxyCluster.withCarry(120_000, 12, Long.MAX_VALUE);
    JsonIntake json = LateReportsTest.intake(slow.proxies.get(0));
    List<CompletableFuture<Response>> responses = new ArrayList<>();

    for (int epoch = 0; epoch < 40; epoch++) {
      slow.world.runFor(12_000 - slow.world.nowMillis() % 10_000);
      long now = slow.world.nowMillis();
      int busy = epoch < 22 ? 828 : 828 - leaving;
      responses.add(json.handle(LateReportsTest.request("x", "busy", busy, now)));
      responses.add(json.handle(LateReportsTest.request("x", epoch + "brief", 6, now)));
      if (epoch == 30) {
        refusal.accept(json, now);
      }
      if (epoch % 10 == 0 && (again || epoch != 30)) {
        responses.add(json.handle(idle(now)));
      }
    }
    responses.forEach(slow.world::await);

    return Lists.reverse(slow.archive.manifests()).subList(0, 5);
  }
}
