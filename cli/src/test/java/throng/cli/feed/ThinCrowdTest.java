package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Epochs;

/** True rows that are few beside a recording's busiest time are not taken for wrong clocks. */
class ThinCrowdTest extends Recordings {
  private static final int YEAR = 365 * 86_400;
  private static final int TRIP = 120;

  private record Report(double second, long phone) {}

  private final SplittableRandom random = new SplittableRandom(Integer.getInteger("seed", 1));
  private final List<Report> reports = new ArrayList<>();
  private final Cluster cluster = new Cluster(Epochs.NONE, Replay.WINDOW_ROWS);
  private long names;

  @ParameterizedTest
  @CsvSource({"240, 600, 0", "240, 600, 3600", "240, 0, 0", "280, 890, -3600"})
  void anEpochInWhichAllPhonesReportIsNotTheWholeRecording(int step, int snapshot, int error) {
    steady(3000, 0, 900, step);
    names = 0;
    steady(3000, snapshot, snapshot + 10, 10);
    skew(50, error);
    send();

    assertCovers(900);
  }

  @ParameterizedTest
  @ValueSource(ints = {7200, YEAR})
  void aStreamRemembersARushWhileItsFastRowsWait(int error) {
    steady(5000, 0, 300, 10);
    steady(50, 0, 7560, 10);
    sort();
    long[] pauses = {rowsBefore(4200), rowsBefore(7230)};
    skew(50, error);
    send(pauses);

    assertCovers(7560);
  }

  @Test
  void repeatedReportsDoNotShortenAPhonesStay() {
    steady(100, 0, 799, 30);
    steady(2500, 300, 500, 30);
    List.copyOf(reports).forEach(each -> reports.add(new Report(each.second + 1, each.phone)));
    send();

    assertCovers(800);
  }

  @ParameterizedTest
  @CsvSource({"0, 900, 600, 900", "420, 900, 0, 300", "0, 900, 300, 600"})
  void aThinStartOrEndOfAStreamIsNeverDroppedInSilence(int from, int to, int rushFrom, int rushTo) {
    trips(100, from, to);
    trips(2500, rushFrom, rushTo);
    send();

    if (cluster.fails()) {
      assertThat(cluster.doubt.whole).isEqualTo(new Span(NOW, NOW + 89));
      assertThat(cluster.refused.keySet())
          .allMatch(
              row -> row(0, reports.get(row.intValue() - 1)).timeMillis() / 10_000 > cluster.clock);
    } else {
      assertCovers(900);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 900, 600, 900", "420, 900, 0, 300", "0, 900, 300, 600"})
  void aThinStartOrEndIsCountedOrAskedAbout(int from, int to, int rushFrom, int rushTo) {
    trips(100, from, to);
    trips(2500, rushFrom, rushTo);
    reports.forEach(each -> cluster.survey.add(row(0, each)));
    TimeInDoubt doubt = catchThrowableOfType(TimeInDoubt.class, cluster.replay::settle);

    if (doubt != null) {
      assertThat(cluster.visited).isEmpty();
      assertThat(doubt.whole).isEqualTo(new Span(NOW, NOW + 89));
    } else {
      send();
      assertCovers(900);
    }
  }

  /** Up to the pause, it is also a small town's true recording, whose epochs a pause must close. */
  @ParameterizedTest
  @ValueSource(ints = {120, 3600, 3 * 86_400, YEAR})
  void aPauseAmongSlowClocksCostsNoGoodRow(int error) {
    steady(3000, 0, 200, 10);
    skew(50, -error);
    sort();
    send(500, 1000, 1300, 5000);

    assertThat(cluster.fails()).isFalse();
    assertThat(cluster.refused).isEmpty();
    assertThat(cluster.visited).endsWith(recording(NOW, 20, 1).toArray(Long[]::new));
  }

  @Test
  void norDoPausesAmongSeveralKindsOfThem() {
    steady(20_000, 0, 200, 10);
    int[] errors = {-YEAR, -86_400, -3600, 3600, YEAR};
    reports.replaceAll(
        each ->
            each.phone % 50 == 0
                ? new Report(
                    each.second + errors[(int) (each.phone / 50 % errors.length)], each.phone)
                : each);
    sort();
    send(1000, 3000, 4000, 100_000, 300_000);

    assertThat(cluster.fails()).isFalse();
    assertThat(cluster.refused.keySet())
        .allMatch(row -> reports.get(row.intValue() - 1).phone % 50 == 0);
    assertThat(cluster.clock).isEqualTo(NOW + 19);
  }

  @Test
  void aStreamInDoubtCountsTheRowsBeforeIt() {
    steady(900, 0, 200, 10);
    sort();
    skew(12, 3600);
    send();

    assertThat(cluster.replay(List.of()).taken).isEqualTo(16_500);
  }

  @Test
  void twoStuckClocksInAHundredRidersNeedNoOption() {
    trips(500, 0, 1800);
    reports.replaceAll(each -> each.phone % 50 == 0 ? new Report(-3600, each.phone) : each);
    send();

    assertCovers(1800);
  }

  @ParameterizedTest
  @CsvSource({"3600, false", "3600, true", "-86400, true"})
  void norDoThoseOfAFileThatAreStuckAheadOrHaveNoNames(int stuckAt, boolean nameless)
      throws TimeInDoubt {
    trips(500, 0, 600);
    reports.replaceAll(each -> nameless ? new Report(each.second, names++) : each);
    reports.replaceAll(each -> each.phone % 50 == 0 ? new Report(stuckAt, each.phone) : each);
    reports.forEach(each -> cluster.survey.add(row(0, each)));
    cluster.replay.settle();
    send();

    assertCovers(600);
  }

  @ParameterizedTest
  @CsvSource({"3600, 1.1", "-3600, 1.3", "86400, 1.1"})
  void wrongClocksThatOutlastTheCrowdFarFromItNeedNoOption(int error, double longer) {
    steady(3000, 0, 200, 10);
    sort();
    reports.replaceAll(
        each -> each.phone % 50 == 0 ? new Report(each.second * longer + error, each.phone) : each);
    send();

    assertCovers(200);
  }

  @Test
  void aSmallFleetOfFastClocksBesideRidersNeedsNoOption() {
    trips(500, 0, 600);
    for (int row = 0; row < 25 * 60; row++) {
      reports.add(new Report(3600 + 10 * (row % 60), -50L * (1 + row / 60)));
    }
    send();

    assertCovers(600);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnyFleetWithUnderATenthOfTheRows(boolean mixed) throws TimeInDoubt {
    int[] errors = {40, 120, 500, 3600, 86_400, YEAR, -40, -120, -500, -3600, -86_400, -YEAR};
    for (int error : errors) {
      reports.clear();
      names = 0;
      int seconds = 300 * random.nextInt(2, 5);
      trips(random.nextInt(300, 800), 0, seconds);
      long fleet = Math.min(names / 50, reports.size() / seconds);
      for (long phone = 1; phone <= fleet; phone++) {
        double first = (mixed && phone % 2 == 0 ? -error : error) + random.nextDouble(10);
        for (int at = 0; at < seconds; at += 10) {
          reports.add(new Report(first + at, -phone));
        }
      }
      Survey survey = new Cluster(Epochs.NONE, Replay.WINDOW_ROWS).survey;
      reports.forEach(each -> survey.add(row(0, each)));

      assertThat(survey.span(Epochs.NONE))
          .as("off by %d s", error)
          .isEqualTo(new Span(NOW, NOW + seconds / 10 - 1));
    }
  }

  @ParameterizedTest
  @CsvSource({"150, -1500", "100, 1800"})
  void aShiftWithOverATenthOfTheRowsIsNeverDroppedUnasked(int phones, int from) {
    trips(600, 0, 1800);
    steady(phones, from, from + 1500, 10);
    send();

    assertThat(cluster.fails() || cluster.refused.isEmpty()).isTrue();
  }

  @Test
  void aNightShiftThatOutlastsAFadingCrowdIsCounted() {
    for (int until = 300; until <= 1500; until += 5) {
      trips(3, 0, until);
    }
    for (int from = 600; from < 1200; from += 10) {
      steady(1, from, 2100, 10);
    }
    send();

    assertCovers(2100);
  }

  @Test
  void aFewPhonesThatWereThereFromTheStartAndGoOnAreCountedOrALoss() {
    cluster.add(recording(NOW, 10, 100)).add(recording(NOW + 10, 5, 2));

    assertThat(cluster.fails() || cluster.refused.isEmpty()).isTrue();
  }

  private void assertCovers(int seconds) {
    assertThat(cluster.fails()).as("fails, with the doubt %s", cluster.doubt).isFalse();
    assertThat(cluster.visited).startsWith(NOW).endsWith(NOW + seconds / 10 - 1);
    assertThat(cluster.refused.keySet())
        .allMatch(row -> reports.get(row.intValue() - 1).phone % 50 == 0);
  }

  private void steady(int phones, int from, int to, int step) {
    for (int i = 0; i < phones; i++, names++) {
      for (double at = from + random.nextDouble(step); at < to; at += step) {
        reports.add(new Report(at, names));
      }
    }
  }

  private void trips(int atOnce, int from, int to) {
    for (int i = 0; i < atOnce * (to - from + TRIP) / TRIP; i++, names++) {
      double start = random.nextDouble(from - TRIP, to);
      for (double at = start; at < Math.min(to, start + TRIP); at += 10) {
        if (at >= from) {
          reports.add(new Report(at, names));
        }
      }
    }
  }

  private void skew(int oneIn, int seconds) {
    reports.replaceAll(
        each -> each.phone % oneIn == 0 ? new Report(each.second + seconds, each.phone) : each);
  }

  private void sort() {
    reports.sort(Comparator.comparingDouble(Report::second));
  }

  private long rowsBefore(int second) {
    return reports.stream().filter(each -> each.second < second).count();
  }

  private static Row row(long number, Report report) {
    long millis = NOW * 10_000 + (long) (1000 * report.second);
    return new Row(number, report.phone, millis, true, 45, 10, 0, 0);
  }

  private void send(long... pausesAfterRows) {
    for (Report each : reports) {
      cluster.replay.add(row(++cluster.rows, each));
      for (long pause : pausesAfterRows) {
        if (pause == cluster.rows) {
          cluster.replay.pause();
        }
      }
    }
  }
}
