package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import throng.gateway.partner.QuestionScheduler;
import throng.net.loop.Loop;

/**
 * Works through a request's many items, a few at a time. The loop reads its sockets between the
 * start of some and the next, so other requests go on meanwhile.
 */
final class Lanes<R> {
  /** How many items may be under way, and how many of them start together. */
  record Width(int lanes, int together) {
    /** Enough to hide storage's round trips, and to keep a key's threads busy. */
    static final Width NARROW = new Width(QuestionScheduler.DEAR_ITEMS_AT_ONCE, 1);

    /** For items that go to the threads in groups. They leave a third of the key's threads free. */
    static Width inGroups(Loop loop) {
      int groups = QuestionScheduler.threadsPerKey(loop) * 2 / 3;
      return new Width(groups * QuestionScheduler.GROUP, QuestionScheduler.GROUP);
    }
  }

  private static final int MOST_IN_A_TURN = 256;

  private final Loop loop;
  private final Width width;
  private final int items;
  private final IntFunction<CompletableFuture<R>> work;
  private final List<CompletableFuture<R>> started = new ArrayList<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private int running;
  private boolean nextIsDue;
  private boolean failed;

  private Lanes(Loop loop, Width width, int items, IntFunction<CompletableFuture<R>> work) {
    this.loop = loop;
    this.width = width;
    this.items = items;
    this.work = work;
  }

  /**
   * The results in order, or the failure of the earliest item that fails. None starts after that.
   */
  static <R> CompletableFuture<List<R>> map(
      Loop loop, Width width, int items, IntFunction<CompletableFuture<R>> work) {
    if (items == 0) {
      return completedFuture(List.of());
    }
    Lanes<R> all = new Lanes<>(loop, width, items, work);
    all.goOn();
    return all.ended.thenApply(done -> all.started.stream().map(CompletableFuture::join).toList());
  }

  private void goOn() {
    if (failed || started.size() == items) {
      if (running == 0) {
        ended.complete(null);
      }
    } else if (running + width.together <= width.lanes && !nextIsDue) {
      nextIsDue = true;
      // The loop runs plain tasks until there are none, and only then reads its sockets.
      loop.schedule(0, this::startNext);
    }
  }

  private void startNext() {
    long until = loop.elapsedMillis() + 1;
    int waiting = 0;
    for (int i = 0; waiting < width.together && !failed && started.size() < items; i++) {
      CompletableFuture<R> item = completedFuture(started.size()).thenCompose(work::apply);
      started.add(item);
      if (item.isDone() && !item.isCompletedExceptionally()) {
        // One that was at hand takes no lane, so more may follow while the turn is short.
        waiting += i >= MOST_IN_A_TURN || loop.elapsedMillis() > until ? width.together : 0;
      } else {
        waiting++;
        running++;
        loop.when(item, result -> end(false), failure -> end(true));
      }
    }
    nextIsDue = false;
    goOn();
  }

  private void end(boolean inFailure) {
    failed |= inFailure;
    running--;
    goOn();
  }
}
