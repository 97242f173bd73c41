package throng.proxy.phones;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/** Working memory for the parts of a scan. It makes as many as are ever in use at once. */
final class Scratch<S> {
  private final Supplier<S> maker;
  private final Deque<S> idle = new ConcurrentLinkedDeque<>();

  Scratch(Supplier<S> maker) {
    this.maker = maker;
  }

  <T> T lend(Function<S, T> work) {
    S scratch = Objects.requireNonNullElseGet(idle.poll(), maker);
    T result = work.apply(scratch);
    idle.push(scratch);
    return result;
  }
}
