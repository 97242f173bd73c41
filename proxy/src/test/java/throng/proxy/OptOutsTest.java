package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.IdKind;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.net.http.Response;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.intake.JsonIntake;
import throng.testkit.SimMachine;

class OptOutsTest {
  private static final int CROWD = 100;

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

  @Test
  void aFeedThatWasNotGivenTheListFollowsTheClusters(@TempDir Path folder) throws IOException {
    // More than one page.
    String many = IntStream.range(0, 200_000).mapToObj(i -> "q" + i + "\n").collect(joining());
    Path file = Files.writeString(folder.resolve("opt-outs.txt"), many + "# end\n");
    useEverywhere(file);
    Map<Long, Verdict> verdicts = new HashMap<>();
    Feed feed =
        cluster.feed("a", (tag, epoch, verdict, sent, answered) -> verdicts.put(tag, verdict));
    cluster.world.await(feed.connected());
    assertThat(IntStream.range(0, 200_000)).allMatch(i -> feed.hasOptedOut(feed.phone("q" + i)));

    for (int listed : List.of(1, 2)) {
      Files.writeString(file, "p" + listed + "\n# end\n".repeat(listed));
      cluster.world.runFor(3000);
      offerCrowd(feed);
      cluster.world.runFor(25_000);

      assertThat(verdicts.remove((long) listed)).isEqualTo(Verdict.EXCLUDED);
      assertThat(verdicts.values()).hasSize(CROWD - 1).containsOnly(Verdict.COUNTED);
    }
  }

  @Test
  void aFeedsOwnListHearsOfAPhoneThatTheClusterListsToo(@TempDir Path folder) throws IOException {
    useEverywhere(Files.writeString(folder.resolve("opt-outs.txt"), "p1\n# end\n"));
    Feed feed = cluster.feed("a");
    cluster.world.await(feed.connected());
    List<Long> asked = new ArrayList<>();
    feed.optOut(phone -> asked.add(phone));

    assertThat(feed.hasOptedOut(feed.phone("p1"))).isTrue();
    assertThat(asked).containsExactly(feed.phone("p1"));
  }

  @Test
  void aFeedThatKnowsNothingOfTheListHasNoListedPhoneCounted(@TempDir Path folder)
      throws IOException {
    useEverywhere(Files.writeString(folder.resolve("opt-outs.txt"), "p1\n# end\n"));
    Map<Long, Verdict> verdicts = new HashMap<>();
    // Such a feed fetches no list.
    Feed feed =
        Feed.forRequest(
            1,
            FeedSource.named("old").originOfRequest("a", true),
            0,
            cluster.proxies.get(0).context().settings(),
            new byte[16],
            cluster.proxies.get(0).context().loop(),
            new BareReceipts(cluster.proxies.get(0).context().network()),
            (tag, epoch, verdict, sent, answered) -> verdicts.put(tag, verdict));
    cluster.world.await(feed.connected());
    offerCrowd(feed);
    cluster.world.runFor(50_000);

    assertThat(verdicts.get(1L)).isEqualTo(Verdict.UNAVAILABLE);
    assertThat(verdicts.values()).filteredOn(Verdict.COUNTED::equals).hasSizeGreaterThan(90);
    assertThat(cluster.proxies)
        .flatMap(proxy -> proxy.service().status().problems())
        .anyMatch(problem -> problem.contains("sends phones that have opted out"));
  }

  @Test
  void noReportIsTakenWhileNoProxyCanReadTheList(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("opt-outs.txt"), "p1\n# end\n");
    useEverywhere(file);
    Map<Long, Verdict> verdicts = new HashMap<>();
    Feed feed =
        cluster.feed("a", (tag, epoch, verdict, sent, answered) -> verdicts.put(tag, verdict));
    Files.writeString(file, "p1\np2,p3\n# end\n");
    cluster.world.runFor(5000);
    Feed later = cluster.feed("b");
    offerCrowd(feed);
    cluster.world.runFor(60_000);

    assertThat(verdicts.values()).hasSize(CROWD).doesNotContain(Verdict.COUNTED);
    assertThat(later.connected()).isNotDone();

    Files.writeString(file, "p1\np2\np3\n# end\n");
    cluster.world.runFor(3000);
    assertThat(later.connected()).isDone();
    assertThat(later.hasOptedOut(later.phone("p3"))).isTrue();
  }

  private void offerCrowd(Feed feed) {
    for (int phone = 0; phone < CROWD; phone++) {
      feed.offer(phone, new Report("p" + phone, cluster.world.nowMillis(), 45.002, 10.002, 0, 0));
    }
  }

  private void useEverywhere(Path file) {
    setList(file);
    cluster.world.runFor(5000);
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
        cluster
            .world
            .catalog()
            .with(CatalogPart.IDS, IdKind.parse("text"))
            .with(CatalogPart.JSON_OPT_OUT, file.toString())
            .withVersion(2);
    cluster.world.await(operator.call(proxy(true).node(), AdminProtocol.PROPOSE, next, 5000));
  }

  private Response post(JsonIntake json) {
    cluster.world.runFor(5000);
    return cluster.world.await(
        json.handle(LateReportsTest.request("a", "p", cluster.world.nowMillis())));
  }
}
