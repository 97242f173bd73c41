package throng.gateway.partner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.memory.HeapAccount;
import throng.model.ClockSource;
import throng.model.Role;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;
import throng.testkit.World;

class QuestionSchedulerTest {
  private static final long WHOLE_SHARE = MemoryBudget.partOfMemory(8);

  private final World world = new GatewayCluster(1, ClockSource.FEED).world;
  private final Loop loop = world.client("questions", Role.GATEWAY).loop();
  private final QuestionScheduler scheduler =
      new QuestionScheduler(loop, new HeapAccount(loop, HeapAccount.DEFAULT_LIMIT));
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

    assertThat(parsed).hasValue(1 + QuestionScheduler.readersPerKey(loop));
    assertThat(world.await(read("modest", 1000, CompletableFuture.completedFuture("few"))))
        .isEqualTo("few");

    counted.complete("many");
    assertThat(large).map(world::await).containsOnly("many");
  }

  @Test
  void largeBodiesAreReadOnlyAFewAhead() {
    for (int i = 0; i < 20; i++) {
      scheduler.read(
          "key", 100, parsed::incrementAndGet, shape -> Long.MAX_VALUE, shape -> counted);
    }
    world.runFor(10_000);

    assertThat(parsed).hasValue(1 + QuestionScheduler.readersPerKey(loop));
  }

  @Test
  void aLightQuestionLeavesTheLoopToABoardThatIsUnderWay() {
    scheduler.runItem("board", new FairQueue(1, 1), 1, 0, worker -> counted);
    assertThat(light("key")).isNotDone();

    counted.complete("many");
    assertThat(light("key")).isDone();
  }

  @Test
  void aScrapeWaitsForNoBoardButOnlyForOtherScrapes() {
    QuestionScheduler roomy = new QuestionScheduler(loop, new HeapAccount(loop, Long.MAX_VALUE));
    CompletableFuture<String> scraped = new CompletableFuture<>();
    roomy.runWhole("one", WHOLE_SHARE, false, () -> counted);
    roomy.runWhole("another", WHOLE_SHARE, false, () -> counted);

    CompletableFuture<String> own = roomy.runWhole("one", WHOLE_SHARE, true, () -> scraped);
    CompletableFuture<String> third =
        roomy.runWhole("third", WHOLE_SHARE, true, () -> CompletableFuture.completedFuture("few"));
    assertThat(third).isNotDone();

    scraped.complete("many");
    assertThat(own).isCompletedWithValue("many");
    assertThat(third).isCompletedWithValue("few");
  }

  @Test
  void aBoardWaitsForRoomNoLongerThanItMay() {
    scheduler.runWhole("key", WHOLE_SHARE, false, () -> counted);
    CompletableFuture<String> next = scheduler.runWhole("key", WHOLE_SHARE, false, () -> counted);
    world.runFor(20_000);
    assertThat(next).isCompletedExceptionally();

    // The refused one neither runs later, nor gives back room that it never had.
    CompletableFuture<String> held = new CompletableFuture<>();
    scheduler.runWhole("key", WHOLE_SHARE, false, () -> held);
    CompletableFuture<String> last = scheduler.runWhole("key", WHOLE_SHARE, false, () -> counted);
    counted.complete("first");
    assertThat(last).isNotDone();
    held.complete("second");
    assertThat(last).isCompletedWithValue("first");
  }

  /** A cold gateway's loop can't count a city's questions alone, and would have to refuse some. */
  @Test
  void aLightQuestionLeavesTheLoopOnlyWhileItsKeyHasABacklog() {
    assertThat(light("key")).isDone();

    for (int i = 0; i < QuestionScheduler.readersPerKey(loop) + QuestionScheduler.GROUP; i++) {
      read("key", 0, counted);
    }
    CompletableFuture<Integer> behind = light("key");

    assertThat(behind).isNotDone();
    assertThat(light("another")).isDone();
    assertThat(world.await(behind)).isOne();
    world.runFor(1000);
    assertThat(light("key")).isDone();
  }

  @Test
  void anItemThatFailsFailsNoOtherOfItsGroup() {
    FairQueue dear = new FairQueue(1, 1);
    List<CompletableFuture<Integer>> items =
        IntStream.range(0, 20)
            .mapToObj(
                i ->
                    scheduler.runItem(
                        "key", dear, 1, 0, worker -> worker.compute(() -> 60 / (i - 3))))
            .toList();
    world.runFor(1000);

    assertThat(items.get(3)).isCompletedExceptionally();
    assertThat(items.get(4)).isCompletedWithValue(60);
    assertThat(items)
        .filteredOn(item -> item.isDone() && !item.isCompletedExceptionally())
        .hasSize(19);
  }

  private CompletableFuture<Integer> light(String key) {
    return scheduler.run(key, 1, 0, worker -> worker.compute(() -> 1));
  }

  private CompletableFuture<String> read(String key, long bytes, CompletableFuture<String> answer) {
    return scheduler.read(key, 1, parsed::incrementAndGet, shape -> bytes, shape -> answer);
  }
}
