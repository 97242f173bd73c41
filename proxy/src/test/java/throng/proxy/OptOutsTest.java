package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.net.http.Response;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.intake.JsonIntake;
import throng.testkit.SimMachine;

class OptOutsTest {
  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);

  @Test
  void noFormOfAListedPhonesReportIsSent() {
    List<Verdict> verdicts = new ArrayList<>();
    Feed feed = cluster.feed("a", (tag, epoch, verdict, sent, answered) -> verdicts.add(verdict));
    long listed = feed.phone("+44 7400 123456");
    feed.optOut(phone -> phone == listed);
    long now = cluster.world.nowMillis();

    feed.offer(1, new Report("07400123456", now, 45.002, 10.002, 0, 0));
    feed.send(2, new Report("447400123456.0", now, 45.002, 10.002, 0, 0, 30_000));
    feed.sendAt(3, listed, now, 12, 12, 0, 0, 5);
    feed.send(4, listed, feed.clockEpoch(), 45.002, 10.002, 0, 0);
    feed.sendWithoutPosition(5, listed, now);

    cluster.world.runFor(0);
    // No time has passed, so no proxy gave these.
    assertThat(verdicts).hasSize(5).containsOnly(Verdict.EXCLUDED);
    cluster.finish(feed);
    assertThat(verdicts).hasSize(5);
  }

  @Test
  void aSourceStaysCompleteWhenMostOfItsPhonesOptOut() {
    Feed feed = cluster.feed("a");
    for (int epoch = 0; epoch < 20; epoch++) {
      if (epoch == 8) {
        feed.optOut(phone -> phone % 4 != 0);
      }
      cluster.sendCrowd(feed, 400, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
      if (epoch >= 7) {
        assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
      }
    }

    assertThat(cluster.archive.manifests())
        .last()
        .satisfies(last -> assertThat(cluster.archive.weight(last)).isBetween(70, 130));
  }

  @Test
  void aProxyTakesJsonOnlyWhileItCanReadTheListThatTheCatalogNames(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("opt-outs.txt");
    SimMachine<ProxyService> proxy = cluster.proxies.get(0);
    JsonIntake json = LateReportsTest.intake(proxy);
    setList(file);

    assertThat(post(json).status()).isEqualTo(503);
    assertThat(proxy.service().status().problems()).anyMatch(each -> each.contains("no such file"));

    Files.writeString(file, "p1\n# end\n");
    assertThat(new String(post(json).body(), UTF_8))
        .containsOnlyOnce("excluded")
        .contains("counted");

    Files.delete(file);
    assertThat(post(json).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProxyThatMissedAChangeTakesNothingByItsOldList(boolean paused, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("opt-outs.txt"), "# end\n");
    SimMachine<ProxyService> proxy = proxy(false);
    JsonIntake json = LateReportsTest.intake(proxy);
    if (paused) {
      setList(file);
      assertThat(new String(post(json).body(), UTF_8)).contains("counted");
      proxy.pause();
    } else {
      cluster.ledger.cutOff().add(proxy.name());
      setList(file);
    }
    Files.writeString(file, "p1\n# end\n");
    if (paused) {
      cluster.world.runFor(1500);
      proxy.resume();
    }

    Response response =
        cluster.world.await(
            json.handle(LateReportsTest.request("a", "p", cluster.world.nowMillis())));

    assertThat(new String(response.body(), UTF_8)).containsAnyOf("excluded", "opt-out");
  }

  private SimMachine<ProxyService> proxy(boolean leader) {
    return cluster.proxies.stream()
        .filter(each -> each.name().equals(cluster.ledger.leader()) == leader)
        .findFirst()
        .orElseThrow();
  }

  private void setList(Path file) {
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    Catalog next =
        cluster.world.catalog().with(CatalogPart.JSON_OPT_OUT, file.toString()).withVersion(2);
    cluster.world.await(operator.call(proxy(true).node(), AdminProtocol.PROPOSE, next, 5000));
  }

  private Response post(JsonIntake json) {
    cluster.world.runFor(5000);
    return cluster.world.await(
        json.handle(LateReportsTest.request("a", "p", cluster.world.nowMillis())));
  }
}
