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
        .containsPattern("T +0 +0 +1 +20 +data in 0.55% of its epochs; coverage 0.5");
  }
}
