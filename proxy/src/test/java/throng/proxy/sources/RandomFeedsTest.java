package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/**
 * The west is sound. The east's feed has random habits and troubles. {@code -Dseed=N} replays one
 * run, and {@code -Dseeds=N} tries more.
 */
class RandomFeedsTest extends TwoTowns {
  /** These need no coverage while they are {@link #unsettled} (cover-133), but all else. */
  private static final ImmutableSet<Long> KNOWN = ImmutableSet.of(11L, 46L, 127L, 177L);

  private final List<String> story = new ArrayList<>();

  /** When the proxies have restarted, or a stray source serves everywhere. */
  private final RangeSet<Long> disturbed = TreeRangeSet.create();

  /** When a lag may have made the carry too short, which is remembered for an hour. */
  private final RangeSet<Long> lapsing = TreeRangeSet.create();

  /** When the east has failed again before it was complete, so that its loss may have no place. */
  private final RangeSet<Long> relapsed = TreeRangeSet.create();

  /** From lost tables, or a fault soon after a disturbance, until a carry after its end. */
  private final RangeSet<Long> unsettled = TreeRangeSet.create();

  private Random random;
  private boolean library;

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, Long.getLong("seeds", 200)) : LongStream.of(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Execution(ExecutionMode.CONCURRENT)
  void noShortCountPassesForAWholeOneAndItEndsComplete(long seed) {
    live(seed, true);
    if (KNOWN.contains(seed)) {
      assertTheWestIsComplete();
      disturbed.addAll(unsettled);
    }
    assertAllIsRight();
  }

  @Test
  @ExpectedToFail(
      value = "cover-133: a fault soon after lost tables has no coverage",
      withExceptions = AssertionError.class)
  void aFeedThatIsHeldUpSoonAfterLostTablesHasACoverage() {
    live(46, true);
    assertAllIsRight();
  }

  @Test
  @ExpectedToFail(
      value = "cover-133: a lag soon after old copies has no coverage in its last epoch",
      withExceptions = AssertionError.class)
  void soHasOneThatLagsSoonAfterOldCopies() {
    live(127, true);
    assertAllIsRight();
  }

  /** The seeded runs all declare the east's area for this. */
  @Test
  @ExpectedToFail(
      value = "cover-132: after lost tables, a source with no area makes a sound town false",
      withExceptions = AssertionError.class)
  void theWestIsCompleteEvenIfTheEastDeclaresNoArea() {
    live(11, false);
    assertTheWestIsComplete();
  }

  private void live(long seed, boolean declared) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    use(ProxyCluster.withDefaults(seed, 3, 10_000, ClockSource.WALL));
    library = random.nextBoolean();
    build(eastern(library));
    west.phones = PHONES / 4;
    east.periodMillis = pick(5000, 10_000, 20_000, 30_000);
    east.churn = pick(0, 0, 2, 4);
    if (east.periodMillis <= 10_000 && random.nextInt(2) == 0) {
      long millis = pick(1000, 3000, 7000, 13_000, 15_000);
      east.polled = random.nextBoolean();
      east.periodMillis = east.polled ? millis : east.periodMillis;
      east.batchMillis = east.polled ? Town.STEP_MILLIS : millis;
    }
    tell(
        "library %s, period %d, churn %d, batches %d, polled %s",
        library, east.periodMillis, east.churn, east.batchMillis, east.polled);
    run(between(10, 90));
    settle();
    if (declared) {
      declare("east", east);
    }
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      trouble();
      run(pick(between(10, 60), between(10, 60), between(60, 150)));
    }
    run(80_000);
    description = "seed " + seed + ": " + String.join("; ", story);
  }

  private void assertTheWestIsComplete() {
    assertThat(undisturbed(since(west)))
        .as(description)
        .allMatch(each -> each.said().equals(Coverage.COMPLETE));
  }

  private void assertAllIsRight() {
    assertThat(now(east)).as(description).matches(Reading::whole);
    assertTheWestIsComplete();
    Predicate<Reading> shortByUnknown = each -> each.counted() < 1 - DOUBT && !each.numbered();
    disturbed.addAll(lapsing);
    assertThat(undisturbed(sinceEverywhere())).as(description).noneMatch(shortByUnknown);
    disturbed.addAll(relapsed);
    assertThat(undisturbed(since(east))).as(description).noneMatch(shortByUnknown);
  }

  private Stream<Reading> undisturbed(List<Reading> readings) {
    return readings.stream().filter(each -> !disturbed.contains(each.epoch()));
  }

  private long epoch() {
    return cluster.parameters.epochs().at(cluster.world.nowMillis());
  }

  private void trouble() {
    long from = epoch();
    boolean wasWhole = now(east).whole();
    int kind = random.nextInt(10);
    switch (kind) {
      case 0, 1, 2 ->
          silence(tell("silent", pick(between(2, 15), between(15, 35), between(15, 70))));
      case 3 -> {
        long millis = tell("held up", between(2, 70));
        east.heldUntil = cluster.world.nowMillis() + millis;
        run(millis);
      }
      case 4 -> lag(pick(between(3, 40), between(40, 280)));
      case 5 -> runAgain(pick(0L, between(0, 60)), pick(0L, between(40, 280), 400_000L));
      case 6 -> mirror(pick(between(1, 20), between(40, 280), 400_000L));
      case 7 -> {
        int reports = (int) tell("reports of yesterday", pick(100, 5000));
        cluster.sendCrowd(
            cluster.mute("stale-" + story.size()),
            reports,
            cluster.world.nowMillis() - 24 * HOUR_MILLIS);
      }
      case 8 -> {
        long since = cluster.world.nowMillis() - tell("sent again", 90_000);
        sentFromEast().stream()
            .filter(each -> each.timeMillis() > since)
            .forEach(each -> cluster.send(east.feed, each));
      }
      default -> {
        tell("the proxies restart");
        restart(3, false);
        runAgain(between(0, 40), 0);
      }
    }
    Range<Long> aftermath = Range.closed(from - 1, epoch() + 4);
    if (kind >= 6) {
      disturbed.add(aftermath);
    }
    if (kind == 9 || (!wasWhole && (disturbed.contains(from) || unsettled.contains(from)))) {
      unsettled.add(Range.closed(from, epoch() + 5));
    }
    if (!wasWhole) {
      relapsed.add(aftermath);
    }
  }

  private void lag(long lagMillis) {
    long carry = cluster.parameters.carryMillis();
    if (lagMillis < carry + 5000 && lagMillis + east.periodMillis + east.batchMillis > carry) {
      lapsing.add(Range.atLeast(epoch()));
    }
    east.lagMillis = tell("behind", lagMillis);
    run(between(20, 90));
    east.lagMillis = 0;
  }

  private void runAgain(long pauseMillis, long lagMillis) {
    if (library) {
      close(east);
      run(tell("closed", pauseMillis));
      east.feed = runOf("east");
    }
    if (lagMillis > 0) {
      lag(lagMillis);
    }
  }

  /** An operator who has tried a mirror retires it. */
  private void mirror(long lagMillis) {
    Town mirror = town(Town.EAST, 200, runOf("mirror"));
    mirror.churn = east.churn;
    mirror.lagMillis = tell("a mirror behind", lagMillis);
    run(between(20, 90));
    close(mirror);
    scenario.towns.remove(mirror);
    run(12_000);
    retire("mirror");
  }

  private long tell(String what, long number) {
    tell("%s %d", what, number);
    return number;
  }

  private void tell(String format, Object... values) {
    story.add(cluster.world.nowMillis() / 1000 % 10_000 + " s: " + format.formatted(values));
  }

  private long between(int fromSeconds, int toSeconds) {
    return 1000L * fromSeconds + 500L * random.nextInt(2 * (toSeconds - fromSeconds));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
