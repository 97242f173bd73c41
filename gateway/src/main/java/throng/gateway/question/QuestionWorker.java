package throng.gateway.question;

import java.util.concurrent.CompletableFuture;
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

  default CompletableFuture<Void> run(Runnable work) {
    return compute(
            () -> {
              work.run();
              return work;
            })
        .thenAccept(done -> {});
  }
}
