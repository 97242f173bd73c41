package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code deploy/backup.sh}, on two servers whose files change after every call of rsync. */
class BackupTest {
  private static final Path SCRIPT = Path.of("../deploy/backup.sh").toAbsolutePath();

  @TempDir Path home;

  @BeforeEach
  void makeServers() throws Exception {
    assumeTrue("true".equals(System.getenv("CI")) || shell("command -v rsync") == 0, "needs rsync");
    shell("mkdir a b bin; echo 0 | tee a/7.block-log a/7.manifest-log >b/7.manifest-log");
  }

  @Test
  void noManifestIsAheadOfItsBlocks() throws Exception {
    assertThat(backUpWhile("echo $call | tee -a a/7.block-log a/7.manifest-log >>b/7.manifest-log"))
        .isZero();

    assertThat(saved("b/7.manifest-log")).hasLineCount(4);
    assertThat(saved("a/7.block-log"))
        .startsWith(saved("a/7.manifest-log"))
        .startsWith(saved("b/7.manifest-log"));
  }

  @Test
  void aCompactionMakesItCopyAgain() throws Exception {
    assertThat(backUpWhile("[ $call != 5 ] || mv a/7.block-log a/7.0.segment")).isZero();

    assertThat(home.resolve("backup/latest/a").toFile().list())
        .containsExactlyInAnyOrder("7.0.segment", "7.manifest-log");
  }

  @Test
  void aBackupThatFailsLeavesTheLastOneAsItWas() throws Exception {
    assertThat(backUpWhile(":")).isZero();

    assertThat(backUpWhile("echo $call | tee a/$call.block-log >>a/7.block-log")).isOne();
    assertThat(backUpWhile("rm -rf b")).isOne();
    assertThat(saved("a/7.block-log")).isEqualTo("0\n");
  }

  private int backUpWhile(String change) throws Exception {
    Path rsync = home.resolve("bin/rsync");
    Files.writeString(
        rsync,
        """
        #!/bin/sh
        PATH=${PATH#*:}
        rsync "$@" || exit
        echo >>calls
        call=$(($(wc -l <calls)))
        """
            + change);
    Files.setPosixFilePermissions(rsync, PosixFilePermissions.fromString("rwx------"));
    return shell("PATH=\"$PWD/bin:$PATH\" sh \"$0\" backup a=a b=b");
  }

  private String saved(String file) throws IOException {
    return Files.readString(home.resolve("backup/latest").resolve(file));
  }

  private int shell(String command) throws Exception {
    return new ProcessBuilder("sh", "-c", command, SCRIPT.toString())
        .directory(home.toFile())
        .redirectErrorStream(true)
        .redirectOutput(home.resolve("output").toFile())
        .start()
        .waitFor();
  }
}
