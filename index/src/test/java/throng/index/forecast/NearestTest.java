package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NearestTest {
  private record Candidate(double distance, int turn, int day, float root) {}

  /** Whole numbers make the distances exact, and many of them equal. */
  @Test
  void itFindsWhatASortOfAllMomentsDoes() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      Days days = days(random, random.nextInt(1, 30), random.nextInt(1, 40));
      float[] unlike = new float[days.size()];
      for (int day = 0; day < unlike.length; day++) {
        unlike[day] = random.nextInt(9) == 0 ? Float.NaN : 4 * random.nextInt(2);
      }
      Moment moment = Moment.of(days, random.nextInt(days.size()), random.nextInt(60));
      int window = random.nextInt(13);
      int wanted = random.nextInt(21);

      Nearest nearest = new Nearest(days, unlike, moment, window, wanted);

      assertThat(IntStream.range(0, nearest.size()).mapToObj(at -> nearest.root(at, 0)))
          .containsExactlyInAnyOrderElementsOf(
              sorted(days, unlike, moment, window).stream().limit(wanted).toList());
    }
  }

  private static Days days(Random random, int count, int spread) {
    List<Days.Day> days = new ArrayList<>();
    for (int ago = 1; ago <= count; ago++) {
      double[] row =
          IntStream.range(0, Experience.ROW_LENGTH)
              .mapToDouble(slot -> random.nextInt(10) == 0 ? Double.NaN : random.nextInt(spread))
              .toArray();
      days.add(new Days.Day(ago, row));
    }
    return new Days(days);
  }

  private static List<Float> sorted(Days days, float[] unlike, Moment moment, int window) {
    List<Candidate> all = new ArrayList<>();
    for (int offset = -window; offset <= window; offset++) {
      for (int day = 0; day < days.size(); day++) {
        Moment other = Moment.of(days, day, (int) moment.position() + offset);
        double distance =
            unlike[day]
                + Rows.square(offset / 2.0)
                + Rows.square(moment.level() - other.level())
                + Rows.orZero(Rows.square(moment.in15() - other.in15()))
                + Rows.orZero(Rows.square(moment.in60() - other.in60()));
        int turn = 2 * Math.abs(offset) - (offset < 0 ? 1 : 0);
        all.add(new Candidate(distance, turn, day, (float) other.level()));
      }
    }
    return all.stream()
        .filter(each -> !Double.isNaN(each.distance))
        .sorted(
            Comparator.comparingDouble(Candidate::distance)
                .thenComparingInt(Candidate::turn)
                .thenComparingInt(Candidate::day))
        .map(Candidate::root)
        .toList();
  }
}
