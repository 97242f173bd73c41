package throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.model.Bounds;

class PositionUseTest {
  @Test
  void anAccuracyOfZeroIsNoFineFix() {
    assertThat(PositionUse.of(new Bounds(9, 44, 11, 46), 25_000, 45.0005123, 10.0005456, 0))
        .isNotEqualTo(PositionUse.SENT);
  }
}
