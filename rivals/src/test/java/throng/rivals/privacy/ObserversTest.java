package throng.rivals.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.city.City;
import throng.city.Scenario;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.cloak.Spectrum;
import throng.cloak.flows.FlowBudget;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.flows.FlowRules;
import throng.rivals.privacy.ExclusionObserver.Drawing;
import throng.rivals.privacy.FlowObserver.Routine;
import throng.rivals.privacy.NestedPlaces.Visit;

/**
 * The observers must understand the shipped cloak, beat it without a holdback, and lose with one.
 */
class ObserversTest {
  private static final long SEED = PrivacyStudy.FIRST_SEED;

  private final Scores without = new Scores(0);
  private final Scores usual = new Scores(1);

  @Test
  void theObserversModelGivesEveryWeightThatIsReleasedWithoutAHoldback() {
    City city = City.PORT_ANSEL;
    Phones phones =
        new Phones(city, city.bounds(), Scenario.STADIUM, LocalTime.of(17, 25), SEED, 400_000);
    Crowd crowd = Crowd.of(phones.grid, phones.keys(phones.all(), 0));
    Release release = new Proxies(phones, 0, SEED).release(0, crowd);
    Long2IntMap pools = release.pools(crowd);
    int k = phones.parameters.k();

    assertThat(pools.keySet().containsAll(release.weights().keySet())).isTrue();
    pools.forEach(
        (pool, users) ->
            assertThat(release.weight(pool)).as("pool %d", pool).isEqualTo(users / k * k));
  }

  /** The mean log odds are half the squared shift. The counts alone give over half of that. */
  @Test
  void aWholeRationOfLegsShowsNoMoreThanTheBudgetOfFlows() {
    FlowRules rules = new FlowRules(20, 1);
    int days = 200;
    double most = FlowBudget.ofDay(rules, true).times(days).squaredShift() / 2;
    FlowObserver observer = new FlowObserver(rules, Routine.WHOLE_RATION, SEED);

    assertThat(observer.logOdds(days, true)).isBetween(most / 4, most);
    assertThat(observer.logOdds(days, false)).isBetween(-most, -most / 4);
  }

  /** A filter with the wrong idea of the noise would predict no better than the long-run spread. */
  @Test
  void theFilterLearnsAllButTheFastestNoise() {
    Holdback holdback = new Holdback(new byte[] {1}, 1);
    HoldbackSpec spec = HoldbackSpec.STILL;
    NoiseFilter filter = new NoiseFilter(spec, Spectrum.STAYING, 20, 1);
    int epochs = 20_000;
    double logLikelihood = 0;
    for (int epoch = 0; epoch < epochs; epoch++) {
      int held = holdback.noise(Holdback.Stream.CELLS, spec, epoch).draw(7);
      logLikelihood += filter.see(epoch, 1000, 0, 1000 - held);
    }
    double sd = Math.exp(-logLikelihood / epochs) / Math.sqrt(2 * Math.PI * Math.E);

    assertThat(sd / spec.sd()).isCloseTo(0.63, within(0.04));
  }

  @Test
  void theNightsObserversWinOnlyWithoutTheHoldback() {
    PrivacyStudy.observe(new Night(SEED, 400_000), List.of(without, usual));

    assertWinsOnlyWithout(PrivacyMeasure.DRIVER, 50, 10);
    assertWinsOnlyWithout(PrivacyMeasure.FOUND, 4, 2);
    assertWinsOnlyWithout(PrivacyMeasure.SPELLS, 70, 58);
  }

  @Test
  void staysAreProvedOnlyWithoutTheHoldback() {
    StayTrials trials = new StayTrials(City.HALVERN, SEED, 400_000, 1, 1);
    trials.scoreStays(1, without);
    trials.scoreStays(1, usual);

    assertWinsOnlyWithout(PrivacyMeasure.STAY_HOUR, 80, 15);
    assertWinsOnlyWithout(PrivacyMeasure.NESTED_NIGHT, 80, 15);
    assertWinsOnlyWithout(PrivacyMeasure.RETURN, 80, 15);
    assertThat(without.percent(PrivacyMeasure.STAY_FALSE)).isZero();
  }

  @Test
  void aQuietPlacesFirstVisitsMarkAPhoneOnlyWithoutTheHoldback() {
    GateObserver observer = new GateObserver(RefusalStudy.night(400_000));
    observer.observe(without, 1);
    observer.observe(usual, 1);

    assertWinsOnlyWithout(PrivacyMeasure.GATE_ENTRY, 95, 50);
    assertWinsOnlyWithout(PrivacyMeasure.GATE_RESTART, 95, 2);
    assertWinsOnlyWithout(PrivacyMeasure.GATE_SET_K, 95, 2);
    assertThat(without.percent(PrivacyMeasure.GATE_FALSE)).isZero();
  }

  @Test
  void droppingPositionsAtExactlyKShowsTheLastPhoneAndKeepingThemDoesNot() {
    Phones phones = RefusalStudy.night(400_000);
    int others = phones.parameters.k() - 1;
    RefusalObserver exact = new RefusalObserver(phones, Refusal.EXACT, others);
    RefusalObserver shipped = new RefusalObserver(phones, Refusal.SHIPPED, others);

    assertThat(RefusalStudy.sure(exact, 30, true, 20)).isGreaterThan(80);
    assertThat(RefusalStudy.sure(exact, 30, false, 20)).isZero();
    assertThat(RefusalStudy.sure(shipped, 30, true, 20)).isZero();
  }

  @Test
  void droppingRefusedPositionsLetsAnObserverSwitchAPhoneOffAndOn() {
    Phones phones = RefusalStudy.night(400_000);
    SwitchObserver dropped = new SwitchObserver(phones, SwitchObserver.View.PLACE, true);
    SwitchObserver kept = new SwitchObserver(phones, SwitchObserver.View.PLACE, false);

    assertThat(RefusalStudy.sure(dropped, 2880, true, 8)).isGreaterThan(50);
    assertThat(RefusalStudy.sure(kept, 2880, true, 8)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "leak-49: a month of flows proves the habit of a phone that no cell shows",
      withExceptions = AssertionError.class)
  void flowsProveNoHabitThatTheCellsHide() {
    FlowRules rules = new FlowRules(20, 1);

    assertThat(
            IntStream.range(0, 20)
                .mapToDouble(
                    trial ->
                        new FlowObserver(rules, FlowObserver.Routine.WHOLE_RATION, SEED + trial)
                            .logOdds(30, true))
                .filter(odds -> odds > Claim.SURE)
                .count())
        .isLessThanOrEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "leak-16: the holdback's noise averages out over weeks of the same habit",
      withExceptions = AssertionError.class)
  void aFortnightsHabitIsProvedNoMoreOftenThanOneStay() {
    new StayTrials(City.HALVERN, SEED, 400_000, 1, 1)
        .scoreHabit(PrivacyMeasure.HABIT_MONTH, 14, 1, usual);

    assertThat(usual.percent(PrivacyMeasure.HABIT_MONTH)).isLessThan(15);
  }

  @Test
  @ExpectedToFail(
      value = "leak-31: comings and goings at known times add up",
      withExceptions = AssertionError.class)
  void repeatedVisitsAreProvedNoMoreOftenThanAKnownDrive() {
    Phones phones = RefusalStudy.night(400_000);
    Neighbourhood sleepers =
        new Neighbourhood(phones, phones.keys(phones.all(), 0), new SplittableRandom(SEED));
    PlaceObserver observer =
        new PlaceObserver(
            phones, new NestedPlaces(phones, sleepers, List.of(Visit.DOZING, Visit.TAXI)));

    long sureOf16 =
        LongStream.range(0, 8)
            .mapToObj(secret -> observer.observe(1, secret))
            .flatMapToDouble(Arrays::stream)
            .filter(odds -> odds > Claim.SURE)
            .count();

    assertThat(sureOf16).isLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "leak-24: the rest object shows more of an excluded crowd than the regions do",
      withExceptions = AssertionError.class)
  void anExcludedCrowdShowsNoMoreThanItsAbsenceFromTheRegions() {
    City city = City.HALVERN;
    ExclusionObserver observer =
        new ExclusionObserver(
            new Phones(city, city.bounds(), Scenario.NIGHT, LocalTime.of(1, 0), SEED, 40_000));

    double aboveTheFloor =
        LongStream.range(0, 8)
            .mapToObj(
                secret ->
                    observer.crowd(Drawing.WITH_50_METRES_AROUND, ExclusionObserver.CROWD, secret))
            .mapToDouble(rise -> rise.unexplained() - rise.lostByRegions())
            .average()
            .orElseThrow();

    assertThat(aboveTheFloor).isLessThan(ExclusionObserver.CROWD / 10.0);
  }

  @Test
  @ExpectedToFail(
      value = "leak-30: stray fixes make a region that fewer than k phones are in",
      withExceptions = AssertionError.class)
  void aCrowdJustOutsideACellMakesNoRegionOfIt() {
    Phones phones = RefusalStudy.night(400_000);
    int latitude =
        Phones.units((phones.parameters.bounds().south() + phones.parameters.bounds().north()) / 2);
    int edge =
        Phones.units((phones.parameters.bounds().west() + phones.parameters.bounds().east()) / 2);
    while (phones.grid.cellAt(edge, latitude) == phones.grid.cellAt(edge - 1, latitude)) {
      edge++;
    }
    // 500 phones stand about 2 m west of an empty cell, and their fixes are off by about 5 m.
    Random random = new Random(SEED);
    long[] keys = new long[500];
    for (int i = 0; i < keys.length; i++) {
      keys[i] =
          CellTally.key(
              phones.grid.cellAt(edge + (int) random.nextGaussian(-250, 600), latitude),
              Motions.STILL);
    }
    long empty = phones.grid.regionOfCell(phones.grid.cellAt(edge, latitude), 0);

    Release release = new Proxies(phones, 1, SEED).release(0, Crowd.of(phones.grid, keys));

    assertThat(release.weights().keySet().longStream().map(Release::region)).doesNotContain(empty);
  }

  private void assertWinsOnlyWithout(PrivacyMeasure measure, double least, double most) {
    assertThat(without.percent(measure))
        .as("%s without, seed %d", measure, SEED)
        .isGreaterThan(least);
    assertThat(usual.percent(measure)).as("%s, seed %d", measure, SEED).isLessThan(most);
  }
}
