package throng.gateway.partner;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.gateway.question.QuestionWorker;
import throng.net.loop.Loop;

/**
 * Gives a thread all the steps that one key's light questions reach in the same turn of the loop.
 * Handing each over alone would cost more than it does. They end together, and so their next steps
 * are a group too. Use it on the loop.
 */
final class GroupingWorker implements QuestionWorker {
  private record Step<T>(Supplier<T> work, CompletableFuture<T> result) {
    /** Does the work, and gives what the loop must do with its outcome. */
    Runnable run() {
      try {
        T value = work.get();
        return () -> result.complete(value);
      } catch (RuntimeException e) {
        return () -> result.completeExceptionally(e);
      }
    }
  }

  private final Loop loop;
  private final QuestionWorker threads;
  private final int most;
  private final List<Step<?>> waiting = new ArrayList<>();

  GroupingWorker(Loop loop, QuestionWorker threads, int most) {
    this.loop = loop;
    this.threads = threads;
    this.most = most;
  }

  @Override
  public <T> CompletableFuture<T> compute(Supplier<T> work) {
    Step<T> step = new Step<>(work, new CompletableFuture<>());
    waiting.add(step);
    if (waiting.size() == most) {
      handOver();
    } else if (waiting.size() == 1) {
      loop.execute(this::handOver);
    }
    return step.result;
  }

  @Override
  public <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    return threads.inTurn(work);
  }

  @Override
  public String key() {
    return threads.key();
  }

  private void handOver() {
    List<Step<?>> group = List.copyOf(waiting);
    waiting.clear();
    if (!group.isEmpty()) {
      loop.when(
          threads.compute(() -> group.stream().map(Step::run).toList()),
          endings -> endings.forEach(Runnable::run),
          failure -> group.forEach(step -> step.result.completeExceptionally(failure)));
    }
  }
}
