package throng.checker.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Parameters;

class PopulationTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
  private static final long NOON = Instant.parse("2027-01-10T12:00:00Z").toEpochMilli();
  private static final int TICKS = 12;

  @Test
  void aSeedGivesTheSameLoadAndAreasAtAnyHour() {
    assertThat(load(1, NOON + 9_876_543, 3)).hasSizeGreaterThan(10_000).isEqualTo(load(1, NOON, 1));
    assertThat(load(2, NOON, 1)).isNotEqualTo(load(1, NOON, 1));
  }

  /** With its times counted from its start, which comes so many ticks after it was made. */
  private static List<String> load(long seed, long now, int ticksToStart) {
    Population population = new Population(PARAMETERS, Scenario.RUSH, seed, 1000, 0, now);
    List<String> load =
        new ArrayList<>(
            new Questions(seed, PARAMETERS, List.of(), population, now).areas().keySet());
    long first = PARAMETERS.epochs().at(now) + ticksToStart;
    long start = PARAMETERS.epochs().startMillis(first);
    population.start(first);
    List<Map.Entry<FeedSpec, Traffic>> feeds = new ArrayList<>(population.mainFeeds().entrySet());
    feeds.addAll(List.of(population.westernFeed(), population.unrulyFeed(), population.jsonFeed()));
    for (Map.Entry<FeedSpec, Traffic> feed : feeds) {
      for (int phone = feed.getKey().firstPhone(); phone < feed.getKey().endPhone(); phone++) {
        for (long tick = first; tick < first + TICKS; tick++) {
          long arrival = feed.getValue().arrivalMillis(phone, tick);
          Reading read = arrival == RoughPhones.NEVER ? null : feed.getValue().reading(phone, tick);
          if (read != null) {
            boolean due = population.isDue(phone, arrival);
            load.add("%d %d %s %s".formatted(phone, arrival - start, read.later(-start), due));
          }
        }
      }
    }
    return load;
  }
}
