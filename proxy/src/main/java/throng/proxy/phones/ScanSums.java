package throng.proxy.phones;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ScanCounts;

/**
 * Some shards' counts besides the cells, or changes to them. The names are those of {@link
 * ScanCounts}.
 */
final class ScanSums {
  // The two sides that phones are on, by whether an epoch of the last carry shed them.
  static final int NEVER_SHED = 0;
  static final int ONCE_SHED = 1;

  /** There are so many {@link #recent} places for each sender. */
  private static final int ROOM = 4;

  private final Int2ObjectMap<SenderSum> bySender = new Int2ObjectOpenHashMap<>(2, 0.25f);

  /** Some of those, by their low bits. A log's senders have consecutive ids, so few share them. */
  private @Nullable SenderSum[] recent = new SenderSum[1];

  // These follow from the phones' standings and the {@link TableSums}, and so last from one epoch
  // to the next.
  final TileSum unplaced = new TileSum();
  final TileSum withoutVelocity = new TileSum();
  final TileSum marked = new TileSum();
  final TileSum outByPlot = new TileSum();
  final TileSum nameless = new TileSum();
  long hidden;

  // The rest is the news of one epoch.
  final Map<Long, ScanCounts.Run> runs = new HashMap<>();
  final Long2IntOpenHashMap newNameless = new Long2IntOpenHashMap(0);

  /** The {@link CarriedPhones} of each side. */
  final List<TileSum> carried = List.of(new TileSum(), new TileSum());

  long placedNameless;
  long forgotten;

  static int side(long standing) {
    return Standing.has(standing, Standing.ONCE_SHED) ? ONCE_SHED : NEVER_SHED;
  }

  SenderSum of(int sender) {
    SenderSum sum = recent[sender & (recent.length - 1)];
    return sum != null && sum.sender == sender ? sum : find(sender);
  }

  private SenderSum find(int sender) {
    SenderSum sum = bySender.get(sender);
    if (sum == null) {
      sum = new SenderSum(sender);
      bySender.put(sender, sum);
    }
    if (recent.length < ROOM * (bySender.size() - 1)) {
      recent = new SenderSum[HashCommon.nextPowerOfTwo(ROOM * bySender.size())];
    }
    recent[sender & (recent.length - 1)] = sum;
    return sum;
  }

  Collection<SenderSum> senders() {
    return bySender.values();
  }

  /** A parcel's last row is about its newest, and the newest of all parcels' more nearly so. */
  void addRows(HeldParcel parcel, long epochStartMillis) {
    long newest = epochStartMillis + parcel.time(parcel.size() - 1);
    runs.merge(parcel.feed(), new ScanCounts.Run(parcel.size(), newest), ScanCounts.Run::plus);
  }

  /** Adds a phone that has run out to its plot, if its standing has one. */
  void addToPlot(long standing, int sign) {
    int spot = Standing.spot(standing);
    if (spot >= 0) {
      outByPlot.addTo(PlotCounts.plotKey(Standing.tile(standing), spot), sign);
      outByPlot.addTo(PlotCounts.cornerKey(Standing.tile(standing), spot), sign);
    }
  }

  void addStandings(ScanSums other) {
    other.senders().forEach(sum -> of(sum.sender).addStandings(sum));
    unplaced.add(other.unplaced);
    withoutVelocity.add(other.withoutVelocity);
    marked.add(other.marked);
    outByPlot.add(other.outByPlot);
    nameless.add(other.nameless);
    hidden += other.hidden;
  }

  void addNews(ScanSums other) {
    other.senders().forEach(sum -> of(sum.sender).addNews(sum));
    other.runs.forEach((feed, run) -> runs.merge(feed, run, ScanCounts.Run::plus));
    placedNameless += other.placedNameless;
    for (int side = 0; side < carried.size(); side++) {
      carried.get(side).add(other.carried.get(side));
    }
    forgotten += other.forgotten;
  }

  /** {@linkplain TileSum#settle Settles} its counts by tile. */
  void settle() {
    senders().forEach(sum -> sum.missingByTile.settle());
    senders().forEach(sum -> sum.lapsedByTile.settle());
    carried.forEach(TileSum::settle);
    List.of(unplaced, withoutVelocity, marked, outByPlot, nameless).forEach(TileSum::settle);
  }

  /** Drops the senders of which it has nothing, once it is no mere change. */
  void dropEmptySenders() {
    bySender.values().removeIf(SenderSum::isEmpty);
    recent = new SenderSum[1];
  }
}
