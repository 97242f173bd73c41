package throng.proxy.publishing;

import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.ledger.Ledger;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.peers.PeerClient;
import throng.proxy.storage.StorageClient;

/**
 * Says when this proxy may send the oldest release to storage. The leader always may. Another
 * stands in once the release has waited a second, unless some proxy <em>claims</em> it in its
 * heartbeats.
 *
 * <p>A publisher claims a release while it waits for servers that answer its pings promptly. Their
 * disks are then the cause, and a second publisher would only add to their work. One that is dead,
 * cut off or on a slow link makes no claim. A stand-in also claims its first moments, so stand-ins
 * start a second apart, however many proxies there are.
 */
final class PublisherTurn {
  private static final long STAND_IN_MILLIS = 1000;

  /** Between one proxy's turn and the next one's, so that the next hears of it. */
  private static final long STAGGER_MILLIS = 150;

  /** Publishing takes four round trips. With longer ones, a stand-in would be done first. */
  private static final long PING_MILLIS = 300;

  private static final long FIRST_RETRY_MILLIS = 200;
  private static final long LAST_RETRY_MILLIS = 1600;

  private final String self;
  private final Loop loop;
  private final PeerClient peers;
  private final Ledger ledger;
  private final StorageClient storage;

  private long standInAt;
  private long failedAt = Long.MIN_VALUE / 2;
  private long retryMillis;
  private long gracedUntil = Long.MIN_VALUE;
  private boolean awaitsStorage;
  private boolean pinging;
  private long pingedAt;
  private boolean prompt;

  PublisherTurn(NodeContext context, PeerClient peers, Ledger ledger, StorageClient storage) {
    this.peers = peers;
    this.ledger = ledger;
    this.storage = storage;
    self = context.self().name();
    loop = context.loop();
  }

  /** Notes that another release is now the oldest. */
  void reset() {
    standInAt = loop.elapsedMillis() + STAND_IN_MILLIS;
    retryMillis = 0;
  }

  /** To be asked several times a second while a release is unpublished. */
  boolean hasCome() {
    long now = loop.elapsedMillis();
    if (peers.anotherPublishes()) {
      standInAt = Math.max(standInAt, now + 1);
    }
    return ledger.leading() || now >= standInAt + STAGGER_MILLIS * place();
  }

  /** Whether the last failure is long enough ago. */
  boolean mayRetry() {
    return loop.elapsedMillis() - failedAt >= retryMillis;
  }

  void began() {
    prompt = false;
    pingedAt = loop.elapsedMillis();
    gracedUntil = ledger.leading() ? Long.MIN_VALUE : pingedAt + 2 * PING_MILLIS;
  }

  void ended() {
    gracedUntil = Long.MIN_VALUE;
  }

  /** Each failure doubles the pause. */
  void failed() {
    failedAt = loop.elapsedMillis();
    retryMillis = Math.min(Math.max(FIRST_RETRY_MILLIS, 2 * retryMillis), LAST_RETRY_MILLIS);
  }

  /** Lets every other proxy have a turn as stand-in before this one's next. */
  void yieldToOthers() {
    standInAt = loop.elapsedMillis() + STAND_IN_MILLIS * peers.others().size();
  }

  /** Notes that the publisher waits for storage alone until a step ends. */
  <T> CompletableFuture<T> awaiting(CompletableFuture<T> step) {
    awaitsStorage = true;
    return step.whenComplete((done, failure) -> awaitsStorage = false);
  }

  /** What this proxy's heartbeats say. */
  boolean claims() {
    long now = loop.elapsedMillis();
    return now < gracedUntil
        || (awaitsStorage && prompt && !(pinging && now - pingedAt > PING_MILLIS));
  }

  /** To be called several times a second. A release that takes no time costs no ping. */
  void poll() {
    if (awaitsStorage && !pinging && loop.elapsedMillis() - pingedAt >= PING_MILLIS) {
      pinging = true;
      pingedAt = loop.elapsedMillis();
      loop.when(storage.ping(), answered -> pinged(true), failure -> pinged(false));
    }
  }

  private void pinged(boolean answered) {
    pinging = false;
    prompt = answered && loop.elapsedMillis() - pingedAt <= PING_MILLIS;
  }

  /** The leader's site comes last, since it may share the leader's trouble. */
  private long place() {
    Optional<String> leader = ledger.leader();
    return peers.all().stream()
        .filter(peers::up)
        .map(Node::name)
        .filter(proxy -> !leader.equals(Optional.of(proxy)))
        .sorted(
            Comparator.comparing(
                proxy -> leader.filter(it -> !peers.shards().sites().apart(it, proxy)).isPresent()))
        .takeWhile(proxy -> !proxy.equals(self))
        .count();
  }
}
