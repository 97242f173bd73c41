package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Receipt;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.IdKind;
import throng.model.Role;
import throng.model.SourceRule;
import throng.net.rpc.Network;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;

/** The cluster's opt-out list changes while a feed or a proxy can't follow it. */
class ChangingOptOutsTest {
  private static final int TOWN = 1000;
  private static final int LISTED = 100;

  private ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  private Path file;

  @BeforeEach
  void writeList(@TempDir Path folder) throws IOException {
    file = Files.writeString(folder.resolve("opt-outs.txt"), "q\n# end\n");
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 2500, 20_000})
  void aProxyThatWakesHoldsNoPhoneThatWasListedMeanwhile(long pause) throws IOException {
    choose(file);
    Feed feed = connected();
    cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
    cluster.world.runFor(5000);

    SimMachine<ProxyService> proxy = follower();
    proxy.pause();
    listSome(file);
    cluster.world.runFor(pause);
    assertThat(copiesOfAListedPhoneAfterWaking(proxy, feed)).isZero();
  }

  @Test
  void aProxyThatSleptThroughTheChoiceOfAListHoldsNoListedPhone() throws IOException {
    listSome(file);
    SimMachine<ProxyService> proxy = follower();
    proxy.pause();
    cluster.ledger.cutOff().add(proxy.name());
    choose(file);
    assertThat(copiesOfAListedPhoneAfterWaking(proxy, connected())).isZero();
  }

  @Test
  void aPeerThatDiesWhileAProxyReadsItsListDoesNotShutThatProxy() throws IOException {
    SimMachine<ProxyService> proxy = restartedWithALongReading();
    cluster.proxies.stream()
        .filter(each -> !each.equals(proxy) && !each.name().equals(cluster.ledger.leader()))
        .forEach(SimMachine::crash);

    assertThat(copiesOfAListedPhoneAfterWaking(proxy, connected())).isZero();
    cluster.world.runFor(10_000);
    assertJsonLeavesOutOnlyTheListed(proxy);
  }

  @Test
  void aProxyThatHasLongWaitedForTheOthersListsSaysSo() {
    choose(file);
    SimMachine<ProxyService> proxy = follower();
    cluster.proxies.forEach(SimMachine::crash);
    proxy.start();
    cluster.world.runFor(35_000);
    assertThat(proxy.service().status().problems())
        .anyMatch(each -> each.contains("the other proxies' opt-out lists"));

    cluster.proxies.stream().filter(each -> !each.isUp()).forEach(SimMachine::start);
    cluster.world.runFor(5000);
    assertThat(proxy.service().status().problems()).noneMatch(each -> each.contains("opt-out"));
  }

  /** It has heard both of the others, and has no list yet. */
  private SimMachine<ProxyService> restartedWithALongReading() throws IOException {
    listSome(file);
    choose(file);
    SimMachine<ProxyService> proxy = follower();
    Path aside = Files.move(file, file.resolveSibling("aside.txt"));
    proxy.restart();
    proxy.delayWork(result -> Boolean.TRUE.equals(result) ? 8000 : 0);
    cluster.world.runFor(2000);
    proxy.delayWork(result -> 0);
    Files.move(aside, file);
    return proxy;
  }

  @Test
  void jsonLeavesOutThePhonesOfEveryProxysListAndNoOthers() throws IOException {
    assertJsonLeavesOutOnlyTheListed(withAShorterList());
  }

  private void assertJsonLeavesOutOnlyTheListed(SimMachine<ProxyService> proxy) {
    long now = cluster.world.nowMillis();
    String verdicts =
        new String(
            cluster
                .world
                .await(
                    LateReportsTest.intake(proxy)
                        .handle(LateReportsTest.request("b", "p", TOWN, now)))
                .body(),
            UTF_8);

    assertThat(verdicts.split("excluded", -1)).hasSize(LISTED + 1);
    assertThat(verdicts.split("counted", -1)).hasSize(TOWN - LISTED + 1);
  }

  @Test
  void aProxyWithAShorterListHoldsNoPhoneOfALongerOne() throws IOException {
    SimMachine<ProxyService> proxy = withAShorterList();
    assertThat(copiesOfAListedPhoneAfterWaking(proxy, connected())).isZero();
  }

  @Test
  void aProxyThatMissesAChangeOfTheListsPathStopsNoOther() throws IOException {
    choose(file);
    SimMachine<ProxyService> behind = follower();
    cluster.ledger.cutOff().add(behind.name());
    Path longer = file.resolveSibling("longer.txt");
    listSome(longer);
    choose(longer, 3);
    cluster.proxies.stream().filter(each -> !each.equals(behind)).forEach(SimMachine::restart);
    cluster.world.runFor(10_000);

    Feed feed = connected();
    List<Sent> sent = cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
    cluster.finish(feed);

    assertThat(sent.subList(0, LISTED)).allMatch(each -> each.verdict == Verdict.EXCLUDED);
    assertThat(sent.subList(LISTED, TOWN)).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  /** With no carry, a report that misses its epoch is lost. */
  @ParameterizedTest
  @ValueSource(longs = {0, 180_000})
  void aParcelThatWasPackedBeforeAnOptOutCostsNoOtherPhoneItsEpoch(long carry) throws IOException {
    cluster = ProxyCluster.carrying(1, "   ", carry);
    choose(file);
    Feed feed = connected();
    cluster.world.runFor(12_000 - cluster.world.nowMillis() % 10_000);
    for (int epoch = 0; epoch < 20; epoch++) {
      cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
      cluster.world.runFor(10_000);
    }
    long epoch = feed.clockEpoch();

    List<Sent> sent = cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
    cluster.world.machine("a").pause();
    listSome(file);
    cluster.world.runFor(6000);
    cluster.world.machine("a").resume();
    cluster.world.runFor(6000);

    assertThat(sent.subList(0, LISTED)).allMatch(each -> each.verdict == Verdict.EXCLUDED);
    assertThat(sent.subList(LISTED, TOWN))
        .allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == epoch);
    assertThat(cluster.sources().get(0).failures())
        .noneMatch(each -> each.rule() == SourceRule.LOST);
  }

  @Test
  void norDoesItDoubtTheSource() throws IOException {
    aParcelThatWasPackedBeforeAnOptOutCostsNoOtherPhoneItsEpoch(180_000);

    assertThat(cluster.sources().get(0).failures()).isEmpty();
  }

  @Test
  void evenWithNoCarry() throws IOException {
    aParcelThatWasPackedBeforeAnOptOutCostsNoOtherPhoneItsEpoch(0);

    assertThat(cluster.sources().get(0).failures()).isEmpty();
  }

  @Test
  void aParcelThatMissesItsEpochGoesOnWithoutThePhonesThatWereListedMeanwhile() throws IOException {
    cluster = ProxyCluster.carrying(1, "   ", 180_000);
    choose(file);
    Feed feed = connected();

    cluster.proxies.forEach(SimMachine::crash);
    List<Sent> sent = cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
    listSome(file);
    cluster.world.runFor(25_000);
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(30_000);

    assertThat(sent.subList(0, LISTED)).allMatch(each -> each.verdict == Verdict.EXCLUDED);
    assertThat(sent.subList(LISTED, TOWN)).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  @Test
  void aReplayLosesOnlyTheListedPhones() throws IOException {
    cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    choose(file);
    Feed feed = connected();

    List<Sent> sent = cluster.sendCrowd(feed, TOWN, cluster.world.nowMillis());
    cluster.world.machine("a").pause();
    listSome(file);
    cluster.world.runFor(6000);
    cluster.world.machine("a").resume();
    cluster.finish(feed);

    assertThat(sent.subList(0, LISTED)).allMatch(each -> each.verdict == Verdict.EXCLUDED);
    assertThat(sent.subList(LISTED, TOWN)).allMatch(each -> each.verdict == Verdict.COUNTED);
  }

  /** Submits a listed phone again and again, as a feed with an old copy of the list would. */
  private int copiesOfAListedPhoneAfterWaking(SimMachine<ProxyService> proxy, Feed feed) {
    long phone = feed.phone("p1");
    Rows rows = new Rows(new byte[Rows.BYTES]);
    rows.set(0, phone, Rows.units(45.002), Rows.units(10.002), 0, 0, 0);
    long run = FeedSource.DEFAULT.origin("stale").feed(1);
    int[] copies = {0};
    cluster.world.tap(
        call ->
            copies[0] +=
                call.request(ProxyProtocol.HOLD).stream()
                    .flatMap(batch -> batch.parcels().stream())
                    .filter(parcel -> parcel.feed() == run)
                    .toList()
                    .size());
    Network stale = cluster.world.client("stale", Role.FEED).network();
    List<CompletableFuture<Receipt>> calls = new ArrayList<>();
    for (int sequence = 0; sequence < 200; sequence++) {
      Parcel parcel = new Parcel(run, sequence, Shards.of(phone), rows.bytes());
      long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
      calls.add(
          stale.call(proxy.node(), FeedProtocol.SUBMIT, new Batch(epoch, List.of(parcel)), 30_000));
      cluster.world.runFor(25);
      proxy.resume();
    }
    cluster.world.runUntil(() -> calls.stream().allMatch(CompletableFuture::isDone), 5000);
    return copies[0];
  }

  /** One proxy sleeps through a longer list, whose phones a cut list then lets nobody back from. */
  private SimMachine<ProxyService> withAShorterList() throws IOException {
    choose(file);
    SimMachine<ProxyService> proxy = follower();
    proxy.pause();
    listSome(file);
    cluster.world.runFor(3000);
    Files.writeString(file, "q\n");
    cluster.world.runFor(3000);
    proxy.resume();
    cluster.world.runFor(10_000);
    return proxy;
  }

  private Feed connected() {
    Feed feed = cluster.feed("a");
    cluster.world.await(feed.connected());
    return feed;
  }

  private SimMachine<ProxyService> follower() {
    return cluster.proxies.stream()
        .filter(each -> !each.name().equals(cluster.ledger.leader()))
        .findFirst()
        .orElseThrow();
  }

  private static void listSome(Path list) throws IOException {
    Files.writeString(
        list,
        IntStream.range(0, LISTED).mapToObj(i -> "p" + i + "\n").collect(joining()) + "# end\n");
  }

  private void choose(Path list) {
    choose(list, 2);
  }

  private void choose(Path list, long version) {
    cluster.propose(
        cluster
            .world
            .catalog()
            .with(CatalogPart.IDS, IdKind.parse("text"))
            .with(CatalogPart.JSON_OPT_OUT, list.toString())
            .withVersion(version));
    cluster.world.runFor(5000);
  }
}
