package throng.storage.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.storage.StorageCluster;
import throng.testkit.World;

class SumQueueTest {
  private final World world = new StorageCluster(1, 4).world;
  private final Loop loop = world.client("sums", Role.STORAGE).loop();
  private final SumQueue queue = new SumQueue(loop);
  private final List<String> turns = new ArrayList<>();

  @Test
  void aSmallSumWaitsForNoLargeOneToEnd() {
    var large = IntStream.range(0, 50).mapToObj(at -> run("large", 20, Long.MAX_VALUE)).toList();
    world.await(run("small", 1, Long.MAX_VALUE));

    assertThat(turns.indexOf("small")).isLessThan(5);
    assertThat(large).map(world::await).containsOnly(IntStream.range(0, 20).boxed().toList());
  }

  @Test
  void smallSumsStarveNoLargeOne() {
    var large = run("large", 20, Long.MAX_VALUE);
    IntStream.range(0, 200).forEach(at -> run("small", 1, Long.MAX_VALUE).thenRun(() -> {}));
    world.await(large);

    assertThat(turns).hasSizeLessThan(45);
  }

  @Test
  void aSumThatNobodyWaitsForIsDropped() {
    var late = run("late", 100_000, loop.elapsedMillis() + 5);
    world.runFor(1000);

    assertThat(late).isCompletedExceptionally();
    assertThat(turns).hasSizeBetween(1, 1000);
  }

  @Test
  void aFullQueueRefusesItsLargestSum() {
    IntStream.range(1, SumQueue.MAX_WAITING)
        .forEach(at -> run("large", 20, Long.MAX_VALUE).thenRun(() -> {}));
    var largest = run("largest", 30, Long.MAX_VALUE);
    var small = run("small", 1, Long.MAX_VALUE);

    assertThat(largest).isCompletedExceptionally();
    assertThat(world.await(small)).containsExactly(0);
  }

  private CompletableFuture<List<Integer>> run(String name, int pieces, long untilMillis) {
    return queue.run(
        IntStream.range(0, pieces)
            .<Callable<Integer>>mapToObj(
                at ->
                    () -> {
                      turns.add(name);
                      return at;
                    })
            .toList(),
        1000L * pieces,
        untilMillis);
  }
}
