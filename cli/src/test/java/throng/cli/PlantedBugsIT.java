package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code chaos} catches some of the bugs in {@code checker/planted}, and all of them still apply.
 */
class PlantedBugsIT {
  @ParameterizedTest
  @ValueSource(strings = {"P3-know-no-loss", "P5-release-k-minus-one"})
  void isCaught(String bug, @TempDir Path home) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("../checker/planted/run", "../checker/planted/" + bug + ".patch");
    builder.environment().put("RELEASE", new Installed(home).shipped("").toString());
    Process run = builder.redirectErrorStream(true).start();

    assertThat(new String(run.getInputStream().readAllBytes(), UTF_8)).contains("caught " + bug);
    assertThat(run.waitFor()).isZero();
  }
}
