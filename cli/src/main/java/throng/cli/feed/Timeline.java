package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;

/**
 * Finds where some phones' recording ends. Slow clocks are the mirror of fast ones, so its start is
 * the end of its {@link #reversed} self.
 */
final class Timeline {
  /** Up to one phone in so many may have a wrong clock. */
  static final int STRAY_ONE_IN = 20;

  /** Counts whose square roots differ by this are three and a half deviations apart. */
  private static final double BEYOND_CHANCE = 2.5;

  private static final double FALL = 0.4;

  /** So many reports show a rate. */
  private static final int TELLING_REPORTS = 60;

  /** For phones that each report once. */
  private static final int STEPS_IN_WINDOW = 5;

  /** How many phones leave after an epoch. */
  record Fall(long epoch, int phones) {
    static final Fall NONE = new Fall(0, 0);
  }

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

  Timeline reversed() {
    return new Timeline(tracks.stream().map(Track::reversed).toList(), window, k);
  }

  /**
   * The last epoch with more phones than wrong clocks can put there. A crowd that fades is followed
   * beyond it, since at a recording's end the right clocks all stop at once.
   */
  long end() {
    // A few phones that report often can fill an epoch, and rare bad times of many can fill a
    // window.
    Attendance inWindow = new Attendance(tracks, window);
    int fewInWindow = Math.max(k - 1, inWindow.peak() / STRAY_ONE_IN);
    // An epoch in which every phone reports at once says nothing of the crowd's usual rate.
    long fewInEpoch = Math.min(inEpoch.peak(), inWindow.peak() / usualStep()) / STRAY_ONE_IN;
    int last = epochs.length - 1;
    while (last > 0
        && (inEpoch.from(epochs[last]) <= fewInEpoch
            || inWindow.from(epochs[last]) <= fewInWindow)) {
      last--;
    }
    while (last + 1 < epochs.length && goesOnAfter(epochs[last], inWindow)) {
      last++;
    }
    return epochs[last];
  }

  /**
   * Whether reports come at over half the rate that they did, or a small town's last few do nearly
   * so.
   */
  private boolean goesOnAfter(long epoch, Attendance inWindow) {
    long before = 0;
    long after = 0;
    for (int i = 0; i < window && epoch - i >= epochs[0] && before < TELLING_REPORTS; i++) {
      before += inEpoch.from(epoch - i);
      after += inEpoch.from(epoch + 1 + i);
      boolean lastFew = inWindow.from(epoch + 2 + i) == 0 && before < k;
      if ((lastFew ? 4 : 2) * after > before) {
        return true;
      }
    }
    return false;
  }

  /**
   * Where else in a span the recording looks most like ending: about half of the crowd, or more,
   * leaves at once, and for good. That is how the true end would look if many clocks were fast.
   */
  Fall greatestFall(Span span) {
    Fall greatest = Fall.NONE;
    long step = usualStep();
    Attendance inStep = new Attendance(tracks, step);
    Attendance leaving =
        new Attendance(
            tracks.stream().map(each -> new Track(new long[] {each.last()}, 0, 0)).toList(), step);
    int few = inStep.peak() / STRAY_ONE_IN;
    for (long epoch : epochs) {
      long since = epoch - step + 1;
      int crowd = inStep.from(since);
      int fall = Math.min(crowd - inStep.from(epoch + 1), leaving.from(since));
      // As many may come as leave, if the fast clocks are ahead by the recording's length.
      if (epoch + 3 * step < span.last()) {
        fall =
            Math.max(
                fall, leaving.from(since) - usualLeaving(leaving, inStep, since - 2 * step, crowd));
      }
      int earlierFall = inStep.from(since - 2 * step) - inStep.from(since - step);
      // The last epoch may be part of one, and so shows no fall.
      if (epoch >= span.first()
          && epoch + step < span.last()
          && fall > greatest.phones
          && fall > Math.max(few, Math.max(crowd * FALL, 2 * earlierFall))
          && Math.sqrt(crowd) - Math.sqrt(crowd - fall) > BEYOND_CHANCE) {
        greatest = new Fall(epoch, fall);
      }
    }
    return greatest;
  }

  /** How many of a crowd would leave in a step, at the rate of an earlier one. */
  private static int usualLeaving(Attendance leaving, Attendance present, long earlier, int crowd) {
    return (int) (crowd * (leaving.from(earlier) + 1L) / (present.from(earlier) + 1));
  }

  private long usualStep() {
    double[] steps =
        tracks.stream().mapToDouble(Track::step).filter(step -> step > 0).sorted().toArray();
    return Math.max(
        1, steps.length == 0 ? window / STEPS_IN_WINDOW : Math.round(steps[steps.length / 2]));
  }
}
