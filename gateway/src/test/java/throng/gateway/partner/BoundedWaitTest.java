package throng.gateway.partner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import throng.gateway.question.Problem;

/** One lane, which ends a job in each millisecond that passes. */
class BoundedWaitTest {
  private long now;
  private final BoundedWait queue = new BoundedWait(() -> now, new FairQueue(1, 1));
  private final Deque<CompletableFuture<Void>> running = new ArrayDeque<>();

  private final class Key {
    final String name;
    final List<Long> waits = new ArrayList<>();
    int refusedAtOnce;
    int refusedLater;

    Key(String name) {
      this.name = name;
    }

    void ask(int times) {
      for (int i = 0; i < times; i++) {
        long askedAt = now;
        try {
          queue.run(name, () -> start(askedAt)).exceptionally(failure -> noteLateRefusal());
        } catch (Problem refusal) {
          assertThat(refusal.kind()).isEqualTo(Problem.Kind.UNAVAILABLE);
          assertThat(refusal.retryAfterSeconds()).isPositive();
          refusedAtOnce++;
        }
      }
    }

    private CompletableFuture<Void> start(long askedAt) {
      waits.add(now - askedAt);
      running.add(new CompletableFuture<>());
      return running.getLast();
    }

    private @Nullable Void noteLateRefusal() {
      refusedLater++;
      return null;
    }

    void forget() {
      waits.clear();
      refusedAtOnce = 0;
    }
  }

  private final Key eager = new Key("eager");

  @Test
  void aBurstWaits() {
    eager.ask(500);
    pass(600, 0);

    assertThat(eager.waits).hasSize(500);
  }

  @Test
  void theExcessOfAFloodIsRefusedAtOnceAndTheRestWaitsLittle() {
    pass(8000, 5);
    eager.forget();

    pass(5000, 5);

    assertThat(eager.waits).hasSize(5000).allMatch(wait -> wait <= 210);
    assertThat(eager.refusedAtOnce).isEqualTo(4 * 5000);
    assertThat(eager.refusedLater).isZero();
  }

  @Test
  void aKeyThatAsksForLessThanItsShareIsNeverRefused() {
    Key modest = new Key("modest");
    for (int i = 0; i < 2000; i++) {
      modest.ask(1);
      pass(3, 5);
    }

    assertThat(modest.waits).hasSize(2000).allMatch(wait -> wait <= 2);
    assertThat(eager.refusedAtOnce).isPositive();
  }

  @Test
  void aBurstWaitsAgainOnceAFloodIsOver() {
    pass(8000, 5);
    pass(300, 0);
    eager.forget();

    aBurstWaits();
  }

  @Test
  void aBurstOfSlowWorkWaitsOnlySoLong() {
    eager.ask(100);
    while (!running.isEmpty()) {
      now += 999;
      pass(1, 0);
    }

    assertThat(eager.waits).hasSize(16);
    assertThat(eager.refusedLater).isEqualTo(84);
  }

  private void pass(int millis, int asksEach) {
    for (int i = 0; i < millis; i++) {
      now++;
      if (!running.isEmpty()) {
        running.remove().complete(null);
      }
      eager.ask(asksEach);
    }
  }
}
