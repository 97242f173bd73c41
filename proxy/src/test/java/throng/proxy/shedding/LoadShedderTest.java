package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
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
  private final LoadShedder shedder =
      new LoadShedder(epochs, new Capacity(Long.MAX_VALUE, CAPACITY), true, () -> 0);
  private final Random random = new Random(1);
  private long epoch = 1000;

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
      shedder.tick(epochs.startMillis(epoch) + step * 100, List.of());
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
