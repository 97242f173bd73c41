package throng.rivals.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Parameters;
import throng.rivals.privacy.PatchObserver.View;

class PatchObserverTest {
  private static final int FIVE_MINUTES = 30;

  @ParameterizedTest
  @EnumSource(names = {"PRESENT", "MISSING"})
  void itIsSureOfAStayOnlyWithNextToNoHoldback(View view) {
    // A count in groups shows only the phone that fills a group, and must then show it every time.
    int k = Parameters.DEFAULT_K;
    double[] byCrowd = PatchStudy.logOdds(view, 0.01, FIVE_MINUTES, k);
    int fills = Doubles.indexOf(byCrowd, Doubles.max(byCrowd));
    LongStream others = LongStream.rangeClosed(1, 8).map(i -> fills + i * k);
    assertThat(Arrays.stream(PatchStudy.logOdds(view, 0.01, FIVE_MINUTES, others)))
        .allMatch(each -> each > Claim.SURE);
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
