package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Epochs;

class OrderCheckTest extends Recordings {
  private static final int CAPACITY = 40_000;
  private static final int PHONES = 1000;
  private static final int EPOCHS = 150;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFileThatWouldLoseATownOrItsLaterPhonesIsRefused(long seed) throws TimeInDoubt {
    for (LongUnaryOperator part :
        List.<LongUnaryOperator>of(phone -> phone % 2, phone -> phone % 10 / 9, phone -> phone)) {
      List<Row> rows = sorted(seed, EPOCHS);
      rows.sort(Comparator.comparingLong(row -> part.applyAsLong(row.phone())));

      assertThat(fails(rows, Epochs.NONE)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneWithinTheStatedLimitsIsTaken(long seed) throws TimeInDoubt {
    List<Row> small = sorted(seed, CAPACITY / PHONES);
    Collections.shuffle(small, new Random(seed));
    List<Row> large = sorted(seed, EPOCHS);
    for (int from = 0; from + CAPACITY / 2 <= large.size(); from += CAPACITY / 2) {
      Collections.shuffle(large.subList(from, from + CAPACITY / 2), new Random(seed));
    }

    assertThat(fails(small, Epochs.NONE)).isFalse();
    assertThat(fails(large, Epochs.NONE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY, -15 * MINUTE, 15 * MINUTE, 400 * DAY})
  void soIsOneWithAFewWrongClocks(long skew) throws TimeInDoubt {
    List<Row> rows = sorted(skew, EPOCHS);
    rows.replaceAll(row -> row.phone() % 50 == 0 ? moved(row, skew) : row);

    assertThat(fails(rows, Epochs.NONE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void andOneWithRareStragglersOfManyPhones(long seed) throws TimeInDoubt {
    Random random = new Random(seed);
    List<Row> rows = sorted(seed, EPOCHS);
    rows.replaceAll(row -> random.nextInt(300) == 0 ? moved(row, -10 * MINUTE) : row);

    assertThat(fails(rows, Epochs.NONE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void andOneThatIsFedAgainAfterABreak(long seed) throws TimeInDoubt {
    assertThat(fails(sorted(seed, EPOCHS), NOW + EPOCHS / 2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aTownOfIdlePhonesIsMissedThoughItHasFewRows(long seed) throws TimeInDoubt {
    List<Row> rows = sorted(seed, EPOCHS);
    for (int i = 0; i < 1000; i++) {
      long time = NOW * 10_000 + 1500L * i;
      rows.add(new Row(rows.size() + 1, -1 - i % 200, time, true, 45, 10, 0, 0));
    }

    assertThat(fails(rows, Epochs.NONE)).isTrue();
  }

  @Test
  void rowsThatAreLateByLessThanTheCarryAreNoLoss() throws TimeInDoubt {
    List<Row> rows = sorted(1, EPOCHS);
    rows.sort(Comparator.comparingLong(row -> row.timeMillis() + row.phone() % 4 / 3 * 340_000));
    Cluster longCarry = new Cluster(Epochs.NONE, CAPACITY);
    longCarry.longerCarryFrom = Epochs.NONE;

    assertThat(fails(rows, Epochs.NONE)).isTrue();
    assertThat(fails(rows, longCarry)).isFalse();
  }

  private static boolean fails(List<Row> rows, long clock) throws TimeInDoubt {
    return fails(rows, new Cluster(clock, CAPACITY));
  }

  private static boolean fails(List<Row> rows, Cluster cluster) throws TimeInDoubt {
    OrderCheck order = new OrderCheck(PARAMETERS.epochs(), CAPACITY);
    rows.forEach(cluster.survey::add);
    rows.forEach(order::add);
    cluster.replay.settle();
    boolean fails = order.fails(cluster.replay, cluster.clock);
    assertThat(cluster.visited).as("epochs that the check closed").isEmpty();
    return fails;
  }

  /** The seed chooses the phones' names, and so the sample. */
  private static List<Row> sorted(long seed, int epochs) {
    long first = new Random(seed).nextInt(1_000_000);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < epochs * PHONES; i++) {
      rows.add(new Row(i + 1, first + i % PHONES, NOW * 10_000 + 10L * i, true, 45, 10, 0, 0));
    }
    return rows;
  }

  private static Row moved(Row row, long epochs) {
    return new Row(
        row.number(), row.phone(), row.timeMillis() + epochs * 10_000, true, 45, 10, 0, 0);
  }
}
