package throng.storage.reads;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.storage.common.StorageErrors;

/**
 * Offloads sums a piece at a time. The turns go alternately to the sum with the least work left and
 * to the oldest, so a small one never waits for a large one to end, and a large one is never
 * starved. It begins no piece of a sum that nobody waits for. Use it on the loop.
 */
final class SumQueue {
  static final int MAX_WAITING = 256;
  private static final int WORKERS = 2;

  private static final class Sum<T> {
    final List<Callable<T>> pieces;
    final long workOfPiece;
    final long wantedUntilMillis;
    final List<T> results;
    final CompletableFuture<List<T>> whole = new CompletableFuture<>();
    int begun;
    int ended;

    Sum(List<Callable<T>> pieces, long work, long wantedUntilMillis) {
      this.pieces = pieces;
      this.wantedUntilMillis = wantedUntilMillis;
      workOfPiece = work / pieces.size();
      results = new ArrayList<>(Collections.nCopies(pieces.size(), null));
    }

    long workLeft() {
      return workOfPiece * (pieces.size() - begun);
    }
  }

  private static final Comparator<Sum<?>> BY_WORK_LEFT = Comparator.comparingLong(Sum::workLeft);

  private final Loop loop;

  /** Those with a piece that has not begun, the oldest first. */
  private final List<Sum<?>> waiting = new ArrayList<>();

  private int running;
  private boolean oldestsTurn;

  SumQueue(Loop loop) {
    this.loop = loop;
  }

  /**
   * The results of one or more pieces, in order. When too many wait, the largest is refused.
   *
   * @param work of all pieces, in any one unit
   * @param wantedUntilMillis by {@link Loop#elapsedMillis}
   */
  <T> CompletableFuture<List<T>> run(List<Callable<T>> pieces, long work, long wantedUntilMillis) {
    Sum<T> sum = new Sum<>(pieces, work, wantedUntilMillis);
    waiting.add(sum);
    dispatch();
    if (waiting.size() > MAX_WAITING) {
      fail(
          Collections.max(waiting, BY_WORK_LEFT),
          StorageErrors.unavailable("the server is overloaded"));
    }
    return sum.whole;
  }

  private void dispatch() {
    long now = loop.elapsedMillis();
    for (Sum<?> late : waiting.stream().filter(sum -> sum.wantedUntilMillis < now).toList()) {
      fail(late, StorageErrors.unavailable("the server did not get to it in time"));
    }
    while (running < WORKERS && !waiting.isEmpty()) {
      Sum<?> next = oldestsTurn ? waiting.get(0) : Collections.min(waiting, BY_WORK_LEFT);
      begin(next);
      oldestsTurn = !oldestsTurn;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void begin(Sum<T> sum) {
    int at = sum.begun++;
    if (sum.begun == sum.pieces.size()) {
      waiting.remove(sum);
    }
    running++;
    loop.offload(sum.pieces.get(at))
        .whenComplete(
            (result, failure) -> {
              running--;
              if (failure != null) {
                fail(sum, failure);
              } else {
                sum.results.set(at, result);
                if (++sum.ended == sum.pieces.size()) {
                  sum.whole.complete(sum.results);
                }
              }
              dispatch();
            });
  }

  private void fail(Sum<?> sum, Throwable why) {
    waiting.remove(sum);
    sum.whole.completeExceptionally(why);
  }
}
