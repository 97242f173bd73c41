package throng.gateway.read;

import java.util.function.Supplier;
import throng.gateway.memory.HeapAccount;
import throng.net.node.NodeContext;

/** A gateway's ways of reading storage. Use them on the loop. */
public record StorageReaders(
    ManifestFollower follower,
    WindowResolver resolver,
    EpochFrames frames,
    SummaryCache summaries,
    StoredHours hours,
    PlaceCounts placeCounts,
    HistoryReader past,
    TileReader tiles,
    PlaceReader places,
    SnapshotCache snapshots,
    PredictionReader predictions,
    PhoneTotals phones,
    Supplier<ExcludedShares> excluded) {

  /** Starts following storage. */
  public static StorageReaders open(NodeContext context) {
    return open(context, HeapAccount.DEFAULT_LIMIT);
  }

  /** The same, with another limit for its {@link HeapAccount}. */
  public static StorageReaders open(NodeContext context, long heapBytes) {
    return open(context, heapBytes, RecentCache.MAX_BYTES, SnapshotCache.RESIDENT_BYTES);
  }

  static StorageReaders open(NodeContext context, long historyBytes, long epochBytes) {
    return open(context, HeapAccount.DEFAULT_LIMIT, historyBytes, epochBytes);
  }

  private static StorageReaders open(
      NodeContext context, long heapBytes, long historyBytes, long epochBytes) {
    ManifestFollower follower = new ManifestFollower(context, heapBytes);
    SummaryCache summaries = new SummaryCache(context.network(), follower);
    SnapshotCache snapshots = new SnapshotCache(context, follower, summaries, epochBytes);
    NewestEpoch newest = new NewestEpoch(context.loop(), follower);
    RecentCache recent =
        new RecentCache(context.loop(), follower, summaries, snapshots, newest, historyBytes);
    HistoryReader past =
        new HistoryReader(
            context.network(),
            follower,
            summaries,
            newest,
            recent,
            new SegmentCache(context, follower));
    PlaceReader places =
        new PlaceReader(
            context.network(),
            follower,
            summaries,
            new RecentPlaces(context.loop(), follower, snapshots));
    return new StorageReaders(
        follower,
        new WindowResolver(
            context.settings().parameters(),
            follower,
            new LastClosed(context, follower),
            newest,
            recent::asked),
        new EpochFrames(follower, summaries),
        summaries,
        new StoredHours(context.network(), follower),
        new PlaceCounts(context.network(), follower.frames().epochs(), follower),
        past,
        new TileReader(context, follower),
        places,
        snapshots,
        new PredictionReader(context.network(), follower, snapshots),
        new PhoneTotals(follower, past),
        ExcludedShares.following(follower));
  }

  public HeapAccount heap() {
    return follower.heap();
  }
}
