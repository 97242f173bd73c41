package throng.gateway.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.protocol.EpochSummary;

/**
 * Epochs that were made under the same rules, with no others between them.
 *
 * @param present their summaries, in order; there is at least one, and none is a gap
 */
public record RulesRun(ReferenceFrame frame, List<EpochSummary> present) {
  /** Cuts summaries, which are in order, wherever the rules change, and leaves out the gaps. */
  public static List<RulesRun> split(ReferenceFrames frames, List<EpochSummary> summaries) {
    List<RulesRun> runs = new ArrayList<>(1);
    List<EpochSummary> run = List.of();
    for (EpochSummary summary : summaries) {
      if (summary.gap()) {
        continue;
      }
      if (run.isEmpty() || !summary.totals().hasRulesOf(run.get(0).totals())) {
        run = new ArrayList<>();
        runs.add(new RulesRun(frames.of(summary.totals()), run));
      }
      run.add(summary);
    }
    return runs;
  }

  boolean needsSpills() {
    return present.stream().anyMatch(summary -> summary.totals().needsSpills());
  }

  long first() {
    return present.get(0).epoch();
  }

  long end() {
    return present.get(present.size() - 1).epoch() + 1;
  }

  /** Those of its epochs that are in a span, counted from the span's first. */
  BitSet offsetsIn(long span) {
    long first = span * frame.epochsPerSpan();
    BitSet offsets = new BitSet(frame.epochsPerSpan());
    for (EpochSummary summary :
        SummaryCache.within(present, first, first + frame.epochsPerSpan())) {
      offsets.set((int) (summary.epoch() - first));
    }
    return offsets;
  }
}
