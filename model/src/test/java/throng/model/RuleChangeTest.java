package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RuleChangeTest {
  private static final Bounds SMALL = new Bounds(10, 45, 10.5, 45.5);
  private static final Bounds WIDE = new Bounds(9, 44, 11, 46);
  private static final Parameters CREATED = Parameters.defaults(SMALL, ClockSource.WALL);

  @Test
  void eachEpochHasTheRulesOfTheLastChangeAtOrBeforeIt() {
    List<RuleChange> changes =
        List.of(new RuleChange(360, WIDE, 20, 0, 5000), new RuleChange(720, WIDE, 30, 0, 9000));
    Catalog catalog =
        new Catalog(2, List.of(), List.of(), List.of(), List.of(), List.of(), changes);

    assertThat(catalog.rulesAt(CREATED, 359)).isEqualTo(new Rules(3, SMALL, 20, 1, 30_000));
    assertThat(catalog.rulesAt(CREATED, 360)).isEqualTo(new Rules(3, WIDE, 20, 1, 0));
    assertThat(catalog.rulesAt(CREATED, 720)).isEqualTo(new Rules(3, WIDE, 30, 1, 0));
    assertThat(catalog.retentionAt(CREATED, 359)).isEqualTo(CREATED.retentionMillis());
    assertThat(catalog.retentionAt(CREATED, 719)).isEqualTo(5000);
  }
}
