package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.testkit.Machine;

class FeedSilenceTest {
  private static final String SILENCE = "no report has arrived";

  @Test
  void stoppedFeedsShowAfterTwoEmptyEpochsThroughRestartsUntilOneIsBack() {
    Town town = new Town(1, 3, 10_000, ClockSource.WALL);
    feedOnce(town, "a");
    town.world.runFor(12_000);
    assertThat(problems(town)).isEmpty();

    town.world.runFor(10_000);
    assertThat(problems(town)).containsExactly(SILENCE + " for 20 s or more; check the feeds");

    town.proxies.forEach(Machine::crash);
    town.proxies.forEach(Machine::restart);
    town.awaitReady();
    town.world.runFor(3000);
    assertThat(problems(town)).singleElement().asString().startsWith(SILENCE);

    feedOnce(town, "b");
    assertThat(problems(town)).isEmpty();
  }

  @Test
  void aNewClusterIsGivenTimeToGetItsFeeds() {
    Town town = new Town(1, 3, 1000, ClockSource.WALL);
    town.world.runFor(Decided.RECENT * 1000 - 10_000);
    assertThat(problems(town)).isEmpty();

    town.world.runFor(20_000);
    assertThat(problems(town)).singleElement().asString().startsWith(SILENCE);
  }

  @Test
  void theFeedClockWaitsForItsFeeds() {
    Town town = new Town(1, 3, 10_000, ClockSource.FEED);
    feedOnce(town, "a");
    town.world.runFor(120_000);

    assertThat(problems(town)).isEmpty();
  }

  private static void feedOnce(Town town, String name) {
    Feed feed = town.feed(name);
    town.world.runFor(2000);
    town.sendCrowd(feed, 10, town.world.nowMillis());
    if (town.parameters.clock() == ClockSource.FEED) {
      feed.advanceTo(town.parameters.epochs().at(town.world.nowMillis()) + 1);
    }
    town.finish(feed);
  }

  private static List<String> problems(Town town) {
    return town.proxies.stream()
        .flatMap(proxy -> proxy.service().status().problems().stream())
        .toList();
  }
}
