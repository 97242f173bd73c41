package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** How many different phones reported in the window that starts with each epoch. */
final class Attendance {
  /** The epochs at which the count changes, ascending. */
  private final long[] changes;

  private final int[] counts;

  Attendance(List<Track> tracks, long windowEpochs) {
    Long2IntOpenHashMap steps = new Long2IntOpenHashMap();
    for (Track track : tracks) {
      long covered = Long.MIN_VALUE;
      for (long epoch : track.epochs()) {
        steps.addTo(Math.max(covered, epoch - windowEpochs) + 1, 1);
        steps.addTo(epoch + 1, -1);
        covered = epoch;
      }
    }
    changes = steps.keySet().longStream().sorted().toArray();
    counts = Arrays.stream(changes).mapToInt(steps::get).toArray();
    Arrays.parallelPrefix(counts, Integer::sum);
  }

  int from(long epoch) {
    int found = Arrays.binarySearch(changes, epoch);
    int index = found >= 0 ? found : -found - 2;
    return index < 0 ? 0 : counts[index];
  }

  int peak() {
    return Arrays.stream(counts).max().orElse(0);
  }
}
