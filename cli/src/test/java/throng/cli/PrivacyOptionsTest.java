package throng.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import throng.model.Epochs;

/** Options that would protect less than they seem to. */
class PrivacyOptionsTest {
  @Test
  void anUnsetShellVariableDoesNotEndTheOptOuts() {
    SetCommand set = CommandLine.populateCommand(new SetCommand(), "--dir=none", "json-opt-out=");

    assertThatThrownBy(set::run).hasMessageContaining("opt-out=none");
  }

  @Test
  void aHistoryIsAtLeastOneStep() {
    ScopeOptions options =
        CommandLine.populateCommand(new ScopeOptions(), "--history=PT1H", "--min-step=P1D");

    assertThatThrownBy(() -> options.read(new Epochs(10_000), List.of()))
        .hasMessage("--history must be at least the finest step, 1d");
  }
}
