package throng.cloak.flows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;

class BlindSpellTest {
  private static final long HOUR = 3_600_000;
  private static final FlowPeriod FIVE_PM = new FlowPeriod(17 * 12, 18 * 12, false);

  /** In hours of the day. */
  @ParameterizedTest
  @CsvSource({
    "-1000, 11, 6.2, false",
    "-1000, 11, 20, false",
    "-1000, 7, 9.2, true",
    "7, 10, 7.2, false",
    "11.5, 12, 9.2, true",
    "7, 10, 0.5, true",
    "7.7, 8, 9.2, true",
    "13, 16, 1.5, true"
  })
  void aDwellTimeIsWithheldIfItsVisitsMayHaveBegunUnseen(
      double from, double until, double hours, boolean shown) {
    int bin = DurationBins.of((int) (hours * 3600));
    FlowRow row = new FlowRow(FlowLevel.GROUP, FlowPairs.visit(1), 5000, bin, bin);
    List<BlindSpell> spells = List.of(new BlindSpell((long) (from * HOUR), (long) (until * HOUR)));
    int stated = shown ? bin : DurationBins.NONE;

    assertThat(BlindSpell.withhold(spells, FIVE_PM, row))
        .isEqualTo(new FlowRow(FlowLevel.GROUP, FlowPairs.visit(1), 5000, stated, stated));
  }
}
