package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/**
 * Lives of feeds that showed a loss which spared a town, or a feed that died as its phones came
 * back.
 */
class KnownLivesTest extends TwoTowns {
  private static final FeedSource CITY = FeedSource.named("city");

  private enum Naming {
    NONE,
    PARTS,
    GROWING_PARTS,
    LOGS
  }

  private final List<Town> towns = new ArrayList<>();
  private Random random;
  private Naming naming;
  private int feeds;

  @ParameterizedTest
  @ValueSource(longs = {109, 142, 199, 323, 341, 355})
  @Execution(ExecutionMode.CONCURRENT)
  void itIsCompleteWhenAllItsFeedsRunAndOnlyThen(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    use(ProxyCluster.within(seed, new Bounds(10, 45, 10.1, 45.01)));
    naming = random.nextBoolean() ? Naming.NONE : Naming.values()[1 + random.nextInt(3)];
    feeds = 1 + random.nextInt(3);
    description = "seed %d, %s:".formatted(seed, naming);
    for (int index = 0; index < feeds; index++) {
      Town town = town(Town.WEST + 0.04 * index, 400 + random.nextInt(800), feed(index));
      town.periodMillis = List.of(5000, 10_000, 20_000).get(random.nextInt(3));
      town.churn = random.nextInt(3);
      towns.add(town);
      description += " %d phones every %d ms;".formatted(town.phones, town.periodMillis);
      runUpTo(50);
    }
    run(20_000);
    settle();
    for (int event = 0; event < 6; event++) {
      happen(random.nextInt(feeds));
      runUpTo(70);
    }
    for (int index = 0; index < feeds; index++) {
      if (towns.get(index).feed == null) {
        happen(index);
      }
    }
    run(80_000);

    assertThat(scenario.everywhere(newest()).said()).as(description).isEqualTo(Coverage.COMPLETE);
  }

  private void happen(int index) {
    Town town = towns.get(index);
    Feed old = town.feed;
    String event =
        old == null
            ? "returns"
            : List.of("dies", "closes", "pauses", "restarts", "is deployed").get(random.nextInt(5));
    description +=
        " %d %s at %.2f;".formatted(index, event, cluster.world.nowMillis() % 10_000_000 / 1e4);
    switch (event) {
      case "returns" -> town.feed = feed(index);
      case "dies" -> kill(town);
      case "closes" -> close(town);
      case "pauses" -> {
        town.feed = null;
        runUpTo(40);
        town.feed = old;
      }
      case "restarts" -> {
        kill(town);
        town.feed = feed(index);
      }
      default -> deploy(town, feed(index));
    }
  }

  private void deploy(Town town, Feed next) {
    Town copy = town(town.longitude, town.phones, next);
    copy.periodMillis = town.periodMillis;
    copy.churn = town.churn;
    runUpTo(50);
    scenario.towns.remove(copy);
    close(town);
    town.feed = next;
  }

  private Feed feed(int index) {
    return switch (naming) {
      case NONE -> runOf(CITY);
      case PARTS -> runOf(CITY.part(index, feeds));
      case GROWING_PARTS -> runOf(CITY.part(index, index + 1));
      case LOGS -> memberOf(CITY, "log " + index, 1);
    };
  }

  private void runUpTo(int seconds) {
    run(Town.STEP_MILLIS * (6 + random.nextInt(2 * seconds - 6)));
  }
}
