package throng.proxy.places;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.proxy.places.VisitsTest.place;
import static throng.proxy.places.VisitsTest.units;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Epochs;
import throng.model.Role;
import throng.net.rpc.Frames;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;

class VisitorMemoryTest {
  private static final int PHONES = 20_000;
  private static final int PLACES = 220;
  private static final int APART_METRES = 500;

  @Test
  void aShardsVisitorsAreCopiedInPartsThatEachFitACall() {
    Watched visits = passing(PLACES);

    assertThat(visits.visitorBytes()).isGreaterThan(Frames.maxBody(Role.PROXY, Role.PROXY));
    assertThat(Arrays.stream(VisitsTest.parts(visits))).allMatch(part -> part.length < 1 << 20);
    Watched copy = VisitsTest.copyOf(visits);
    assertThat(Arrays.deepEquals(VisitsTest.parts(copy), VisitsTest.parts(visits))).isTrue();
  }

  /** An epoch is a quarter of an hour on, so old records are dropped too. */
  @Test
  void visitorsBesideTheHeapAreTheSameAndGiveTheirMemoryBack() {
    BufferPool pool = new BufferPool(Runnable::run);
    PlaceIndex index = row();
    Random random = new Random(1);
    Watched onHeap = Watched.NONE;
    Watched pooled = Watched.NONE;
    for (long epoch = 29; epoch < 30 * 360; epoch += 90) {
      Watched.Step step = onHeap.step(epoch, index, 0);
      Watched.Step twin = pooled.step(epoch, index, 0);
      for (long phone : random.longs(1500, 0, 50_000).distinct().toArray()) {
        int longitude = units(random.nextInt(1, 4) * APART_METRES + 100);
        step.see(phone, longitude, 0, false, true);
        twin.see(phone, longitude, 0, false, true);
      }
      Visits lent = pooled.visits().share();
      byte[][] partsBefore = VisitsTest.parts(pooled);
      Visits before = pooled.visits();
      onHeap = step.finish();
      pooled = twin.finish();
      assertThat(pooled.tally().encode()).isEqualTo(onHeap.tally().encode());
      pooled.visits().keep(pool);
      before.release();

      assertThat(Arrays.deepEquals(VisitsTest.parts(pooled), VisitsTest.parts(onHeap))).isTrue();
      assertThat(Arrays.deepEquals(VisitsTest.parts(new Watched(lent, Map.of())), partsBefore))
          .isTrue();
      lent.release();
    }

    assertThat(pool.usedBytes()).isCloseTo(pooled.visitorBytes(), withinPercentage(10));
    assertThat(pooled.visits().heapBytes()).isLessThan(pooled.visitorBytes() / 10);
    pooled.visits().release();
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void countingAfreshKeepsThoseWhoArePresentAndNobodyElse() {
    Watched visits = passing(29).afresh();

    PlaceTally tally = visits.tally();
    assertThat(tally.since()).isEqualTo(29);
    assertThat(List.of(tally.present(29), tally.visits(29), tally.visitorsToday(29)))
        .containsOnly(PHONES);
    assertThat(tally.visitors(29, 3)).containsOnly(PHONES);
    assertThat(List.of(tally.visits(28), tally.visitorsToday(28))).containsOnly(0);
    assertThat(tally.visitors(28, 3)).containsOnly(0);
    assertThat(visits.visitorBytes()).isEqualTo(passing(1).visitorBytes());
  }

  /** A proxy tallies half of its reports, or all of them while the other holder is away. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0.5"})
  void aFullEpochOfPhonesThatComeToThreeNestedPlacesFitsAHeapThatIsGiven(
      boolean flows, double tallied) {
    long heapBytes = 15 << 20;
    MemoryAccount account = new MemoryAccount(12 << 20, heapBytes);
    PlaceIndex nested =
        new PlaceIndex(
            new Epochs(10_000),
            IntStream.rangeClosed(1, 3).mapToObj(id -> place(id, 0, id * 200, 0)).toList());
    Visits.Step step = Visits.NONE.step(1, nested, 0, flows);
    step.startCounting();
    int phones = (int) ((double) account.reports() * tallied);
    IntStream.range(0, phones).forEach(phone -> come(step, phone, 100));

    account.addToHeap(step.addedBytes());
    assertThat(account.fitsHeap()).isTrue();
    assertThat(step.finish().tally().present(1)).isEqualTo(phones);
  }

  /** Proxies that reserved nothing for such a load ran out of heap. */
  @Test
  void aPhoneAloneInItsPlaceIsChargedForItsCountsAndItsTrail() {
    Visits.Step step = Visits.NONE.step(1, row(), 0, /* sighting= */ true);
    step.startCounting();
    IntStream.rangeClosed(1, PLACES).forEach(id -> come(step, id, id * APART_METRES + 100));

    assertThat(step.addedBytes()).isGreaterThanOrEqualTo(PLACES * 120L);
  }

  private static void come(Visits.Step step, long phone, int metres) {
    long[] words = {WatchedPhone.unwatched(phone), 0, 0, 0};
    step.see(words, 0, units(metres), 0, /* moving= */ false, /* fresh= */ true, /* near= */ true);
  }

  private static PlaceIndex row() {
    return new PlaceIndex(
        new Epochs(10_000),
        IntStream.rangeClosed(1, PLACES)
            .mapToObj(id -> place(id, id * APART_METRES, id * APART_METRES + 200, 0))
            .toList());
  }

  /** After all phones have been in each of so many places, for an epoch. */
  private static Watched passing(int places) {
    PlaceIndex index = row();
    Watched visits = Watched.NONE;
    for (int id = 1; id <= places; id++) {
      Watched.Step step = visits.step(id, index, 0);
      for (int phone = 0; phone < PHONES; phone++) {
        step.see(phone, units(id * APART_METRES + 100), 0, false, true);
      }
      visits = step.finish();
    }

    return visits;
  }
}
