package throng.cloak.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.model.flows.DurationBins.NONE;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.commons.numbers.gamma.Erfc;
import org.junit.jupiter.api.Test;
import throng.cloak.Holdback;
import throng.cloak.Knots;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;

class FlowCloakTest {
  private static final ZoneTree ZONES = new ZoneTree(Zoning.of(new ZoneGrid(0, 0, 1, 1, 32, 1)));
  private static final FlowRules RULES = new FlowRules(20, 1);
  private static final Holdback SECRET = new Holdback(new byte[] {7}, 1);
  private static final long TRIP = FlowPairs.of(1, 2);
  private static final long VISIT = FlowPairs.visit(1);

  @Test
  void eachNumberHasNoiseOfItsOwn() {
    PairedStatsAccumulator tables = new PairedStatsAccumulator();
    PairedStatsAccumulator hours = new PairedStatsAccumulator();
    PairedStatsAccumulator pairs = new PairedStatsAccumulator();
    List<Leg> legs = new ArrayList<>(Collections.nCopies(400, new Leg(TRIP, 0, 600)));
    legs.addAll(Collections.nCopies(400, new Leg(VISIT, 0, 600)));
    List<FlowTally> parts = tally(hour(0), legs);
    int last = 290;
    for (int hour = 0; hour < 3000; hour++) {
      List<FlowRow> rows = cloak(RULES, hour(hour), parts);
      int group = row(rows, FlowLevel.GROUP, LegKind.TRIP).stored();
      tables.add(group, row(rows, FlowLevel.REGION, LegKind.TRIP).stored());
      pairs.add(group, row(rows, FlowLevel.GROUP, LegKind.VISIT).stored());
      hours.add(group, last);
      last = group;
    }

    assertSpread(tables.xStats(), 290, 20);
    assertSpread(tables.yStats(), 290, 20);
    assertSpread(pairs.yStats(), 235, 30);
    assertThat(List.of(tables, hours, pairs))
        .allMatch(each -> Math.abs(each.pearsonsCorrelationCoefficient()) < 0.06);
  }

  /** The budget takes each draw for normal, far into the tails. */
  @Test
  void drawsAreNormal() {
    Knots knots = SECRET.knots(Holdback.Stream.FLOWS);
    int draws = 4_000_000;
    int[] beyond = new int[9];
    for (int i = 0; i < draws; i++) {
      double draw = knots.exactGaussian(i / 39, i % 39, 12);
      for (int edge = -4; edge <= 4; edge++) {
        beyond[edge + 4] += (edge < 0 ? draw < edge : draw > edge) ? 1 : 0;
      }
    }

    for (int edge = -4; edge <= 4; edge++) {
      double expected = draws * Erfc.value(Math.abs(edge) / Math.sqrt(2)) / 2;
      assertThat((double) beyond[edge + 4]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
    }
  }

  /** With so many legs more than half below the first edge, the noise beats them one time in 6. */
  @Test
  void aComparisonHasTheDeviationThatTheBudgetCountsOn() {
    List<Leg> legs = new ArrayList<>(Collections.nCopies(225, new Leg(TRIP, 0, 60)));
    legs.addAll(Collections.nCopies(175, new Leg(TRIP, 0, 70_000)));
    legs.addAll(Collections.nCopies(3683, new Leg(VISIT, 0, 60)));
    legs.addAll(Collections.nCopies(317, new Leg(VISIT, 0, 70_000)));
    List<FlowTally> parts = tally(hour(0), legs);
    int[] medians = new int[DurationBins.BITS];
    int[] highs = new int[DurationBins.BITS];
    PairedStatsAccumulator steps = new PairedStatsAccumulator();
    for (int hour = 0; hour < 3000; hour++) {
      List<FlowRow> rows = cloak(RULES, hour(hour), parts);
      FlowRow trips = row(rows, FlowLevel.GROUP, LegKind.TRIP);
      for (int bit = 0; bit < DurationBins.BITS; bit++) {
        medians[bit] += trips.median() >> bit & 1;
        highs[bit] += row(rows, FlowLevel.GROUP, LegKind.VISIT).ninetiethPercentile() >> bit & 1;
      }
      steps.add(trips.median() >> 5, (trips.median() >> 4 & 1) + trips.stored() / 40.0);
    }

    assertThat(IntStream.concat(IntStream.of(medians), IntStream.of(highs)))
        .allSatisfy(count -> assertThat(count / 3000.0).isCloseTo(0.158, within(0.025)));
    assertThat(steps.pearsonsCorrelationCoefficient()).isCloseTo(0, within(0.06));
  }

  @Test
  void whatIsStoredAndTimedGoesByTheNoisyNumber() {
    for (int legs = 1; legs < 400; legs++) {
      List<FlowRow> rows =
          cloak(
              RULES, hour(legs), tally(hour(0), Collections.nCopies(legs, new Leg(TRIP, 0, 600))));
      for (FlowRow row : rows) {
        assertThat(row.stored()).isBetween(Math.max(40, legs - 220), legs);
        assertThat(row.median() != NONE)
            .isEqualTo(row.level() == FlowLevel.GROUP && row.stored() >= 100);
      }
      assertThat(rows.size() == 2 || legs <= RULES.withheldAtMost(LegKind.TRIP)).isTrue();
    }
    assertThat(RULES.withheldAtMost(LegKind.TRIP)).isEqualTo(259);
    assertThat(RULES.withheldAtMost(LegKind.VISIT)).isEqualTo(369);
  }

  @Test
  void mediansAreAsGoodAsTheDesignSays() {
    List<Double> errors = new ArrayList<>();
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      double middle = 300 + random.nextInt(3000);
      int[] times =
          IntStream.range(0, 300 + random.nextInt(700))
              .map(i -> (int) (middle * Math.exp(0.3 * random.nextGaussian())))
              .toArray();
      List<Leg> legs = IntStream.of(times).mapToObj(time -> new Leg(TRIP, 0, time)).toList();
      FlowRow row =
          row(cloak(RULES, hour(seed), tally(hour(0), legs)), FlowLevel.GROUP, LegKind.TRIP);
      errors.add(
          Math.abs(DurationBins.seconds(row.median()) / Quantiles.median().compute(times) - 1));
    }

    assertThat(Quantiles.median().compute(errors)).isLessThan(0.05);
    assertThat(Quantiles.percentiles().index(90).compute(errors)).isLessThan(0.12);
  }

  @Test
  void shardsAddUpInAnyOrderAndAnotherSecretGivesOtherRows() {
    Random random = new Random(1);
    FlowPeriod day = new FlowPeriod(0, 288, true);
    List<Leg> legs =
        IntStream.range(0, 20_000)
            .mapToObj(
                i ->
                    new Leg(
                        FlowPairs.of(1 + random.nextInt(6), 7 + random.nextInt(6)),
                        0,
                        random.nextInt(5000)))
            .toList();
    List<FlowTally> sums = FlowTally.parts();
    for (List<Leg> shard : List.of(legs.subList(700, 20_000), legs.subList(0, 700))) {
      List<FlowTally> parts = tally(day, shard);
      IntStream.range(0, sums.size()).forEach(i -> sums.get(i).add(parts.get(i).encode()));
    }

    assertThat(cloak(RULES, day, sums)).hasSize(36).isEqualTo(cloak(RULES, day, tally(day, legs)));
    assertThat(FlowCloak.apply(RULES, new Holdback(new byte[] {8}, 1), day, sums.get(13)))
        .isNotEqualTo(FlowCloak.apply(RULES, SECRET, day, sums.get(13)));
  }

  private static void assertSpread(Stats stats, double mean, double deviation) {
    assertThat(stats.mean()).isCloseTo(mean, within(deviation / 15));
    assertThat(stats.sampleStandardDeviation()).isCloseTo(deviation, within(deviation / 20));
  }

  private static FlowPeriod hour(int number) {
    return new FlowPeriod(12L * number, 12L * number + 12, false);
  }

  private static List<FlowTally> tally(FlowPeriod period, List<Leg> legs) {
    List<FlowTally> parts = FlowTally.parts();
    legs.forEach(leg -> FlowTally.count(parts, period, ZONES, leg));
    return parts;
  }

  /** By way of blocks, which refuse any row that may not be stored. */
  private static List<FlowRow> cloak(FlowRules rules, FlowPeriod period, List<FlowTally> parts) {
    List<FlowRow> rows = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      List<FlowRow> some = FlowCloak.apply(rules, SECRET, period, parts.get(part));
      rows.addAll(new FlowBlock(0, period, part, rules, 0, some).rows());
    }
    return rows;
  }

  private static FlowRow row(List<FlowRow> rows, FlowLevel level, LegKind kind) {
    return rows.stream()
        .filter(row -> row.level() == level && LegKind.of(row.pair()) == kind)
        .findFirst()
        .orElseThrow();
  }
}
