package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.RuleChange;

class RuleChangeValidatorTest {
  private static final Bounds SMALL = new Bounds(10, 45, 10.5, 45.5);
  private static final Bounds WIDE = new Bounds(9, 44, 11, 46);
  private static final Parameters CREATED = Parameters.defaults(SMALL, ClockSource.WALL);
  private static final int HOUR = 360;

  /** The last slot of the second hour. */
  private static final long NOW = 23;

  private static final RuleChange IN_FORCE = change(HOUR, WIDE, 30);

  private static RuleChange change(long from, Bounds bounds, int k) {
    return new RuleChange(from, bounds, k, 30_000, 3_600_000);
  }

  private static void refused(String why, RuleChange... next) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RuleChangeValidator.check(CREATED, List.of(IN_FORCE), List.of(next), NOW))
        .withMessageContaining(why);
  }

  @Test
  void aChangeThatHasNotBegunCanBeReplacedByAMilderOne() {
    List<RuleChange> mistaken = List.of(IN_FORCE, change(2 * HOUR, WIDE, 300));
    List<RuleChange> mended = List.of(IN_FORCE, change(2 * HOUR, WIDE, 30));

    assertThatCode(() -> RuleChangeValidator.check(CREATED, mistaken, mended, NOW))
        .doesNotThrowAnyException();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RuleChangeValidator.check(CREATED, mistaken, mended, NOW + 1))
        .withMessageContaining("has not begun");
  }

  @Test
  void whatStoredDataRestsOnIsRefused() {
    refused("has not begun");
    refused("has not begun", change(HOUR, WIDE, 40));
    refused("on the hour", IN_FORCE, change(2 * HOUR + 30, WIDE, 30));
    refused("in order", IN_FORCE, change(3 * HOUR, WIDE, 30), change(2 * HOUR, WIDE, 30));
    refused("k is 30", IN_FORCE, change(2 * HOUR, WIDE, 29));
    refused("widened", IN_FORCE, change(2 * HOUR, SMALL, 30));
    refused("pole", IN_FORCE, change(2 * HOUR, new Bounds(9, 44, 11, 90), 30));
    refused("carry must", IN_FORCE, new RuleChange(2 * HOUR, WIDE, 30, 3_601_000, 3_600_000));
  }
}
