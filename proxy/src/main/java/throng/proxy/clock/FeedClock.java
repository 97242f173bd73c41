package throng.proxy.clock;

import java.util.List;
import java.util.Optional;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Receipt;
import throng.model.Epochs;
import throng.net.node.NodeContext;
import throng.protocol.PublishProtocol;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * Time that follows the slowest connected feed. Nothing is ever overdue.
 *
 * <p>Time never goes back, but a proxy's reading may. Otherwise proxies that each lost touch with a
 * feed for a while, one after another, would make a majority that passes it.
 */
final class FeedClock implements ClusterClock {
  /** A replay has no deadline, and keeps proxies so busy that they may seem silent. */
  private static final long HOLDER_TIMEOUT_MILLIS = 30_000;

  private final Epochs epochs;
  private final FeedLeases feeds;
  private final VoterReadings readings;
  private long time = NO_TIME;

  FeedClock(NodeContext context) {
    epochs = context.settings().parameters().epochs();
    feeds = new FeedLeases(context.loop());
    readings = new VoterReadings(context.self().name(), this::ownMillis, () -> 0);
  }

  @Override
  public long nowMillis() {
    time = Math.max(time, readings.majority());
    return time;
  }

  @Override
  public long current() {
    long now = nowMillis();
    return now == NO_TIME ? Epochs.NONE : epochs.at(now);
  }

  @Override
  public long closed() {
    long open = current();
    return open == Epochs.NONE ? open : open - 1;
  }

  @Override
  public long overdueBy(long millis) {
    return Epochs.NONE;
  }

  @Override
  public long lagMillis(long published) {
    return 0;
  }

  @Override
  public long untilNextClose() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean hasDeadlines() {
    return false;
  }

  @Override
  public Optional<Receipt> refusal(long epoch) {
    return Optional.empty();
  }

  @Override
  public boolean beyondSlowestFeed(long epoch) {
    return FeedProtocol.beyondSlowestFeed(epoch, current());
  }

  @Override
  public long holderTimeoutMillis() {
    return HOLDER_TIMEOUT_MILLIS;
  }

  @Override
  public long settleMillis() {
    return PublishProtocol.SETTLE_MILLIS;
  }

  @Override
  public long skewMillis() {
    return 0;
  }

  @Override
  public long unsafeLeadMillis() {
    return 0;
  }

  @Override
  public Optional<String> obstacle() {
    return Optional.empty();
  }

  @Override
  public void voters(List<String> names) {
    readings.voters(names);
  }

  @Override
  public long ownMillis() {
    return feeds.epoch() == Epochs.NONE ? time : Math.max(time, epochs.startMillis(feeds.epoch()));
  }

  @Override
  public void heard(Heartbeat heartbeat, boolean fresh) {
    readings.forget(heartbeat.proxy());
    readings.put(heartbeat.proxy(), heartbeat.clockMillis());
  }

  @Override
  public void timed(Heartbeat answer, long roundTripMillis) {}

  @Override
  public boolean heard(Progress progress) {
    return feeds.heard(progress);
  }

  @Override
  public boolean tick() {
    return feeds.update();
  }
}
