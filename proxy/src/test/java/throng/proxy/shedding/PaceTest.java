package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.proxy.shedding.Pace.Work;

/** A first tally is all of new phones, so it counts by half its time. */
class PaceTest {
  private static final long UNPROVED = 120_000;

  private final Pace pace = new Pace(1000, UNPROVED, 10_000);

  @Test
  void onlyThreeSlowTalliesInARowSetALimitAndOneEasyOneRaisesIt() {
    whole(40_000, 2 * 4500);
    whole(40_000, 4000);
    assertThat(pace.reports(List.of())).isEqualTo(UNPROVED);
    whole(40_000, 4900);
    assertThat(pace.reports(List.of())).isEqualTo(20_000);
    whole(20_000, 200);
    assertThat(pace.reports(List.of())).isEqualTo(100_000);
  }

  @Test
  void aLullDoesNotLowerIt() {
    whole(100_000, 1500);
    IntStream.range(0, 3).forEach(epoch -> whole(10_000, 900));
    assertThat(pace.reports(List.of())).isEqualTo(150_000);
  }

  @Test
  void smallTalliesLeaveItWhereItBegan() {
    IntStream.range(0, 4).forEach(epoch -> whole(2000, 900));
    assertThat(pace.reports(List.of())).isEqualTo(UNPROVED);
  }

  @Test
  void aRestartedProxyStartsFromTheBestPaceOfTheOthers() {
    pace.assume(500_000);
    pace.assume(UNPROVED);
    assertThat(pace.reports(List.of())).isEqualTo(500_000);

    whole(100_000, 4000);
    pace.assume(900_000);
    assertThat(pace.reports(List.of())).isEqualTo(500_000);
  }

  @Test
  void oneThatIsQuickForBeingShedOnlyRaisesIt() {
    whole(40_000, 40_000);
    pace.add(new Work(2000, 250, 500, true, false));
    assertThat(pace.reports(List.of())).isEqualTo(8944);
  }

  @Test
  void anOverrunCountsWhileItLastsAndFallsBackOnWhatWasDoneBefore() {
    whole(4000, 250);
    assertThat(withInHand(100_000, 9799)).isEqualTo(UNPROVED);
    assertThat(withInHand(100_000, 9800)).isEqualTo(40_000);
    assertThat(withInHand(100_000, 98_000)).isEqualTo(17_888);
  }

  @Test
  void butNotOnATallyThatItProvesWrong() {
    whole(10_000, 250);
    assertThat(withInHand(10_000, 10_000)).isEqualTo(2000);
  }

  @Test
  void halfAsMuchAgainIsRiskedToKeepAnEpochWholeUntilThatProvesSlow() {
    IntStream.range(0, 3).forEach(epoch -> whole(100_000, 1600));
    assertThat(pace.reports(List.of())).isEqualTo(150_000);
    assertThat(pace.reports(List.of(new Work(1, 0, 0, true, false)))).isEqualTo(125_000);
    IntStream.range(0, 4).forEach(epoch -> whole(150_000, 2400));
    assertThat(pace.reports(List.of())).isEqualTo(125_000);
  }

  @Test
  void aBacklogLowersItHoweverQuickItsEpochsSeem() {
    IntStream.range(0, 4).forEach(epoch -> pace.add(new Work(10_000, 500, 1000, true, true)));
    assertThat(pace.reports(List.of())).isEqualTo(9200);
    IntStream.range(0, 3).forEach(epoch -> pace.add(new Work(10_000, 0, 10_000, true, true)));
    assertThat(pace.reports(List.of())).isEqualTo(7500);
  }

  @Test
  void inAnOverloadALargerEpochTellsMoreThanASmallerOne() {
    pace.add(new Work(100_000, 500, 3000, true, false, true));
    assertThat(pace.reports(List.of())).isEqualTo(250_000);
    pace.add(new Work(200_000, 1000, 7500, true, false, true));
    assertThat(pace.reports(List.of())).isEqualTo(200_000);
  }

  @Test
  void andOneThatRoseTooFarLowersItWhileItIsInHand() {
    pace.add(new Work(200_000, 1000, 6000, true, false));
    assertThat(withInHand(250_000, 4000)).isLessThan(160_000);
  }

  @Test
  void fewReportsAreNeverShedForBeingSlow() {
    whole(500, 60_000);
    assertThat(pace.reports(List.of())).isEqualTo(1000);
  }

  private void whole(long reports, long millis) {
    pace.add(new Work(reports, millis, millis, false, false));
  }

  private long withInHand(long reports, long millis) {
    return pace.reports(List.of(new Work(reports, millis, millis, false, false)));
  }
}
