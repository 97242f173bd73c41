package throng.proxy.warming;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.model.Bounds;

class WarmUpTest {
  private static final Bounds CITY = new Bounds(9.62, 44.73, 10.38, 45.27);
  private static final Bounds COUNTRY = new Bounds(3.65, 40.5, 16.35, 49.5);

  @Test
  void theLastLoadCountsWhateverTheArea() {
    assertThat(WarmUp.phonesToExpect(20_000_000, 5, CITY)).hasValue(8_000_000);
    assertThat(WarmUp.phonesToExpect(20_000_000, 50, CITY)).isEmpty();
    assertThat(WarmUp.phonesToExpect(30_000, 3, COUNTRY)).isEmpty();
  }

  @Test
  void withNoneOnlyACountryIsWarmedUpFor() {
    assertThat(WarmUp.phonesToExpect(0, 5, COUNTRY)).hasValue(0);
    assertThat(WarmUp.phonesToExpect(0, 5, CITY)).isEmpty();
  }
}
