package throng.gateway.read;

import throng.index.Frame;
import throng.net.NodeContext;

/** A gateway's ways of reading storage. Use them on the loop. */
public record Store(
    Follower follower,
    Calendar calendar,
    Summaries summaries,
    PlaceCounts placeCounts,
    Past past,
    Snapshots snapshots,
    Precedents precedents) {

  /** Starts following storage. */
  public static Store open(NodeContext context, Frame frame) {
    return open(context, frame, Recent.MAX_OBJECTS);
  }

  static Store open(NodeContext context, Frame frame, long maxHeldObjects) {
    Follower follower = new Follower(context);
    Summaries summaries = new Summaries(context.network(), follower);
    Snapshots snapshots = new Snapshots(context, frame, follower, summaries);
    NewestEpoch newest = new NewestEpoch(context.loop(), follower);
    Recent recent =
        new Recent(context.loop(), frame, follower, summaries, snapshots, newest, maxHeldObjects);
    Past past =
        new Past(
            context.network(),
            follower,
            summaries,
            newest,
            recent,
            new Segments(context, frame, follower));
    return new Store(
        follower,
        new Calendar(context.settings().parameters(), follower, newest, recent::asked),
        summaries,
        new PlaceCounts(context.network(), frame.epochs(), follower),
        past,
        snapshots,
        new Precedents(context.loop(), follower, past));
  }
}
