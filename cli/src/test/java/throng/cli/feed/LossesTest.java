package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.collect.Range;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.client.Verdict;

class LossesTest {
  private static final int K = 20;

  private final Totals totals = new Totals();
  private final Losses losses = new Losses(K);

  @BeforeEach
  void countMany() {
    for (int row = 0; row < 100_000; row++) {
      totals.add(Verdict.COUNTED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "OVERLOADED", "UNAVAILABLE", "UNKNOWN"})
  void oneRowThatIsLostAfterItWasTakenFailsTheRun(Verdict verdict) {
    totals.add(verdict);
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("cost 1");
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE"})
  void refusingACrowdForItsTimeFailsTheRunButAFewWrongClocksDoNot(Verdict verdict) {
    for (int row = 0; row < 500; row++) {
      refuse(row % (K - 1), verdict);
    }
    assertThatNoException().isThrownBy(() -> losses.check(totals));
    refuse(K, verdict);
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("501 of");
  }

  @Test
  void anInputWithNoUsablePositionFailsAndNamesTheCause() {
    Totals none = new Totals();
    none.add(Verdict.INACCURATE);
    none.add(Verdict.INVALID);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> losses.check(none))
        .withMessageContaining("accuracy");
    none.add(Verdict.COUNTED);
    assertThatNoException().isThrownBy(() -> losses.check(none));
  }

  @Test
  void anInputWhoseWantedRowsAreAllInvalidFails() {
    Totals none = new Totals();
    none.add(Verdict.INVALID);
    assertThatIllegalArgumentException().isThrownBy(() -> losses.check(none));
    none.add(Verdict.LATE);
    losses.noteUnwanted();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> losses.check(none))
        .withMessageContaining("no row");
  }

  @Test
  void aLastEpochThatWasCutOffFailsTheRun() {
    refuse(1, Verdict.FUTURE);
    losses.noteReplayed(Range.closedOpen(-1L, 1L));
    assertThatIOException().isThrownBy(() -> losses.check(totals)).withMessageContaining("--to");
  }

  private void refuse(long phone, Verdict verdict) {
    totals.add(verdict);
    losses.noteRefused(new Row(1, phone, 0, true, 45, 10, 0, 0), verdict);
  }
}
