package throng.proxy.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import throng.model.Wgs84;

class StayRuleTest {
  @Test
  void aPhoneThatIsNotListedAsChangingDoesNotChange() {
    Random random = new Random(1);
    long now = 180_000_000;
    LongSupplier any =
        () ->
            Fix.of(
                100_000_000 + random.nextInt(40_000),
                450_000_000 + random.nextInt(40_000),
                random.nextInt(3) * random.nextInt(200),
                random.nextInt(4) > 0,
                (now - random.nextInt(9)) * Fix.TICK_MILLIS);
    int resting = 0;
    for (int i = 0; i < 100_000; i++) {
      long since = i % 10 == 0 ? StayRule.FORGOTTEN_TICKS + 1 : 6;
      StayRule rule = new StayRule(now - since, now, trip -> {}, (phone, left) -> {});
      long stay =
          random.nextBoolean() ? Fix.timeless(any.getAsLong()) : Fix.at(any.getAsLong(), now - 9);
      long pause = random.nextInt(4) == 0 ? any.getAsLong() : Fix.NONE;
      long fix = random.nextInt(10) == 0 ? Fix.NONE : any.getAsLong();
      if (rule.findChanging(new long[] {stay, pause}, new long[] {fix}, 1, new int[2]) == 0) {
        resting++;
        rule.load(stay, pause);
        rule.see(1, fix);
        assertThat(List.of(rule.stay(), rule.pause())).containsExactly(stay, pause);
      }
    }
    assertThat(resting).isGreaterThan(3000);
  }

  private static final double UNITS_A_METRE = 1e7 / Wgs84.metresPerDegreeOfLongitude(-33.9);

  private final List<StayRule.Trip> trips = new ArrayList<>();

  /** The fixes' time wraps within the first hour. */
  private long now = 5500L * (1 << 15) - 200;

  private long stay;
  private long pause;

  @Test
  void aFixKeepsItsPlaceAnywhereOnEarth() {
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      int longitude = random.nextInt(-1_800_000_000, 1_800_000_001);
      int latitude = random.nextInt(-900_000_000, 900_000_001);
      int accuracy = random.nextInt(25, 25_001);
      long fix = Fix.of(longitude, latitude, accuracy, false, (now - i) * Fix.TICK_MILLIS);

      assertThat(Fix.longitude(fix)).isCloseTo(longitude, within(512));
      assertThat(Fix.latitude(fix)).isCloseTo(latitude, within(512));
      assertThat(Fix.accuracy(fix) / accuracy).isBetween(0.86, 1.14);
      assertThat(Fix.time(fix, now)).isEqualTo(now - i);
    }
  }

  @Test
  void aTripIsKnownAfterFifteenMinutesAtItsEnd() {
    rest(20, 0, 0);
    long left = now;
    drive(4, 500);
    rest(14, 3000, 0);
    drive(2, 3500);
    rest(15, 6000, 0);
    assertThat(trips).isEmpty();
    rest(1, 6000, 0);

    assertThat(trips).hasSize(1);
    assertThat(trips.get(0).left()).isEqualTo(left);
    assertThat(trips.get(0).end() - trips.get(0).start()).isEqualTo(20 * 6);
  }

  @Test
  void aPhoneAtRestChangesNothing() {
    rest(20, 0, 0);
    long before = stay;
    for (int metres : List.of(30, -150, 190, 0)) {
      rest(1, metres, 0);
      assertThat(List.of(stay, pause)).containsExactly(before, Fix.NONE);
    }
  }

  @Test
  void coarseFixesAreNearWithinTheirAccuracies() {
    rest(20, 0, 1000);
    rest(60, 2800, 1000);
    assertThat(trips).isEmpty();
    rest(1, 700, 0);
    rest(16, 2800, 1000);

    assertThat(trips).hasSize(1);
    assertThat(Fix.accuracy(trips.get(0).origin())).as("it moved to the finer fix").isZero();
  }

  @Test
  void aJamIsNoStayAndAnOldFixProvesNone() {
    rest(20, 0, 0);
    for (int minute = 0; minute < 30; minute++) {
      sweep(fix(2000, 0, false));
    }
    long once = fix(5000, 0, true);
    for (int minute = 0; minute < 30; minute++) {
      sweep(once);
    }
    assertThat(trips).isEmpty();
    rest(1, 5000, 0);

    assertThat(trips).hasSize(1);
  }

  @Test
  void aTripOfOverFourHoursIsDroppedAndTheNextIsNot() {
    rest(20, 0, 0);
    for (int minute = 0; minute < 241; minute++) {
      sweep(Fix.NONE);
    }
    rest(20, 3000, 0);
    assertThat(trips).isEmpty();
    rest(20, 6000, 0);

    assertThat(trips).hasSize(1);
  }

  @Test
  void aStayDoesNotComeBackWhenTheTimeWraps() {
    rest(20, 0, 0);
    drive(1, 500);
    for (int minute = 0; minute < (1 << 15) / 6; minute++) {
      sweep(Fix.NONE);
    }
    rest(20, 3000, 0);

    assertThat(trips).isEmpty();
  }

  private void rest(int minutes, int metres, int accuracy) {
    for (int minute = 0; minute < minutes; minute++) {
      sweep(fix(metres, accuracy, true));
    }
  }

  private void drive(int minutes, int fromMetres) {
    for (int minute = 0; minute < minutes; minute++) {
      sweep(fix(fromMetres + 500 * minute, 0, false));
    }
  }

  /** Of the next sweep's time. */
  private long fix(int metres, int accuracy, boolean still) {
    int longitude = -706_000_000 + (int) (metres * UNITS_A_METRE);
    return Fix.of(longitude, -339_000_000, accuracy, still, (now + 6) * Fix.TICK_MILLIS);
  }

  private void sweep(long fix) {
    now += 6;
    StayRule rule = new StayRule(now - 6, now, trips::add, (phone, left) -> {});
    rule.load(stay, pause);
    if (fix != Fix.NONE) {
      rule.see(1, fix);
    }
    stay = rule.stay();
    pause = rule.pause();
  }
}
