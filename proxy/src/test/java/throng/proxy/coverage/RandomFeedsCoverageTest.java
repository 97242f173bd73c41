package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Coverage under {@link RandomFeeds}. {@code -Dseed=N} replays one, {@code -Dseeds=N} tries more.
 */
class RandomFeedsCoverageTest {
  /** Those of the first 3,000 seeds that have a marked test below. */
  private static final Set<Long> KNOWN = Set.of(1252L, 2015L, 2216L, 2407L, 2465L);

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed == null
        ? LongStream.range(0, Long.getLong("seeds", 200)).filter(each -> !KNOWN.contains(each))
        : LongStream.of(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itIsTrueButForTheKnownIssues(long seed) {
    assertTrue(seed);
  }

  @Test
  @ExpectedToFail(
      value = "cover-12: once a copy has filled its holes, a batching feed fails for ten minutes",
      withExceptions = AssertionError.class)
  void aBatchingFeedThatSendsACopyLacksNobodyWhoSwitchesOff() {
    assertTrue(2407);
  }

  @Test
  @ExpectedToFail(
      value = "cover-12: so does one that has a silence after that",
      withExceptions = AssertionError.class)
  void norDoesOneLongAfterItsSilence() {
    assertTrue(2015);
  }

  @Test
  @ExpectedToFail(
      value = "cover-16: phones are not missed in the epoch of a library feed's hole",
      withExceptions = AssertionError.class)
  void aSilenceFromAnEpochsLastMomentShowsInTheNext() {
    assertTrue(2216);
  }

  @Test
  @ExpectedToFail(
      value = "cover-18: a stale request makes it unknown, though the closed feed has run again",
      withExceptions = AssertionError.class)
  void aStaleRequestAfterANextRunThatIsALittleSmallerChangesNothing() {
    assertTrue(2465);
  }

  @Test
  @ExpectedToFail(
      value = "cover-18: and so it does after a mirror has closed",
      withExceptions = AssertionError.class)
  void norDoesOneAfterAMirrorHasClosed() {
    assertTrue(1252);
  }

  @Test
  @ExpectedToFail(
      value = "cover-16: a batching feed's silence reads whole, with most phones out",
      withExceptions = AssertionError.class)
  void aBatchingFeedsSilenceShows() {
    RandomFeeds feeds = new RandomFeeds(129);
    feeds.play();

    assertThat(feeds.story).noneMatch(line -> line.matches(".* 1[.]000 for a true 0[.][1-4].*"));
  }

  private static void assertTrue(long seed) {
    RandomFeeds feeds = new RandomFeeds(seed);
    feeds.play();

    assertThat(feeds.wrong).as("seed %d:%n%s", seed, String.join("\n", feeds.story)).isEmpty();
  }
}
