package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Epochs;

class LoadShedderTest {
  private static final int CAPACITY = 50_000;
  private static final int STEPS = 100;

  private final Epochs epochs = new Epochs(10_000);
  private LoadShedder shedder =
      new LoadShedder(epochs, 1000, new Capacity(Long.MAX_VALUE, CAPACITY), true, () -> 0);
  private final Random random = new Random(1);
  private long epoch = 1000;

  /** How many different phones report, or 0 if each report is of a new one. */
  private int population;

  private record Outcome(int share, double heldOfCapacity) {}

  @ParameterizedTest
  @CsvSource({"0, 100", "0, 5", "95, 100"})
  void nothingIsShedWithinCapacityHoweverReportsAreSpread(int firstStep, int endStep) {
    for (int i = 0; i < 5; i++) {
      assertThat(run(0.99, firstStep, endStep, true).share).isEqualTo(Shedding.ALL);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twiceTheCapacityIsHalvedFromItsFirstEpochWhetherOrNotFeedsShed(boolean feedsShed) {
    run(0.7, 0, STEPS, feedsShed);
    Outcome first = run(2, 0, STEPS, feedsShed);
    assertThat(first.share).isBetween(4800, 5100);
    assertThat(first.heldOfCapacity).isLessThan(feedsShed ? 1.85 : 2.01);
    run(2, 0, STEPS, feedsShed);
    for (int i = 0; i < 5; i++) {
      Outcome steady = run(2, 0, STEPS, feedsShed);
      assertThat(steady.share).isBetween(4800, 5100);
      assertThat(steady.heldOfCapacity).isLessThan(feedsShed ? 1.03 : 2.01);
    }
    run(0.95, 0, STEPS, feedsShed);
    assertThat(run(0.95, 0, STEPS, feedsShed).share).isEqualTo(Shedding.ALL);
  }

  @Test
  void aShareThatTheCoresSetStaysIfItsEpochIsALittleOverTheForecast() {
    Capacity cores = new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 1, CAPACITY);
    shedder = new LoadShedder(epochs, 1000, cores, true, () -> 0);
    shedder.heard("other", Map.of(), CAPACITY);
    for (int i = 0; i < 3; i++) {
      run(2, 0, STEPS, true);
    }
    int planned = shedder.admitted(epoch);

    assertThat(planned).isBetween(4800, 5200);
    assertThat(run(2.06, 0, STEPS, true).share).isEqualTo(planned);
    assertThat(run(2.5, 0, STEPS, true).share).isBetween(3800, 4100);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 2000", "2900, 100, 2500", "7400, 100, 1000", "1000, 4000, 500"})
  void thePaceGoesByTheScansBeforeTheCloseToo(long earlyMillis, long closeMillis, long pace) {
    AtomicLong now = new AtomicLong();
    shedder =
        new LoadShedder(epochs, 1000, new Capacity(Long.MAX_VALUE, CAPACITY, 1, 1), true, now::get);
    for (int i = 0; i < 4; i++, epoch++) {
      now.set(epochs.startMillis(epoch));
      shedder.held(epoch, new Parcel(1, 0, 0, new byte[1000 * Rows.BYTES]));
      CompletableFuture<Long> early = new CompletableFuture<>();
      shedder.timingScan(epoch, early);
      early.complete(now.addAndGet(earlyMillis));
      CompletableFuture<Long> tally = new CompletableFuture<>();
      shedder.timingTally(epoch, tally);
      tally.complete(now.addAndGet(closeMillis));
      shedder.forgetThrough(epoch);
    }

    assertThat(shedder.pace()).isEqualTo(pace);
  }

  @Test
  void aBacklogThatFitsMakesNoLaterEpochShed() {
    run(0.4, 0, STEPS, true);
    run(0.9, 90, STEPS, true);
    run(0.4, 0, STEPS, true);
    assertThat(run(0.4, 0, STEPS, true).share).isEqualTo(Shedding.ALL);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "40, 60", "80, 90", "90, 100", "0, 100"})
  void norDoesOneThatOverflowsWheneverItComes(int firstStep, int endStep) {
    population = CAPACITY / 5;
    for (int i = 0; i < 3; i++) {
      run(0.8, 0, STEPS, true);
    }
    assertThat(run(2.5, firstStep, endStep, true).share).isLessThan(Shedding.ALL);
    for (int i = 0; i < 4; i++) {
      assertThat(run(0.8, 0, STEPS, true).share).isEqualTo(Shedding.ALL);
    }
  }

  @Test
  void anotherProxyCanLowerAShareButNotRaiseIt() {
    shedder.heard("other", Map.of(epoch, 4000), Pace.UNLIMITED);
    shedder.heard("other", Map.of(epoch, 6000, epoch + 1, -1), Pace.UNLIMITED);
    assertThat(shedder.shares()).isEqualTo(Map.of(epoch, 4000, epoch + 1, 100));
    shedder.forgetThrough(epoch + 1);
    shedder.heard("other", Map.of(epoch, 4000), Pace.UNLIMITED);
    assertThat(shedder.shares()).isEmpty();
  }

  /** Offers an epoch some multiple of the capacity. Feeds hear of its share once a second. */
  private Outcome run(double load, int firstStep, int endStep, boolean feedsShed) {
    int known = Shedding.ALL;
    long held = 0;
    for (int step = 0; step < STEPS; step++) {
      shedder.tick(epochs.startMillis(epoch) + step * 100, List.of("other"));
      if (step % 10 == 0 && feedsShed) {
        known = shedder.admitted(epoch);
      }
      if (step == 20) {
        shedder.forgetThrough(epoch - 1);
      }
      if (step >= firstStep && step < endStep) {
        int share = known;
        long[] phones =
            random
                .longs((long) (load * CAPACITY / (endStep - firstStep)))
                .map(phone -> population == 0 ? phone : Math.floorMod(phone, population))
                .filter(phone -> Shedding.admits(phone, share))
                .toArray();
        Rows rows = new Rows(new byte[phones.length * Rows.BYTES]);
        for (int row = 0; row < phones.length; row++) {
          rows.set(row, phones[row], 0, 0, 0, 0, 0);
        }
        shedder.held(epoch, new Parcel(1, step, 0, rows.bytes()));
        held += phones.length;
      }
    }
    return new Outcome(shedder.admitted(epoch++), (double) held / CAPACITY);
  }
}
