package throng.proxy.publishing;

import java.security.PrivateKey;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry.Published;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.metrics.EpochPhases.Phase;
import throng.proxy.peers.PeerClient;
import throng.proxy.storage.StorageClient;

/**
 * Carries what the ledger has decided to storage, and nothing else: this is the only way out of the
 * trusted side. The leader publishes at once. It may reach the ledger but not storage, so another
 * proxy {@linkplain PublisherTurn may stand in}; both send the same bytes.
 */
public final class Publisher {
  /** For a record of delivery to be applied here. */
  private static final long RECORD_MILLIS = 1000;

  /** How long a release waits before full servers are told what has expired, and how often. */
  private static final long STUCK_MILLIS = 20_000;

  private final NodeContext context;
  private final Loop loop;
  private final PrivateKey key;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final StorageClient storage;
  private final LedgerReconciler reconciler;
  private final Epochs epochs;
  private final CatalogPublisher catalogs;
  private final PeerClient peers;
  private final PublisherTurn turn;
  private final EpochPhases phases;
  private final Runnable onClaim;

  private boolean rehearsed;
  private boolean publishing;
  private long oldest = Epochs.NONE;
  private long oldestSince;

  /** Storage has every release up to this one, whether or not the ledger knows yet. */
  private long delivered = Epochs.NONE;

  /** A majority of storage has notice of every epoch up to this one. */
  private long noticed = Epochs.NONE;

  /** The last that was signed. It leaves only once its epoch is decided. */
  private @Nullable SignedNotice lastNotice;

  private long expiryOfferedAt = Long.MIN_VALUE;

  /** The oldest release when a server last said that it can't write. */
  private long fullAt = Epochs.NONE;

  private boolean recording;
  private @Nullable String problem;

  /** The oldest release when the problem came. Another proxy may have published it since. */
  private long problemEpoch = Epochs.NONE;

  private record SignedNotice(long epoch, CompletableFuture<Signed> signed) {}

  /** {@code onClaim} runs when the other proxies should hear at once of {@link #claims}. */
  public Publisher(
      NodeContext context,
      PrivateKey key,
      ClusterClock clock,
      PeerClient peers,
      LedgerClient ledgerClient,
      StorageClient storage,
      LedgerReconciler reconciler,
      EpochPhases phases,
      Runnable onClaim) {
    this.phases = phases;
    this.peers = peers;
    this.onClaim = onClaim;
    this.reconciler = reconciler;
    this.context = context;
    this.key = key;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    this.storage = storage;
    loop = context.loop();
    epochs = context.settings().parameters().epochs();
    catalogs = new CatalogPublisher(ledgerClient, storage, this::sign);
    turn = new PublisherTurn(context, peers, ledgerClient.ledger(), storage);
    reconciler.onBehind(this::remind);
  }

  public CatalogPublisher catalogs() {
    return catalogs;
  }

  /** Whether other proxies should leave the oldest release to this one. */
  public boolean claims() {
    return turn.claims();
  }

  /** Why the oldest release is still unpublished, if this proxy has tried. */
  public Optional<String> problem() {
    return Optional.ofNullable(isOldest(problemEpoch) ? problem : null);
  }

  /** Whether the oldest release has long been waiting, and a server says that it can't write. */
  public boolean storageIsFull() {
    return isOldest(fullAt);
  }

  private boolean isOldest(long epoch) {
    List<Release> unpublished = ledgerClient.now().unpublished();
    return !unpublished.isEmpty() && unpublished.get(0).decision().epoch() == epoch;
  }

  /** Starts whatever is due. */
  public void poll() {
    long now = loop.elapsedMillis();
    List<Release> unpublished = ledgerClient.now().unpublished();
    if (!unpublished.isEmpty() && unpublished.get(0).decision().epoch() != oldest) {
      oldest = unpublished.get(0).decision().epoch();
      oldestSince = now;
      turn.reset();
    }
    turn.poll();
    if (!unpublished.isEmpty() && now - Math.max(oldestSince, expiryOfferedAt) >= STUCK_MILLIS) {
      expiryOfferedAt = now;
      offerExpiry();
    }
    if (turn.mayRetry() && !publishing) {
      reconciler.unfinished().ifPresent(this::finish);
    }
    if (!turn.mayRetry() || !reconciler.caughtUp()) {
      return;
    }
    loop.when(catalogs.poll(), done -> {}, this::backOff);
    if (unpublished.isEmpty()) {
      return;
    }
    if (!recording && delivered >= oldest) {
      recording = true;
      long epoch = delivered;
      loop.schedule(clock.settleMillis(), () -> recordDelivery(epoch));
    }
    if ((turn.hasCome() || mayRehearse(unpublished)) && !publishing) {
      unpublished.stream()
          .filter(release -> release.decision().epoch() > delivered)
          .findFirst()
          .ifPresent(this::publish);
    }
  }

  /**
   * A process sends its first blocks at once, so that a failover finds this code loaded. It does
   * not add them to a backlog.
   */
  private boolean mayRehearse(List<Release> unpublished) {
    return !rehearsed
        && unpublished.size() == 1
        && !unpublished.get(0).blocks().isEmpty()
        && !peers.anotherPublishes();
  }

  private void publish(Release release) {
    publishing = true;
    rehearsed |= !release.blocks().isEmpty();
    turn.began();
    if (claims()) {
      onClaim.run();
    }
    Placement placement = new Placement(ledgerClient.catalog(), epochs);
    CompletableFuture<Signed> manifest = sign(release.decision().manifest().encode());
    CompletableFuture<Signed> prepared = sign(new Prepared(release.decision().manifest()).encode());
    long epoch = release.decision().epoch();
    loop.when(
        phases
            .ending(Phase.NOTICED, epoch, giveNotice(release))
            .thenCompose(
                given ->
                    phases.ending(
                        Phase.STORED,
                        epoch,
                        turn.awaiting(
                            BlockUpload.start(loop, storage, placement, release, this::seemsLost))))
            .thenCompose(stored -> prepare(prepared))
            .thenCompose(ready -> manifest)
            .thenCompose(signed -> toMajority(PublishProtocol.MANIFEST, signed))
            .whenComplete((done, failure) -> turn.ended()),
        done -> {
          publishing = false;
          problem = null;
          delivered = Math.max(delivered, epoch);
          phases.finished(Phase.PUBLISHED, epoch);
          signedNotice(epoch + 1);
          poll();
        },
        failure -> {
          publishing = false;
          turn.yieldToOthers();
          backOff(failure);
        });
  }

  /** A server that has not answered the notice, in a site whose proxies have all gone silent. */
  private boolean seemsLost(Node server) {
    List<Node> mates =
        peers.all().stream().filter(proxy -> proxy.rack().equals(server.rack())).toList();
    return storage.isAwaited(server) && !mates.isEmpty() && mates.stream().noneMatch(peers::up);
  }

  private CompletableFuture<Void> toMajority(RpcMethod<Signed, Empty> step, Signed signed) {
    return turn.awaiting(storage.toMajority(step, signed));
  }

  private CompletableFuture<Void> prepare(CompletableFuture<Signed> prepared) {
    return prepared.thenCompose(signed -> toMajority(PublishProtocol.PREPARE, signed));
  }

  /**
   * Publishes a lost ledger's manifest. The ledger then finds it in storage, and goes on from it.
   */
  private void finish(Manifest lost) {
    publishing = true;
    loop.when(
        prepare(sign(new Prepared(lost).encode()))
            // Any later leader will see it prepared. One that was elected before must not exist.
            .thenCompose(ready -> ledgerClient.confirmHistory())
            .thenCompose(confirmed -> sign(lost.encode()))
            .thenCompose(
                signed ->
                    reconciler.unfinished().equals(Optional.of(lost))
                        ? storage.toMajority(PublishProtocol.MANIFEST, signed)
                        : CompletableFuture.completedFuture(null))
            .thenCompose(sent -> reconciler.refresh()),
        done -> publishing = false,
        failure -> {
          publishing = false;
          backOff(failure);
        });
  }

  /** One notice covers all that is decided, so releases that queue up share it. */
  private CompletableFuture<Void> giveNotice(Release release) {
    if (release.decision().epoch() <= noticed) {
      return CompletableFuture.completedFuture(null);
    }
    long epoch = ledgerClient.now().lastEpoch();
    return signedNotice(epoch)
        .thenCompose(signed -> toMajority(PublishProtocol.NOTICE, signed))
        // Any later ledger will see the notice. One that began before it must not exist.
        .thenCompose(given -> ledgerClient.confirmHistory())
        .thenRun(
            () -> {
              if (!reconciler.caughtUp()
                  || !ledgerClient.now().awaitsPublishing(release.decision().manifest())) {
                throw new CallException(CallException.Code.UNAVAILABLE, "the ledger has moved on");
              }
              noticed = epoch;
            });
  }

  /** It is signed ahead, since the workers are busiest just after a decision. */
  private CompletableFuture<Signed> signedNotice(long epoch) {
    if (lastNotice == null || lastNotice.epoch != epoch) {
      lastNotice = new SignedNotice(epoch, sign(new Notice(epoch, true).encode()));
    }
    return lastNotice.signed;
  }

  /** Storage may be too full to publish, and only the newest decision's mark can make room. */
  private void offerExpiry() {
    LedgerState now = ledgerClient.now();
    if (now.last() == null || !ledgerClient.ledger().leading() || !reconciler.caughtUp()) {
      return;
    }
    PublishProtocol.Expiry expiry =
        new PublishProtocol.Expiry(
            now.expiredBefore(), now.unpublished().get(0).decision().manifest().parent());
    long stuck = oldest;
    for (Node server : ledgerClient.catalog().nodes(Role.STORAGE)) {
      loop.when(
          context
              .network()
              .call(server, PublishProtocol.EXPIRY, expiry, PublishProtocol.CALL_MILLIS),
          its -> fullAt = its.full() ? stuck : fullAt,
          failure -> {});
    }
  }

  /** Storage may have lost its newest epochs, and only their manifest shows that they existed. */
  private void remind(Node server, boolean hasCatalog) {
    LedgerState now = ledgerClient.now();
    if (now.last() != null && now.unpublished().isEmpty() && reconciler.caughtUp()) {
      byte[] manifest = now.last().encode();
      // A gateway takes a manifest that came with no catalog as the word that there is none.
      CompletableFuture<?> catalog =
          hasCatalog ? CompletableFuture.completedFuture(null) : catalogs.sendTo(server);
      catalog
          .thenCompose(sent -> sign(manifest))
          .thenCompose(signed -> storage.call(server, PublishProtocol.MANIFEST, signed));
    }
  }

  private void recordDelivery(long epoch) {
    loop.when(
        ledgerClient
            .append(new Published(epoch))
            .thenCompose(
                done -> ledgerClient.await(now -> now.published() >= epoch, RECORD_MILLIS)),
        done -> {
          recording = false;
          poll();
        },
        failure -> recording = false);
  }

  private CompletableFuture<Signed> sign(byte[] content) {
    return loop.offload(() -> Signed.sign(content, key));
  }

  private void backOff(CallException failure) {
    problem = "can't publish: " + failure.getMessage();
    problemEpoch = oldest;
    turn.failed();
  }
}
