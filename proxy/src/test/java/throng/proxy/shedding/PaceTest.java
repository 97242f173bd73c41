package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.proxy.shedding.Pace.Tally;

/** A first tally is all of new phones, so it counts by half its time. */
class PaceTest {
  private static final long RESTED = 8000;
  private static final long UNPROVED = 120_000;

  private final Pace pace = new Pace(1000, UNPROVED, 10_000);

  @Test
  void onlyThreeSlowTalliesInARowSetALimitAndOneEasyOneRaisesIt() {
    whole(40_000, 2 * 4500);
    whole(40_000, 4000);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(UNPROVED);
    whole(40_000, 4900);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(20_000);
    whole(20_000, 400);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(150_000);
  }

  @Test
  void aLullDoesNotLowerIt() {
    whole(100_000, 1500);
    IntStream.range(0, 3).forEach(epoch -> whole(10_000, 900));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(150_000);
  }

  @Test
  void smallTalliesLeaveItWhereItBegan() {
    IntStream.range(0, 4).forEach(epoch -> whole(2000, 900));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(UNPROVED);
  }

  @Test
  void aRestartedProxyStartsFromTheBestPaceOfTheOthers() {
    pace.assume(500_000);
    pace.assume(UNPROVED);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(500_000);

    whole(100_000, 4000);
    pace.assume(900_000);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(500_000);
  }

  @Test
  void aTallyInABacklogLowersItOnlyIfHalfItsTimeIsTooLong() {
    whole(40_000, 2 * 8000);
    IntStream.range(0, 3).forEach(epoch -> pace.add(new Tally(10_000, 4000, true, 0, false)));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(10_000);
    pace.add(new Tally(10_000, 1000, true, 0, false));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(20_000);
    IntStream.range(0, 3).forEach(epoch -> pace.add(new Tally(20_000, 8000, true, 0, false)));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(10_000);
  }

  @Test
  void oneThatIsQuickForBeingShedOnlyRaisesIt() {
    whole(40_000, 40_000);
    pace.add(new Tally(2000, 250, true, RESTED, false));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(8000);
  }

  @Test
  void anOverrunCountsWhileItLastsAndFallsBackOnWhatWasDoneBefore() {
    whole(4000, 250);
    assertThat(pace.reports(new Tally(100_000, 9799, false, RESTED, false))).isEqualTo(UNPROVED);
    assertThat(pace.reports(new Tally(100_000, 9800, false, RESTED, false))).isEqualTo(40_000);
    assertThat(pace.reports(new Tally(100_000, 98_000, false, RESTED, false))).isEqualTo(16_000);
  }

  @Test
  void butNotOnATallyThatItProvesWrong() {
    whole(10_000, 250);
    assertThat(pace.reports(new Tally(10_000, 10_000, false, RESTED, false))).isEqualTo(2000);
  }

  @Test
  void inABacklogItTakesTwiceAsLongToOverrun() {
    whole(10_000, 250);
    assertThat(pace.reports(new Tally(10_000, 9000, false, 0, false))).isEqualTo(UNPROVED);
    assertThat(pace.reports(new Tally(10_000, 10_000, false, 0, false))).isEqualTo(4000);
  }

  @Test
  void aTallyThatWasPreparedAllowsForTheCostOfNewPhonesOnlyAsItRises() {
    IntStream.range(0, 3).forEach(epoch -> pace.add(new Tally(10_000, 250, false, RESTED, true)));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(30_000);

    IntStream.range(0, 3).forEach(epoch -> pace.add(new Tally(10_000, 4000, true, RESTED, true)));
    assertThat(pace.reports(Tally.NONE)).isEqualTo(5000);
  }

  @Test
  void fewReportsAreNeverShedForBeingSlow() {
    whole(500, 60_000);
    assertThat(pace.reports(Tally.NONE)).isEqualTo(1000);
  }

  private void whole(long reports, long millis) {
    pace.add(new Tally(reports, millis, false, RESTED, false));
  }
}
