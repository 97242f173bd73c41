package throng.gateway.question;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Where one question does its arithmetic: on the loop if it is light, and off it if not. */
public interface QuestionWorker {
  /** The future completes on the loop. */
  <T> CompletableFuture<T> compute(Supplier<T> work);

  /** The same question's worker for arithmetic that would hold up others, however light it is. */
  default QuestionWorker offLoop() {
    return this;
  }

  /** Has work that finds its own thread wait for this question's turn, as other arithmetic does. */
  default <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    return work.get();
  }

  /** The hash of the key that it works for, if any. */
  default String key() {
    return "";
  }

  /** Works on items that are each about an hour of epochs, on several threads if they are many. */
  default <T, R> CompletableFuture<List<R>> map(List<T> items, Function<T, R> work) {
    return map(items, () -> work, Function::apply);
  }

  /** The same, with a tool that threads can't share. */
  default <S, T, R> CompletableFuture<List<R>> map(
      List<T> items, Supplier<S> tool, BiFunction<S, T, R> work) {
    return map(items, 24, tool, work);
  }

  /** The same, with at least so many neighbouring items in each task. */
  default <S, T, R> CompletableFuture<List<R>> map(
      List<T> items, int fewest, Supplier<S> tool, BiFunction<S, T, R> work) {
    List<CompletableFuture<List<R>>> tasks = new ArrayList<>();
    for (List<T> some : Lists.partition(items, Math.max(fewest, items.size() / 16))) {
      tasks.add(
          compute(
              () -> {
                S own = tool.get();
                return some.stream().map(item -> work.apply(own, item)).toList();
              }));
    }
    return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> tasks.stream().flatMap(task -> task.join().stream()).toList());
  }

  default CompletableFuture<Void> run(Runnable work) {
    return compute(
            () -> {
              work.run();
              return work;
            })
        .thenAccept(done -> {});
  }
}
