package throng.proxy.clock;

import java.util.List;
import java.util.Optional;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Receipt;
import throng.model.Epochs;
import throng.net.node.NodeContext;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol;
import throng.proxy.storage.StorageClient;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * Time that passes by itself, as the {@link SteadyTime} has it. An epoch closes after its grace.
 */
final class WallClock implements ClusterClock {
  private static final long HOLDER_TIMEOUT_MILLIS = 3000;

  /** Feeds send up to one epoch ahead; one more allows for their idea of the time. */
  private static final int EPOCHS_AHEAD = 2;

  /** However short the grace, feeds need this long to say what they sent in an epoch. */
  private static final long PROGRESS_MILLIS = 500;

  /** Right clocks give times this far apart, since each follows readings that were on their way. */
  private static final long NOISE_MILLIS = 200;

  private final Epochs epochs;
  private final long graceMillis;
  private final SteadyTime time;

  WallClock(NodeContext context, StorageClient storage) {
    epochs = context.settings().parameters().epochs();
    graceMillis = Math.max(PROGRESS_MILLIS, context.settings().parameters().graceMillis());
    time = new SteadyTime(context.self().name(), context.loop(), storage);
    context.router().answer(AdminProtocol.ACCEPT_CLOCKS, request -> time.acceptClocks());
  }

  @Override
  public long nowMillis() {
    return time.nowMillis();
  }

  @Override
  public long current() {
    long agreed = nowMillis();
    long now = agreed == NO_TIME ? ownMillis() : agreed;
    return now == NO_TIME ? Epochs.NONE : epochs.at(now);
  }

  @Override
  public long closed() {
    return overdueBy(0);
  }

  @Override
  public long overdueBy(long millis) {
    return epochAt(epochs.lengthMillis() + graceMillis + millis);
  }

  @Override
  public long lagMillis(long published) {
    long now = nowMillis();
    return published == Epochs.NONE || now == NO_TIME
        ? 0
        : Math.max(0, now - epochs.endMillis(published + 1) - graceMillis);
  }

  @Override
  public long untilNextClose() {
    long now = nowMillis();
    return now == NO_TIME
        ? Long.MAX_VALUE
        : epochs.lengthMillis() - Math.floorMod(now - graceMillis, epochs.lengthMillis());
  }

  @Override
  public boolean hasDeadlines() {
    return true;
  }

  @Override
  public Optional<Receipt> refusal(long epoch) {
    long current = epochAt(0);
    if (current == Epochs.NONE) {
      return Optional.of(Receipt.RETRY);
    }
    if (epoch > current + EPOCHS_AHEAD) {
      return Optional.of(Receipt.FUTURE);
    }
    return epoch <= overdueBy(FeedProtocol.LATE_MILLIS)
        ? Optional.of(Receipt.LATE)
        : Optional.empty();
  }

  @Override
  public boolean beyondSlowestFeed(long epoch) {
    return false;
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
    return time.skewMillis();
  }

  @Override
  public long unsafeLeadMillis() {
    long lead = time.leadMillis();
    return lead > Math.max(NOISE_MILLIS, graceMillis - PROGRESS_MILLIS) ? lead : 0;
  }

  @Override
  public Optional<String> obstacle() {
    return time.obstacle();
  }

  @Override
  public void voters(List<String> names) {
    time.voters(names);
  }

  @Override
  public long ownMillis() {
    return time.ownMillis();
  }

  @Override
  public void heard(Heartbeat heartbeat, boolean fresh) {
    if (fresh) {
      time.heard(heartbeat);
    }
  }

  @Override
  public void timed(Heartbeat answer, long roundTripMillis) {
    time.timed(answer, roundTripMillis);
  }

  @Override
  public boolean heard(Progress progress) {
    return false;
  }

  @Override
  public boolean tick() {
    time.tick();
    return false;
  }

  private long epochAt(long agoMillis) {
    long now = nowMillis();
    return now == NO_TIME ? Epochs.NONE : epochs.at(now - agoMillis);
  }
}
