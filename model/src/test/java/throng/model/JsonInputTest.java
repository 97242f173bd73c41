package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonInputTest {
  private static final JsonInput INPUT = JsonInput.upTo(10);

  private static byte[] bytes(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'a':[{'b':1,'b':2}]} | not JSON at line 1, column 17: Duplicate field 'b'
          {'a':NaN}             | not JSON at line 1, column 9: Non-standard token 'NaN'
          {'a':1} {'a':2}       | not JSON at line 1, column 9: a second value follows the first
          {'a':[1               | not JSON at line 1, column 8: Unexpected end-of-input
          {'a':1 /* one */}     | not JSON at line 1, column 8: Unexpected character ('/'
          [1,2,3,4,5,6,7,8,9]   | too large
          """)
  void aFaultIsNamedInAUsersWords(String text, String message) {
    assertThatThrownBy(() -> INPUT.read(bytes(text)))
        .hasMessageStartingWith(message)
        .message()
        .doesNotContain("`", "Feature");
  }

  @Test
  void gzipIsNamed() {
    assertThatThrownBy(() -> INPUT.read(new byte[] {0x1f, (byte) 0x8b, 8, 0}))
        .hasMessageContaining("gzip");
  }

  @Test
  void readsLinesSequencesAndNothing() {
    assertThat(INPUT.readAll(bytes("{'a':1}\r\n\n{'a':2}\n"))).hasSize(2);
    assertThat(INPUT.readAll(bytes("\u001e{'a':1}\n\u001e{'a':2}\n"))).hasSize(2);
    assertThat(INPUT.read(bytes(" \n")).isMissingNode()).isTrue();
    assertThat(INPUT.allowingNaN().read(bytes("[NaN]")).get(0).doubleValue()).isNaN();
  }
}
