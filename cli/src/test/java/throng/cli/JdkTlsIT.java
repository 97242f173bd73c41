package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Netty's own switches stand in for a machine for which it has no build of BoringSSL. */
class JdkTlsIT {
  private static final String DIR = "c";
  private static final String NO_BORINGSSL =
      " -Dio.netty.handler.ssl.noOpenSsl=true"
          + " -Dorg.apache.ratis.thirdparty.io.netty.handler.ssl.noOpenSsl=true";

  @Test
  void aClusterStartsAndCountsWithoutBoringSsl(@TempDir Path home) throws Exception {
    Installed throng = new Installed(home);
    Path log = home.resolve("up.log");
    ProcessBuilder up = throng.command("up", "--dir", DIR, "--clock", "feed");
    up.environment().merge("THRONG_NODE_OPTS", NO_BORINGSSL, String::concat);
    try {
      int code = up.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
      assertThat(code).as(Files.readString(log)).isZero();

      assertThat(
              throng
                  .ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(Crowd.LARGE, 0, 1)))
                  .out())
          .contains("counted    " + Crowd.LARGE);
    } finally {
      throng.ok("down", "--dir", DIR);
    }
  }
}
