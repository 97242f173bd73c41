package throng.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void writersAtOnceAllSucceedAndLeaveOneWholeFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("catalog");
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<?> writer :
          threads.invokeAll(List.of(writer(file, 1), writer(file, 2), writer(file, 3)))) {
        writer.get();
      }
    } finally {
      threads.shutdown();
    }
    assertThat(MoreFiles.listFiles(folder)).containsExactly(file);
  }

  private static Callable<Path> writer(Path file, int value) {
    return () -> {
      for (int i = 0; i < 50; i++) {
        DurableFiles.write(file, filled(value));
        byte[] found = Files.readAllBytes(file);
        assertThat(found).isEqualTo(filled(found[0]));
      }
      return file;
    };
  }

  private static byte[] filled(int value) {
    byte[] bytes = new byte[1000 * value];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
