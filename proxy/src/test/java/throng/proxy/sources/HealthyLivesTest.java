package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.model.Manifest;
import throng.proxy.ProxyCluster;

/**
 * Feeds are only deployed, restarted and rebalanced, while phones come and go, under the default k
 * and holdback. {@code -Dseed=N} replays one life, and {@code -Dseeds=N} tries more. Each prints
 * how many of its whole epochs were not said to be so.
 */
class HealthyLivesTest extends TwoTowns {
  private static final int PARTITIONS = 8;

  private enum Way {
    UNNAMED,
    PART,
    KEYED,
    KEYLESS
  }

  /** One town and its feed, which loses this share of its phones a second. */
  private record Life(Town town, FeedSource source, Way way, int phones, double night) {}

  private final List<Life> lives = new ArrayList<>();
  private Random random;
  private long steps;

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    // In life 61, a run closes before any of the phones that it took is due again.
    return seed == null
        ? LongStream.concat(LongStream.range(0, Long.getLong("seeds", 8)), LongStream.of(61))
            .distinct()
        : LongStream.of(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyWholeCountIsComplete(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    long carry = any(30_000L, 30_000L, 120_000L, 600_000L);
    use(ProxyCluster.lifeSize(seed, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE, carry));
    description = "seed %d, carry %d:".formatted(seed, carry);
    for (int towns = 1 + random.nextInt(2); lives.size() < towns; ) {
      begin(carry);
    }
    live(carry + 60_000);
    before = released().size();
    for (int event = 0; event < 5; event++) {
      happen(lives.get(random.nextInt(lives.size())));
      live(5000 + random.nextInt(120_000));
    }
    live(carry + 30_000);

    List<Manifest> whole =
        afterFault().stream().filter(each -> scenario.everywhere(each).counted() > 0.997).toList();
    List<Coverage> needless =
        whole.stream()
            .flatMap(each -> said(each).filter(said -> !said.equals(Coverage.COMPLETE)).limit(1))
            .toList();
    long incomplete = needless.stream().filter(Coverage::isIncomplete).count();
    System.out.printf(
        "healthy life: %d whole epochs, %d false, %d null; %s%n",
        whole.size(), incomplete, needless.size() - incomplete, description);
    assertThat(whole).hasSizeGreaterThan(10);
    assertThat(needless).as(description).isEmpty();
  }

  private Stream<Coverage> said(Manifest epoch) {
    return Stream.concat(
        Stream.of(epoch.totals().overall()),
        lives.stream().map(life -> scenario.inTile(epoch, life.town.longitude).said()));
  }

  private void begin(long carry) {
    Way way = any(Way.UNNAMED, Way.UNNAMED, Way.PART, Way.KEYED, Way.KEYLESS);
    FeedSource source = FeedSource.named(way == Way.UNNAMED ? any("a", "b") : "of-" + lives.size());
    int phones = 4000 + random.nextInt(5000);
    Town town = town(Town.WEST + 0.06 * lives.size(), phones, null);
    town.periodMillis = carry > 120_000 ? 60_000 : carry > 30_000 ? 20_000 : 10_000;
    double aMinute = carry > 120_000 ? any(0.0, 0.001, 0.003) : any(0.0, 0.002, 0.01, 0.019);
    boolean night = random.nextBoolean();
    town.churn = night ? 0 : (int) (phones * aMinute / 6);
    Life life = new Life(town, source, way, phones, night ? aMinute / 60 : 0);
    town.feed = feed(life);
    lives.add(life);
    description +=
        " %s, %d phones, %s %s a minute;"
            .formatted(way, phones, night ? "night" : "churn", aMinute);
  }

  private Feed feed(Life life) {
    if (life.way == Way.UNNAMED || life.way == Way.PART) {
      return runOf(life.way == Way.PART ? life.source.part(0, 1) : life.source);
    }
    int partitions = life.way == Way.KEYLESS ? PARTITIONS : 1;
    Feed member = memberOf(life.source, "log", partitions);
    ContiguousSet.closedOpen(0, partitions)
        .forEach(part -> member.parts().describe(part, false, life.way == Way.KEYLESS));
    return member;
  }

  private void happen(Life life) {
    Town town = life.town;
    boolean logged = life.way == Way.KEYED || life.way == Way.KEYLESS;
    String event = logged ? "rebalance" : any("deploy", "overlap", "restart", "crash");
    long millis = Town.STEP_MILLIS * random.nextInt(17);
    description +=
        " %d %s at %.2f for %d;"
            .formatted(
                lives.indexOf(life), event, cluster.world.nowMillis() % 10_000_000 / 1e4, millis);
    Feed old = town.feed;
    switch (event) {
      case "rebalance" -> {
        town.heldUntil = cluster.world.nowMillis() + millis + 2 * Town.STEP_MILLIS;
        assertThat(old.finish()).isNotNull();
        town.feed = feed(life);
      }
      case "deploy", "overlap" -> {
        town.feed = feed(life);
        live(event.equals("overlap") ? 5 * millis : 0);
        assertThat(old.finish()).isNotNull();
      }
      default -> {
        stop(town, event.equals("restart"));
        live(millis);
        town.feed = feed(life);
      }
    }
  }

  private void live(long millis) {
    for (long left = millis; left > 0; left -= Town.STEP_MILLIS) {
      steps++;
      for (Life life : lives) {
        life.town.phones =
            (int) (life.phones * Math.exp(-life.night * steps * Town.STEP_MILLIS / 1000));
        if (life.way == Way.KEYLESS) {
          life.town.feed.parts().turnTo(random.nextInt(PARTITIONS));
        }
      }
      run(Town.STEP_MILLIS);
    }
  }

  @SafeVarargs
  private <T> T any(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
