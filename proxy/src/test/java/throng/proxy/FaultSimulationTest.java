package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.model.Manifest;
import throng.model.SourceRule;
import throng.model.flows.FlowBlock;
import throng.proxy.wire.JournalProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * Drives the real feeds and proxies through seeded faults. Replay one seed with {@code -Dseed=N},
 * or run more with {@code -Dseeds=N}. A twentieth as many again have {@linkplain
 * ProxyCluster#RESTING resting} standbys.
 */
class FaultSimulationTest {
  private static final int PHONES = 60;

  /** Each step of an epoch, by the call that starts it. */
  private static final List<String> STEPS =
      List.of(
          "submit-timed",
          "hold",
          "freeze",
          "tally",
          "cloak",
          "fetch-tallies",
          "publish-blocks",
          "publish-manifest",
          "ask");

  private static final List<String> RESTING_STEPS =
      ImmutableList.<String>builder().addAll(STEPS).add("rest", "fetch-journal").build();

  private static final long[] CLOCK_ERRORS = {5000, 3_600_000, 40 * 86_400_000L};

  @Test
  void oneProxyAndOneStorageServerFailingCostsNoReportAndLittleTime() {
    forSeeds(
        1000,
        seed -> {
          ProxyCluster cluster = cluster(seed, 10_000);
          World world = cluster.world;
          Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
          letStandbysRest(cluster, feeds);
          world.schedule(world.random().nextInt(10_000), () -> failOneAtAStep(cluster));
          load(cluster, feeds, 30_000);
          cluster.finish(feeds);

          checkUnharmed(cluster, 15_000);
        });
  }

  @Test
  void aSiteOfThreeFailingCostsNoReportAndLittleTime() {
    forSeeds(
        500,
        seed -> {
          ProxyCluster cluster =
              ProxyCluster.inRacks(seed, seed % 2 == 0 ? "aabbc" : "abcab", Long.MAX_VALUE);
          World world = cluster.world;
          Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
          letStandbysRest(cluster, feeds);
          world.schedule(
              10_000 + world.random().nextInt(10_000),
              () -> atAStep(cluster, () -> failSite(cluster)));
          load(cluster, feeds, 50_000);
          cluster.finish(feeds);

          checkUnharmed(cluster, 14_000);
        });
  }

  /** The same faults, once the sources are complete. Phones switch off, so any hole would show. */
  @Test
  void neitherFaultMakesAnEpochIncomplete() {
    forSeeds(
        1500,
        seed -> {
          boolean sites = seed % 3 == 0;
          ProxyCluster cluster =
              sites
                  ? ProxyCluster.inRacks(seed, seed % 2 == 0 ? "aabbc" : "abcab", Long.MAX_VALUE)
                  : ProxyCluster.withDefaults(
                      seed, seed % 2 == 0 ? 3 : 5, 10_000, ClockSource.WALL);
          World world = cluster.world;
          Feed feed = cluster.feed("a");
          Runnable fault =
              sites
                  ? () -> atAStep(cluster, () -> failSite(cluster))
                  : () -> failOneAtAStep(cluster);
          world.schedule(45_000 + world.random().nextInt(10_000), fault);
          for (int step = 0; step < 200; step++) {
            int first = step / 20 * 12;
            for (int phone = first; phone < first + 400; phone++) {
              if (phone % 20 == step % 20) {
                cluster.send(
                    feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
              }
            }
            world.runFor(500);
          }

          assertThat(cluster.archive.manifests().stream().filter(each -> !each.gap()).skip(4))
              .hasSizeGreaterThan(4)
              .allMatch(each -> each.totals().overall().equals(Coverage.COMPLETE));
        });
  }

  private static void checkUnharmed(ProxyCluster cluster, long withinMillis) {
    StorageAudit.check(cluster);
    assertThat(cluster.totals().keySet())
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= withinMillis, "P2");
    assertThat(cluster.ledger.failedRules(Long.MAX_VALUE))
        .doesNotContain(SourceRule.LOST, SourceRule.TABLE_LOST, SourceRule.SHED);
    long ended = cluster.parameters.epochs().at(Iterables.getLast(cluster.sent).sentAt);
    // These sources are new, and their phones report at random. Nothing else may be to blame.
    assertThat(cluster.ledger.failedRules(ended))
        .isSubsetOf(SourceRule.SETTLING, SourceRule.NOT_STANDING, SourceRule.CARRY_TOO_SHORT);
  }

  @Test
  void anyFaultsLeaveEveryVerdictTrueAndHealingBringsProgress() {
    forSeeds(
        1500,
        seed -> {
          ProxyCluster cluster = cluster(seed, 2000);
          Feed[] feeds = {cluster.feed("a"), cluster.feed("b")};
          letStandbysRest(cluster, feeds);
          for (int faults = 1 + cluster.world.random().nextInt(12); faults > 0; faults--) {
            cluster.world.schedule(
                cluster.world.random().nextInt(15_000), () -> failAnyhow(cluster));
          }
          load(cluster, feeds, 16_000);
          heal(cluster);
          int healed = cluster.sent.size();
          load(cluster, feeds, 3000);
          cluster.finish(feeds);

          StorageAudit.checkBeyondBudget(cluster);
          assertThat(
                  cluster.sent.subList(healed, cluster.sent.size()).stream()
                      .map(each -> each.verdict))
              .contains(Verdict.COUNTED)
              .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE);
        });
  }

  @Test
  void aReplayReleasesTheSameCellsAndPlacesThroughAFailover() {
    List<?> unharmed = replay(-1, false);
    forSeeds(300, seed -> assertThat(replay(seed, true)).isEqualTo(unharmed));
  }

  /** One fault at any time, and later one as a period is being closed. */
  @Test
  void aReplayReleasesTheSameFlowsThroughFailovers() {
    List<FlowBlock> unharmed = FlowStory.released(FlowStory.run(-1, 3, Map.of()));
    assertThat(unharmed).anyMatch(block -> block.period().daily() && !block.rows().isEmpty());

    forSeeds(
        12,
        seed -> {
          Random random = new Random(seed);
          String step = List.of("flow-cloak", "flow-legs", "publish-blocks").get((int) (seed % 3));
          Map<Integer, Consumer<ProxyCluster>> faults =
              Map.of(
                  FlowStory.MINUTES.get(2 + random.nextInt(4)),
                  FaultSimulationTest::failOneAtAStep,
                  FlowStory.MINUTES.get(8),
                  FaultSimulationTest::heal,
                  FlowStory.CLOSING_MINUTE + (random.nextBoolean() ? 0 : 60),
                  cluster -> atStep(cluster, step, () -> failOneOfEach(cluster)));

          assertThat(FlowStory.released(FlowStory.run(seed, seed % 2 == 0 ? 3 : 5, faults)))
              .isEqualTo(unharmed);
        });
  }

  /** Replays the same reports each time, and gives the digests of each epoch's blocks. */
  private static List<?> replay(long seed, boolean fail) {
    ProxyCluster cluster =
        ProxyCluster.withDefaults(seed, seed % 2 == 0 ? 3 : 5, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    if (fail) {
      cluster.world.schedule(cluster.world.random().nextInt(6000), () -> failOneAtAStep(cluster));
    }
    Random random = new Random(1);
    long first = cluster.parameters.epochs().at(World.START_MILLIS);
    for (long epoch = first; epoch < first + 75; epoch++) {
      feed.advanceTo(epoch);
      cluster.world.runUntil(feed::hasRoom, 60_000);
      for (int i = 0; i < 30; i++) {
        double lat = 45 + random.nextDouble(0.0025);
        double lon = 10 + random.nextDouble(0.005);
        cluster.send(
            feed, new Report("p" + random.nextInt(400), epoch * 10_000 + i, lat, lon, 1, 90));
      }
    }
    cluster.finish(feed);

    StorageAudit.check(cluster);
    assertThat(cluster.totals().keySet())
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE);
    List<Manifest> manifests = cluster.archive.manifests();
    assertThat(manifests).hasSize(75);
    assertThat(cluster.archive.places(first + 59).entries())
        .anyMatch(square -> square.visits() > 0);
    return manifests.stream().map(Manifest::blocks).toList();
  }

  /** Three proxies or five, with carry and holdback or without. */
  private static ProxyCluster cluster(long seed, long epochMillis) {
    int proxies = seed % 2 == 0 ? 3 : 5;
    return seed % 4 < 2
        ? ProxyCluster.withDefaults(seed, proxies, epochMillis, ClockSource.WALL)
        : new ProxyCluster(seed, proxies, epochMillis, ClockSource.WALL);
  }

  private static void forSeeds(int seeds, LongConsumer run) {
    Long only = Long.getLong("seed");
    long count = Long.getLong("seeds", seeds);
    LongStream resting = LongStream.range(0, count / 20).map(seed -> ProxyCluster.RESTING + seed);
    (only == null ? LongStream.concat(LongStream.range(0, count), resting) : LongStream.of(only))
        .parallel()
        .forEach(
            seed -> {
              try {
                run.accept(seed);
              } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("replay with -Dseed=" + seed, e);
              }
            });
  }

  private static void letStandbysRest(ProxyCluster cluster, Feed[] feeds) {
    if (cluster.rests) {
      int[] fetches = {0};
      cluster.world.tap(
          call -> fetches[0] += call.request(JournalProtocol.FETCH).isPresent() ? 1 : 0);
      load(cluster, feeds, 5 * cluster.parameters.epochMillis());
      assertThat(fetches[0]).isPositive();
    }
  }

  /** Each phone reports about once an epoch, at random, so some report twice, through two feeds. */
  private static void load(ProxyCluster cluster, Feed[] feeds, long millis) {
    World world = cluster.world;
    long gap = 2 * cluster.parameters.epochMillis() / PHONES;
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; ) {
      Feed feed = feeds[world.random().nextInt(feeds.length)];
      cluster.sendFromAnywhere(feed, world.random().nextInt(PHONES), world.nowMillis());
      world.runFor(world.random().nextLong(gap));
    }
  }

  /** Fails one proxy and one storage server, just as some step of an epoch is next taken. */
  private static void failOneAtAStep(ProxyCluster cluster) {
    atAStep(cluster, () -> failOneOfEach(cluster));
  }

  private static void failOneOfEach(ProxyCluster cluster) {
    World world = cluster.world;
    RandomGenerator random = world.random();
    SimMachine<?> proxy =
        random.nextBoolean()
            ? world.machine(cluster.ledger.leader())
            : pick(cluster, cluster.proxies);
    world.schedule(random.nextInt(3), () -> failOne(cluster, proxy));
    stop(cluster, pick(cluster, cluster.storage));
  }

  private static void atAStep(ProxyCluster cluster, Runnable fault) {
    List<String> steps = cluster.rests ? RESTING_STEPS : STEPS;
    atStep(cluster, steps.get(cluster.world.random().nextInt(steps.size())), fault);
  }

  private static void atStep(ProxyCluster cluster, String step, Runnable fault) {
    World world = cluster.world;
    boolean[] done = {false};
    world.tap(
        delivery -> {
          if (!done[0] && delivery.method().name().equals(step)) {
            done[0] = true;
            fault.run();
          }
        });
  }

  /** Kills, pauses or cuts off every server of one rack. A feed can still reach one cut off. */
  private static void failSite(ProxyCluster cluster) {
    World world = cluster.world;
    String rack = pick(cluster, cluster.proxies).node().rack();
    List<SimMachine<?>> site =
        world.machines().stream().filter(each -> each.node().rack().equals(rack)).toList();
    List<String> names = site.stream().map(SimMachine::name).toList();
    Runnable fault =
        switch (world.random().nextInt(3)) {
          case 0 -> () -> site.forEach(SimMachine::crash);
          case 1 -> () -> site.forEach(SimMachine::pause);
          default ->
              () -> {
                world.isolate(names);
                names.forEach(name -> world.heal("a", name));
                names.forEach(name -> world.heal(name, "a"));
                cluster.ledger.cutOff().addAll(names);
              };
        };
    world.schedule(world.random().nextInt(3), fault);
  }

  private static void failOne(ProxyCluster cluster, SimMachine<?> proxy) {
    World world = cluster.world;
    switch (world.random().nextInt(6)) {
      case 0 -> {
        world.isolate(List.of(proxy.name()));
        cluster.ledger.cutOff().add(proxy.name());
      }
      case 1 -> cluster.storage.forEach(server -> world.cut(proxy.name(), server.name()));
      case 2 -> skewClock(cluster, proxy);
      default -> stop(cluster, proxy);
    }
  }

  /** Kills or pauses a machine, and brings it back within 20 s. */
  private static void stop(ProxyCluster cluster, SimMachine<?> machine) {
    RandomGenerator random = cluster.world.random();
    if (machine.isUp() && random.nextBoolean()) {
      machine.pause();
    } else {
      machine.crash();
    }
    cluster.world.schedule(random.nextInt(100 + random.nextInt(20_000)), () -> revive(machine));
  }

  private static void failAnyhow(ProxyCluster cluster) {
    World world = cluster.world;
    SimMachine<?> proxy = pick(cluster, cluster.proxies);
    switch (world.random().nextInt(9)) {
      case 0 ->
          world.cut(pick(cluster, world.machines()).name(), pick(cluster, world.machines()).name());
      case 1 -> cluster.ledger.cutOff().add(proxy.name());
      case 2 -> stop(cluster, pick(cluster, cluster.storage));
      case 3 -> cluster.proxies.forEach(each -> stop(cluster, each));
      case 4 -> world.heal();
      case 5 -> skewClock(cluster, cluster.proxies.get(0));
      case 6 -> world.isolate(List.of(proxy.name(), pick(cluster, world.machines()).name()));
      default -> stop(cluster, proxy);
    }
  }

  private static void skewClock(ProxyCluster cluster, SimMachine<?> proxy) {
    RandomGenerator random = cluster.world.random();
    long error = CLOCK_ERRORS[random.nextInt(CLOCK_ERRORS.length)];
    proxy.setClockOffset(random.nextBoolean() ? error : -error);
  }

  private static void heal(ProxyCluster cluster) {
    cluster.world.heal();
    cluster.ledger.cutOff().clear();
    cluster.world.machines().forEach(FaultSimulationTest::revive);
    cluster.awaitReady();
    cluster.world.runFor(6000);
  }

  private static void revive(SimMachine<?> machine) {
    if (machine.isUp()) {
      machine.resume();
    } else {
      machine.start();
    }
  }

  private static SimMachine<?> pick(ProxyCluster cluster, List<? extends SimMachine<?>> machines) {
    return machines.get(cluster.world.random().nextInt(machines.size()));
  }
}
