package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replays random recordings, as files, long files and streams. {@code -Dseeds=N} tries more. */
class RandomRecordingsTest extends Recordings {
  private static final int SEEDS = Integer.getInteger("seeds", 6);

  /** The mean seconds between a phone's reports, and for which it keeps its name. */
  enum Habit {
    STEADY(10, 1e9),
    MINUTELY(60, 1e9),
    SELDOM(240, 1e9),
    TRIPS(10, 120),
    NAMELESS(30, 0);

    final double step;
    final double stay;

    Habit(double step, double stay) {
      this.step = step;
      this.stay = stay;
    }
  }

  private record Report(double second, long phone, double skew) {}

  @ParameterizedTest
  @EnumSource
  void upToAThirdOfThePhonesNeverMoveTimeByMoreThanTheCarry(Habit habit) {
    List<Integer> moved = new ArrayList<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int crowd = pick(random, 100, 300, 1000);
      double seconds = random.nextDouble(300, 1200);
      List<Report> reports = reports(random, habit, crowd, seconds, 0);
      int fast = 1 + random.nextInt(crowd / 2);
      double skew = pick(random, 60, 180, 600, (int) seconds, 3600);
      reports.addAll(
          reports(random, random.nextBoolean() ? habit : Habit.STEADY, fast, seconds, skew));

      if (replay(reports, seed).clock > NOW + (long) (seconds / 10) + 3) {
        moved.add(seed);
      }
    }
    assertThat(moved).as("seeds").isEmpty();
  }

  @Test
  void norDoFourFastPhonesBesideEveryFiveRightOnes() {
    SplittableRandom random = new SplittableRandom(1);
    List<Report> reports = reports(random, Habit.NAMELESS, 400, 900, 0);
    reports.addAll(reports(random, Habit.NAMELESS, 320, 900, 900));

    assertThat(replay(reports, 2).clock - NOW).isLessThanOrEqualTo(93);
  }

  @Test
  void norDoMostOfAStreamsPhones() {
    SplittableRandom random = new SplittableRandom(1);
    List<Report> reports = reports(random, Habit.STEADY, 100, 900, 0);
    reports.addAll(reports(random, Habit.STEADY, 400, 900, 60));
    reports.replaceAll(each -> new Report(each.second + each.skew, each.phone, 0));

    assertThat(replay(reports, 0).clock - NOW).isLessThan(90);
  }

  /** A skew of the recording's own length joins the two clocks' rows with no seam. */
  @ParameterizedTest
  @EnumSource
  void noShareOfFastClocksMovesTimeOrPassesInSilence(Habit habit) {
    List<String> wrong = new ArrayList<>();
    for (int seed = 0; seed < 2 * SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int crowd = pick(random, 100, 300);
      int fast = crowd * pick(random, 67, 100, 150, 400, 1900) / 100;
      int seconds = random.nextInt(600, 1200);
      int skew = pick(random, (int) (2 * habit.step) + 40, 600, seconds, 3600);
      List<Report> reports = reports(random, habit, crowd, seconds, 0);
      reports.addAll(
          reports(random, random.nextBoolean() ? habit : Habit.STEADY, fast, seconds, skew));
      boolean sorted = random.nextBoolean();
      if (sorted) {
        reports.replaceAll(each -> new Report(each.second + each.skew, each.phone, 0));
      }

      Cluster cluster = replay(reports, seed);
      long over = cluster.clock - NOW - seconds / 10;
      // A stream or a long file has moved on before its phones are overdue.
      if (over > Math.max(3, seed % 3 == 2 ? 0 : habit.step / 10) || !cluster.fails()) {
        wrong.add(
            "seed %d: %d beside %d, %d s fast, sorted %b: %d epochs"
                .formatted(seed, fast, crowd, skew, sorted, over));
      }
    }
    assertThat(wrong).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NAMELESS")
  void aTrueRecordingIsSeldomInDoubt(Habit habit) {
    List<Integer> doubted = new ArrayList<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Report> reports =
          reports(random, habit, pick(random, 100, 300, 1000), 10 * random.nextInt(30, 120), 0);

      if (!replay(reports, seed).refused.isEmpty()) {
        doubted.add(seed);
      }
    }
    assertThat(doubted).as("seeds").hasSizeLessThanOrEqualTo(SEEDS / 50);
  }

  private static int pick(SplittableRandom random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<Report> reports(
      SplittableRandom random, Habit habit, int phones, double seconds, double skew) {
    List<Report> reports = new ArrayList<>();
    for (int i = 0; i < phones; i++) {
      long name = random.nextLong();
      for (double at = random.nextDouble(habit.step);
          at < seconds;
          at += habit.step * random.nextDouble(0.8, 1.2)) {
        name = random.nextDouble() * habit.stay < habit.step ? random.nextLong() : name;
        reports.add(new Report(at, name, skew));
      }
    }
    return reports;
  }

  private static Cluster replay(List<Report> reports, int seed) {
    reports.sort(Comparator.comparingDouble(Report::second));
    Cluster cluster = new Cluster(NOW, seed % 3 == 0 ? 30_000 : 10 * ROOMY);
    double nextPause = 30;
    for (Report report : reports) {
      if (seed % 3 == 1 && report.second > nextPause) {
        cluster.replay.pause();
        nextPause += 30;
      }
      cluster.add(report.phone, NOW + (long) ((report.second + report.skew) / 10));
    }
    return cluster.replay(List.of());
  }
}
