package throng.cloak.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRules;
import throng.model.flows.ZoneTree;

/** Each phone's part is bounded as journal/flows-privacy.md assumes. */
class RationTest {
  private static final ZoneTree ZONES = new ZoneTree(Zoning.of(new ZoneGrid(0, 0, 1, 1, 32, 1)));
  private static final FlowRules RULES = new FlowRules(20, 1);

  @Test
  void theBudgetIsUnderTwoADay() {
    FlowBudget trips = FlowBudget.ofDay(RULES, false);
    FlowBudget all = FlowBudget.ofDay(RULES, true);

    assertThat(trips.squaredShift()).isCloseTo(0.1476, within(1e-4));
    assertThat(all.squaredShift()).isCloseTo(0.2346, within(1e-4));
    assertThat(trips.epsilon(FlowBudget.DELTA)).isBetween(1.49, 1.52);
    assertThat(all.epsilon(FlowBudget.DELTA)).isBetween(1.95, 2.0);
    assertThat(FlowBudget.ofDay(new FlowRules(20, 0), true).epsilon(FlowBudget.DELTA)).isInfinite();
    // The clipping adds up too, so a month has no ε at a day's δ.
    assertThat(all.times(30).epsilon(FlowBudget.DELTA)).isInfinite();
    assertThat(all.times(30).epsilon(30 * FlowBudget.DELTA)).isBetween(12.0, 13.0);
  }

  @Test
  void aSecondLegInAnyNumberCostsThreeAndThereIsNoThird() {
    Leg commute = new Leg(FlowPairs.of(1, 20), 8, 600);
    Leg later = new Leg(commute.pair(), 17, 600);
    Leg sameRegions = new Leg(FlowPairs.of(5, 23), 8, 600);
    List<Leg> nine = IntStream.range(0, 9).mapToObj(i -> trip(i + 10)).toList();

    assertThat(Ration.allows(ZONES, join(nine.subList(0, 8), commute, later))).isTrue();
    assertThat(Ration.allows(ZONES, join(nine, commute, later))).isFalse();
    assertThat(Ration.allows(ZONES, join(nine, commute, sameRegions))).isFalse();
    assertThat(Ration.allows(ZONES, List.of(commute, later, new Leg(commute.pair(), 20, 60))))
        .isFalse();
    assertThat(Ration.allows(ZONES, join(nine, trip(1), trip(2), trip(3)))).isTrue();
  }

  /** The shift is measured on the tallies that would be cloaked, with the design's own numbers. */
  @Test
  void noPhoneShiftsTheTablesByMoreThanTheBudget() {
    double budget = FlowBudget.ofDay(RULES, true).squaredShift();
    double most = 0;
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      int zones = 2 + random.nextInt(31);
      int places = 2 + random.nextInt(12);
      int hours = 1 + random.nextInt(24);
      List<Leg> legs = new ArrayList<>();
      for (int offered = 0; offered < 150; offered++) {
        int zone = 1 + random.nextInt(zones);
        int place = 1 + random.nextInt(places);
        long pair =
            switch (random.nextInt(seed % 2 == 0 ? 4 : 3)) {
              case 0 -> FlowPairs.of(zone, 1 + random.nextInt(zones));
              case 1 -> FlowPairs.visit(place);
              case 2 -> FlowPairs.of(FlowPairs.place(place), FlowPairs.place(place + 1));
              default -> FlowPairs.of(zone, FlowPairs.place(place));
            };
        List<Leg> more = join(legs, new Leg(pair, random.nextInt(hours), random.nextInt(9000)));
        Collections.shuffle(more, random);
        legs = Ration.allows(ZONES, more) ? more : legs;
      }
      double shift = squaredShift(legs);
      assertThat(shift).as("seed %d", seed).isLessThanOrEqualTo(budget + 1e-12);
      most = Math.max(most, shift);
    }
    assertThat(most).as("the bound is reached").isCloseTo(budget, within(1e-9));
  }

  private static double squaredShift(List<Leg> legs) {
    double[] sum = {0};
    for (int hour = -1; hour < 24; hour++) {
      FlowPeriod period = new FlowPeriod(0, 1, hour < 0);
      List<FlowTally> parts = FlowTally.parts();
      for (Leg leg : legs) {
        if (hour < 0 || leg.hour() == hour) {
          FlowTally.count(parts, period, ZONES, leg);
        }
      }
      parts.forEach(
          part ->
              part.forEach(
                  (level, pair, byBin) -> {
                    int own = Arrays.stream(byBin).sum();
                    assertThat(own).isLessThanOrEqualTo(2);
                    sum[0] += own * own * ofOneLeg(level, pair);
                  }));
    }
    return sum[0];
  }

  private static double ofOneLeg(FlowLevel level, long pair) {
    boolean fromZone = FlowPairs.isZone(FlowPairs.origin(pair));
    boolean toZone = FlowPairs.isZone(FlowPairs.destination(pair));
    double shift = 1 / 400.0;
    shift += level != FlowLevel.REGION && fromZone == toZone ? 6 * 0.25 / 625 : 0;
    shift += FlowPairs.origin(pair) == FlowPairs.NO_ORIGIN ? 6 * 0.81 / 3025 : 0;
    return toZone ? shift : shift / 2.25;
  }

  private static Leg trip(int hour) {
    return new Leg(FlowPairs.of(30, hour), hour, 600);
  }

  private static List<Leg> join(List<Leg> some, Leg... more) {
    List<Leg> all = new ArrayList<>(some);
    all.addAll(List.of(more));
    return all;
  }
}
