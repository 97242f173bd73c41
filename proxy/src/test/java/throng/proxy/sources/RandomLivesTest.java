package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.proxy.ProxyCluster;
import throng.proxy.intake.JsonIntake;
import throng.proxy.sources.CompleteOracle.Demand;
import throng.proxy.sources.FeedLife.Flow;
import throng.proxy.sources.TownRecord.Habits;

/**
 * The feeds of one or two sources start, overlap, pause, die and return at random, by every way in.
 * {@link CompleteOracle} judges every epoch. {@code -Dseed=N} replays one run, and {@code
 * -Dseeds=N} tries more.
 */
class RandomLivesTest {
  /** The seeds that have tests of their own. */
  private static final List<Long> MARKED = List.of(4L, 37L);

  /** The one demand that each of these lives is known to break. It is held to all the others. */
  private static final Map<Long, Demand> KNOWN =
      Map.of(18L, Demand.THE_RIGHT_NUMBER, 29L, Demand.THE_RIGHT_NUMBER);

  private enum Way {
    UNNAMED,
    PARTS,
    GROWING_PARTS,
    LOGS,
    PARTITIONS,
    JSON,
    JSON_PARTS
  }

  private enum Event {
    DIES,
    CLOSES,
    SKIPS,
    STALLS,
    CRASHES_AND_RESTARTS,
    RESTARTS,
    OVERLAPS
  }

  private final List<FeedLife> lives = new ArrayList<>();
  private final Map<String, Way> ways = new HashMap<>();
  private final StringBuilder story = new StringBuilder();
  private Random random;
  private ProxyCluster cluster;
  private List<JsonIntake> intakes;
  private int machines;
  private long nextStepMillis;

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null
        ? LongStream.range(0, Long.getLong("seeds", 42)).filter(each -> !MARKED.contains(each))
        : LongStream.of(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Execution(ExecutionMode.CONCURRENT)
  void itIsCompleteWhenAllItsFeedsRunAndOnlyThen(long seed) {
    assertThat(brokenIn(seed))
        .as("seed %d:%s", seed, story)
        .filteredOn(each -> !KNOWN.containsKey(seed) || !each.startsWith(KNOWN.get(seed) + " "))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "cover-67: after an outage, a whole town reads false, with too low a coverage",
      withExceptions = AssertionError.class)
  void evenIfItsPhonesTurnOverFasterThanItsSources() {
    assertThat(brokenIn(18)).isEmpty();
    assertThat(new RandomLivesTest().brokenIn(29)).isEmpty();
  }

  private List<String> brokenIn(long seed) {
    begin(seed);
    addSource("city", 1 + random.nextInt(3));
    if (random.nextInt(3) == 0) {
      addSource("land", 1);
    }
    run(30);
    for (FeedLife life : lives) {
      if (life.part == 0 || !mayStartLate(life) || random.nextInt(4) > 0) {
        if (life.part > 0 && !mayStartLate(life)) {
          siblings(life).get(0).town.faults.add(Range.atMost(cluster.world.nowMillis()));
        }
        happen(life);
        runUpTo(50);
      }
    }
    run(80);
    for (int event = 0; event < 6; event++) {
      happen(any(lives));
      runUpTo(random.nextInt(4) == 0 ? 130 : 70);
    }
    lives.stream().filter(life -> life.running.isEmpty()).forEach(this::happen);
    run(90);

    CompleteOracle oracle =
        new CompleteOracle(new Scenario(cluster), lives.stream().map(life -> life.town).toList());
    assertThat(oracle.demanded).contains(Demand.TRUE, Demand.THE_RIGHT_NUMBER);
    return oracle.broken;
  }

  @Test
  void evenAsAFeedStartsOrReturns() {
    itIsCompleteWhenAllItsFeedsRunAndOnlyThen(4);
  }

  @Test
  void evenIfAFeedIsKilledWithABatchInHand() {
    itIsCompleteWhenAllItsFeedsRunAndOnlyThen(37);
  }

  private void begin(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    cluster = ProxyCluster.within(seed, new Bounds(10, 45, 10.14, 45.01));
    intakes =
        cluster.proxies.stream()
            .map(proxy -> proxy.service().jsonIntake(proxy.context(), new byte[16]))
            .toList();
    nextStepMillis = (cluster.world.nowMillis() / Town.STEP_MILLIS + 1) * Town.STEP_MILLIS;
  }

  private void addSource(String source, int mostFeeds) {
    Way way = random.nextInt(3) == 0 ? Way.UNNAMED : any(List.of(Way.values()));
    ways.put(source, way);
    // Requests that name no part are one part, so nobody could see one of two such clients stop.
    for (int part = 0; part < (way == Way.JSON ? 1 : mostFeeds); part++) {
      Habits habits =
          new Habits(
              400 + random.nextInt(800), any(List.of(5000, 10_000, 20_000)), random.nextInt(3));
      story.append(" %d is of %s, by %s, with %s;".formatted(lives.size(), source, way, habits));
      TownRecord town =
          new TownRecord(cluster.parameters, Town.WEST + 0.04 * lives.size(), source, habits);
      lives.add(new FeedLife(cluster.world, town, part, way == Way.LOGS || way == Way.PARTITIONS));
    }
  }

  /** Otherwise the other feeds name it, so that it is missed from the start. */
  private boolean mayStartLate(FeedLife life) {
    return List.of(Way.UNNAMED, Way.LOGS).contains(way(life))
        || (way(life) == Way.GROWING_PARTS && life.part == siblings(life).size() - 1);
  }

  private void happen(FeedLife life) {
    if (life.running.isEmpty()) {
      tell(life, "STARTS");
      life.start(process(life));
      return;
    }
    Event event = any(List.of(Event.values()));
    tell(life, event.name());
    switch (event) {
      case DIES, CLOSES -> stop(life, event == Event.DIES);
      case SKIPS, STALLS -> {
        life.setFlow(event == Event.SKIPS ? Flow.LOST : Flow.HELD);
        runUpTo(40);
        tell(life, "RESUMES");
        life.setFlow(Flow.STEADY);
      }
      case CRASHES_AND_RESTARTS, RESTARTS ->
          stop(life, event != Event.RESTARTS).forEach(each -> each.start(process(each)));
      case OVERLAPS -> overlap(life);
    }
  }

  /** Two members never hold one partition, so theirs is a rebalance, which both outlive. */
  private void overlap(FeedLife life) {
    if (life.running.get(0) instanceof WayIn.Member) {
      life.drop(false);
      life.start(process(life));
    } else {
      life.start(process(life));
      runUpTo(50);
      tell(life, "ENDS_OVERLAP");
      stop(life, false);
    }
  }

  /** Stops a town's oldest process, and gives all the towns that it carried. */
  private List<FeedLife> stop(FeedLife life, boolean killed) {
    WayIn process = life.running.get(0);
    List<FeedLife> carried =
        siblings(life).stream().filter(each -> each.running.contains(process)).toList();
    carried.forEach(each -> each.drop(killed));
    process.stop(killed);
    return carried;
  }

  private WayIn process(FeedLife life) {
    FeedSource source = FeedSource.named(life.town.source);
    int feeds = siblings(life).size();
    String machine = "run-" + ++machines;
    return switch (way(life)) {
      case UNNAMED -> new WayIn.Library(cluster, machine, source);
      case PARTS -> new WayIn.Library(cluster, machine, source.part(life.part, feeds));
      case GROWING_PARTS ->
          new WayIn.Library(cluster, machine, source.part(life.part, life.part + 1));
      case LOGS -> new WayIn.Member(cluster, machine, source, "log " + life.part, 1);
      case PARTITIONS ->
          any(siblings(life)).running.stream()
              .findFirst()
              .orElseGet(() -> new WayIn.Member(cluster, machine, source, "topic", feeds));
      case JSON -> new WayIn.JsonClient(cluster, intakes, source);
      case JSON_PARTS -> new WayIn.JsonClient(cluster, intakes, source.part(life.part, feeds));
    };
  }

  private Way way(FeedLife life) {
    return ways.get(life.town.source);
  }

  private List<FeedLife> siblings(FeedLife life) {
    return lives.stream().filter(each -> each.town.sharesSource(life.town)).toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void tell(FeedLife life, String event) {
    double epoch = cluster.world.nowMillis() % 10_000_000 / 1e4;
    story.append(" %d %s at %.2f;".formatted(lives.indexOf(life), event, epoch));
  }

  private void runUpTo(int seconds) {
    run(3 + random.nextInt(2 * seconds - 6) / 2.0);
  }

  private void run(double seconds) {
    long end = nextStepMillis + Math.round(1000 * seconds);
    for (; nextStepMillis < end; nextStepMillis += Town.STEP_MILLIS) {
      cluster.world.runFor(Math.max(0, nextStepMillis - cluster.world.nowMillis()));
      lives.forEach(life -> life.step(nextStepMillis));
    }
    cluster.world.runFor(random.nextInt(200));
  }
}
