package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Finds where some phones' recording ends. Slow clocks are the mirror of fast ones, so its start is
 * the end of its reversed self.
 */
final class Timeline {
  /** Up to one phone in so many may have a wrong clock. */
  static final int STRAY_ONE_IN = 25;

  /** So many reports show a rate. */
  private static final int TELLING_REPORTS = 60;

  /** For phones that each report once. */
  private static final int STEPS_IN_WINDOW = 5;

  private final List<Track> tracks;
  private final long window;
  private final int k;
  private final long[] epochs;
  private final Attendance inEpoch;

  /** Most phones report at least once in a window of epochs, and k of them make a crowd. */
  Timeline(List<Track> tracks, long window, int k) {
    this.k = k;
    this.tracks = tracks;
    this.window = window;
    epochs = epochsOf(tracks);
    inEpoch = new Attendance(tracks, 1);
  }

  /** Those in which any phone reported, ascending. */
  static long[] epochsOf(List<Track> tracks) {
    return LongOpenHashSet.toSet(
            tracks.stream().flatMapToLong(each -> Arrays.stream(each.epochs())))
        .longStream()
        .sorted()
        .toArray();
  }

  /** As {@link #end}, but a crowd that comes within a window vouches for its first few phones. */
  long start() {
    return -new Timeline(tracks.stream().map(Track::reversed).toList(), window, k).end(window - 1);
  }

  /**
   * The last epoch with more phones than wrong clocks can put there. A crowd that fades is followed
   * beyond it, since at a recording's end the right clocks all stop at once.
   */
  long end() {
    return end(0);
  }

  private long end(long vouched) {
    long step = usualStep();
    Attendance inWindow = new Attendance(tracks, window);
    // A few phones that report much can fill an epoch, and rare bad times of many can fill a step.
    Attendance inStep = new Attendance(withoutTheBusiest(), step);
    int fewInStep = inStep.peak() / STRAY_ONE_IN;
    // An epoch in which every phone reports at once says nothing of the crowd's usual rate.
    long fewInEpoch = Math.min(inEpoch.peak(), inWindow.peak() / step) / STRAY_ONE_IN;
    int last = epochs.length - 1;
    while (last > 0
        && (inEpoch.from(epochs[last]) <= fewInEpoch
            || inStep.from(epochs[last]) <= fewInStep
            || Math.max(inWindow.from(epochs[last]), inWindow.from(epochs[last] - vouched)) < k)) {
      last--;
    }
    while (last + 1 < epochs.length && goesOnAfter(epochs[last], inWindow)) {
      last++;
    }
    return epochs[last];
  }

  /**
   * Whether reports come at over half the rate that they did, or at a lower one if they are the
   * very last: a recording may stop early in an epoch, and a small town is seen only by chance.
   */
  private boolean goesOnAfter(long epoch, Attendance inWindow) {
    long before = 0;
    long after = 0;
    for (int i = 0; i < window && epoch - i >= epochs[0] && before < TELLING_REPORTS; i++) {
      before += inEpoch.from(epoch - i);
      after += inEpoch.from(epoch + 1 + i);
      boolean lastFew = inWindow.from(epoch + 2 + i) == 0 && (i == 0 || before < k);
      if ((lastFew ? 4 : 2) * after > before) {
        return true;
      }
    }
    return false;
  }

  /** The wrong clocks may be just those with the most reports, such as a fleet's among riders. */
  private List<Track> withoutTheBusiest() {
    return tracks.stream()
        .sorted(Comparator.comparingInt(each -> each.epochs().length))
        .limit(tracks.size() - tracks.size() / STRAY_ONE_IN)
        .toList();
  }

  private long usualStep() {
    double[] steps =
        tracks.stream().mapToDouble(Track::step).filter(step -> step > 0).sorted().toArray();
    return Math.max(
        1, steps.length == 0 ? window / STEPS_IN_WINDOW : Math.round(steps[steps.length / 2]));
  }
}
