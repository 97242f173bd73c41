package throng.protocol;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.BlockId;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.ManifestParts;
import throng.model.Output;
import throng.model.PlaceCount;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.legacy.EpochCoverage;

/**
 * Writes or reads one list of {@link EpochSummary}. Each starts with flags that say which fields
 * follow; the others are as they were last given, and share that memory.
 */
final class SummaryCodec {
  private static final int GAP = 1;
  private static final int VERSION_ONE = 2;
  private static final int SKIPS = 4;
  private static final int NEW_PARTITIONS = 8;
  private static final int NEW_COVERAGE = 16;

  /** In version 1 the rest object's box, and otherwise the rules and the secret's version. */
  private static final int NEW_FRAME = 32;

  private static final int PLACES = 64;
  private static final int FINE_COVERAGE = 128;
  private static final int NEW_PARTS = 256;

  private static final Interner<List<Integer>> PARTITION_LISTS = Interners.newWeakInterner();

  private long epoch;
  private List<Integer> partitions = List.of();
  private @Nullable Box box;
  private int wholeShards;
  private int shards;
  private @Nullable Rules rules;
  private int secretVersion;
  private EpochCoverage coverage = EpochCoverage.FULL;
  private ManifestParts parts = ManifestParts.NONE;

  private SummaryCodec() {}

  /** One list for the many epochs that have the same partitions. */
  static List<Integer> shared(Collection<Integer> partitions) {
    return PARTITION_LISTS.intern(List.copyOf(partitions));
  }

  static void write(List<EpochSummary> summaries, Output out) {
    SummaryCodec codec = new SummaryCodec();
    out.unsigned(summaries.size());
    summaries.forEach(summary -> codec.put(summary, out));
  }

  static List<EpochSummary> read(Input in) {
    SummaryCodec codec = new SummaryCodec();
    List<EpochSummary> summaries = new ArrayList<>();
    for (int left = in.upTo(ReadProtocol.MAX_SUMMARIES); left > 0; left--) {
      summaries.add(codec.get(in));
    }
    return summaries;
  }

  private void put(EpochSummary summary, Output out) {
    int flags =
        (summary.gap() ? GAP : 0)
            | (summary.epoch() != epoch + 1 ? SKIPS : 0)
            | (summary.gap() || summary.partitions().equals(partitions) ? 0 : NEW_PARTITIONS)
            | changes(summary.totals());
    out.unsigned(flags).unsigned(summary.totals().restWeight());
    if (has(flags, SKIPS)) {
      out.signed(summary.epoch() - epoch);
    }
    epoch = summary.epoch();
    if (has(flags, NEW_PARTITIONS)) {
      partitions = summary.partitions();
      out.unsigned(partitions.size());
      partitions.forEach(out::unsigned);
    }
    if (summary.totals() instanceof EpochTotals.V1 first) {
      put(first, flags, out);
    } else {
      put((EpochTotals.V2) summary.totals(), flags, out);
    }
  }

  private int changes(EpochTotals totals) {
    if (totals instanceof EpochTotals.V1 first) {
      return VERSION_ONE
          | (first.rest() == null || first.rest().box().equals(box) ? 0 : NEW_FRAME)
          | (first.wholeShards() == wholeShards && first.shards() == shards ? 0 : NEW_COVERAGE)
          | (first.places().isEmpty() ? 0 : PLACES);
    }
    EpochTotals.V2 second = (EpochTotals.V2) totals;
    return (second.rules().equals(rules) && second.secretVersion() == secretVersion ? 0 : NEW_FRAME)
        | (second.coverage().equals(coverage) ? 0 : NEW_COVERAGE)
        | (second.coverage().fine() ? FINE_COVERAGE : 0)
        | (second.parts().equals(parts) ? 0 : NEW_PARTS);
  }

  private void put(EpochTotals.V1 totals, int flags, Output out) {
    if (totals.rest() != null && has(flags, NEW_FRAME)) {
      box = totals.rest().box();
      box.write(out);
    }
    if (has(flags, NEW_COVERAGE)) {
      wholeShards = totals.wholeShards();
      shards = totals.shards();
      out.unsigned(wholeShards).unsigned(shards);
    }
    if (has(flags, PLACES)) {
      PlaceCount.writeAll(totals.places(), out);
    }
  }

  private void put(EpochTotals.V2 totals, int flags, Output out) {
    if (has(flags, NEW_FRAME)) {
      rules = totals.rules();
      secretVersion = totals.secretVersion();
      rules.write(out.unsigned(secretVersion));
    }
    if (has(flags, NEW_COVERAGE)) {
      coverage = totals.coverage();
      coverage.write(out);
    }
    if (has(flags, NEW_PARTS)) {
      totals.parts().write(out, parts);
      parts = totals.parts();
    }
    out.unsigned(totals.releasingTiles());
  }

  private EpochSummary get(Input in) {
    int flags = in.upTo(2 * NEW_PARTS - 1);
    int weight = in.count();
    epoch += has(flags, SKIPS) ? in.signed() : 1;
    if (has(flags, NEW_PARTITIONS)) {
      int length = in.length();
      partitions =
          shared(
              Stream.generate(() -> in.upTo(BlockId.PARTITION_LIMIT - 1)).limit(length).toList());
    }
    return new EpochSummary(
        epoch,
        has(flags, GAP) ? List.of() : partitions,
        has(flags, VERSION_ONE) ? first(weight, flags, in) : second(weight, flags, in));
  }

  private EpochTotals first(int weight, int flags, Input in) {
    if (has(flags, NEW_FRAME)) {
      box = Box.read(in);
    }
    if (has(flags, NEW_COVERAGE)) {
      wholeShards = in.count();
      shards = in.count();
    }
    return new EpochTotals.V1(
        weight == 0 ? null : new Rest(given(box), weight),
        wholeShards,
        shards,
        has(flags, PLACES) ? PlaceCount.readAll(in) : List.of());
  }

  private EpochTotals second(int weight, int flags, Input in) {
    if (has(flags, NEW_FRAME)) {
      secretVersion = in.count();
      rules = Rules.read(in);
    }
    if (has(flags, NEW_COVERAGE)) {
      coverage = EpochCoverage.read(in, has(flags, FINE_COVERAGE));
    }
    if (has(flags, NEW_PARTS)) {
      parts = ManifestParts.read(in, parts);
    }
    return new EpochTotals.V2(given(rules), secretVersion, weight, in.count(), coverage, parts);
  }

  private static <T> T given(@Nullable T field) {
    if (field == null) {
      throw FormatException.corrupt("a summary refers to a field that none before it gave");
    }
    return field;
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
