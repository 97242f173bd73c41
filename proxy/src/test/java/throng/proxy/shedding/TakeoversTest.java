package throng.proxy.shedding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoversTest {
  /** Otherwise a standby would stop resting because it rests. */
  @Test
  void theTimeOfJournalsIsNotTakenForSlowerScans() {
    assertThat(mostRested(10_000_000, 2500)).isEqualTo(mostRested(0, 4000)).isEqualTo(5_263_157);
  }

  /** Of a proxy that holds 20 million reports, and whose scans take 200 ns for each. */
  private static long mostRested(long rested, double busyMillis) {
    EpochLoad load = new EpochLoad();
    load.offered = 20_000_000;
    load.rested = rested;
    load.spend(busyMillis);
    Takeovers takeovers = new Takeovers(10_000, 0);
    takeovers.scanned(load);
    return takeovers.mostRested(1);
  }
}
