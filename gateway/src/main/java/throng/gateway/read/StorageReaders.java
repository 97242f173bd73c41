package throng.gateway.read;

import throng.index.geometry.ReferenceFrame;
import throng.net.node.NodeContext;

/** A gateway's ways of reading storage. Use them on the loop. */
public record StorageReaders(
    ManifestFollower follower,
    WindowResolver resolver,
    SummaryCache summaries,
    PlaceCounts placeCounts,
    HistoryReader past,
    SnapshotCache snapshots,
    ForecastInputs forecastInputs) {

  /** Starts following storage. */
  public static StorageReaders open(NodeContext context, ReferenceFrame frame) {
    return open(context, frame, RecentCache.MAX_OBJECTS);
  }

  static StorageReaders open(NodeContext context, ReferenceFrame frame, long maxHeldObjects) {
    ManifestFollower follower = new ManifestFollower(context);
    SummaryCache summaries = new SummaryCache(context.network(), follower);
    SnapshotCache snapshots = new SnapshotCache(context, frame, follower, summaries);
    NewestEpoch newest = new NewestEpoch(context.loop(), follower);
    RecentCache recent =
        new RecentCache(
            context.loop(), frame, follower, summaries, snapshots, newest, maxHeldObjects);
    HistoryReader past =
        new HistoryReader(
            context.network(),
            follower,
            summaries,
            newest,
            recent,
            new SegmentCache(context, frame, follower));
    return new StorageReaders(
        follower,
        new WindowResolver(context.settings().parameters(), follower, newest, recent::asked),
        summaries,
        new PlaceCounts(context.network(), frame.epochs(), follower),
        past,
        snapshots,
        new ForecastInputs(context.loop(), follower, past));
  }
}
