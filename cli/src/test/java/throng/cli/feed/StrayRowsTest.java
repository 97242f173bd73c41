package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cli.feed.StrayRows.Position;

class StrayRowsTest {
  private static final long START = 1_000_000;
  private static final int EPOCHS = 60;
  private static final int PHONES = 1000;
  private static final Span WHOLE = new Span(START, START + EPOCHS - 1);

  /** An hour and a year, fast and slow. */
  private static final long[] SKEWS = {360, -360, 3_153_600, -999_000};

  private final StrayRows strays = new StrayRows(10_000);

  /** Declared as they are read, they would all fall into the first epoch, and spare the rest. */
  @Test
  void sortedOnesAreMissingFromEachEpoch() {
    Span span = new Span(1001, 1003);
    IntStream.range(0, 300).forEach(row -> read(1));
    LongStream.rangeClosed(1001, 1003).forEach(this::read);
    strays.spread(300, span);

    assertThat(LongStream.rangeClosed(1001, 1003).map(epoch -> missing(epoch, span)))
        .containsExactly(100L, 100L, 100L);
  }

  @Test
  void rowsOfAnotherDayAreMissingFromTheEpochOfTheirNeighbours() {
    Span span = new Span(50_000, 50_002);
    LongStream.of(50_000, 50_001, 7, 50_001, 99_000, 50_001, 50_002).forEach(this::read);

    assertThat(missing(50_000, span)).isZero();
    assertThat(missing(50_001, span)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSpellOfWrongClocksInAFileIsMissingFromItsOwnEpochs(long seed) {
    Random random = new Random(seed);
    long[] wrong = new long[EPOCHS];
    for (int n = 0; n < EPOCHS; n++) {
      wrong[n] = readEpoch(n, n >= 20 && n < 25 ? 0.1 : 0, random);
    }
    long all = LongStream.of(wrong).sum();
    strays.spread(all, WHOLE);

    for (int n = 0; n < EPOCHS; n++) {
      assertThat(missing(START + n, WHOLE)).isEqualTo(Math.max(wrong[n], all / EPOCHS));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStreamsAreMissingBeforeItEnds(long seed) {
    Random random = new Random(seed);
    for (int n = 0; n < EPOCHS; n++) {
      long wrong = readEpoch(n, 0.035, random);

      assertThat(wrong).isPositive();
      assertThat(missing(START + n, new Span(START, START + n))).isEqualTo(wrong);
    }
  }

  @Test
  void aRecordingWithBothEndsStatedHasNone() {
    Span all = new Span(Long.MIN_VALUE, Long.MAX_VALUE);
    LongStream.of(START, 7, START).forEach(this::read);
    strays.spread(0, all);

    assertThat(missing(START, all)).isZero();
  }

  @Test
  void aShuffledFileWithRightClocksLacksNothing() {
    new Random(1).longs(10_000, START, START + EPOCHS).forEach(this::read);

    assertThat(missing(WHOLE.last(), WHOLE)).isZero();
  }

  @Test
  void inAFileSortedByPhoneNeighboursTellNothing() {
    for (int phone = 0; phone < 100; phone++) {
      long from = START + (phone % 50 == 7 ? 360 : 0);
      LongStream.range(from, from + EPOCHS).forEach(this::read);
    }
    strays.spread(2 * EPOCHS, WHOLE);

    assertThat(LongStream.range(0, EPOCHS).map(n -> missing(START + n, WHOLE))).containsOnly(2L);
  }

  @Test
  void aTownsStraysAreMissingFromThatTown() {
    for (int phone = 0; phone < 100; phone++) {
      boolean off = phone % 10 == 5;
      strays.read(START - (off ? 360 : 0), off ? 44 : 45, 10);
    }
    strays.spread(12 * EPOCHS, WHOLE);
    Multiset<Position> missing = strays.missingFrom(START, WHOLE);

    assertThat(missing.count(new Position(44, 10))).isEqualTo(10);
    assertThat(missing.count(Position.ANYWHERE)).isEqualTo(2);
  }

  private void read(long epoch) {
    strays.read(epoch, 45, 10);
  }

  private long missing(long epoch, Span span) {
    return strays.missingFrom(epoch, span).size();
  }

  /** Gives how many rows had a wrong clock. The first and the last have a right one. */
  private long readEpoch(int n, double wrongShare, Random random) {
    long wrong = 0;
    for (int phone = 0; phone < PHONES; phone++) {
      boolean off = phone > 0 && phone < PHONES - 1 && random.nextDouble() < wrongShare;
      read(START + n + (off ? SKEWS[random.nextInt(SKEWS.length)] : 0));
      wrong += off ? 1 : 0;
    }
    return wrong;
  }
}
