package throng.rivals.tables;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.wire.Rows;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.ScanWindow;
import throng.proxy.wire.CarrySteps;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.TileCounts;

/** Adds up a {@link SourceCount} for each source that some shards' scans meet. */
final class SourceSums {
  private final Int2ObjectMap<Counts> bySource = new Int2ObjectOpenHashMap<>();

  /** One source's, with the meanings that {@link SourceCount} gives them. */
  static final class Counts {
    final Map<Long, SourceCount.Run> runs = new HashMap<>();
    final PlotCounts.Builder census = new PlotCounts.Builder();
    final PlotCounts.Builder absent = new PlotCounts.Builder();
    final PlotCounts.Builder carriedUnshed = new PlotCounts.Builder();
    final PlotCounts.Builder carriedBack = new PlotCounts.Builder();
    final Int2IntOpenHashMap lapsed = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap unplaced = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap fixless = new Int2IntOpenHashMap(0);
    final Int2IntOpenHashMap withoutVelocity = new Int2IntOpenHashMap(0);
    long phones;
    long neverShed;
    long excluded;
    long reporting;
    long newcomers;
    long seldom;
    long lateEpochs;
    long ranOut;
    long gone;
    long moved;
    long returned;
    final long[] absentEpochs = new long[CarrySteps.COUNT];

    void addVelocity(int velocity, int tile) {
      if (velocity == Rows.NO_VELOCITY) {
        withoutVelocity.addTo(tile, 1);
      }
    }
  }

  /** A parcel's last row is about its newest, and the newest of all parcels' more nearly so. */
  void addRows(HeldParcel parcel, long epochStartMillis) {
    long newest = epochStartMillis + parcel.time(parcel.size() - 1);
    of(parcel.source())
        .runs
        .merge(parcel.feed(), new SourceCount.Run(parcel.size(), newest), SourceCount.Run::plus);
  }

  /** Takes a phone that stood, before its first new report. */
  void noteSilence(MergedPhone phone, ScanWindow window) {
    if (window.seldom(phone.heardTime)) {
      of(phone.source).seldom++;
    }
  }

  Counts of(int source) {
    return bySource.computeIfAbsent(source, (int unused) -> new Counts());
  }

  List<SourceCount> toList() {
    return bySource.int2ObjectEntrySet().stream()
        .map(
            each -> {
              Counts counts = each.getValue();
              return new SourceCount(
                  each.getIntKey(),
                  counts.runs,
                  counts.phones,
                  counts.neverShed,
                  counts.excluded,
                  counts.reporting,
                  counts.newcomers,
                  counts.seldom,
                  counts.lateEpochs,
                  counts.ranOut,
                  counts.gone,
                  counts.moved,
                  counts.returned,
                  counts.absentEpochs,
                  counts.census.build(),
                  counts.absent.build(),
                  counts.carriedUnshed.build(),
                  counts.carriedBack.build(),
                  TileCounts.of(counts.lapsed),
                  TileCounts.of(counts.fixless),
                  TileCounts.of(counts.unplaced),
                  TileCounts.of(counts.withoutVelocity));
            })
        .toList();
  }
}
