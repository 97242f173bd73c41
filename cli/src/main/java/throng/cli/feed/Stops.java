package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where many phones stop at once, though others go on. That is how a recording's true end
 * looks if the others' clocks are fast.
 */
final class Stops {
  /** Counts whose square roots differ by this are three and a half deviations apart. */
  private static final double BEYOND_CHANCE = 2.5;

  private static final double LEAST_SHARE = 0.25;

  /** How many more phones than usual report for the last time just before an epoch's end. */
  record Stop(long epoch, int phones) {}

  private final List<Track> tracks;
  private final long window;
  private final int k;
  private final long[] epochs;
  private final long[] firsts;
  private final long[] lasts;

  /** Takes a recording's phones, of which there is one at least, as {@link Timeline} does. */
  Stops(List<Track> tracks, long window, int k) {
    this.tracks = tracks;
    this.window = window;
    this.k = k;
    epochs = Timeline.epochsOf(tracks);
    firsts = tracks.stream().mapToLong(Track::first).sorted().toArray();
    lasts = lastsOfStepsOver(0);
  }

  /**
   * The recording has surely lasted through this epoch. A wrong clock shifts a phone's reports and
   * does not stretch them, so it is as long as k of the phones that it starts with.
   */
  long proved() {
    double[] lengths =
        tracks.stream()
            .filter(each -> each.first() - epochs[0] <= Math.ceil(each.step()))
            .mapToDouble(Track::length)
            .sorted()
            .toArray();
    return epochs[0] + (lengths.length < k ? 0 : (long) lengths[lengths.length - k]);
  }

  /** The first stop that may be the recording's end. */
  @Nullable Stop first() {
    Stop first = null;
    long from = proved();
    // The last epoch may be part of one, so many phones stop in the one before it.
    long until = epochs[epochs.length - 1] - 1;
    // A crowd's last reports are spread over one of its steps, so each size of step is tried.
    for (long spread = 1; spread < 2 * window; spread *= 2) {
      long[] spreadLasts = spread <= 2 ? lasts : lastsOfStepsOver(spread / 2);
      for (int i = 0; epochs[i] < until; i++) {
        int phones = epochs[i] < from ? 0 : stopping(i, spreadLasts, spread);
        if (phones > 0) {
          first = new Stop(epochs[i], phones);
          until = epochs[i];
        }
      }
    }
    return first;
  }

  /** How many more phones stop in some epochs than in as many after them; 0 if they are few. */
  private int stopping(int index, long[] lastEpochs, long spread) {
    long epoch = epochs[index];
    if (epoch + spread > epochs[epochs.length - 1]) {
      return 0;
    }
    int before = countThrough(lastEpochs, epoch) - countThrough(lastEpochs, epoch - spread);
    int after = countThrough(lastEpochs, epoch + spread) - countThrough(lastEpochs, epoch);
    int next = countThrough(lastEpochs, epoch + 1) - countThrough(lastEpochs, epoch);
    int present = countThrough(firsts, epoch) - countThrough(lasts, epoch - spread);
    // If most phones come back after a hole, the recording had only paused.
    double share = epochs[index + 1] - epoch > window ? 0.5 : LEAST_SHARE;
    boolean over = 2L * next * spread < before + after;
    return over
            && before - after >= Math.max(k, share * present)
            && Math.sqrt(before) - Math.sqrt(after) > BEYOND_CHANCE
        ? before - after
        : 0;
  }

  /** Ascending. A phone that has no pace may have any. */
  private long[] lastsOfStepsOver(long step) {
    LongStream ends =
        tracks.stream()
            .filter(each -> each.step() == 0 || each.step() > step)
            .mapToLong(Track::last);
    return ends.sorted().toArray();
  }

  private static int countThrough(long[] ascending, long epoch) {
    return -1 - LongArrays.binarySearch(ascending, epoch, (each, key) -> each <= key ? -1 : 1);
  }
}
