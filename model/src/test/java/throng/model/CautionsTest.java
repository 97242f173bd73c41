package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CautionsTest {
  @Test
  void aSmallKAndASmallCellAreNotedAndTheDefaultsAreNot() {
    assertThat(withK(2).cautions(25))
        .satisfiesExactly(
            note -> assertThat(note).startsWith("k is 2,"),
            note -> assertThat(note).startsWith("min-cell is 25 m,"));
    assertThat(withK(Parameters.DEFAULT_K).cautions(Parameters.DEFAULT_MIN_CELL)).isEmpty();
  }

  private static Rules withK(int k) {
    return new Rules(
        Rules.CURRENT, new Bounds(10, 45, 11, 46), k, 1, Parameters.DEFAULT_CARRY_MILLIS);
  }
}
