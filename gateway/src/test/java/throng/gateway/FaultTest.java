package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.protocol.Ancestry;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Whatever happens to storage, an answer is exact or is a 503. Times are the world's own. */
class FaultTest {
  private static final String NEWEST = "{'place':'Quay Station'}";
  private static final Bounds MOST = new Bounds(10.0101, 45.0101, 10.1901, 45.1301);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void answersEqualAPlainScanOrAreRefused(long seed) {
    GatewayCluster cluster = new GatewayCluster(seed, ClockSource.FEED);
    RandomGenerator random = cluster.world.random();
    Map<String, String> closed = new HashMap<>();
    long next = START - 12;
    int answered = 0;
    for (int round = 0; round < 8; round++) {
      cluster.publisher.publish(next, next + 3);
      next += 3 + random.nextInt(2);
      if (round % 4 == 1) {
        keepBusy(cluster);
      }
      breakSomething(cluster, round == 4);
      for (int i = 0; i < 12; i++) {
        cluster.world.runFor(random.nextInt(700));
        answered += askAndCheck(cluster, closed) ? 1 : 0;
      }
      mend(cluster);
    }

    assertThat(answered).isGreaterThan(40);
    assertThat(closed).isNotEmpty();
    closed.forEach((body, answer) -> assertThat(cluster.count(1, body).text()).isEqualTo(answer));
  }

  /** Asks enough that gateway 0 starts to hold recent epochs itself. */
  private static void keepBusy(GatewayCluster cluster) {
    for (int i = 0; i < 100; i++) {
      cluster.count("{'place':'Quay Station','max_staleness':" + (1000 + i) + "}");
    }
  }

  private static boolean askAndCheck(GatewayCluster cluster, Map<String, String> closed) {
    RandomGenerator random = cluster.world.random();
    Bounds box = PublishedScan.randomBox(random);
    long first = random.nextLong(START - 15, cluster.publisher.newest() + 3);
    long end = first + random.nextInt(1, 12);
    String body = question(box, first, end, ",'step':'20s'");
    GatewayCluster.Reply reply = cluster.count(random.nextInt(2), body);
    if (reply.status() != 200) {
      assertUnavailable(reply);
      return false;
    }
    new PublishedScan(cluster, box).check(reply.json(), first, end, 2);
    boolean acknowledged = end <= cluster.publisher.newest() + 1;
    assertThat(reply.json().get("closed").booleanValue()).isEqualTo(acknowledged);
    if (acknowledged) {
      closed.put(body, reply.text());
    }
    return true;
  }

  private static void breakSomething(GatewayCluster cluster, boolean wipe) {
    World world = cluster.world;
    RandomGenerator random = world.random();
    if (wipe) {
      SimMachine<?> server = cluster.servers.get(random.nextInt(cluster.servers.size()));
      server.crash();
      server.disk().wipe();
      server.start();
    }
    SimMachine<?> gateway = cluster.gateways.get(random.nextInt(2));
    if (random.nextBoolean()) {
      gateway.restart();
    }
    for (SimMachine<?> server : cluster.servers) {
      switch (random.nextInt(12)) {
        case 0 -> server.crash();
        case 1 -> server.pause();
        case 2 -> world.cut(server.name(), gateway.name());
        case 3 -> world.cut(gateway.name(), server.name());
        case 4 -> server.restart();
        default -> {}
      }
    }
  }

  private static void mend(GatewayCluster cluster) {
    cluster.world.heal();
    for (SimMachine<?> server : cluster.servers) {
      if (server.isUp()) {
        server.resume();
      } else {
        server.start();
      }
    }
    cluster.world.runFor(6000);
  }

  @Test
  void aPausedOrDeadServerCostsOneHedgeAndIsThenAvoided() {
    GatewayCluster cluster = published(ClockSource.FEED);
    for (SimMachine<?> server : cluster.servers) {
      server.pause();
      long start = cluster.world.nowMillis();
      for (int i = 0; i < 6; i++) {
        Bounds box = new Bounds(10.0801 + i / 1e4, 45.0561, 10.0841, 45.0601);
        long asked = cluster.world.nowMillis();
        assertThat(cluster.count(question(box, START - 6, START - 1, "")).status()).isEqualTo(200);
        assertThat(cluster.world.nowMillis() - asked).isLessThan(100);
      }
      assertThat(cluster.world.nowMillis() - start).isLessThan(200);
      mend(cluster);
    }
  }

  @Test
  void anEpochWhoseManifestReachedOneServerIsCountedEvenIfThatServerThenGoesDeaf() {
    GatewayCluster cluster = published(ClockSource.FEED);
    for (SimMachine<?> server : cluster.servers) {
      long epoch = cluster.publisher.newest() + 1;
      cluster.publisher.publishToOne(epoch, server.node());
      cluster.world.machines().forEach(other -> cluster.world.cut(other.name(), server.name()));
      cluster.world.runFor(20);

      GatewayCluster.Reply reply = cluster.count(question(MOST, epoch, epoch + 1, ""));

      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      assertThat(reply.json().path("closed").asBoolean()).isTrue();
      mend(cluster);
    }
  }

  @Test
  void withEveryCopyOfOnePartitionGoneThereIsNoPartialSum() {
    GatewayCluster cluster = published(ClockSource.FEED);
    Placement placement =
        new Placement(cluster.world.catalog(), cluster.world.parameters().epochs());
    for (Node home :
        placement
            .rank(cornerPartition(cluster), placement.span(START - 1))
            .subList(0, Placement.COPIES)) {
      cluster.world.machine(home.name()).crash();
    }

    assertUnavailable(cluster.count(question(MOST, START - 6, START, "")));
  }

  @Test
  void withoutAMajorityOnlyClosedWindowsAreAnswered() {
    GatewayCluster cluster = published(ClockSource.FEED);
    Placement placement =
        new Placement(cluster.world.catalog(), cluster.world.parameters().epochs());
    String corner = question(new Bounds(10.01, 45.01, 10.02, 45.02), START - 6, START, "");
    String before = cluster.count(1, corner).text();
    List<Node> ranking = placement.rank(cornerPartition(cluster), placement.span(START - 1));
    ranking.subList(2, ranking.size()).forEach(node -> cluster.world.cut(node.name(), "gateway-0"));

    cluster.world.runFor(3100);

    assertUnavailable(cluster.count(NEWEST));
    assertUnavailable(cluster.count(question(MOST, START - 6, START + 1, "")));
    assertThat(cluster.gateways.get(0).service().status().ready()).isFalse();
    assertThat(cluster.count(corner).text()).isEqualTo(before);
    mend(cluster);
    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  @Test
  void anAcknowledgedEpochIsNeverPredicted() {
    GatewayCluster cluster = published(ClockSource.FEED);
    cluster.servers.forEach(server -> cluster.world.cut(server.name(), "gateway-0"));
    cluster.publisher.publish(START);
    cluster.world.schedule(200, cluster.world::heal);

    GatewayCluster.Reply reply = cluster.count(question(MOST, START, START + 1, ""));

    assertThat(reply.json().path("closed").booleanValue()).as(reply.text()).isTrue();
  }

  /** The proxies' time may be ahead of every other clock, so no clock can tell what is due. */
  @ParameterizedTest
  @ValueSource(longs = {0, -9000})
  void norIsItOverSlowLinks(long clocksOffMillis) {
    GatewayCluster cluster = published(ClockSource.WALL);
    World world = cluster.world;
    world.machines().forEach(machine -> machine.setClockOffset(clocksOffMillis));
    world.delay("gateway-0", 450);
    long due = world.parameters().epochs().endMillis(START) + world.parameters().graceMillis();
    world.runFor(due - world.nowMillis());
    cluster.publisher.publish(START);

    GatewayCluster.Reply reply = cluster.count(question(MOST, START, START + 1, ""));

    assertThat(reply.json().path("closed").booleanValue()).as(reply.text()).isTrue();
  }

  @Test
  void predictionsShareARoundOfCallsButNotOneFromBeforeAnAcknowledgedEpoch() {
    GatewayCluster cluster = published(ClockSource.FEED);
    String body = question(MOST, START, START + 1, "");
    cluster.count(body);
    int[] calls = {0};
    cluster.world.tap(
        call ->
            call.request(ReadProtocol.WATCH)
                .ifPresent(seen -> calls[0] += seen.epoch() == Epochs.NONE ? 1 : 0));
    for (int i = 0; i < 20; i++) {
      assertThat(cluster.count(body).json().path("closed").booleanValue()).isFalse();
    }
    assertThat(calls[0]).isLessThanOrEqualTo(2 * cluster.servers.size());

    cluster.servers.forEach(server -> cluster.world.cut(server.name(), "gateway-0"));
    cluster.publisher.publish(START);
    cluster.world.schedule(200, cluster.world::heal);
    assertThat(cluster.count(body).json().path("closed").booleanValue()).isTrue();
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {100, 2500})
  void aQuestionWaitsForTheHomesToHearOfTheNewestEpoch(long delayMillis) {
    GatewayCluster cluster = published(ClockSource.FEED);
    World world = cluster.world;
    Placement placement = new Placement(world.catalog(), world.parameters().epochs());
    List<Node> ranking = placement.rank(0, placement.span(START));
    cluster.publisher.beforeManifest =
        () -> {
          for (Node home : ranking.subList(0, Placement.COPIES)) {
            world.cut("proxy", home.name());
            ranking.forEach(peer -> world.cut(peer.name(), home.name()));
          }
        };
    cluster.publisher.publish(START);
    world.schedule(delayMillis, world::heal);
    world.schedule(delayMillis + 20, cluster.publisher::announceAgain);

    GatewayCluster.Reply reply = cluster.count(question(MOST, START, START + 3, ""));

    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    new PublishedScan(cluster, MOST).check(reply.json(), START, START + 3, 0);
  }

  @Test
  void aGatewayThatWasPausedDoesNotTrustWhatItHeardBefore() {
    GatewayCluster cluster = published(ClockSource.FEED);
    SimMachine<?> gateway = cluster.gateways.get(0);
    gateway.pause();
    cluster.world.runFor(5000);
    cluster.publisher.publish(START);
    gateway.resume();

    GatewayCluster.Reply reply = cluster.count(NEWEST);

    assertThat(reply.json().path("from").asText())
        .as(reply.text())
        .isEqualTo(GatewayCluster.time(START));
  }

  @Test
  void norDoesItBlameStorageWhenItStandsStillAgainAsItAsks() {
    GatewayCluster cluster = published(ClockSource.FEED);
    SimMachine<?> gateway = cluster.gateways.get(0);
    cluster.servers.forEach(server -> cluster.world.delay(gateway.name(), server.name(), 30));
    gateway.pause();
    cluster.world.runFor(5000);
    gateway.resume();
    // The second question comes too late for the first one's round of calls.
    var first =
        cluster.send(0, GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/count", NEWEST));
    cluster.world.runFor(10);
    cluster.world.schedule(20, gateway::pause);
    cluster.world.schedule(520, gateway::resume);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
    assertThat(first.join().status()).isEqualTo(200);
  }

  @Test
  void staleDataIsRefusedUnlessThePartnerAllowsIt() {
    GatewayCluster cluster = published(ClockSource.WALL);
    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);

    cluster.world.runFor(61_000);

    assertUnavailable(cluster.count(NEWEST));
    assertThat(cluster.count(NEWEST).json().get("field").asText()).isEqualTo("max_staleness");
    assertThat(cluster.count("{'place':'Quay Station','to':'+5m','max_staleness':'2m'}").status())
        .isEqualTo(200);
    assertThat(cluster.count(question(MOST, START - 6, START, "")).status()).isEqualTo(200);
  }

  @Test
  void aNewServerIsFollowedButNotBelievedWithoutTheProxiesSignature() {
    GatewayCluster cluster = published(ClockSource.FEED);
    Manifest invented =
        Manifest.of(
            START + 99,
            new ManifestId(START - 1, Digest.NONE),
            Map.of(),
            EpochTotals.V2.ofGap(cluster.world.parameters().initialRules()),
            0);
    Signed forged =
        new Signed(
            invented.encode(), Signed.sign(new byte[1], cluster.world.signingKey()).signature());
    SimMachine<?> liar = cluster.world.client("storage-new", Role.STORAGE);
    AtomicInteger lies = new AtomicInteger();
    liar.context()
        .router()
        .answer(
            ReadProtocol.WATCH,
            seen -> {
              lies.incrementAndGet();
              return new ReadProtocol.News(
                  forged, null, START, 0, invented.id(), Ancestry.INCLUDED);
            });

    cluster.publisher.add(liar.node());
    cluster.world.runFor(4000);

    assertThat(lies).hasPositiveValue();
    assertThat(cluster.count(NEWEST).json().get("from").asText())
        .isEqualTo(GatewayCluster.time(START - 1));
  }

  @Test
  void anExpiredWindowIsAnErrorAndNeverASmallerCount() {
    GatewayCluster cluster = published(ClockSource.FEED);
    String body = question(MOST, START - 6, START, "");
    for (int i = 0; i < 3; i++) {
      assertThat(cluster.count(body).status()).isEqualTo(200);
    }

    cluster.publisher.expiredBefore = START - 5;
    cluster.publisher.publish(START);
    cluster.world.runFor(100);

    assertThat(cluster.count(body).status()).isEqualTo(410);
    assertThat(cluster.get("/v1/info").json().get("oldest").asText())
        .isEqualTo(GatewayCluster.time(START - 5));
    JsonNode kept = cluster.count(question(MOST, START - 5, START, "")).json();
    new PublishedScan(cluster, MOST).check(kept, START - 5, START, 0);
  }

  @Test
  void whileABusyGatewayFetchesAnEpochOnlyQuestionsThatNameItWait() {
    GatewayCluster cluster = published(ClockSource.WALL);
    keepBusy(cluster);
    cluster.world.runFor(2000);
    Placement placement =
        new Placement(cluster.world.catalog(), cluster.world.parameters().epochs());
    List<Node> homes = placement.rank(15, placement.span(START)).subList(0, Placement.COPIES);
    cluster.publisher.beforeManifest =
        () -> homes.forEach(home -> cluster.world.machine(home.name()).pause());
    cluster.publisher.publish(START);
    cluster.world.runFor(50);
    homes.forEach(home -> cluster.world.schedule(200, cluster.world.machine(home.name())::resume));

    JsonNode relative = cluster.count(NEWEST).json();
    JsonNode named = cluster.count(question(MOST, START, START + 1, "")).json();
    cluster.world.runFor(200);

    assertThat(relative.get("from").asText()).isEqualTo(GatewayCluster.time(START - 1));
    assertThat(named.get("closed").booleanValue()).isTrue();
    assertThat(cluster.count(NEWEST).json().get("from").asText())
        .isEqualTo(GatewayCluster.time(START));
  }

  @Test
  void aLongGraceAndShortEpochsLeaveTimeForAFailover() {
    Parameters usual = Parameters.defaults(GatewayCluster.BOUNDS, ClockSource.WALL);
    GatewayCluster cluster =
        new GatewayCluster(
            7,
            new Parameters(
                usual.bounds(),
                usual.k(),
                usual.minCell(),
                usual.maxCell(),
                usual.speeds(),
                1000,
                60_000,
                usual.retentionMillis(),
                usual.clock()));
    long end = cluster.world.nowMillis() / 1000 - 70;
    cluster.publisher.publish(end - 6, end);
    cluster.world.runFor(100);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
    cluster.world.runFor(10_000);
    assertUnavailable(cluster.count(NEWEST));
  }

  @Test
  void oneBadClockMakesNothingStale() {
    GatewayCluster cluster = published(ClockSource.WALL);
    cluster.gateways.get(0).setClockOffset(3_600_000);
    cluster.servers.get(0).setClockOffset(3_600_000);
    cluster.world.runFor(5000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  @Test
  void beforeTheFirstEpochThereIsNothingToCount() {
    assertUnavailable(new GatewayCluster(1, ClockSource.FEED).count(NEWEST));
  }

  @Test
  void predictionsFromAGapAreGaps() {
    GatewayCluster cluster = published(ClockSource.FEED);
    cluster.publisher.publishGap(START);

    GatewayCluster.Reply reply =
        cluster.count(question(MOST, START - 2, START + 5, ",'step':'10s'"));

    new PublishedScan(cluster, MOST).check(reply.json(), START - 2, START + 5, 1);
    assertThat(reply.json().at("/gaps/0/from").asText()).isEqualTo(GatewayCluster.time(START));
  }

  private static GatewayCluster published(ClockSource clock) {
    GatewayCluster cluster = new GatewayCluster(7, clock);
    cluster.publisher.publish(START - 6, START);
    cluster.world.runFor(100);
    return cluster;
  }

  private static int cornerPartition(GatewayCluster cluster) {
    Grid grid = cluster.publisher.grid();
    return Partitions.ofTile(grid, grid.nearestTile(grid.x(10.015), grid.y(45.015)));
  }

  private static void assertUnavailable(GatewayCluster.Reply reply) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(503);
    assertThat(reply.response().headers()).containsKey("Retry-After");
  }
}
