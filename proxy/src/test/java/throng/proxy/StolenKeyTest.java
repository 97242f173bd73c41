package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.FormerProxies;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Receipt;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.net.rpc.Network;
import throng.net.rpc.Router;
import throng.net.tls.Credentials;
import throng.protocol.AdminProtocol;
import throng.testkit.SimMachine;

/** A feed's settings still name a proxy that was removed, and a thief answers in its name. */
class StolenKeyTest {
  private static final long FAR_AHEAD = 1000;
  private static final Node STOLEN = proxy("stolen", 999);

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
  private final Catalog current = cluster.world.catalog();
  private final List<Node> honest = current.nodes(Role.PROXY);
  private final List<Batch> leaked = new ArrayList<>();

  @Test
  void aNewerCatalogFromOneProxyAloneIsNotBelieved() {
    steal(STOLEN, FAR_AHEAD, STOLEN);
    assertCountsOnceTheHonestAreBack(naming(STOLEN, honest.get(0), honest.get(1)));
  }

  @Test
  void theOldCatalogIsNotBelievedWhileOnlyTheThiefAnswers() {
    Node[] old = {STOLEN, honest.get(0), honest.get(1)};
    steal(STOLEN, 0, old);
    assertCountsOnceTheHonestAreBack(naming(old));
  }

  @Test
  void aThiefHasOneVoiceAtAnyNumberOfAddresses() {
    steal(STOLEN, FAR_AHEAD, STOLEN, proxy(STOLEN.name(), 998), proxy(STOLEN.name(), 997));
    assertCountsOnceTheHonestAreBack(naming(STOLEN, honest.get(0), honest.get(1)));
  }

  @Test
  void theLastProxyThatTheSettingsNameLeadsToTheOthers() {
    steal(STOLEN, FAR_AHEAD, STOLEN);
    cluster.world.client("gone", Role.PROXY).crash();
    assertCountsOnceTheHonestAreBack(naming(STOLEN, proxy("gone", 998), honest.get(0)));
  }

  @Test
  void twoThievesAreOutnumbered() {
    Node other = proxy("also-stolen", 998);
    steal(STOLEN, FAR_AHEAD, STOLEN, other);
    steal(other, FAR_AHEAD, STOLEN, other);
    assertCounts(naming(STOLEN, other, honest.get(0), honest.get(1), honest.get(2)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void twoThievesWhoAreMostOfTheSettingsDoNotWinByAnsweringFirst(int honestMillis) {
    Catalog settings = withTwoThieves();
    honest.forEach(proxy -> cluster.world.delay("a", proxy.name(), honestMillis));
    cluster.world.setCatalog(settings);
    Feed feed = cluster.feed("a");
    cluster.world.await(feed.connected());
    cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
    cluster.world.runFor(1000);

    assertThat(leaked).isEmpty();
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  @Test
  void twoThievesDoNotWinATieWithTwoHonestProxies() {
    Catalog settings = withTwoThieves();
    cluster.proxies.get(2).crash();
    cluster.world.setCatalog(settings);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(10_000);
    assertThat(feed.connected()).isNotDone();

    cluster.world.setCatalog(current);
    cluster.proxies.get(2).start();
    cluster.awaitReady();
    assertCounts(feed);
  }

  @Test
  void aPausedProxyHoldsUpAFeedsStartOnlyBriefly() {
    cluster.proxies.get(2).pause();
    Feed feed = cluster.feed("a");
    cluster.world.runFor(1500);

    assertThat(feed.connected()).isDone();
  }

  @Test
  @ExpectedToFail(
      value =
          "leak-17: two thieves win a feed that never heard of the theft, and reaches no other proxy",
      withExceptions = AssertionError.class)
  void twoThievesWhoAreNotOutnumberedGetNoReport() {
    assertCountsOnceTheHonestAreBack(withTwoThieves());
  }

  @Test
  void aFeedThatHadHeardOfTheTheftRemembersItAfterARestart(@TempDir Path folder)
      throws IOException {
    cluster.world.setCatalog(withTwoThieves());
    cluster.world.await(feedIn(folder, "a").connected());
    cluster.world.runFor(1000);
    cluster.world.machine("a").crash();

    cluster.proxies.forEach(SimMachine::crash);
    Feed again = feedIn(folder, "b");
    cluster.world.runFor(10_000);
    assertThat(again.connected()).isNotDone();

    cluster.world.setCatalog(current);
    cluster.proxies.subList(0, 2).forEach(SimMachine::start);
    cluster.world.await(again.connected());
    assertThat(again.catalogVersion()).isEqualTo(current.version());
  }

  @Test
  void oneThiefTakesNoHonestProxysVoice(@TempDir Path folder) throws IOException {
    steal(STOLEN, FAR_AHEAD, STOLEN);
    cluster.proxies.get(2).crash();
    cluster.world.setCatalog(naming(STOLEN, honest.get(0), honest.get(1)));

    for (String run : List.of("a", "b")) {
      Feed feed = feedIn(folder, run);
      cluster.world.runFor(10_000);
      assertThat(feed.connected()).isCompleted();
      assertThat(feed.catalogVersion()).isEqualTo(current.version());
    }
  }

  @Test
  void newSettingsMendAFeedThatTwoThievesHadMisled(@TempDir Path folder) throws IOException {
    cluster.world.setCatalog(withTwoThieves());
    cluster.proxies.get(0).crash();
    Feed misled = feedIn(folder, "a");
    cluster.world.runFor(10_000);
    assertThat(misled.catalogVersion()).isEqualTo(FAR_AHEAD);
    cluster.world.machine("a").crash();

    cluster.world.setCatalog(current);
    cluster.proxies.get(0).start();
    cluster.awaitReady();
    cluster.world.await(feedIn(folder, "b").connected());
    cluster.world.runFor(1000);

    // The proxy that the thieves had left out has its voice again.
    cluster.proxies.get(1).crash();
    Feed last = feedIn(folder, "c");
    cluster.world.runFor(10_000);
    assertThat(last.connected()).isCompleted();
  }

  private Feed feedIn(Path folder, String machine) throws IOException {
    Files.writeString(folder.resolve(Credentials.AUTHORITY_FILE), "the authority");
    NodeContext context = cluster.world.client(machine, Role.FEED).context();
    return new Feed(
        1,
        FeedSource.DEFAULT,
        context.settings(),
        FormerProxies.of(folder, context.settings()),
        new byte[16],
        context.loop(),
        context.network(),
        (tag, epoch, verdict, sent, answered) -> {});
  }

  /** Settings in which only one proxy of three is still honest. */
  private Catalog withTwoThieves() {
    Node other = proxy("also-stolen", 998);
    steal(STOLEN, FAR_AHEAD, STOLEN, other);
    steal(other, FAR_AHEAD, STOLEN, other);
    return naming(STOLEN, other, honest.get(0));
  }

  @Test
  void aProxyWhoseLedgerIsBehindDoesNotVouchForTheThief() {
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    Catalog next =
        new Catalog(2, current.nodes(), current.places(), List.of(), List.of(STOLEN.name()));
    cluster.world.await(
        operator.call(honest.get(0), AdminProtocol.PROPOSE, cluster.ofItsVersion(next), 5000));
    cluster.world.runFor(1000);
    List<Node> before = List.of(STOLEN, honest.get(0), honest.get(1));
    steal(STOLEN, 1, before.toArray(Node[]::new));
    List<Node> nodes = new ArrayList<>(before);
    nodes.addAll(current.nodes(Role.STORAGE));
    cluster.world.setCatalog(new Catalog(1, nodes, current.places(), List.of(), List.of()));

    SimMachine<ProxyService> stale = cluster.proxies.get(0);
    stale.crash();
    cluster.ledger.forgetSnapshot(stale.name());
    cluster.ledger.cutOff().add(stale.name());
    stale.start();
    cluster.proxies.get(1).pause();
    cluster.world.runFor(2000);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(2000);

    assertThat(feed.connected()).isNotDone();
  }

  private void assertCountsOnceTheHonestAreBack(Catalog settings) {
    cluster.proxies.forEach(SimMachine::crash);
    cluster.world.setCatalog(settings);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(10_000);
    assertThat(feed.connected()).isNotDone();

    cluster.world.setCatalog(current);
    cluster.proxies.forEach(SimMachine::start);
    cluster.awaitReady();
    assertCounts(feed);
  }

  private void assertCounts(Catalog settings) {
    cluster.world.setCatalog(settings);
    assertCounts(cluster.feed("a"));
  }

  private void assertCounts(Feed feed) {
    cluster.world.await(feed.connected());
    cluster.sendCrowd(feed, 500, cluster.world.nowMillis());
    cluster.world.runFor(1000);
    assertThat(leaked).isEmpty();
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  /** The thief also says that all epochs are published, which would make every report late. */
  private void steal(Node proxy, long version, Node... claimed) {
    SimMachine<?> thief = cluster.world.client(proxy.name(), Role.PROXY);
    Router router = thief.context().router();
    View view = new View(1, cluster.world.nowMillis(), Epochs.MAX, version, List.of(claimed));
    router.on(
        FeedProtocol.WATCH,
        watch -> {
          CompletableFuture<View> answer = new CompletableFuture<>();
          long wait = watch.immediately() ? 0 : FeedProtocol.WATCH_MILLIS;
          thief.loop().schedule(wait, () -> answer.complete(view));
          return answer;
        });
    router.answer(
        FeedProtocol.SUBMIT,
        batch -> {
          leaked.add(batch);
          return Receipt.RETRY;
        });
  }

  private static Catalog naming(Node... proxies) {
    return new Catalog(0, List.of(proxies), List.of(), List.of(), List.of());
  }

  private static Node proxy(String name, int port) {
    return new Node(name, Role.PROXY, "host", port, "", true, false);
  }
}
