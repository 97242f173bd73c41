package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import throng.model.Epochs;

/**
 * When one phone reported.
 *
 * @param epochs ascending, and each once
 * @param step the median time between its reports, in epochs; 0 if it has no pace
 * @param length for how many epochs it kept that pace. A wrong clock does not add to this, even if
 *     it jumps.
 * @param core the epochs of that run but for its outer two reports, which may be single bad times
 */
@SuppressWarnings("ArrayRecordComponent") // Tracks are never compared.
record Track(long[] epochs, double step, double length, Span core) {
  /** Takes times in any order. A phone whose step is over {@code maxStep} has no pace. */
  static Track of(long[] millis, Epochs epochs, long maxStep) {
    Arrays.sort(millis);
    long[] run = longestRun(withoutRepeats(millis, epochs), maxStep * epochs.lengthMillis());
    long[] gaps =
        IntStream.range(1, run.length).mapToLong(i -> run[i] - run[i - 1]).sorted().toArray();
    int outer = run.length > 2 ? 1 : 0;
    Span core = new Span(epochs.at(run[outer]), epochs.at(run[run.length - 1 - outer]));
    double step = gaps.length == 0 ? 0 : (double) gaps[(gaps.length - 1) / 2];
    // The longest gap may be a clock's jump, so it counts as the shortest.
    long unbroken =
        gaps.length < 2 ? 0 : Arrays.stream(gaps).sum() - gaps[gaps.length - 1] + gaps[0];
    double length = Math.min(step * gaps.length, (double) unbroken);
    long[] distinct =
        IntStream.range(0, millis.length)
            .filter(i -> i == 0 || epochs.at(millis[i]) != epochs.at(millis[i - 1]))
            .mapToLong(i -> epochs.at(millis[i]))
            .toArray();
    return new Track(distinct, step / epochs.lengthMillis(), length / epochs.lengthMillis(), core);
  }

  /** A report within half an epoch of another repeats it, and says nothing of the pace. */
  private static long[] withoutRepeats(long[] millis, Epochs epochs) {
    LongArrayList kept = new LongArrayList(millis.length);
    for (long time : millis) {
      if (kept.isEmpty() || time - kept.topLong() >= epochs.lengthMillis() / 2) {
        kept.add(time);
      }
    }
    return kept.toLongArray();
  }

  /** The longest stretch of times that has no gap over a limit. */
  private static long[] longestRun(long[] millis, long maxGap) {
    int first = 0;
    int last = 0;
    for (int from = 0, to = 1; to < millis.length; to++) {
      from = millis[to] - millis[to - 1] > maxGap ? to : from;
      if (millis[to] - millis[from] > millis[last] - millis[first]) {
        first = from;
        last = to;
      }
    }
    return Arrays.copyOfRange(millis, first, last + 1);
  }

  long first() {
    return epochs[0];
  }

  long last() {
    return epochs[epochs.length - 1];
  }

  /** With time running backwards: each epoch is negated. */
  Track reversed() {
    long[] back = new long[epochs.length];
    Arrays.setAll(back, i -> -epochs[epochs.length - 1 - i]);
    return new Track(back, step, length, new Span(-core.last(), -core.first()));
  }

  /** It may be left with no epoch. */
  Track within(Span span) {
    return span.contains(epochs[0]) && span.contains(last())
        ? this
        : new Track(Arrays.stream(epochs).filter(span::contains).toArray(), step, length, core);
  }
}
