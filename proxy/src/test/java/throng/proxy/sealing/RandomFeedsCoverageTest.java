package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Coverage under {@link RandomFeeds}. {@code -Dseed=N} replays one, {@code -Dseeds=N} tries more.
 */
class RandomFeedsCoverageTest {
  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null ? LongStream.range(0, Long.getLong("seeds", 200)) : LongStream.of(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itIsTrueButForTheKnownIssues(long seed) {
    RandomFeeds feeds = new RandomFeeds(seed);
    feeds.play();

    assertThat(feeds.wrong).as("seed %d:%n%s", seed, String.join("\n", feeds.story)).isEmpty();
  }
}
