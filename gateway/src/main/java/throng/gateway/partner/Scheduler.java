package throng.gateway.partner;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.gateway.question.Problem;
import throng.gateway.question.Worker;
import throng.net.Loop;
import throng.net.MemoryBudget;

/**
 * Shares a gateway among keys. A light question is worked out on the loop, where that costs less
 * than handing it over would, but for what it gives to {@link Worker#offLoop}. Any other does its
 * arithmetic on a few threads that the keys take in turn, and holds none while it waits for
 * storage. A heavy one also waits for its turn to start, which bounds what one key can ask of
 * storage. Any question waits while those under way fill the memory for them.
 */
final class Scheduler {
  static final double MAX_LIGHT_COST = 16;
  static final double MIN_HEAVY_COST = 200;
  static final int MAX_HEAVY_WAITING_PER_KEY = 64;

  /** For all questions that are being worked out. One key may use half. */
  private static final long MAX_WORKING_BYTES = MemoryBudget.partOfMemory(4);

  private record Inline(Worker offLoop) implements Worker {
    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
      return CompletableFuture.completedFuture(work).thenApply(Supplier::get);
    }
  }

  private final Loop loop;

  /** Fewer than the loop has, so that fetching a new epoch never waits for a question. */
  private final Lanes threads = new Lanes(6, 4);

  private final Lanes heavy = new Lanes(4, 2);
  private final Lanes memory = new Lanes(MAX_WORKING_BYTES, MAX_WORKING_BYTES / 2);

  Scheduler(Loop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> run(
      String key, double cost, long bytes, Function<Worker, CompletableFuture<T>> work) {
    Worker offloaded =
        new Worker() {
          @Override
          public <R> CompletableFuture<R> compute(Supplier<R> step) {
            return threads.run(key, () -> loop.offload(step::get));
          }
        };
    if (cost <= MAX_LIGHT_COST) {
      return memory.run(key, bytes, () -> work.apply(new Inline(offloaded)));
    }
    if (cost < MIN_HEAVY_COST) {
      return memory.run(key, bytes, () -> work.apply(offloaded));
    }
    if (heavy.waiting(key) >= MAX_HEAVY_WAITING_PER_KEY) {
      throw Problem.overLimit(
          "this key already has " + MAX_HEAVY_WAITING_PER_KEY + " heavy questions waiting", 1);
    }
    return heavy.run(key, () -> memory.run(key, bytes, () -> work.apply(offloaded)));
  }

  /** The heavy questions that have yet to start. */
  int waiting() {
    return heavy.waiting();
  }
}
