package throng.proxy.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.proxy.wire.FlowProtocol.Legs;

class FlowProtocolTest {
  private static final Legs ALL = Legs.of(new byte[] {1, 2, 3, 4, 5}, List.of(7), 2, 1, List.of());

  @Test
  void pagesMakeUpTheTally() {
    Legs joined = ALL.page(0, 2).plus(ALL.page(2, 2)).plus(ALL.page(4, 2));

    assertThat(joined).usingRecursiveComparison().isEqualTo(ALL);
  }

  @Test
  void aPageOfOtherLogsIsRefused() {
    Legs other = Legs.of(new byte[] {9}, List.of(7), 2, 1, List.of());

    assertThatThrownBy(() -> ALL.page(0, 2).plus(other.page(2, 2))).hasMessageContaining("changed");
  }
}
