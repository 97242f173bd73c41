package throng.proxy.coverage;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import throng.proxy.decisions.Decision;
import throng.proxy.sealing.EpochDraft;

/** Whether all reports come in batches, with whole epochs between them. */
final class Batches {
  private Batches() {}

  /**
   * Whether an epoch lies between two batches, so that no report is due in it: the last two runs of
   * epochs with reports were each shorter than a carry, and this silence is no longer than the one
   * between them. Phones of the last batch may run out all the same.
   */
  static boolean between(EpochDraft draft) {
    RangeSet<Long> reported = TreeRangeSet.create();
    draft.before().recent().stream()
        .filter(Decision::hadReports)
        .forEach(each -> reported.add(Range.closedOpen(each.epoch(), each.epoch() + 1)));
    List<Range<Long>> runs = reported.asDescendingSetOfRanges().stream().limit(2).toList();
    return runs.size() == 2
        && runs.stream()
            .allMatch(run -> run.upperEndpoint() - run.lowerEndpoint() < draft.carryEpochs())
        && draft.epoch() - runs.get(0).upperEndpoint()
            < runs.get(0).lowerEndpoint() - runs.get(1).upperEndpoint();
  }
}
