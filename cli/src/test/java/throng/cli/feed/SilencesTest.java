package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Epochs;

/** Phones report as each epoch starts, and so stand for three. One in ten has some flaw. */
class SilencesTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final long START = 179_916_840;
  private static final int PHONES = 1000;
  private static final long NO_ROW = Long.MIN_VALUE;

  private final List<Row> rows = new ArrayList<>();

  /** By the epoch's number in the recording. */
  private final SetMultimap<Long, Long> marked = HashMultimap.create();

  private int length = 60;
  private long maxPhones = PHONES;

  /** Minutes, an hour and twenty years, in epochs. */
  @ParameterizedTest
  @CsvSource({
    "-30, made",
    "-30, time",
    "-30, phone",
    "-30, none",
    "12, made",
    "360, phone",
    "-63072000, time"
  })
  void aSpellOfWrongClocksIsMissingFromItsOwnEpochsInAnyOrder(long skew, String order) {
    record((phone, n) -> n >= 40 && n < 49 ? n + skew : n);
    switch (order) {
      case "time" -> rows.sort(Comparator.comparingLong(Row::timeMillis));
      case "phone" -> rows.sort(Comparator.comparingLong(Row::phone));
      case "none" -> Collections.shuffle(rows, new Random(1));
      default -> {}
    }
    replay();
    assertAllFlawedAreMarked(42, 49);
  }

  /** A phone is known to be on up to its last row, which is before the last epoch's middle. */
  @ParameterizedTest
  @CsvSource({"12, 0, 12", "-12, 50, 59"})
  void clocksThatAreWrongThroughoutAreMissingFromTheEndThatTheyLeave(int skew, int from, int to) {
    record((phone, n) -> n + skew);
    replay();
    assertAllFlawedAreMarked(from, to);
  }

  @Test
  void aSpellAtTheStartIsMissingToo() {
    record((phone, n) -> n < 9 ? n - 63_072_000 : n);
    replay();
    assertAllFlawedAreMarked(0, 9);
  }

  @Test
  void phonesThatComeAndGoOrHaveOneBadTimeAreNotMarked() {
    length = 500;
    record((phone, n) -> n < 20 || (n > 60 && n < 430) || n > 480 ? NO_ROW : n == 40 ? -9999 : n);
    replay();
    assertThat(marked.keySet()).allMatch(n -> n == 19);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 18})
  void phonesThatReportSeldomAreLeftForTheClusterToFind(int period) {
    record((phone, n) -> n % period == 0 ? n : NO_ROW);
    replay();
    assertThat(marked.isEmpty()).isTrue();
  }

  /** The hole leaves them with fewer rows than the carry needs. */
  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "1, false"})
  void butNotThoseWithOneLongHole(int from, boolean shuffled) {
    record((phone, n) -> n >= from && n < 54 ? NO_ROW : n);
    if (shuffled) {
      Collections.shuffle(rows, new Random(1));
    }

    replay();

    assertAllFlawedAreMarked(from + 2, 54);
  }

  @Test
  void aPhoneThatHasLeftTheServiceAreaIsNotMissing() {
    record((phone, n) -> n >= 40 && n < 49 ? NO_ROW : n);
    for (long phone = 0; phone < PHONES; phone += 10) {
      rows.add(new Row(0, phone, EPOCHS.startMillis(START + 40), false, 1, 2, 0, 0));
    }
    replay();
    assertThat(marked.isEmpty()).isTrue();
  }

  @Test
  void pastItsMemoryASampleStandsForAll() {
    maxPhones = PHONES / 3;
    record((phone, n) -> n >= 40 && n < 49 ? NO_ROW : n);
    replay();
    assertThat(marked.get(45L)).hasSizeBetween(60, 140);
  }

  /** Takes the epoch that a flawed phone states for each of its rows. */
  private void record(LongBinaryOperator flaw) {
    for (long n = 0; n < length; n++) {
      for (long phone = 0; phone < PHONES; phone++) {
        long stated = phone % 10 == 0 ? flaw.applyAsLong(phone, n) : n;
        if (stated != NO_ROW) {
          rows.add(new Row(0, phone, EPOCHS.startMillis(START + stated), true, 45, 10, 0, 0));
        }
      }
    }
  }

  private void replay() {
    Silences silences =
        new Silences(
            EPOCHS,
            30_000,
            maxPhones,
            (phone, time, latitude, longitude, accuracy) -> {
              assertThat(latitude).isEqualTo(45);
              marked.put(EPOCHS.at(time) - START, phone);
            });
    silences.startOver(new Span(START, START + length - 1));
    rows.forEach(silences::read);
    silences.allowForStrays();
    var byEpoch = Multimaps.index(rows, row -> EPOCHS.at(row.timeMillis()));
    for (long epoch = START; epoch < START + length; epoch++) {
      byEpoch.get(epoch).forEach(silences::sent);
      silences.end(epoch, 30_000);
    }
  }

  private void assertAllFlawedAreMarked(long from, long until) {
    assertThat(marked.keySet())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(from, until).boxed().toList());
    assertThat(marked.asMap().values())
        .allMatch(phones -> phones.size() == PHONES / 10)
        .allMatch(phones -> phones.stream().allMatch(phone -> phone % 10 == 0));
  }
}
