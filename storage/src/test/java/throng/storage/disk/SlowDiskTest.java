package throng.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import throng.net.loop.NettyLoop;

/** In real time, since a simulated write takes none. */
@Timeout(120)
class SlowDiskTest {
  private final NettyLoop loop = new NettyLoop(0, Throwable::printStackTrace);

  @Test
  void oneSlowWriteIsCheckedAgainUntilTheDiskIsQuick(@TempDir Path home) throws Exception {
    AtomicLong syncMillis = new AtomicLong(500);
    Device device =
        new Device() {
          @Override
          public void sync(Path file, FileChannel channel) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(syncMillis.get()));
          }
        };
    try (loop) {
      DiskWriter disk = new DiskWriter(loop, new StorageFiles(home), device);
      onLoop(() -> disk.append(home.resolve("log"), new byte[1])).join();
      assertThat(onLoop(disk::slowness)).isEmpty();

      loop.repeat(100, disk::retry);
      while (onLoop(disk::slowness).isEmpty()) {
        Thread.sleep(50);
      }
      assertThat(onLoop(disk::problem)).as("it still takes data").isEqualTo(Optional.empty());

      syncMillis.set(0);
      while (onLoop(disk::slowness).isPresent()) {
        Thread.sleep(50);
      }
    }
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }
}
