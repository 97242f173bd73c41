package throng.gateway.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointWriterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1970-01-01T00:00:00Z",
        "2027-01-05T16:20:00Z",
        "2027-01-05T16:20:10Z",
        "2027-01-05T16:20:00.500Z",
        "2028-02-29T23:59:58.500Z"
      })
  void aTimeAlwaysHasItsSecondsAndZone(String time) {
    Answer.Point point =
        new Answer.Point(
            Instant.parse(time),
            null,
            null,
            null,
            null,
            false,
            null,
            null,
            null,
            null,
            BigDecimal.ZERO,
            null,
            null,
            null,
            null,
            null);

    assertThat(new String(AnswerJson.write(point), UTF_8))
        .startsWith("{\"time\":\"" + time + "\",");
  }
}
