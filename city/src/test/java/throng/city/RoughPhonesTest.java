package throng.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Epochs;

class RoughPhonesTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final int PHONES = 50_000;
  private static final Simulation CITY = new Simulation(City.HALVERN, Scenario.RUSH, 1, PHONES, 0);

  private final RoughPhones rough = new RoughPhones(CITY, EPOCHS);
  private final Fix fix = new Fix();

  @Test
  void reportsAreLateUnevenLostAndPoorAsDocumented() {
    LongSummaryStatistics jitter = new LongSummaryStatistics();
    LongSummaryStatistics delay = new LongSummaryStatistics();
    double on = 0;
    double poor = 0;
    for (int phone = 0; phone < PHONES; phone++) {
      rough.report(phone, 5, fix);
      long arrival = rough.arrivalMillis(phone, 5);
      if (!rough.isOn(phone, fix.timeMillis())) {
        assertThat(arrival).isEqualTo(RoughPhones.NEVER);
        continue;
      }
      on++;
      poor += rough.isPoor(phone, 5) ? 1 : 0;
      assertThat(fix.accuracy() > RoughPhones.POOR_ACCURACY).isEqualTo(rough.isPoor(phone, 5));
      jitter.accept(fix.timeMillis() - CITY.dueMillis(phone, EPOCHS, 5));
      if (arrival != RoughPhones.NEVER) {
        delay.accept(arrival - fix.timeMillis());
      }
    }
    assertThat(List.of(jitter.getMin(), jitter.getMax())).containsExactly(-1000L, 1000L);
    assertThat(List.of(delay.getMin(), delay.getMax())).containsExactly(1000L, 7000L);
    assertThat(delay.getCount() / on).isCloseTo(7 / 8.0, within(0.005));
    assertThat(poor / on).isCloseTo(0.025, within(0.003));
    assertThat(on / PHONES).isCloseTo(0.98, within(0.003));
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 10_000, 60_000})
  void arrivalsGiveEachReportOnceAndInTime(long epochMillis) {
    RoughPhones phones = new RoughPhones(CITY, new Epochs(epochMillis));
    List<List<Long>> expected = new ArrayList<>();
    for (int phone = 3; phone < PHONES; phone += 100) {
      for (long tick = -10; tick < 70; tick++) {
        long arrival = phones.arrivalMillis(phone, tick);
        if (arrival >= 0 && arrival < 60_000) {
          expected.add(List.of((long) phone, tick, arrival / 50));
        }
      }
    }
    List<List<Long>> heard = new ArrayList<>();
    Arrivals arrivals = new Arrivals(phones, 3, 100, 0);
    for (long step = 0; step < 1200; step++) {
      long at = step;
      arrivals.advanceTo(50 * step + 50, (i, tick) -> heard.add(List.of(3 + 100L * i, tick, at)));
    }
    assertThat(heard).hasSameSizeAs(expected);
    assertThat(new HashSet<>(heard).equals(new HashSet<>(expected))).isTrue();
  }

  @Test
  void onlyACarryCountsNearlyAllPhonesThatAreOn() {
    assertThat(positionedShare(0)).isBetween(0.5, 0.7);
    assertThat(positionedShare(30_000)).isBetween(0.99, 1.0);
  }

  private double positionedShare(long carryMillis) {
    return IntStream.range(0, PHONES)
        .filter(phone -> rough.isOn(phone, EPOCHS.referenceMillis(9)))
        .map(phone -> rough.standing(phone, 9, 1000, carryMillis, fix).positioned() ? 1 : 0)
        .average()
        .orElseThrow();
  }
}
