package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.SourceCount;

/** Adds up an epoch's counts of each source that some shards' scans meet. */
final class SourceCounts {
  private final Int2ObjectMap<Counts> bySource = new Int2ObjectOpenHashMap<>(2);
  private final List<Counts> all = new ArrayList<>();
  private @Nullable Counts last;

  /** One source's, with the meanings that {@link SourceCount} gives them. */
  static final class Counts {
    final int source;

    /** Its index in {@link #all}. */
    final int number;

    final StandingCounts standing = new StandingCounts();

    // The rest is the news of one epoch.
    final Map<Long, SourceCount.Run> runs = new HashMap<>();

    /** By side, what the phones that report take from the unplaced ones, to leave the carried. */
    final List<TileSum> notCarried = List.of(new TileSum(), new TileSum());

    final long[] absentEpochs = new long[CarrySteps.COUNT];
    long reporting;
    long newcomers;
    long seldom;
    long lateEpochs;
    long ranOut;
    long moved;
    long returned;

    Counts(int source, int number) {
      this.source = source;
      this.number = number;
    }

    /** Adds the news of another's phones. */
    void addNews(Counts other) {
      other.runs.forEach((feed, run) -> runs.merge(feed, run, SourceCount.Run::plus));
      for (int side = 0; side < notCarried.size(); side++) {
        notCarried.get(side).add(other.notCarried.get(side));
      }
      Arrays.setAll(absentEpochs, step -> absentEpochs[step] + other.absentEpochs[step]);
      reporting += other.reporting;
      newcomers += other.newcomers;
      seldom += other.seldom;
      lateEpochs += other.lateEpochs;
      ranOut += other.ranOut;
      moved += other.moved;
      returned += other.returned;
    }

    boolean isEmpty() {
      return runs.isEmpty() && standing.isEmpty() && moved == 0 && returned == 0;
    }
  }

  /** A parcel's last row is about its newest, and the newest of all parcels' more nearly so. */
  void addRows(HeldParcel parcel, long epochStartMillis) {
    long newest = epochStartMillis + parcel.time(parcel.size() - 1);
    of(parcel.source())
        .runs
        .merge(parcel.feed(), new SourceCount.Run(parcel.size(), newest), SourceCount.Run::plus);
  }

  Counts of(int source) {
    return last != null && last.source == source ? last : find(source);
  }

  List<Counts> all() {
    return all;
  }

  private Counts find(int source) {
    Counts counts = bySource.get(source);
    if (counts == null) {
      counts = new Counts(source, all.size());
      bySource.put(source, counts);
      all.add(counts);
    }
    last = counts;
    return counts;
  }
}
