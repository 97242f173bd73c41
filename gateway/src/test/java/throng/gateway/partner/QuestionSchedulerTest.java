package throng.gateway.partner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.model.ClockSource;
import throng.model.Role;
import throng.testkit.World;

class QuestionSchedulerTest {
  private final World world = new GatewayCluster(1, ClockSource.FEED).world;
  private final QuestionScheduler scheduler =
      new QuestionScheduler(world.client("questions", Role.GATEWAY).loop());
  private final AtomicInteger parsed = new AtomicInteger();
  private final CompletableFuture<String> counted = new CompletableFuture<>();

  @Test
  void evenTheSmallestBodyIsReadOffTheLoop() {
    read("key", 0, counted);

    assertThat(parsed).hasValue(0);
    world.runFor(1000);
    assertThat(parsed).hasValue(1);
  }

  @Test
  void aKeyWhoseShapesFillItsRoomHasNoMoreReadAndHoldsUpNoOther() {
    List<CompletableFuture<String>> large =
        IntStream.range(0, 400).mapToObj(i -> read("greedy", Long.MAX_VALUE, counted)).toList();
    world.runFor(10_000);

    assertThat(parsed).hasValue(1 + QuestionScheduler.MAX_READING_PER_KEY);
    assertThat(world.await(read("modest", 1000, CompletableFuture.completedFuture("few"))))
        .isEqualTo("few");

    counted.complete("many");
    assertThat(large).map(world::await).containsOnly("many");
  }

  private CompletableFuture<String> read(String key, long bytes, CompletableFuture<String> answer) {
    return scheduler.read(key, 1, parsed::incrementAndGet, shape -> bytes, shape -> answer);
  }
}
