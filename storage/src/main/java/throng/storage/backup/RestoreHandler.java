package throng.storage.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.net.rpc.Router;
import throng.protocol.BackupProtocol;
import throng.protocol.BackupProtocol.Holding;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.store.ChainedManifest;
import throng.storage.store.LocalStore;
import throng.storage.store.ManifestChain;
import throng.storage.writes.SegmentIntake;
import throng.storage.writes.WriteHandler;

/** Takes a backup from an operator, as far as the proxies' signature vouches for it. */
public final class RestoreHandler {
  private final SegmentIntake segments;
  private final Placement spans;
  private final LocalStore store;
  private final ManifestChain chain;
  private final WriteHandler intake;
  private final PendingRestore pending;
  private final BoundedExecutor workers;

  public RestoreHandler(
      Loop loop,
      SegmentIntake segments,
      Placement spans,
      LocalStore store,
      WriteHandler intake,
      PendingRestore pending) {
    this.segments = segments;
    this.spans = spans;
    this.store = store;
    this.chain = store.chain();
    this.intake = intake;
    this.pending = pending;
    workers = new BoundedExecutor(loop, 2);
  }

  public void serve(Router router) {
    router.answer(BackupProtocol.HOLDING, this::holding);
    router.on(BackupProtocol.HEAD, head -> head(head).thenApply(done -> Empty.VALUE));
    router.on(BackupProtocol.END, empty -> end());
    router.on(BackupProtocol.MANIFESTS, this::manifests);
    router.on(BackupProtocol.SEGMENT, this::segment);
    router.on(BackupProtocol.BLOCKS, call -> blocks(call.blocks()).thenApply(done -> Empty.VALUE));
  }

  private CompletableFuture<Empty> end() {
    pending.end();
    return store.disk().caughtUp().thenApply(deleted -> Empty.VALUE);
  }

  private Holding holding(ManifestId last) {
    long span = spans.span(last.epoch());
    if (hasExpired(span)) {
      return new Holding(false, true, List.of());
    }
    ChainedManifest chained = chain.files().of(span).get(last.epoch());
    List<Integer> lacking = new ArrayList<>();
    for (int partition : store.blockStore().partitions(span)) {
      if (store.blockStore().segment(span, partition) == null
          && !store.blockStore().logged(span, partition).lacking().isEmpty()) {
        lacking.add(partition);
      }
    }
    return new Holding(
        chained == null ? knows(last.epoch()) : !chained.digest().equals(last.digest()),
        chain.knows(spans.firstEpoch(span), last.epoch() + 1),
        lacking);
  }

  /** The catalog goes first, so that no history is served with its revocations undone. */
  private CompletableFuture<?> head(BackupProtocol.Head head) {
    ManifestId id = Manifest.decode(head.manifest().content()).id();
    if (holding(id).contradicts()) {
      throw StorageErrors.invalid("it holds another history");
    }
    Signed catalog = head.catalog();
    CompletableFuture<?> ready =
        catalog == null ? CompletableFuture.completedFuture(null) : intake.catalog(catalog);
    CompletableFuture<?> taken =
        knows(id.epoch()) && id.epoch() <= chain.newest()
            ? ready.thenCompose(done -> intake.renewHead(head.manifest()))
            : ready.thenCompose(done -> intake.manifest(head.manifest()));
    return taken.thenCompose(done -> pending.begin());
  }

  private CompletableFuture<Holding> manifests(List<byte[]> newestFirst) {
    if (newestFirst.isEmpty()) {
      throw StorageErrors.invalid("there must be a manifest");
    }
    List<ChainedManifest> chaineds = newestFirst.stream().map(ChainedManifest::unsigned).toList();
    ManifestId last = chaineds.get(0).manifest().id();
    if (hasExpired(spans.span(last.epoch()))) {
      return CompletableFuture.completedFuture(holding(last));
    }
    requireVouchedFor(chaineds);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    chaineds.stream()
        .filter(chained -> !knows(chained.epoch()))
        .forEach(chained -> writes.add(chain.accept(chained)));
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
        .thenCompose(done -> chain.seal(spans.span(last.epoch())))
        .thenApply(done -> holding(last));
  }

  private void requireVouchedFor(List<ChainedManifest> newestFirst) {
    Set<Digest> vouched = new HashSet<>();
    store.catalogs().current().gaps().forEach(gap -> vouched.add(gap.previousDigest()));
    ChainedManifest next = chain.files().from(newestFirst.get(0).epoch());
    if (next != null) {
      vouched.addAll(List.of(next.digest(), next.manifest().previousDigest()));
    }
    for (ChainedManifest chained : newestFirst) {
      if (!vouched.contains(chained.digest())) {
        throw StorageErrors.invalid(
            "no later manifest vouches for that of epoch " + chained.epoch());
      }
      vouched.add(chained.manifest().previousDigest());
    }
  }

  private CompletableFuture<Empty> segment(BackupProtocol.SegmentFile file) {
    return CompletableFuture.completedFuture(file)
        .thenCompose(same -> segments.take(file.span(), file.partition(), file.bytes()))
        .thenApply(done -> Empty.VALUE)
        .exceptionallyCompose(
            failure ->
                hasExpired(file.span())
                    ? CompletableFuture.completedFuture(Empty.VALUE)
                    : CompletableFuture.failedFuture(failure));
  }

  /** The cluster may be counting, and so expiring hours, while a long restore goes on. */
  private boolean hasExpired(long span) {
    return span < chain.firstKeptSpan();
  }

  /** Intake refuses a block that its manifest does not name. */
  private CompletableFuture<?> blocks(List<byte[]> blocks) {
    return workers
        .run(() -> blocks.stream().map(bytes -> BlockId.of(bytes).epoch()).toList())
        .thenCompose(
            epochs -> {
              if (!epochs.stream().allMatch(at -> knows(at) || hasExpired(spans.span(at)))) {
                throw StorageErrors.unavailable("it lacks the manifests of those blocks");
              }
              return intake.blocks(blocks);
            });
  }

  private boolean knows(long epoch) {
    return chain.knows(epoch, epoch + 1);
  }
}
