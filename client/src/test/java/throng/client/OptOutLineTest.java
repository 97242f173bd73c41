package throng.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static throng.client.OptOutCheckTest.names;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OptOutLineTest {
  private static final String UUID = "3f2504e0-4f89-41d3-9a0c-0305e82c3301";
  private static final String IMSI = "222011234567890";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "“rider-k7Qx91”",
        "‘rider-k7Qx91’",
        "„rider-k7Qx91“",
        "«rider-k7Qx91»",
        "rider–k7Qx91",
        "rider‑k7Qx91",
        "3f2504e0–4f89–41d3–9a0c–0305e82c3301"
      })
  void anIdThatAWordProcessorChangedIsRefused(String line) {
    assertThatThrownBy(() -> names("rider-a1\n" + line))
        .hasMessageStartingWith("line 2 has a curly quote or a long dash");
  }

  @Test
  void oneThatReallyHasSuchMarksIsListedInDoubleQuotes() throws IOException {
    assertThat(names("rider-a1\n\"Anna’s–phone\"").phones.size()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("leak-25: an id with letters or a second id joined on is taken for another id")
  void anIdWithMoreJoinedOnIsRefused() {
    List<String> lists =
        List.of(IMSI + "\n" + IMSI + "F", IMSI + "\n" + IMSI + IMSI, UUID + "\nidfa:" + UUID);

    assertThat(lists).allSatisfy(list -> assertThat(catchThrowable(() -> names(list))).isNotNull());
  }
}
