package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.Coverage;
import throng.proxy.sources.Scenario.Reading;

class DeclaredAreaTest extends TwoTowns {
  /** The hole keeps out too few phones to show in any town. */
  @Test
  void aGuessAtWhereASourceLacksPhonesStaysInIt() {
    west = town(Town.WEST, 2 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 70, cluster.feed("east"));
    List<Town> served =
        List.of(east, town(Town.WEST + 1e-5, 70, east.feed), town(10.008, 70, east.feed));
    served.forEach(each -> each.periodMillis = 30_000);
    settle();
    declare("east", east);
    run(12_000);
    Feed feed = east.feed;
    served.forEach(each -> each.feed = null);
    run(3000);
    served.forEach(each -> each.feed = feed);
    run(50_000);
    unseen = epochsSinceFault();

    // In the first epoch there is nothing to guess by, and the square that has them is short.
    List<Long> guessed =
        since(east).stream().filter(each -> !each.whole()).skip(1).map(Reading::epoch).toList();
    assertThat(since(west))
        .filteredOn(each -> guessed.contains(each.epoch()))
        .isNotEmpty()
        .allMatch(each -> each.said().equals(Coverage.COMPLETE));
  }
}
