package throng.cli.feed;

import com.google.common.collect.Ordering;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import throng.model.Epochs;

/**
 * Proves how long a recording has lasted. A fast clock shifts a phone's rows, but does not stretch
 * them. So if a phone has reported for an hour on end, the recording has lasted an hour.
 */
final class LongestRuns {
  private static final int MAX_PHONES = 1 << 17;

  private static final class Run {
    final long first;
    long last;

    Run(long first) {
      this.first = first;
      last = first;
    }
  }

  private final Long2ObjectMap<Run> runs = new Long2ObjectOpenHashMap<>();
  private final long start;
  private final long maxStep;

  /**
   * Follows the phones that report within {@code maxStep} epochs of the recording's start. A longer
   * silence ends a phone's run, since its clock may have jumped.
   */
  LongestRuns(long start, long maxStep) {
    this.start = start;
    this.maxStep = maxStep;
  }

  /** Takes a phone's epochs in order. They may be given again. */
  void add(long phone, long epoch) {
    Run run = runs.get(phone);
    if (run != null && epoch - run.last <= maxStep) {
      run.last = Math.max(run.last, epoch);
    } else if (run == null
        && epoch >= start
        && epoch - start <= maxStep
        && runs.size() < MAX_PHONES) {
      runs.put(phone, new Run(epoch));
    }
  }

  /**
   * The epoch that so many phones' runs reach if they begin at the start, or {@link Epochs#NONE}.
   */
  long reachedBy(int phones) {
    List<Long> longest =
        Ordering.<Long>natural()
            .greatestOf(runs.values().stream().map(run -> run.last - run.first).iterator(), phones);
    return longest.size() < phones ? Epochs.NONE : start + longest.get(phones - 1);
  }
}
