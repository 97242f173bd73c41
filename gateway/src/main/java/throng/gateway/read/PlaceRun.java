package throng.gateway.read;

import java.util.ArrayList;
import java.util.List;
import throng.protocol.EpochSummary;

/**
 * Epochs in all of which a named place was counted by its own outline, or in none.
 *
 * @param present their summaries, in order; there is at least one, and none is a gap
 */
public record PlaceRun(boolean counted, List<EpochSummary> present) {
  /** Cuts summaries, which are in order, wherever that changes, and leaves out the gaps. */
  public static List<PlaceRun> split(PlaceHours hours, List<EpochSummary> summaries) {
    List<PlaceRun> runs = new ArrayList<>(1);
    for (EpochSummary summary : summaries) {
      if (!summary.gap()) {
        boolean counted = hours.has(summary.epoch());
        if (runs.isEmpty() || runs.get(runs.size() - 1).counted != counted) {
          runs.add(new PlaceRun(counted, new ArrayList<>()));
        }
        runs.get(runs.size() - 1).present.add(summary);
      }
    }
    return runs;
  }

  public long first() {
    return present.get(0).epoch();
  }

  public long end() {
    return present.get(present.size() - 1).epoch() + 1;
  }
}
