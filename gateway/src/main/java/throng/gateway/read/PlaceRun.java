package throng.gateway.read;

import java.util.ArrayList;
import java.util.List;
import throng.protocol.EpochSummary;

/**
 * Epochs in all of which a named place was counted by its own outline, or in none.
 *
 * @param earlier the summaries that were read before them
 * @param present their summaries, in order; there is at least one, and none is a gap
 */
public record PlaceRun(boolean counted, List<EpochSummary> earlier, List<EpochSummary> present) {
  /**
   * Cuts summaries, which are in order, wherever that changes from an epoch on, and leaves out the
   * gaps.
   */
  public static List<PlaceRun> split(PlaceHours hours, List<EpochSummary> summaries, long from) {
    List<PlaceRun> runs = new ArrayList<>(1);
    for (int i = 0; i < summaries.size(); i++) {
      EpochSummary summary = summaries.get(i);
      if (!summary.gap() && summary.epoch() >= from) {
        boolean counted = hours.at(summary.epoch()) != null;
        if (runs.isEmpty() || runs.get(runs.size() - 1).counted != counted) {
          runs.add(new PlaceRun(counted, summaries.subList(0, i), new ArrayList<>()));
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
