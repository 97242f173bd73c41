package throng.net.loop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningClockTest {
  private long now = 7000;
  private final RunningClock clock = new RunningClock(() -> now);

  @Test
  void aLoopThatTurnsInTimeHasNoStalls() {
    for (int turn = 0; turn < 100; turn++) {
      now += Loop.TURN_MILLIS;
      clock.pulse();
    }
    assertThat(clock.runningMillis()).isEqualTo(now);
    assertThat(clock.stalledMillis()).isZero();
  }

  @Test
  void aStallIsLeftOutWhileItLastsAndAfterIt() {
    now += 60_000;
    assertThat(clock.runningMillis()).isEqualTo(7000 + Loop.TURN_MILLIS);
    clock.pulse();
    now += 30;
    assertThat(clock.runningMillis()).isEqualTo(7030 + Loop.TURN_MILLIS);
    assertThat(clock.stalledMillis()).isEqualTo(60_000 - Loop.TURN_MILLIS);
  }

  @Test
  void aLoopThatSleepsIsNotStalled() {
    now += 1000;
    clock.suspend();
    now += 60_000;
    clock.resume();
    assertThat(clock.stalledMillis()).isEqualTo(1000 - Loop.TURN_MILLIS);

    now += 1000;
    assertThat(clock.stalledMillis()).isEqualTo(2 * (1000 - Loop.TURN_MILLIS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRealLoopsTimeoutIsPutOffByAStall(boolean sleeps) {
    CompletableFuture<Long> tookMillis = new CompletableFuture<>();
    try (NettyLoop loop = new NettyLoop(0, tookMillis::completeExceptionally)) {
      loop.execute(
          () -> {
            if (sleeps) {
              loop.sleepWhenIdle();
            }
            long start = loop.elapsedMillis();
            loop.timeout(400, () -> tookMillis.complete(loop.elapsedMillis() - start));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
          });
      assertThat(tookMillis.join()).isGreaterThanOrEqualTo(400 + 500 - Loop.TURN_MILLIS - 2);
    }
  }
}
