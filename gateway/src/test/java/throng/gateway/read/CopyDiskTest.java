package throng.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import throng.net.loop.NettyLoop;

/** On real threads, since a simulated loop never runs out of them, but in the test's own time. */
@Timeout(60)
class CopyDiskTest {
  private final NettyLoop loop = new NettyLoop(0, Throwable::printStackTrace);
  private final HandTimedLoop timed = new HandTimedLoop(loop);
  private final CopyDisk disk = new CopyDisk(timed);

  @Test
  void aHungDiskHoldsUpNoQuestionAndNoOtherWorkAndIsUsedAgainWhenItAnswers()
      throws InterruptedException {
    CountDownLatch hung = new CountDownLatch(1);
    try (loop) {
      List<CompletableFuture<Optional<String>>> reads =
          Stream.generate(() -> onLoop(() -> disk.unlessStalled(() -> after(hung))))
              .limit(20)
              .toList();

      timed.pass(1999);
      assertThat(reads).noneMatch(CompletableFuture::isDone);
      timed.pass(1);
      assertThat(reads).allMatch(read -> read.join().isEmpty());
      assertThat(loop.offload(() -> "other").join()).isEqualTo("other");
      timed.pass(3000);
      assertThat(CompletableFuture.supplyAsync(disk::problem, loop).join()).isPresent();

      hung.countDown();
      while (CompletableFuture.supplyAsync(disk::isStalled, loop).join()) {
        Thread.sleep(50);
      }
      assertThat(onLoop(() -> disk.unlessStalled(() -> "read")).join()).contains("read");
      assertThat(CompletableFuture.supplyAsync(disk::problem, loop).join()).isEmpty();
    }
  }

  private static String after(CountDownLatch latch) throws InterruptedException {
    latch.await();
    return "read";
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, loop).thenCompose(result -> result);
  }
}
