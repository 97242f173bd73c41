package throng.rivals.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.rivals.privacy.PatchObserver.View;

class PatchObserverTest {
  private static final int FIVE_MINUTES = 30;

  @ParameterizedTest
  @EnumSource(names = {"PRESENT", "MISSING"})
  void itIsSureOfAStayOnlyWithNextToNoHoldback(View view) {
    assertThat(Arrays.stream(PatchStudy.logOdds(view, 0.01, FIVE_MINUTES, 20)))
        .anyMatch(each -> each > Claim.SURE);
    assertThat(Arrays.stream(PatchStudy.logOdds(view, 1, FIVE_MINUTES, 24)))
        .allMatch(each -> each < Claim.SURE);
  }

  @Test
  void aTenthOfTheHoldbackStillHidesMostStays() {
    assertThat(Arrays.stream(PatchStudy.logOdds(View.PRESENT, 0.1, FIVE_MINUTES, 40)))
        .filteredOn(each -> each > Claim.SURE)
        .hasSizeLessThan(12);
  }
}
