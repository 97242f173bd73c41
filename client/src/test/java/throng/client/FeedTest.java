package throng.client;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedTest {
  @Test
  void aFolderThatCannotBeReadIsAnIoException(@TempDir Path folder) throws IOException {
    VerdictListener none = (tag, epoch, verdict, sent, answered) -> {};
    assertThatIOException().isThrownBy(() -> Feed.connect(folder.resolve("missing"), none));
    Files.writeString(folder.resolve("settings.json"), "{\"parameters\": {");
    assertThatIOException().isThrownBy(() -> Feed.connect(folder, none));
  }
}
