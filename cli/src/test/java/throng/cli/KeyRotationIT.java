package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A history, its catalog and its backup outlive the key that signed them. */
class KeyRotationIT {
  private static final String DIR = "cluster";

  @TempDir Path home;
  private Installed throng;
  private String key;

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void closedCountsStayThroughARotationAndARestoreFromBeforeIt() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, "--clock", "feed");
    key = throng.ok("key", "create", "--dir", DIR, "partner").out().strip();
    feed(0);
    JsonNode closed = count(0);
    throng.ok("backup", "backup", "--dir", DIR);
    Path signing = home.resolve(DIR).resolve("nodes/proxy-1/signing.pem");
    String old = Files.readString(signing);
    throng.ok("down", "--dir", DIR);

    assertThat(throng.refused("cert", "rotate", "--dir", DIR)).contains("--after");
    throng.ok("cert", "rotate", "--dir", DIR, "--after", Crowd.epoch(0));
    throng.ok("up", "--dir", DIR);
    assertThat(Files.readString(signing)).isNotEqualTo(old);
    assertThat(count(0)).isEqualTo(closed);

    throng.ok("down", "--dir", DIR);
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      MoreFiles.deleteRecursively(node.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    throng.ok("restore", "backup", "--dir", DIR);
    throng.ok("up", "--dir", DIR);
    throng.ok("reopen", "--dir", DIR, "--after", Crowd.epoch(1));
    feed(2);
    assertThat(count(0)).isEqualTo(closed);
    assertThat(count(2).at("/people/count").asInt()).isPositive();
    throng.ok("backup", "backup", "--dir", DIR);
  }

  private void feed(int epoch) throws Exception {
    throng.ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(Crowd.LARGE, epoch, epoch + 1)));
  }

  private JsonNode count(int epoch) throws Exception {
    return throng
        .ok(
            "count",
            "--dir",
            DIR,
            "--key=" + key,
            Crowd.CIRCLE,
            "--from",
            Crowd.epoch(epoch),
            "--json")
        .json();
  }
}
