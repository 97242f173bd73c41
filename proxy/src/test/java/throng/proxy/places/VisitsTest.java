package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.VisitorLadder;

/** Positions are metres east of a place's west edge, on the equator. */
class VisitsTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final long CARRY = 30_000;
  private static final double UNITS_A_METRE = 1e7 / 111_319.5;
  private static final Place HALL = place(1, 0, 300, 0);

  private PlaceIndex index = new PlaceIndex(EPOCHS, List.of(HALL));
  private Watched visits = Watched.NONE;
  private long epoch = 180_000_000;

  @Test
  void aPhoneAtRestCountsFromTheFirstEpoch() {
    assertThat(report(100, false).present(1)).isOne();
    assertThat(visits.tally().since()).isEqualTo(epoch);
  }

  @Test
  void placesWhoseIdsDifferOnlyInTheirSeventeenthBitAreCountedApart() {
    int[] ids = {7, 65_536, 65_543};
    index =
        new PlaceIndex(
            EPOCHS,
            List.of(place(ids[0], 0, 300, 0), place(ids[1], 0, 600, 0), place(ids[2], 0, 900, 0)));

    report(100, false);
    assertThat(Arrays.stream(ids).map(silence()::present)).containsExactly(1, 1, 1);
    assertThat(Arrays.stream(ids).map(report(800, false)::present)).containsExactly(0, 0, 1);
    PlaceTally back = PlaceTally.decode(report(100, false).encode());

    assertThat(Arrays.stream(ids).map(back::visits)).containsExactly(2, 2, 1);
    assertThat(Arrays.stream(ids).map(back::visitorsToday)).containsExactly(1, 1, 1);
  }

  @Test
  void aNewPlaceCountsThoseWhoAreAlreadyThere() {
    long from = EPOCHS.slot(epoch) + 1;
    Place later = new Place(1, "Hall", HALL.shape(), from, from + 1);
    index = new PlaceIndex(EPOCHS, List.of(later));
    for (int i = 0; i < 3 * EPOCHS.perSlot(); i++) {
      int present = report(100, false).present(1);
      assertThat(present).isEqualTo(EPOCHS.slot(epoch) == from ? 1 : 0);
    }
  }

  @Test
  void gpsErrorAndLostReportsDoNotFlickAResidentInAndOut() {
    SplittableRandom random = new SplittableRandom(1);
    report(1, false);
    for (int i = 0; i < 2880; i++) {
      boolean bad = i % 32 == 31;
      PlaceTally tally =
          i % 100 >= 91 ? silence() : report(random.nextGaussian() * (bad ? 30 : 4), bad);
      assertThat(tally.present(1)).as("epoch %d", i).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWalkerIsCountedOnceWithOrWithoutASpeed(boolean hasSpeed) {
    int present = 0;
    for (int x = -700; x < 1000; x += 14) {
      present += report(x, hasSpeed).present(1);
    }
    assertThat(present).isBetween(hasSpeed ? 21 : 16, hasSpeed ? 22 : 27);
    assertThat(visits.tally().visits(1)).isOne();
  }

  @Test
  void aPhoneThatIsHeardElsewhereLeavesAtOnceAndASilentOneNinetySecondsPastTheCarry() {
    report(100, false);
    assertThat(report(5000, false).present(1)).isZero();
    report(100, false);
    for (int i = 0; i < 9; i++) {
      assertThat(silence().present(1)).isOne();
    }
    assertThat(silence().present(1)).isZero();
  }

  @Test
  void aPhoneThatDozesIsPresentWheneverItReports() {
    for (int doze = 0; doze < 30; doze++) {
      assertThat(report(100, false).present(1)).as("after %d silences", doze).isOne();
      for (int i = 0; i < 18; i++) {
        silence();
      }
    }
    assertThat(report(5000, false).present(1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void wakingWithNoEntryLeftIsNoVisitButIsInTheLadder(long minStayMillis) {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, minStayMillis)));
    for (int doze = 0; doze < 30; doze++) {
      for (int i = 0; i < 20; i++) {
        silence();
      }
      assertThat(visits.tally().present(1)).isZero();
      for (int i = 0; i < 10; i++) {
        report(100, false);
      }
      assertThat(visits.tally().present(1)).isOne();
    }
    while (EPOCHS.slot(epoch + 1) == EPOCHS.slot(epoch)) {
      report(100, false);
    }

    assertThat(visits.tally().visits(1)).isEqualTo(6);
    assertThat(visits.tally().visitors(1, VisitorLadder.starts(EPOCHS.slot(epoch + 1)).length))
        .containsOnly(1);
  }

  @Test
  void onlyASilenceInThePlaceLetsAPhoneWithNoEntryLeftBePresent() {
    for (int entry = 0; entry < 6; entry++) {
      report(100, false);
      report(5000, false);
    }
    for (int round = 0; round < 3; round++) {
      assertThat(report(100, false).present(1)).isZero();
      for (int i = 0; i < 13; i++) {
        silence();
      }
      assertThat(report(100, false).present(1)).isOne();
      assertThat(report(5000, false).present(1)).isZero();
    }
  }

  @Test
  void aPhoneOnItsLastEntryOutlastsNoMoreSilenceThanAnother() {
    for (int entry = 0; entry < 6; entry++) {
      report(5000, false);
      report(100, false);
    }
    epoch += 8;

    assertThat(silence().present(1)).isOne();
    assertThat(silence().present(1)).isZero();
  }

  @Test
  void aPhoneWithNoVisitLeftIsStatedWhereverItIsUntilItHasOne() {
    for (int entry = 0; entry < 6; entry++) {
      assertThat(visits.tally().spent(1)).isZero();
      report(100, false);
      report(5000, false);
    }

    assertThat(visits.tally().refused(1)).isZero();
    for (int i = 0; i < 4; i++) {
      assertThat(report(100, false).present(1)).isZero();
    }
    for (int i = 0; i < 47 * EPOCHS.perSlot(); i++) {
      assertThat(report(i % 2 == 0 ? 5000 : 100, false).spent(1)).isOne();
      assertThat(visits.tally().refused(1)).isOne();
    }
    epoch += EPOCHS.perSlot();
    assertThat(report(5000, false).spent(1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "2, 2", "3, 2", "4, 3", "12, 3", "13, 4", "60, 4", "61, 5", "290, 5"})
  void aReturnIsInOneBandUntilItsSlotEnds(int slotsAway, int band) {
    assertThat(returns(report(100, false))).containsOnly(0);
    report(5000, false);
    epoch += (long) slotsAway * EPOCHS.perSlot();

    assertThat(returns(report(100, false)))
        .containsExactlyElementsOf(IntStream.range(0, 6).mapToObj(i -> i == band ? 1 : 0).toList());
    epoch += EPOCHS.perSlot();
    assertThat(returns(report(100, false))).containsOnly(0);
  }

  private static List<Integer> returns(PlaceTally tally) {
    return IntStream.range(0, 6).mapToObj(band -> tally.returns(1, band)).toList();
  }

  @Test
  void theStartAndAGapOfOverOneCarryAreFaults() {
    long start = report(100, false).lastFault();
    assertThat(start).isEqualTo(epoch);
    epoch += 3;
    assertThat(report(100, false).lastFault()).isEqualTo(start);
    epoch += 4;
    assertThat(report(100, false).lastFault()).isEqualTo(epoch);
  }

  @Test
  void poorFixesEndNoVisit() {
    report(10, false);
    assertThat(report(-40, false).present(1)).isOne();
    assertThat(silence().present(1)).isOne();
    assertThat(report(-45, false).present(1)).isOne();
    assertThat(report(12, false).visits(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "10, 0", "1440, 0"})
  void aGapIsPartOfAStayOnlyIfSilenceWouldBe(int gap, int present) {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 90_000)));
    report(100, false);
    epoch += gap;

    assertThat(report(100, false).present(1)).isEqualTo(present);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void aShedPhoneIsNotPresentAndIsAgainOnceItIsTaken(long minStayMillis) {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, minStayMillis)));
    for (int i = 0; i < 7; i++) {
      report(100, false);
    }
    for (int overload = 0; overload < 20; overload++) {
      for (int i = 0; i < 3; i++) {
        visits = visits.step(++epoch, index, CARRY, phone -> true).finish();
        assertThat(visits.tally().present(1)).isZero();
      }
      assertThat(report(100, false).present(1)).as("after overload %d", overload).isOne();
    }
    assertThat(visits.tally().visitorsToday(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"13, 1", "1, 0"})
  void aLongOverloadNeitherEndsAStayNorProvesOne(int reports, int present) {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 120_000)));
    for (int i = 0; i < reports; i++) {
      report(100, false);
    }
    for (int i = 0; i < 100; i++) {
      visits = visits.step(++epoch, index, CARRY, phone -> true).finish();
    }

    assertThat(silence().present(1)).isZero();
    assertThat(report(100, false).present(1)).isEqualTo(present);
  }

  @Test
  void aShedPhoneMakesNoNewVisitUntilItReports() {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 0)));
    report(100, false);
    visits = visits.step(++epoch, index, CARRY, phone -> true).finish();

    PlaceTally eased = silence();
    assertThat(eased.present(1)).isZero();
    assertThat(eased.visits(1)).isOne();
    assertThat(report(100, false).present(1)).isOne();
  }

  @Test
  void anHoursCarryDoesNotKeepAPhoneThatHasRunOutAnyLonger() {
    report(100, false);
    for (int i = 1; i <= 10; i++) {
      visits = visits.step(++epoch, index, 3_600_000).finish();
      assertThat(visits.tally().present(1)).isEqualTo(i < 10 ? 1 : 0);
    }
  }

  /** The same fixes come from a road 6 m outside, and from one 2 m inside. */
  @Test
  void aCarWithOneFixJustInsideMakesAVisitAtTheEdge() {
    for (int i = 0; i < 5; i++) {
      Watched.Step step = visits.step(++epoch, index, CARRY);
      step.see(42, units(i == 2 ? 4 : -6), units(120 * (i - 2)), true, true);
      visits = step.finish();
      assertThat(visits.tally().atEdge(1)).isEqualTo(i == 2 ? 1 : 0);
    }

    assertThat(visits.tally().visits(1)).isOne();
    assertThat(visits.tally().edgeVisits(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"20, true", "5, false"})
  void aPhoneThatGoesFurtherInOrStopsIsNoLongerAtTheEdge(double metres, boolean moving) {
    assertThat(report(5, true).atEdge(1)).isOne();
    for (int i = 0; i < 3; i++) {
      report(metres, moving);
    }

    assertThat(visits.tally().atEdge(1)).isZero();
    assertThat(report(5, true).atEdge(1)).isZero();
    assertThat(report(-200, true).edgeVisits(1)).isZero();
  }

  @Test
  void theRationBoundsTheVisitsAtTheEdge() {
    for (int i = 0; i < 60; i++) {
      report(-10, true);
      report(10, true);
    }

    assertThat(visits.tally().edgeVisits(1)).isEqualTo(6);
  }

  @Test
  void aShortStayIsNoVisit() {
    index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 60_000)));
    for (int i = 0; i < 6; i++) {
      report(100, false);
    }
    assertThat(silence().visits(1)).as("silence proves no stay").isZero();
    assertThat(report(5000, true).visits(1)).isZero();
    for (int i = 0; i < 6; i++) {
      assertThat(report(100, false).present(1)).isZero();
    }
    assertThat(report(100, false).present(1)).isOne();
  }

  @Test
  void pacingInAndOutIsCountedSixTimes() {
    report(-10, true);
    for (int i = 0; i < 60; i++) {
      report(10, true);
      report(-10, true);
    }
    assertThat(visits.tally().visits(1)).isEqualTo(6);
    assertThat(visits.tally().visitorsToday(1)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAVehicleIsCountedEachTimeThatItComesBack(boolean vehicle) {
    for (int pass = 0; pass < 20; pass++) {
      for (int x = -700; x < 1000; x += vehicle ? 100 : 20) {
        report(x, true);
      }
      epoch += vehicle ? 60 : 0;
    }
    assertThat(visits.tally().visits(1)).isEqualTo(vehicle ? 20 : 7);
  }

  @Test
  void aVisitorIsForgottenAfterTwentySixHours() {
    long empty = Watched.NONE.step(epoch, index, CARRY).finish().visitorBytes();
    report(100, false);
    report(5000, true);
    assertThat(visits.visitorBytes()).isGreaterThanOrEqualTo(empty + 16);
    epoch += 26 * 360;
    silence();
    assertThat(visits.visitorBytes()).isLessThan(empty + 16);
  }

  /** Phones jump between far spots, over three days with gaps, and one copy goes through bytes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countsMatchAPlainReplay(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Epochs epochs = new Epochs(100_000);
    List<Place> places =
        List.of(place(1, 0, 2000, 0), place(7, 1000, 3000, 0), place(1025, 1500, 1900, 0));
    Map<Integer, List<Integer>> spots =
        Map.of(500, List.of(1), 1200, List.of(1, 7), 1700, List.of(1, 7, 1025), 2500, List.of(7));
    int[] choices = {500, 1200, 1700, 2500, 3100, 9000, 9000, 9000, 9000};
    index = new PlaceIndex(epochs, places);
    Map<Long, Integer> where = new TreeMap<>();
    random.longs(150, 0, 1L << 57).forEach(phone -> where.put(phone, 9000));
    Map<List<Long>, Replay> replays = new HashMap<>();
    Watched copy = Watched.NONE;
    for (long end = epoch + 3 * 864; epoch < end; epoch += random.nextInt(50) == 0 ? 20 : 1) {
      Watched.Step step = visits.step(epoch, index, 0);
      Watched.Step twin = copy.step(epoch, index, 0);
      for (Map.Entry<Long, Integer> phone : where.entrySet()) {
        if (random.nextInt(phone.getKey() % 3 == 0 ? 4 : 400) == 0) {
          phone.setValue(choices[random.nextInt(choices.length)]);
        }
        step.see(phone.getKey(), units(phone.getValue()), 0, false, true);
        twin.see(phone.getKey(), units(phone.getValue()), 0, false, true);
        for (Place place : places) {
          replays
              .computeIfAbsent(List.of(phone.getKey(), (long) place.id()), key -> new Replay(place))
              .see(epoch, spots.getOrDefault(phone.getValue(), List.of()).contains(place.id()));
        }
      }
      visits = step.finish();
      copy = random.nextInt(100) == 0 ? copyOf(twin.finish()) : twin.finish();
      PlaceTally tally = PlaceTally.decode(copy.tally().encode());
      for (Place place : places) {
        check(tally, place, replays.values().stream().filter(r -> r.place.equals(place)).toList());
      }
    }
    assertThat(parts(copy)).isDeepEqualTo(parts(visits));
  }

  static byte[][] parts(Watched watched) {
    Visits visits = watched.visits();
    return IntStream.range(0, visits.parts()).mapToObj(visits::part).toArray(byte[][]::new);
  }

  static Watched copyOf(Watched visits) {
    Visits.Copy copy = new Visits.Copy();
    Arrays.stream(parts(visits)).forEach(copy::add);
    return new Watched(copy.finish(), visits.phones());
  }

  private void check(PlaceTally whole, Place place, List<Replay> phones) {
    int id = place.id();
    PlaceTally tally = whole.partition(id > 1024 ? 1025 : 1024);
    long midnight = epoch / 864 * 864;
    assertThat(List.of(tally.present(id), tally.visitorsToday(id), tally.visits(id)))
        .as("place %d in epoch %d", id, epoch)
        .containsExactly(
            since(phones, epoch),
            since(phones, midnight),
            phones.stream().mapToInt(phone -> phone.lastEpochs.tailSet(midnight).size()).sum());
    if (epoch % 3 == 2) {
      long[] starts = VisitorLadder.starts(epoch / 3 + 1);
      assertThat(tally.visitors(id, starts.length))
          .isEqualTo(LongStream.of(starts).mapToInt(start -> since(phones, 3 * start)).toArray());
    }
  }

  private static int since(List<Replay> phones, long epoch) {
    return (int) phones.stream().filter(phone -> phone.lastEpochs.ceiling(epoch) != null).count();
  }

  private PlaceTally report(double metres, boolean moving) {
    Watched.Step step = visits.step(++epoch, index, CARRY);
    step.see(42, units(metres), 0, moving, true);
    visits = step.finish();
    return visits.tally();
  }

  private PlaceTally silence() {
    visits = visits.step(++epoch, index, CARRY).finish();
    return visits.tally();
  }

  static int units(double metres) {
    return (int) (metres * UNITS_A_METRE);
  }

  static Place place(int id, double west, double east, long minStayMillis) {
    String shape =
        "POLYGON ((%1$s -0.001, %2$s -0.001, %2$s 0.001, %1$s 0.001, %1$s -0.001))"
            .formatted(units(west) / 1e7, units(east) / 1e7);
    return new Place(id, "place " + id, shape, Place.ALWAYS, Place.FOREVER, minStayMillis);
  }
}
