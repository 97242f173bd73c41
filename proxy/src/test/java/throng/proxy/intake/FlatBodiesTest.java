package throng.proxy.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.testkit.RandomTexts;

/** Holds the reading of a body with no tree to the one with a tree. */
class FlatBodiesTest {
  private static final String[] MEMBERS = {
    "'source':'s'", "'part':'1/2'", "'received':1", "'received':9", "'reports':[]", "'x':'é'"
  };

  private final RandomTexts texts = new RandomTexts();

  @Test
  void aBodySaysTheSameEitherWay() {
    int flat = 0;
    for (int i = 0; i < 20_000; i++) {
      String reports =
          Stream.generate(() -> texts.jsonReport(",'speed':200", ",'accuracy':null", ",'x':1"))
              .limit(texts.under(4))
              .collect(Collectors.joining(texts.anyOf(",", " ,\n")));
      String body =
          "%s{%s'reports' : [%s]%s}%s"
              .formatted(
                  texts.mostly("", " ", "\uFEFF"),
                  texts.anyOf("", texts.anyOf(MEMBERS) + ","),
                  reports,
                  texts.anyOf("", "," + texts.anyOf(MEMBERS)),
                  texts.mostly("", "\n", "{}"));
      byte[] bytes = texts.damaged(body.replace('\'', '"'), "\"\\,:{}[] 0-.e\0").getBytes(UTF_8);
      JsonReportParser.Body quick = JsonReportParser.readFlat(bytes);
      if (quick != null) {
        flat++;
        assertThat(quick).as(body).isEqualTo(JsonReportParser.readTree(bytes));
      }
    }
    assertThat(flat).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "40000 | \"lat\":1 | 200",
        "40001 | \"lat\":1 | 413",
        "39999 | \"phone\":1,\"time\":1,\"lat\":1,\"lon\":1,\"speed\":1 | 200",
        "40000 | \"phone\":1,\"time\":1,\"lat\":1,\"lon\":1,\"speed\":1 | 413"
      })
  void itsLimitsAreTheSame(int reports, String members, int status) {
    String all = String.join(",", Collections.nCopies(reports, "{" + members + "}"));
    byte[] body = ("{\"reports\":[" + all + "]}").getBytes(UTF_8);
    assertThat(JsonReportParser.read(body).status())
        .isEqualTo(JsonReportParser.readTree(body).status())
        .isEqualTo(status);
  }
}
