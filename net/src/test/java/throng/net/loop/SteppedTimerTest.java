package throng.net.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class SteppedTimerTest {
  @Test
  void whateverTheClockSaysAWaitEndsInStepAndLastsAboutAPeriod() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      Instant now = Instant.ofEpochSecond(random.nextLong(-1L << 36, 1L << 36), random.nextInt());
      long millis = 50L * random.nextInt(1, 100);
      long period = MILLISECONDS.toNanos(millis);

      long wait = SteppedTimer.waitNanos(now, period);

      assertThat(wait).isBetween(period / 4, period * 5 / 4);
      assertThat(now.plusNanos(wait).toEpochMilli() % millis).isZero();
      assertThat(now.plusNanos(wait).getNano() % 1_000_000).isZero();
    }
  }

  @Test
  void itRunsUntilItIsCancelledEvenByItself() throws Exception {
    CompletableFuture<Integer> ended = new CompletableFuture<>();
    try (NettyLoop loop = new NettyLoop(0, ended::completeExceptionally)) {
      AtomicInteger runs = new AtomicInteger();
      AtomicReference<Loop.Timer> timer = new AtomicReference<>();
      Runnable task =
          () -> {
            if (runs.incrementAndGet() == 3) {
              timer.get().cancel();
              loop.schedule(100, () -> ended.complete(runs.get()));
            }
          };
      loop.execute(() -> timer.set(loop.repeatInStep(10, task)));

      assertThat(ended.get(30, SECONDS)).isEqualTo(3);
    }
  }
}
