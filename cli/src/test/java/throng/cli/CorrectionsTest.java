package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Json;

class CorrectionsTest {
  @Test
  @ExpectedToFail(
      value = "ops-47: upgrades to 0.4.0 and 0.5.0 changed closed answers about places",
      withExceptions = AssertionError.class)
  void noSavedNumberHasChanged() throws IOException {
    for (Fixture fixture : SavedDataIT.fixtures().toList()) {
      assertThat(Corrections.answersOf(fixture).findValues("people"))
          .as("%s", fixture)
          .isEqualTo(Json.MAPPER.readTree(fixture.answers().toFile()).findValues("people"));
    }
  }
}
