package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/**
 * The real shedder, on a model of one core that scans early, tallies and stands by. A quarter of
 * each scan is left for the close, and a new phone costs three times as much as a known one.
 */
class LargeEpochsPaceTest {
  /** So many reports keep the core busy for three quarters of the time. */
  private static final int BEST = 400_000;

  private static final double SCAN_MILLIS = 3750.0 / BEST;
  private static final int STEP_MILLIS = 100;
  private static final int STEPS = 100;
  private static final int RISE = 4;
  private static final int FALL = 16;
  private static final int END = 20;

  private final Random random = new Random(1);
  private final Deque<Scan> core = new ArrayDeque<>();
  private final List<Epoch> epochs = new ArrayList<>();
  private long now;
  private final LoadShedder shedder =
      new LoadShedder(
          new Epochs(10_000),
          1000,
          new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 1, BEST / 2),
          true,
          () -> now);
  private IntToDoubleFunction slowdown = epoch -> 1;
  private int sendingSteps = STEPS;
  private double busyUntil;
  private int inHand;

  private record Scan(long endsAt, CompletableFuture<Long> done) {}

  private static final class Epoch {
    double offered;
    double scannedEarly;
    boolean frozen;
    int share;
    int guess;
    long lateMillis;

    double counted() {
      return offered * share / Shedding.ALL;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void everyEpochOfALeapCountsFourFifthsOfTheBestRate(int times) {
    run(epoch -> epoch >= RISE && epoch < FALL ? times : 0.3);

    assertThat(epochs.subList(RISE, FALL))
        .extracting(epoch -> epoch.counted() / BEST)
        .allMatch(part -> part > 0.8 && part < 1.1);
    assertThat(epochs.get(RISE).lateMillis).isLessThanOrEqualTo(4000);
    assertThat(epochs.subList(RISE + 1, END)).allMatch(epoch -> epoch.lateMillis <= 2000);
    assertWhole(FALL + 2);
  }

  @Test
  void aStartOnColdCodeShedsForFourEpochsAtMost() {
    slowdown = epoch -> epoch == 0 ? 2 : 1;
    run(epoch -> 0.9);
    assertWhole(4);
  }

  @Test
  void takingOverADeadProxysShardsShedsNothingThatTheCoreKeepsUpWith() {
    int kill = 8;
    slowdown = epoch -> epoch < kill ? 1 : 1 / 1.3;
    run(epoch -> epoch < kill ? 0.9 : 0.9 * 1.3);
    assertWhole(4);
  }

  @Test
  void aBurstThatGrowsIsNotTakenForALeapByItsClose() {
    sendingSteps = 10;
    run(epoch -> epoch < RISE ? 0.4 : 0.8);
    assertWhole(0);
    assertThat(epochs.subList(0, END)).allMatch(epoch -> epoch.guess == Shedding.ALL);
  }

  private void assertWhole(int from) {
    assertThat(epochs.subList(from, END))
        .extracting(epoch -> epoch.share)
        .containsOnly(Shedding.ALL);
  }

  /** Offers each epoch some multiple of the best rate. */
  private void run(IntToDoubleFunction load) {
    for (int step = 0; inHand < END; step++) {
      while (!core.isEmpty() && core.getFirst().endsAt <= (long) step * STEP_MILLIS) {
        now = core.getFirst().endsAt;
        core.removeFirst().done.complete(now);
      }
      now = (long) step * STEP_MILLIS;
      shedder.heard("other", Map.of(), shedder.pace());
      shedder.tick(now, List.of("other"));
      if (step % STEPS == 0) {
        epochs.add(new Epoch());
      }
      if (step % STEPS < sendingSteps) {
        offer(step / STEPS, (int) (load.applyAsDouble(step / STEPS) * BEST / sendingSteps));
      }
      Epoch next = epochs.get(inHand);
      if (!next.frozen && now >= closeOf(inHand)) {
        tally(next);
      } else if (!next.frozen && core.isEmpty()) {
        scanEarly(next);
      }
    }
  }

  private void offer(int epoch, int reports) {
    epochs.get(epoch).offered += reports;
    int share = shedder.admitted(epoch);
    long[] phones = random.longs(reports).filter(phone -> Shedding.admits(phone, share)).toArray();
    Rows rows = new Rows(new byte[phones.length * Rows.BYTES]);
    for (int row = 0; row < phones.length; row++) {
      rows.set(row, phones[row], 0, 0, 0, 0, 0);
    }
    shedder.held(epoch, new Parcel(1, 0, 0, rows.bytes()));
  }

  private void scanEarly(Epoch epoch) {
    epoch.guess = shedder.likelyAdmitted(inHand);
    double due = 0.75 * cost(epoch.offered * epoch.guess / Shedding.ALL) - epoch.scannedEarly;
    if (due > 0) {
      epoch.scannedEarly += due;
      shedder.timingScan(inHand, scan(2 * due));
    }
  }

  private void tally(Epoch epoch) {
    epoch.frozen = true;
    epoch.share = shedder.admitted(inHand);
    double left = Math.max(0, cost(epoch.counted()) - epoch.scannedEarly);
    shedder
        .timingTally(inHand, scan(left))
        .thenRun(
            () -> {
              epoch.lateMillis = now - closeOf(inHand);
              shedder.timingScan(inHand, scan(left));
              shedder.forgetThrough(inHand++);
            });
  }

  private double cost(double reports) {
    double known = inHand == 0 ? 0 : epochs.get(inHand - 1).counted();
    return (reports + 2 * Math.max(0, reports - known))
        * SCAN_MILLIS
        * slowdown.applyAsDouble(inHand);
  }

  private CompletableFuture<Long> scan(double millis) {
    busyUntil = Math.max(busyUntil, (double) now) + millis;
    core.add(new Scan((long) Math.ceil(busyUntil), new CompletableFuture<>()));
    return core.getLast().done;
  }

  private static long closeOf(int epoch) {
    return (epoch + 1) * 10_000L + 1000;
  }
}
