package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/** A new cluster's first epoch, whose early scans are slow because their code is cold. */
class FirstEpochTest {
  private static final int STEPS = 100;
  private static final int STEP_MILLIS = 100;

  private long now;
  private final LoadShedder shedder =
      new LoadShedder(
          new Epochs(STEPS * STEP_MILLIS),
          1000,
          new Capacity(Long.MAX_VALUE, Long.MAX_VALUE, 100_000, 4_000_000),
          true,
          () -> now);

  @Test
  void aSmallOneIsWholeHoweverSlowTheyAre() {
    assertThat(share(80_000, 3000)).isEqualTo(Shedding.ALL);
  }

  /** Its last scan ends a second after the close. */
  @Test
  @ExpectedToFail("core-16: a first epoch is shed though its tally would end in time")
  void soIsOneThatTheTallyWouldFinishInTime() {
    assertThat(share(400_000, 2000)).isEqualTo(Shedding.ALL);
  }

  @Test
  void butNotOneThatWouldBeLate() {
    assertThat(share(400_000, 3000)).isLessThan(Shedding.ALL * 3 / 4);
  }

  /** Each scan is of a fifth of the phones, and the first begins once they have come. */
  private int share(int phones, int scanMillis) {
    CompletableFuture<Double> scan = new CompletableFuture<>();
    int scanEnds = -1;
    for (int step = 0; step < STEPS; step++, now += STEP_MILLIS) {
      shedder.heard("other", Map.of(), shedder.pace());
      shedder.heardAdding("other", shedder.addingRate());
      shedder.tick(now, List.of("other"));
      if (step == scanEnds) {
        scan.complete(phones / 5.0);
      }
      if (step == scanEnds || step == STEPS / 5) {
        scanEnds = step + scanMillis / STEP_MILLIS;
        scan = new CompletableFuture<>();
        shedder.timingEarlyScan(0, Shedding.ALL, scan);
      }
      Rows rows = new Rows(new byte[phones / STEPS * Rows.BYTES]);
      for (int row = 0; row < rows.size(); row++) {
        rows.set(row, HashCommon.murmurHash3((long) step * phones + row), 0, 0, 0, 0, 0);
      }
      shedder.held(0, new Parcel(1, 0, 0, rows.bytes()));
    }
    return shedder.admitted(0);
  }
}
