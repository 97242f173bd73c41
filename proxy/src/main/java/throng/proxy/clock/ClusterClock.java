package throng.proxy.clock;

import java.util.List;
import java.util.Optional;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Receipt;
import throng.model.Epochs;
import throng.net.node.NodeContext;
import throng.proxy.storage.StorageClient;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * The cluster's time as one proxy knows it, and every rule that depends on what moves that time:
 * the {@link WallClock} or the {@link FeedClock}.
 */
public sealed interface ClusterClock permits WallClock, FeedClock {
  long NO_TIME = FeedProtocol.View.NO_TIME;

  static ClusterClock of(NodeContext context, StorageClient storage) {
    return switch (context.settings().parameters().clock()) {
      case WALL -> new WallClock(context, storage);
      case FEED -> new FeedClock(context);
    };
  }

  /** The cluster's time, or {@link #NO_TIME}. */
  long nowMillis();

  /**
   * The epoch that holds the cluster's time, or {@link Epochs#NONE}. Just after a pause this may
   * rest on this proxy's own reading, so nothing may be closed by it.
   */
  long current();

  /** The newest epoch that is due to be sealed, or {@link Epochs#NONE}. */
  long closed();

  /** The newest epoch that is overdue by at least so long, or {@link Epochs#NONE}. */
  long overdueBy(long millis);

  /** For how long the epoch after this one has been due. */
  long lagMillis(long published);

  /** The time until the next epoch closes by itself, or {@link Long#MAX_VALUE}. */
  long untilNextClose();

  /** Whether epochs close by themselves, so that reports can miss them and they can be empty. */
  boolean hasDeadlines();

  /** Why the time rules out reports for an epoch, if it does. */
  Optional<Receipt> refusal(long epoch);

  /** Whether time can't reach an epoch until a slower feed has sent more. */
  boolean beyondSlowestFeed(long epoch);

  /** How long a proxy that may have the only copy of a parcel must be silent to be given up. */
  long holderTimeoutMillis();

  /** How long a manifest is on a majority before its reports are acknowledged. */
  long settleMillis();

  /** This machine's clock less the cluster's. */
  long skewMillis();

  /**
   * How far this proxy's time is ahead, if one more wrong clock would then close epochs before
   * their last reports have come. Otherwise 0.
   */
  long unsafeLeadMillis();

  /** Why this proxy can't work until it learns the time. */
  Optional<String> obstacle();

  void voters(List<String> names);

  /** This proxy's own reading, or {@link #NO_TIME}. */
  long ownMillis();

  /** Takes a peer's readings. They are {@code fresh} if they are known not to have been held up. */
  void heard(Heartbeat heartbeat, boolean fresh);

  /** Takes the readings of a peer's answer, which are at most a round trip old. */
  void timed(Heartbeat answer, long roundTripMillis);

  /** Notes a feed's progress, and returns whether the peers should hear of it at once. */
  boolean heard(Progress progress);

  /** To be called several times a second. Returns whether the peers should hear of it at once. */
  boolean tick();
}
