package throng.proxy.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanCostsTest {
  private final ScanCosts costs = new ScanCosts(80);

  @Test
  void halfOfTheWorstIsAlwaysKeptForATakeover() {
    assertThat(costs.bytesAPhone()).isEqualTo(80);
    assertThat(after(0)).isEqualTo(40);
  }

  @Test
  void onlyACostThatLastsLowersTheLimit() {
    after(10);

    assertThat(after(200)).isEqualTo(45);
    assertThat(after(200)).isEqualTo(45);
    assertThat(after(200)).isEqualTo(80);
  }

  @Test
  void aProxyThatReturnsDoesNotGoByItsFirstScans() {
    costs.noteCopy();

    assertThat(after(80)).isEqualTo(40);
  }

  private double after(int bytesAPhone) {
    costs.note(1000, 1000L * bytesAPhone);
    costs.endEpoch();
    return costs.bytesAPhone();
  }
}
