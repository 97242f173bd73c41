package throng.gateway.forecast;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.Lessons;
import throng.gateway.read.RulesRun;
import throng.index.area.Area;
import throng.index.history.SampledTile;
import throng.model.Coverage;
import throng.model.EpochTotals;
import throng.model.VaguePhones;
import throng.protocol.EpochSummary;

/**
 * Some five-minute marks, the first epochs of their slots, or else every epoch of an hour. All were
 * stored under the same rules. It is equal only to itself, and so names them in a cache.
 */
final class Marks {
  final RulesRun run;
  final long[] epochs;
  final boolean isEveryEpoch;

  /** The tiles that the {@link MarkCache} has of them, or is reading. Use it on the loop. */
  final Int2ObjectMap<CompletableFuture<SampledTile>> held = new Int2ObjectOpenHashMap<>();

  /** What each one's counts are scaled up by, for an area like any other. */
  private final double[] scales;

  /** Those whose loss differs from one area to another. */
  private final IntList uneven = new IntArrayList();

  Marks(RulesRun run, boolean isEveryEpoch) {
    this.isEveryEpoch = isEveryEpoch;
    this.run = run;
    epochs = run.present().stream().mapToLong(EpochSummary::epoch).toArray();
    scales = new double[epochs.length];
    for (int at = 0; at < epochs.length; at++) {
      EpochSummary summary = run.present().get(at);
      if (summary.districts() > 0) {
        uneven.add(at);
      }
      scales[at] = summary.districts() > 0 ? 1 : scale(summary.totals().overall(), summary);
    }
  }

  /**
   * Makes up for the phones that an area's counts lack. It leaves NaN where one teaches nothing.
   */
  double[] scaled(Area area, double[] counts) {
    for (int at = 0; at < counts.length; at++) {
      counts[at] *= scales[at];
    }
    uneven.forEach(
        at -> {
          EpochSummary summary = run.present().get(at);
          counts[at] *= scale(area.coverageIn(summary.totals()), summary);
        });
    return counts;
  }

  /** Whether it has an epoch, and an area may learn from that. */
  boolean teaches(Area area, long epoch) {
    int at = Arrays.binarySearch(epochs, epoch);
    return at >= 0 && Lessons.teaches(area, run.present().get(at));
  }

  private static double scale(Coverage coverage, EpochSummary summary) {
    EpochTotals totals = summary.totals();
    return Lessons.teaches(coverage, totals)
        ? 1 / (coverage.share() * VaguePhones.of(totals).placedShare())
        : Double.NaN;
  }
}
