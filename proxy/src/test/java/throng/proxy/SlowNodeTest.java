package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol;
import throng.model.Node;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * One node turns slow under steady load, at many moments of an epoch. Every report is still counted
 * in time. {@code -Dseeds=N} tries more moments.
 */
class SlowNodeTest {
  /** Of the 15 s, the rest is for what takes no time here: the work, and the ledger's links. */
  private static final long IN_TIME_MILLIS = 14_000;

  private static final int PHONES = 20_000;

  /** What the feed sends. */
  static final long LOAD_BYTES_PER_SECOND = PHONES * 24 / 10;

  private static final int SITES_APART_MILLIS = 25;
  private static final int SEEDS = Integer.getInteger("seeds", 2);

  enum Victim {
    LEADER,
    FOLLOWER,
    STORAGE
  }

  @ParameterizedTest
  @CsvSource({"abc, LEADER", "abc, FOLLOWER", "abc, STORAGE", "abcab, LEADER", "abcab, FOLLOWER"})
  void noDelayOfOneNodeMakesAReportLate(String racks, Victim victim) {
    sweep(
        racks,
        victim,
        List.of(20, 60, 100, 140, 190, 250, 330, 500),
        millis -> (cluster, name) -> cluster.world.delay(name, millis));
  }

  @ParameterizedTest
  @CsvSource({"abc, LEADER", "abc, FOLLOWER", "abc, STORAGE", "abcab, LEADER", "abcab, FOLLOWER"})
  void noThinLinksOfOneNodeMakeAReportLate(String racks, Victim victim) {
    sweep(
        racks,
        victim,
        List.of(2, 5, 10, 16, 30, 60),
        percent ->
            (cluster, name) -> cluster.world.throttle(name, LOAD_BYTES_PER_SECOND * percent / 100));
  }

  /** Their parcels only just fit, and journals must give way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void norDoThoseOfRestingStandbys(int seed) {
    Fault thin =
        percent ->
            (cluster, name) -> cluster.world.throttle(name, LOAD_BYTES_PER_SECOND * percent / 100);

    assertThat(run((int) ProxyCluster.RESTING + seed, "abc", Victim.LEADER, 60, thin)).isEmpty();
  }

  /** Its links show as thin only once it seals, and then to it all its peers seem slow. */
  @ParameterizedTest
  @ValueSource(ints = {104, 106, 120})
  void norDoesALeaderWhoseLinksAreOnlyJustTooThin(int seed) {
    Fault thin =
        percent ->
            (cluster, name) -> cluster.world.throttle(name, LOAD_BYTES_PER_SECOND * percent / 100);
    assertThat(run(seed, "abcab", Victim.LEADER, 30, thin)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"abc, LEADER", "abc, FOLLOWER", "abcab, LEADER", "abcab, FOLLOWER"})
  void norDoesOneThinLinkBetweenTwoProxies(String racks, Victim victim) {
    sweep(
        racks,
        victim,
        List.of(2, 5, 10, 30),
        percent ->
            (cluster, name) ->
                cluster.world.throttle(
                    name, follower(cluster, name), LOAD_BYTES_PER_SECOND * percent / 100));
  }

  @ParameterizedTest
  @CsvSource({"abc, FOLLOWER", "abcab, LEADER", "abcab, FOLLOWER"})
  void norDoesAPause(String racks, Victim victim) {
    sweep(
        racks,
        victim,
        List.of(300, 1000, 30_000),
        millis ->
            (cluster, name) -> {
              SimMachine<?> machine = cluster.world.machine(name);
              machine.pause();
              cluster.world.schedule(millis, machine::resume);
            });
  }

  @Test
  void aSlowProxyIsWaitedForIfItHasTheOnlyCopies() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, PHONES, world.nowMillis());
    world.runFor(5000);
    String slow = follower(cluster, "");
    world.delay(slow, 190);
    world.runFor(5500);
    world.machine(follower(cluster, slow)).restart();
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt < 20_000);
  }

  /** A row that comes late in the grace has no time for a detour. */
  @Test
  void aFeedSendsLittleThroughAProxyThatWasSlow() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    String slow = follower(cluster, "");
    world.throttle(slow, LOAD_BYTES_PER_SECOND / 6);
    int[] batches = {0};
    world.tap(
        call ->
            batches[0] +=
                call.to().equals(slow) && call.method().equals(FeedProtocol.SUBMIT) ? 1 : 0);
    load(cluster, feed);

    assertThat(batches[0]).as("in five epochs").isBetween(1, 15);
  }

  /** These are too old for the next epoch, so they have no second try. */
  @ParameterizedTest
  @CsvSource({"abc, true", "abc, false", "abcab, true", "abcab, false"})
  void oldReportsThatComeAsTheirEpochClosesAreNotLostToOneProxy(String racks, boolean paused) {
    for (int sentAt = 10_100; sentAt < 10_700; sentAt += 110) {
      ProxyCluster cluster = ProxyCluster.inRacks(sentAt, racks, Long.MAX_VALUE);
      World world = cluster.world;
      Feed feed = cluster.feed("feed");
      world.runFor(10_000 - world.nowMillis() % 10_000 + sentAt);
      String slow = follower(cluster, "");
      if (paused) {
        world.machine(slow).pause();
      } else {
        world.throttle(slow, LOAD_BYTES_PER_SECOND / 10);
      }
      cluster.sendCrowd(feed, 1000, world.nowMillis() - 32_000);
      cluster.finish(feed);

      assertThat(cluster.totals()).as("at %d ms", sentAt).containsOnlyKeys(Verdict.COUNTED);
    }
  }

  @Test
  void aProxyThatStaysSlowIsAProblemUntilItIsMended() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    String slow = follower(cluster, "");
    cluster.world.delay(slow, 190);
    cluster.world.runFor(15_000);
    assertThat(
            cluster.proxies.stream().flatMap(each -> each.service().status().problems().stream()))
        .contains("has slow links to " + slow);

    cluster.world.delay(slow, 0);
    cluster.world.runUntil(cluster::healthy, 11_000);
  }

  /** It is not passed over, but after the leader's loss each step would wait for it. */
  @ParameterizedTest
  @CsvSource({"80, true", "120, false", "140, false"})
  void soIsOneThatIsTooSlowToStandInForAnother(int millis, boolean well) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    String slow = follower(cluster, "");
    cluster.world.delay(slow, millis);
    cluster.world.runFor(10_000);
    assertThat(cluster.healthy()).isEqualTo(well);

    cluster.world.delay(slow, 0);
    cluster.world.runUntil(cluster::healthy, 2000);
  }

  @Test
  void evenWhileTheOthersAreBusyNowAndThen() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    String slow = follower(cluster, "");
    String leader = cluster.ledger.leader();
    String other = follower(cluster, slow);
    world.delay(slow, 140);
    for (int round = 0; round < 10; round++) {
      world.delay(leader, other, 60);
      world.runFor(300);
      world.delay(leader, other, 0);
      world.runFor(2700);
      assertThat(round < 3 || !cluster.healthy()).as("round %d", round).isTrue();
    }
  }

  @Test
  void aFollowerThatIsTooThinToStandInIsAProblem() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    Feed feed = cluster.feed("feed");
    cluster.world.throttle(follower(cluster, ""), LOAD_BYTES_PER_SECOND);
    cluster.world.schedule(
        25_000,
        () -> {
          if (cluster.healthy()) {
            cluster.world.machine(cluster.ledger.leader()).crash();
          }
        });
    load(cluster, feed);

    assertThat(slowest(cluster)).isLessThanOrEqualTo(IN_TIME_MILLIS);
  }

  /** Under 130% of the load, the leader's loss would make reports late. */
  @ParameterizedTest
  @CsvSource({"70, 0, false", "120, 0, false", "250, 0, true", "0, 80, true"})
  void itIsNamedUntilItIsMendedButOneWithRoomIsNot(int percent, int millis, boolean well) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    String thin = follower(cluster, "");
    world.throttle(thin, LOAD_BYTES_PER_SECOND * percent / 100);
    world.delay(thin, millis);
    List<Boolean> looks = new ArrayList<>();
    IntStream.rangeClosed(30, 48)
        .filter(second -> second <= 40 || second >= 44)
        .forEach(second -> world.schedule(1000L * second, () -> looks.add(cluster.healthy())));
    world.schedule(40_500, () -> world.throttle(thin, 0));
    load(cluster, cluster.feed("feed"));

    assertThat(looks.subList(0, 11)).containsOnly(well);
    assertThat(looks.subList(11, 16)).containsOnly(true);
  }

  @Test
  void soIsOneInADistantSite() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    spreadSites(cluster.world);
    cluster.world.throttle(follower(cluster, ""), LOAD_BYTES_PER_SECOND);
    List<Boolean> looks = new ArrayList<>();
    cluster.world.schedule(35_000, () -> looks.add(cluster.healthy()));
    load(cluster, cluster.feed("feed"));

    assertThat(looks).containsExactly(false);
  }

  @Test
  void oneThatTurnsThinAfterItWasMeasuredIsNamedWithinFifteenSeconds() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    spreadSites(world);
    world.schedule(25_000, () -> world.throttle(follower(cluster, ""), LOAD_BYTES_PER_SECOND));
    List<Boolean> looks = new ArrayList<>();
    for (int second = 40; second < 50; second++) {
      world.schedule(1000L * second, () -> looks.add(cluster.healthy()));
    }
    load(cluster, cluster.feed("feed"));

    assertThat(looks).containsOnly(false);
  }

  /** The other proxies' batches then wait for copies, and take all of the feed's usual room. */
  @ParameterizedTest
  @CsvSource({"8, 10000", "2, 20000", "3, 20000", "8, 20000", "10, 20000", "9, 40000"})
  void lastMomentReportsAreNotLostToAThinFollowerUnderLoad(int seed, long bytesPerSecond) {
    assertThat(withLastMomentReports(seed, bytesPerSecond)).containsOnly(Verdict.COUNTED);
  }

  @Test
  void norAreThoseThatComeJustTooEarlyToGoTwoWays() {
    assertThat(withLastMomentReports(1, 20_000)).containsOnly(Verdict.COUNTED);
  }

  /** Each proxy answers late while it first leads. If the first stayed, it would take 13.5 s. */
  @Test
  void aNewLeaderThatIsBusyForAMomentMakesNoReportLate() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abcab", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    world.schedule(
        20_900,
        () -> {
          world.machine(cluster.ledger.leader()).crash();
          slowNewLeaders(cluster, new HashSet<>());
        });
    load(cluster, feed);

    assertThat(slowest(cluster)).isLessThanOrEqualTo(15_000);
  }

  private static void slowNewLeaders(ProxyCluster cluster, Set<String> warm) {
    for (SimMachine<ProxyService> proxy : cluster.proxies) {
      if (proxy.isUp() && proxy.service().status().leader() && warm.add(proxy.name())) {
        cluster.world.delay(proxy.name(), 200);
        cluster.world.schedule(1500, () -> cluster.world.delay(proxy.name(), 0));
      }
    }
    cluster.world.schedule(20, () -> slowNewLeaders(cluster, warm));
  }

  /** A tenth as many phones again send 30 s late, in the first half of each grace. */
  private static Set<Verdict> withLastMomentReports(int seed, long bytesPerSecond) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    world.schedule(
        18_000 + 200L * seed, () -> world.throttle(follower(cluster, ""), bytesPerSecond));
    load(
        cluster,
        feed,
        3,
        () -> {
          long past = world.nowMillis() % 10_000;
          for (int i = 0; i < 40 && past < 500; i++) {
            long time = world.nowMillis() - past - 30_000;
            cluster.send(feed, new Report("o" + past / 10 + "-" + i, time, 45.0005, 10.0005, 0, 0));
          }
        });
    return cluster.totals().keySet();
  }

  private interface Fault {
    BiConsumer<ProxyCluster, String> of(int size);
  }

  private static void sweep(String racks, Victim victim, List<Integer> sizes, Fault fault) {
    List<String> failures =
        IntStream.range(0, sizes.size() * SEEDS)
            .parallel()
            .mapToObj(seed -> run(seed, racks, victim, sizes.get(seed % sizes.size()), fault))
            .flatMap(List::stream)
            .toList();
    assertThat(failures).isEmpty();
  }

  /** Gives what went wrong. */
  private static List<String> run(int seed, String racks, Victim victim, int size, Fault fault) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, racks, Long.MAX_VALUE);
    World world = cluster.world;
    if (racks.length() > 3) {
      spreadSites(world);
    }
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    // Half of the faults strike as an epoch ends or is sealed.
    long onset =
        world.random().nextBoolean()
            ? world.random().nextInt(10_000, 20_000)
            : world.random().nextInt(19_500, 21_500);
    world.schedule(onset, () -> fault.of(size).accept(cluster, name(cluster, victim)));

    load(cluster, feed);

    long slowest = slowest(cluster);
    List<String> failures = new ArrayList<>();
    if (slowest > IN_TIME_MILLIS
        || !List.of(Verdict.COUNTED).containsAll(cluster.totals().keySet())) {
      failures.add(
          "seed %d, %d from %d ms: %s within %d ms"
              .formatted(seed, size, onset, cluster.totals(), slowest));
    }
    return failures;
  }

  private static long slowest(ProxyCluster cluster) {
    return cluster.sent.stream()
        .mapToLong(each -> each.answeredAt - each.sentAt)
        .max()
        .orElseThrow();
  }

  /** Five epochs of steady reports, and their verdicts. */
  static void load(ProxyCluster cluster, Feed feed) {
    load(cluster, feed, 5, () -> {});
  }

  private static void load(ProxyCluster cluster, Feed feed, int epochs, Runnable everyStep) {
    World world = cluster.world;
    for (int report = 0; report < epochs * PHONES; report++) {
      int phone = report % PHONES;
      cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      if (phone % 20 == 19) {
        everyStep.run();
        world.runFor(10_000 * 20 / PHONES);
      }
    }
    cluster.finish(feed);
  }

  static void spreadSites(World world) {
    for (Node one : world.catalog().nodes()) {
      for (Node other : world.catalog().nodes()) {
        if (!one.rack().equals(other.rack())) {
          world.delay(one.name(), other.name(), SITES_APART_MILLIS);
        }
      }
    }
  }

  private static String name(ProxyCluster cluster, Victim victim) {
    return switch (victim) {
      case LEADER -> cluster.ledger.leader();
      case FOLLOWER -> follower(cluster, "");
      case STORAGE -> cluster.storage.get(0).name();
    };
  }

  static String follower(ProxyCluster cluster, String except) {
    return cluster.proxies.stream()
        .map(SimMachine::name)
        .filter(name -> !name.equals(cluster.ledger.leader()) && !name.equals(except))
        .findFirst()
        .orElseThrow();
  }
}
