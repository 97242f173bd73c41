package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.proxy.places.VisitsTest.place;
import static throng.proxy.places.VisitsTest.units;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.PairedStatsAccumulator;
import com.google.common.math.StatsAccumulator;
import com.google.common.primitives.Ints;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cloak.Holdback;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;

class PlaceCloakTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final int K = 20;
  private static final long END_OF_SLOT = 180_000_029;
  private static final long MORNING =
      EPOCHS.at(Instant.parse("2027-01-04T08:00:00Z").toEpochMilli());
  private static final long AFTERNOON = MORNING + 6 * 360;
  private static final int EPOCHS_PER_VISITOR = 5;
  private static final int SECRETS = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void everyNumberIsShortByItsOwnSecretHoldback(int depth) {
    PlaceIndex index = nested(depth);
    PlaceTally tally = crowd(Watched.NONE, index, END_OF_SLOT, 1000).tally();
    List<StatsAccumulator> held =
        IntStream.range(0, 3).mapToObj(i -> new StatsAccumulator()).toList();
    PairedStatsAccumulator neighbours = new PairedStatsAccumulator();
    PairedStatsAccumulator places = new PairedStatsAccumulator();
    for (int secret = 0; secret < 1000; secret++) {
      PlaceBlock block = release(index, END_OF_SLOT, tally, secret, 1);
      PlaceBlock.Entry entry = block.entries().get(0);
      held.get(0).add(1000 - entry.present());
      held.get(1).add(1000 - entry.visits());
      held.get(2).add(1000 - entry.visitors().get(secret % entry.visitors().length()));
      neighbours.add(entry.visitors().get(0), entry.visitors().get(1));
      places.add(entry.visitors().get(0), block.entries().get(depth - 1).visitors().get(0));
      assertThat(PlaceBlock.decode(block.encode())).isEqualTo(block);
    }

    int[] deviations = {12, 18, 20};
    for (int i = 0; i < deviations.length; i++) {
      double sd = deviations[i] * Math.sqrt(depth);
      assertThat(held.get(i).mean()).isCloseTo(5.5 * sd, within(0.15 * sd));
      assertThat(held.get(i).sampleStandardDeviation()).isCloseTo(sd, within(0.1 * sd));
    }
    assertThat(neighbours.pearsonsCorrelationCoefficient()).isCloseTo(0.75, within(0.06));
    assertThat(places.pearsonsCorrelationCoefficient()).isCloseTo(depth == 1 ? 1 : 0, within(0.12));
  }

  /** So only what a reader knows of the ground can tell it that a place is one room. */
  @Test
  void aCrowdInOneRoomIsStoredJustAsOneThatFillsThePlace() {
    PlaceBlock spread = crowdOver(300);

    assertThat(spread.entries().get(0).present()).isGreaterThan(300);
    assertThat(crowdOver(10)).isEqualTo(spread);
  }

  private static PlaceBlock crowdOver(double metres) {
    PlaceIndex index = new PlaceIndex(new Epochs(10_000), List.of(VisitsTest.place(1, 0, 300, 0)));
    Watched.Step step = Watched.NONE.step(29, index, 30_000);
    for (int phone = 0; phone < 500; phone++) {
      step.see(phone, VisitsTest.units(metres * phone / 500), 0, false, true);
    }
    Holdback holdback = new Holdback(new byte[] {1}, 1);
    return PlaceCloak.apply(
        K, holdback, 29, PlaceBlock.FIRST_PARTITION, index, List.of(step.finish().tally()));
  }

  @Test
  void theWaitingAreStatedOnlyUntilThePlaceHasSettled() {
    Epochs epochs = new Epochs(10_000);
    PlaceIndex index = new PlaceIndex(epochs, List.of(VisitsTest.place(1, 0, 300, 60_000)));
    Holdback holdback = new Holdback(new byte[] {1}, 1);
    Watched visits = Watched.NONE;
    for (int epoch = 0; epoch < 50; epoch++) {
      Watched.Step step = visits.step(epoch, index, 30_000);
      // Each epoch's phones are new, so that 500 are always waiting.
      for (int phone = 0; phone < 500; phone++) {
        step.see(500L * epoch + phone, VisitsTest.units(100), 0, true, true);
      }
      if (epoch == 30) {
        step.noteFault();
      }
      visits = step.finish();
      PlaceNotes notes =
          PlaceCloak.apply(
                  K, holdback, epoch, PlaceBlock.FIRST_PARTITION, index, List.of(visits.tally()))
              .entries()
              .get(0)
              .notes();

      if (epoch % 30 < 13) {
        assertThat(notes.settled()).isFalse();
        assertThat(notes.withUncounted()).isBetween(K - 1 + 500 - 132, K - 1 + 499);
      } else {
        assertThat(notes).isEqualTo(PlaceNotes.USUAL);
      }
    }
  }

  /** The {@code min_stay} is 30 epochs. 2,500 come in a gap from epoch 100 to 119. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void thoseWhoCameInAGapAreStatedOnlyOnceTheyMayBeDue(int cameInEpoch90) {
    PlaceIndex index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 300_000)));
    Watched visits = Watched.NONE;
    for (int epoch = 0; epoch < 150; epoch += epoch == 99 ? 21 : 1) {
      int before = 500 + (epoch < 90 ? 0 : cameInEpoch90);
      visits = crowd(visits, index, epoch, before + (epoch < 100 ? 0 : 2500));
      if (epoch >= 120) {
        PlaceBlock.Entry entry = release(index, epoch, visits.tally(), 1, 0).entries().get(0);
        assertThat(entry.present()).isEqualTo(500);
        assertThat(entry.notes().withUncounted())
            .isEqualTo(500 + K - 1 + Math.max(K - 1, cameInEpoch90 + (epoch < 130 ? 0 : 2500)));
      }
    }
  }

  @Test
  void visitsAtTheEdgeAreStatedOnTopOfAllVisits() {
    PlaceIndex index = nested(1);
    Watched passing = passing(index, 30);
    PlaceTally after = crowd(passing, index, MORNING + 1, 0).tally();

    assertThat(release(index, MORNING, passing.tally(), 1, 0).entries().get(0).notes().withAtEdge())
        .isEqualTo(530);
    assertThat(release(index, MORNING + 1, after, 1, 0).entries().get(0).notes().withEdgeVisits())
        .isEqualTo(530);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, K - 1, K})
  void withNoHoldbackFewerThanKAtTheEdgeLookLikeNone(int phones) {
    PlaceIndex index = nested(1);
    Watched passing = passing(index, phones);
    int stated = 500 + (phones < K ? K - 1 : K);

    assertThat(bare(index, MORNING, passing).notes().withAtEdge()).isEqualTo(stated);
    Watched after = crowd(passing, index, MORNING + 1, 0);
    assertThat(bare(index, MORNING + 1, after).notes().withEdgeVisits()).isEqualTo(stated);
  }

  /** Each walks in at the edge seven times, and then stops inside with no visit left. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, K - 1, K})
  void withNoHoldbackManyVisitsOfFewerThanKPhonesLookLikeNone(int phones) {
    PlaceIndex index = nested(1);
    Watched visits = Watched.NONE;
    for (int age = 0; age <= 20; age++) {
      Watched.Step step = visits.step(MORNING + age, index, 0);
      for (int phone = 0; phone < 500; phone++) {
        boolean walks = phone < phones;
        int metres = !walks ? 100 : age < 14 && age % 2 == 1 ? -5 : 5;
        step.see(phone, units(metres), 0, walks && age <= 14, true);
      }
      visits = step.finish();
    }
    PlaceBlock.Entry entry = bare(index, MORNING + 20, visits);

    assertThat(visits.tally().refused(1)).isEqualTo(phones);
    assertThat(visits.tally().back(1)).isEqualTo(phones);
    assertThat(entry.notes().withEdgeVisits() - entry.visits())
        .isEqualTo(phones < K ? K - 1 : 7 * K);
    assertThat(entry.notes().withUncounted() - entry.visits()).isEqualTo(phones < K ? K - 1 : K);
    assertThat(entry.notes().returns().get(0)).isEqualTo(phones < K ? 0 : 6 * K);
  }

  @Test
  void aPhoneThatSkirtsAPlaceIsCountedOnceOnEachDay() {
    PlaceIndex index = nested(1);
    Watched visits = Watched.NONE;
    for (long epoch : new long[] {MORNING, AFTERNOON, MORNING + 24 * 360, AFTERNOON + 24 * 360}) {
      Watched.Step step = visits.step(epoch, index, 0);
      step.see(0, units(5), 0, true, true);
      visits = crowd(step.finish(), index, epoch + 1, 0);

      assertThat(visits.tally().edgeVisitors(1)).isEqualTo(1);
    }
    assertThat(visits.tally().edgeVisits(1)).isEqualTo(2);
  }

  /** A moving phone stands on every 4 square metres of a place's smaller part. */
  @ParameterizedTest
  @CsvSource({"102, 100", "150, 100", "300, 200"})
  void theEdgeOfEachPartCoversTheMinimumArea(int side, int minCell) {
    String shape =
        "MULTIPOLYGON (((0 0, %1$s 0, %1$s %1$s, 0 %1$s, 0 0)), ((1 0, 1.1 0, 1 0.1, 1 0)))"
            .formatted(units(side) / 1e7);
    PlaceIndex index =
        new PlaceIndex(
            EPOCHS,
            minCell,
            30_000,
            List.of(new Place(1, "Yard", shape, Place.ALWAYS, Place.FOREVER)));
    Watched.Step step = Watched.NONE.step(MORNING, index, 0);
    for (int east = 1; east < side; east += 2) {
      for (int north = 1; north < side; north += 2) {
        step.see((long) east * side + north, units(east), units(north), true, true);
      }
    }

    assertThat(4.0 * step.finish().tally().atEdge(1) / minCell / minCell).isBetween(0.97, 1.1);
  }

  private static PlaceBlock.Entry bare(PlaceIndex index, long epoch, Watched visits) {
    return release(index, epoch, visits.tally(), 1, 0).entries().get(0);
  }

  /** 500 moving phones, of which some are 5 m inside. */
  private static Watched passing(PlaceIndex index, int atEdge) {
    Watched.Step step = Watched.NONE.step(MORNING, index, 0);
    for (int phone = 0; phone < 500; phone++) {
      step.see(phone, units(phone < atEdge ? 5 : 100), 0, true, true);
    }
    return step.finish();
  }

  @Test
  void aSecondFaultHidesNobodyWhoCameInTheFirst() {
    PlaceIndex index = new PlaceIndex(EPOCHS, List.of(place(1, 0, 300, 300_000)));
    Watched visits = Watched.NONE;
    for (int epoch = 0; epoch < 100; epoch++) {
      visits = crowd(visits, index, epoch, 0);
    }
    visits = crowd(crowd(crowd(visits, index, 140, 0), index, 141, 0), index, 145, 700);

    assertThat(visits.tally().overdue(1)).isEqualTo(700);
  }

  /** Otherwise the two numbers together would show a stay twice as well as one does. */
  @Test
  void theUncountedAreAddedToAStoredNumberAndNotToAnExactOne() {
    PlaceIndex index = nested(1);
    PlaceTally tally = crowd(Watched.NONE, index, MORNING, 1000).tally();
    PairedStatsAccumulator held = new PairedStatsAccumulator();
    for (int secret = 0; secret < 1000; secret++) {
      PlaceBlock.Entry entry = release(index, MORNING, tally, secret, 1).entries().get(0);
      held.add(
          1000 - entry.present(),
          Math.max(entry.present(), entry.visits()) - entry.notes().withUncounted());
    }

    assertThat(held.yStats().mean()).isCloseTo(66 - (K - 1), within(2.0));
    assertThat(held.yStats().sampleStandardDeviation()).isCloseTo(12, within(1.0));
    assertThat(held.pearsonsCorrelationCoefficient()).isCloseTo(0, within(0.12));
  }

  @Test
  void withNoHoldbackACountUnderKIsBlank() {
    PlaceIndex index = nested(1);
    for (int phones : new int[] {K - 1, K}) {
      PlaceTally tally = crowd(Watched.NONE, index, END_OF_SLOT, phones).tally();
      PlaceBlock.Entry entry = release(index, END_OF_SLOT, tally, 1, 0).entries().get(0);
      assertThat(
              Ints.concat(new int[] {entry.present(), entry.visits()}, entry.visitors().toArray()))
          .containsOnly(phones < K ? 0 : K);
    }
  }

  @Test
  void manyVisitsOfAFewPhonesStayBlank() {
    PlaceIndex index = nested(1);
    Watched visits = Watched.NONE;
    for (int i = 11; i >= 0; i--) {
      visits = crowd(visits, index, END_OF_SLOT - i, i % 2 * (K - 1));
    }

    assertThat(visits.tally().visits(1)).isEqualTo(6 * (K - 1));
    assertThat(release(index, END_OF_SLOT, visits.tally(), 1, 0).entries().get(0).visits())
        .isZero();
  }

  /**
   * A new phone comes in every fifth epoch, so by luck one in five openings is in such an epoch.
   */
  @Test
  void theEpochInWhichVisitsLeavesBlankMarksNobodysEntry() {
    List<PlaceTally> morning = trickle(MORNING);
    long marked =
        IntStream.range(0, SECRETS)
            .filter(secret -> opening(morning, MORNING, secret) % EPOCHS_PER_VISITOR == 0)
            .count();

    assertThat(marked).isLessThan(SECRETS * 3 / 10);
  }

  /** If the two counts were equal, one phone more or less in the afternoon would be certain. */
  @Test
  void afterARestartVisitsLeavesBlankAtAnotherCount() {
    List<PlaceTally> morning = trickle(MORNING);
    List<PlaceTally> afternoon = trickle(AFTERNOON);
    StatsAccumulator differences = new StatsAccumulator();
    for (int secret = 0; secret < SECRETS; secret++) {
      differences.add(
          morning.get(opening(morning, MORNING, secret)).visitorsToday(1)
              - afternoon.get(opening(afternoon, AFTERNOON, secret)).visitorsToday(1));
    }

    assertThat(differences.sampleStandardDeviation()).isGreaterThan(12);
  }

  /** The tallies of a quiet place, from a start with no memory. Each visitor comes in twice. */
  private static List<PlaceTally> trickle(long first) {
    PlaceIndex index = nested(1);
    List<PlaceTally> tallies = new ArrayList<>();
    Watched visits = Watched.NONE;
    for (int age = 0; age < 220 * EPOCHS_PER_VISITOR; age++) {
      Watched.Step step = visits.step(first + age, index, 0);
      int turn = age % EPOCHS_PER_VISITOR;
      step.see(
          age / EPOCHS_PER_VISITOR, units(turn == 0 || turn == 2 ? 100 : 1000), 0, false, true);
      visits = step.finish();
      tallies.add(visits.tally());
    }
    return tallies;
  }

  /** How many epochs pass before {@code visits} is first shown. */
  private static int opening(List<PlaceTally> tallies, long first, int secret) {
    PlaceIndex index = nested(1);
    return IntStream.range(0, tallies.size())
        .filter(
            age ->
                release(index, first + age, tallies.get(age), secret, 1).entries().get(0).visits()
                    > 0)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aLostShardShowsInTheBlock() {
    PlaceIndex index = nested(1);
    Watched kept = crowd(crowd(Watched.NONE, index, 5, 100), index, 9, 100);

    assertThat(release(index, 9, kept.tally(), 1, 1).since()).isEqualTo(5);
    PlaceTally sum = PlaceTally.sum(List.of(kept.tally(), PlaceTally.lost(9)));
    assertThat(release(index, 9, sum, 1, 1).since()).isEqualTo(9);
  }

  @Test
  void aSlotsEndDrawsNoiseOnlyForPlacesWithACrowd() {
    PlaceIndex index =
        new PlaceIndex(
            EPOCHS,
            IntStream.range(0, 50).mapToObj(i -> place(i + 1, 400 * i, 400 * i + 300, 0)).toList());
    PlaceIndex alone = nested(1);

    assertThat(knots(index, K - 1)).isZero();
    assertThat(knots(index, 1000)).isPositive().isEqualTo(knots(alone, 1000));
  }

  private static long knots(PlaceIndex index, int phones) {
    PlaceTally tally = crowd(Watched.NONE, index, END_OF_SLOT, phones).tally();
    PlaceCloak cloak = new PlaceCloak(K, new Holdback(new byte[1], 1), index, END_OF_SLOT, tally);
    cloak.block(PlaceBlock.FIRST_PARTITION);
    return cloak.ladderKnots();
  }

  /** The digest is of what release 0.7.0 gives, whose proxies may cloak the same epoch. */
  @Test
  void aLadderThatBeginsWithBlanksKeepsItsNoise() {
    PlaceIndex index = nested(1);
    Watched visits = crowd(Watched.NONE, index, END_OF_SLOT - 2000, 1000);
    Hasher blocks = Hashing.murmur3_32_fixed().newHasher();
    for (long epoch = END_OF_SLOT - 1980; epoch < END_OF_SLOT + 7000; epoch += 30) {
      visits = crowd(visits, index, epoch, 5);
      blocks.putBytes(release(index, epoch, visits.tally(), 7, 1).encode());
    }

    assertThat(blocks.hash().asInt()).isEqualTo(-317653688);
  }

  private static PlaceIndex nested(int depth) {
    return new PlaceIndex(
        EPOCHS, IntStream.rangeClosed(1, depth).mapToObj(id -> place(id, 0, 300, 0)).toList());
  }

  private static Watched crowd(Watched before, PlaceIndex index, long epoch, int phones) {
    Watched.Step step = before.step(epoch, index, 0);
    for (int phone = 0; phone < phones; phone++) {
      step.see(phone, units(100), 0, false, true);
    }
    return step.finish();
  }

  private static PlaceBlock release(
      PlaceIndex index, long epoch, PlaceTally tally, int secret, double scale) {
    Holdback holdback = new Holdback(Ints.toByteArray(secret), scale);
    return PlaceCloak.apply(K, holdback, epoch, PlaceBlock.FIRST_PARTITION, index, List.of(tally));
  }
}
