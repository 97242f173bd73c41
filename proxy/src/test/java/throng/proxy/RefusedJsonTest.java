package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
}
