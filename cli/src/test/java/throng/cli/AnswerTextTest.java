package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import throng.model.Json;

class AnswerTextTest {
  @Test
  void roundsBoundsOutwardsAndShowsAGapAsNoData() throws IOException {
    String answer =
        """
        {"closed": true, "people": {"count": null}, "mean": {"count": 19.5, "min": 13.6, "max": 26.4},
         "series": [{"time": "T", "count": 0.3, "min": 0, "max": 0.4, "peak": 20,
                     "coverage": 0.5, "data_share": 0.00555555}]}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .containsPattern("people +no data")
        .contains("20 (13 to 27)")
        .containsPattern(
            "T +- +0 +0 +1 +20 +data in 0.55% of its epochs; not complete, coverage 0.5");
  }

  @Test
  void aNullCoverageBesideACountIsUnknown() throws Exception {
    String answer =
        """
        {"people": {"count": 20, "min": 20, "max": 20, "estimate": null}, "coverage": null,
         "series": [{"time": "T", "count": 20, "coverage": null}, {"time": "U", "coverage": null}]}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .containsPattern("complete +no: .*coverage unknown")
        .containsPattern("T .*coverage unknown")
        .doesNotContainPattern("U .*coverage");
  }

  @Test
  void anIncompleteCountSaysSoAndMayHaveNoUpperLimit() throws Exception {
    String answer =
        """
        {"people": {"count": 20, "estimate": {"value": 25, "low": 15, "high": null}},
         "complete": false, "coverage": 0.99996}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .contains("about 25 (15 or more)")
        .containsPattern("complete +no: .*coverage 0.9999\\)");
  }

  @Test
  void namesCoarsePositionsAsTheCauseAndAWithheldUsualLevel() throws IOException {
    String answer =
        """
        {"people": {"count": 0, "min": 0, "max": 50, "estimate": null}, "withheld_at_most": 50,
         "blur": 400, "usual": null, "usual_withheld": true}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .contains("positions are about 400 m off, so try a larger area")
        .containsPattern("usual +withheld")
        .doesNotContain("too few phones");
  }

  @Test
  void aCrowdThatIsNotYetCountedIsNotTooFew() throws IOException {
    String answer =
        """
        {"people": {"count": 0, "min": 0, "max": 3200, "estimate": null}, "withheld_at_most": 3200}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer))).doesNotContain("too few phones are");
  }

  @Test
  void saysThatACrowdMayBeUncountedAndAdvisesNoLargerArea() throws IOException {
    String answer =
        """
        {"people": {"count": 0, "min": 0, "max": 3200, "estimate": null}, "withheld_at_most": 3200,
         "uncounted": true}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .contains("a crowd may be here", "min_stay")
        .doesNotContain("too few", "larger area");
  }

  @Test
  void leadsWithTheEstimate() throws IOException {
    String answer =
        """
        {"people": {"count": 900, "min": 700, "max": 1400, "method": "snapshot",
                    "estimate": {"value": 950, "low": 910, "high": 990}}}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .contains("about 950 (910 to 990); count 900 (700 to 1400), snapshot")
        .doesNotContain("--holdback");
  }

  @Test
  void saysWhyNoRegionAppearsAndOnlyWhatTheReaderCanDo() throws IOException {
    String answer =
        """
        {"people": {"count": 0, "min": 0, "max": 50, "estimate": null}, "withheld_at_most": 50}
        """;

    assertThat(AnswerText.of(Json.MAPPER.readTree(answer)))
        .contains("no estimate; count 0 (0 to 50)", "try a larger area")
        .doesNotContain("--holdback");
    assertThat(AnswerText.of(Json.MAPPER.readTree(answer), true)).contains("--holdback 0");
  }
}
