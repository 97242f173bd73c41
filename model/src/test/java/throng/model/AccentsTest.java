package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccentsTest {
  @Test
  void accentsAreComposedInWhateverOrderTheyWereTyped() {
    String letter = "e\u0302\u0323";
    assertThat(Accents.compose(letter.repeat(100))).isEqualTo("\u1ec7".repeat(100));
  }

  /** In each pair, the first mark would be sorted after the second. */
  @ParameterizedTest
  @CsvSource({"0x301, 0x323", "0x1D185, 0x1D165"})
  void aRunOfMarksThatNoLanguageHasIsNotSorted(int first, int second) {
    String name =
        "a" + Character.toString(first).repeat(16) + Character.toString(second).repeat(15);
    assertThat(Place.normalName(name)).isEqualTo(name);
  }
}
