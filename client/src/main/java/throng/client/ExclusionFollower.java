package throng.client;

import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol;
import throng.model.CellSet;
import throng.model.Grid;
import throng.model.Node;
import throng.model.Parameters;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;

/** Keeps a feed's copy of the excluded ground, for the rows that no proxy gets to see. */
final class ExclusionFollower {
  private static final long CALL_MILLIS = 10_000;

  private final Parameters parameters;
  private final Loop loop;
  private final Network network;
  private long version;
  private boolean asking;
  private volatile @Nullable Ground ground;

  private record Ground(Grid grid, CellSet cells) {}

  ExclusionFollower(Parameters parameters, Loop loop, Network network) {
    this.parameters = parameters;
    this.loop = loop;
    this.network = network;
  }

  /** Asks a proxy for the ground, if it has another version of it. */
  void follow(Node proxy, long newest) {
    if (newest != version && !asking) {
      asking = true;
      loop.when(
          network.call(proxy, FeedProtocol.EXCLUDED, Empty.VALUE, CALL_MILLIS),
          excluded -> {
            ground = new Ground(parameters.grid(excluded.rules()), excluded.cells());
            version = excluded.version();
            asking = false;
          },
          failure -> asking = false);
    }
  }

  /** Takes a position in 1e-7 degree. Any thread may ask. */
  boolean excludes(int latitude, int longitude) {
    Ground known = ground;
    return known != null && known.cells.contains(known.grid.cellAt(longitude, latitude));
  }
}
