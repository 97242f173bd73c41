package throng.proxy.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.model.Role;
import throng.proxy.ProxyCluster;
import throng.testkit.World;

class CopyWindowTest {
  private final World world = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL).world;
  private boolean linksQueue;
  private final CopyWindow window =
      new CopyWindow(world.client("a", Role.FEED).loop(), 20, 100, () -> linksQueue);
  private final List<CompletableFuture<Boolean>> begun = new ArrayList<>();

  @Test
  void batchesWaitInTurnUntilEarlierOnesEndOrFail() {
    List<CompletableFuture<Boolean>> results = List.of(copy(60), copy(60), copy(500), copy(1));
    world.runFor(400);
    assertThat(begun).hasSize(2);
    assertThat(window.queuedMillis()).isEqualTo(400);

    begun.get(0).completeExceptionally(new IllegalStateException());
    world.runFor(10);
    assertThat(begun).as("one that is larger than the window is let in alone").hasSize(3);
    assertThat(results.get(0)).isCompletedExceptionally();
    assertThat(window.usualMillis()).isPositive();

    begun.get(2).complete(true);
    world.runFor(10);
    assertThat(begun).hasSize(4);
    assertThat(results.get(2)).isCompletedWithValue(true);
    world.runFor(200);
    assertThat(window.queuedMillis()).isZero();
    assertThat(window.usualMillis()).isZero();
  }

  @Test
  void itShrinksWhileCopiesQueueOnTheLinksAndThenGrowsAgain() {
    IntStream.range(0, 60).forEach(each -> copy(10));
    linksQueue = true;
    end(0, 20);
    assertThat(begun).hasSize(20 + 2);

    linksQueue = false;
    end(20, 40);
    assertThat(begun).hasSize(40 + 10);
    assertThat(window.queuedMillis()).as("since the queue began").isEqualTo(40 * 10);
  }

  private void end(int from, int to) {
    for (int each = from; each < to; each++) {
      begun.get(each).complete(true);
      world.runFor(10);
    }
  }

  private CompletableFuture<Boolean> copy(long bytes) {
    return window.run(
        bytes,
        () -> {
          begun.add(new CompletableFuture<>());
          return begun.get(begun.size() - 1);
        });
  }
}
