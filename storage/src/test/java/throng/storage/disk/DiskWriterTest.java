package throng.storage.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskWriterTest {
  /** No heap has room for an array of this length. */
  @Test
  void aDamagedLengthTakesNoMoreMemoryThanItsFile(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("segment"), new byte[330]);

    assertThatThrownBy(() -> DiskWriter.read(file, 4, Integer.MAX_VALUE))
        .isInstanceOf(EOFException.class);
  }
}
