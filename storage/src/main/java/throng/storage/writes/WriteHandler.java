package throng.storage.writes;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.index.geometry.ReferenceFrames;
import throng.model.BlockId;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.PublisherKeys;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Signed;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.common.StorageMetrics;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;
import throng.storage.store.ChainedManifest;
import throng.storage.store.ConflictException;
import throng.storage.store.IncomingBlock;
import throng.storage.store.LocalStore;

/**
 * Checks and stores all that a server is given, by a proxy or by a peer. Each future completes once
 * the data is synced.
 */
public final class WriteHandler {
  private static final Logger LOG = LoggerFactory.getLogger(WriteHandler.class);

  private final ReferenceFrames frames;
  private final BlockValidator validator;
  private final PublisherKeys publisher;
  private final BoundedExecutor workers;
  private final LocalStore store;
  private final StorageMetrics metrics;
  private final BooleanSupplier confirmed;
  private final long newestAtStart;

  /** The version of the last catalog that each peer has sent. */
  private final Map<String, Long> catalogsShown = new HashMap<>();

  private CompletableFuture<?> adopting = CompletableFuture.completedFuture(null);
  private @Nullable String contradiction;
  private boolean caughtUp;

  public WriteHandler(
      Loop loop,
      ReferenceFrames frames,
      PublisherKeys publisher,
      LocalStore store,
      StorageMetrics metrics,
      BooleanSupplier confirmed) {
    this.confirmed = confirmed;
    this.frames = frames;
    this.validator = new BlockValidator(frames);
    this.publisher = publisher;
    this.workers = new BoundedExecutor(loop, 2);
    this.store = store;
    this.metrics = metrics;
    newestAtStart = store.chain().newest();
  }

  public CompletableFuture<?> blocks(List<byte[]> blocks) {
    return take(() -> blocks.stream().map(this::checkBlock).toList(), this::store);
  }

  public CompletableFuture<?> manifest(Signed signed) {
    return take(() -> checkManifest(ChainedManifest.of(verified(signed))), store.chain()::accept);
  }

  /** Takes the current key's signature of the newest manifest, in place of a retired key's. */
  public CompletableFuture<?> renewHead(Signed signed) {
    Signed head = store.chain().head();
    return head != null
            && Arrays.equals(head.content(), signed.content())
            && publisher.isRetired(head)
            && !publisher.isRetired(signed)
        ? manifest(signed)
        : CompletableFuture.completedFuture(null);
  }

  /** Checks a manifest, and does not store it. */
  public CompletableFuture<ChainedManifest> checkedManifest(Signed signed) {
    return workers.run(() -> checkManifest(ChainedManifest.of(verified(signed))));
  }

  /** Takes a gateway's manifest if it is known to continue this server's history. */
  public CompletableFuture<?> relay(ReadProtocol.Relay relay) {
    ManifestId head = store.chain().headId();
    return adoptManifest(
        relay.manifest(),
        newer -> head.equals(ManifestId.NONE) || relay.ancestors().contains(head));
  }

  /** Takes a catalog whatever its version. */
  public CompletableFuture<?> replaceCatalog(Signed signed) {
    return take(
        () -> Catalog.decode(verified(signed).content()),
        catalog -> store.catalogs().replace(catalog, signed));
  }

  /**
   * Takes a catalog from a proxy, or one from a peer or a backup, which a retired key may have
   * signed.
   */
  public CompletableFuture<?> catalog(Signed signed) {

    return take(
        () -> Catalog.decode(verified(signed).content()),
        catalog -> {
          try {
            return store.catalogs().accept(catalog, signed, publisher);
          } catch (ConflictException rival) {
            // The proxies settle that themselves, with a later version.
            throw StorageErrors.invalid(String.valueOf(rival.getMessage()));
          }
        });
  }

  /** Takes what is new in a peer's news. They go in turn, as most repeat the one before. */
  public CompletableFuture<?> adopt(Node peer, ReadProtocol.Seen asked, ReadProtocol.News news) {
    adopting =
        adopting
            .handle((done, failure) -> news)
            .thenCompose(turn -> adoptCatalog(peer, news.catalog()))
            .thenCompose(
                done ->
                    adoptManifest(
                        news.manifest(),
                        newer ->
                            news.continues(newer, asked, store.chain().headId())
                                && !wouldBeginWithout(news.catalog())));
    return adopting;
  }

  /**
   * Epochs without a catalog say that it never changed, so an emptied server takes both or none.
   */
  private boolean wouldBeginWithout(@Nullable Signed peersCatalog) {
    return peersCatalog != null
        && store.catalogs().published() < 0
        && store.chain().newest() == Epochs.NONE;
  }

  /** Notes that this server has caught up since its start. */
  public void onCaughtUp() {
    caughtUp = true;
  }

  /** The last contradiction. It stays until a restart, since a person has to look into it. */
  public Optional<String> problem() {
    return Optional.ofNullable(contradiction);
  }

  /** For when it was this server that held the wrong history. */
  public void forgetContradiction() {
    contradiction = null;
  }

  /** A peer's disk may be from before a restore, with a higher version that takes changes back. */
  private CompletableFuture<?> adoptCatalog(Node peer, @Nullable Signed signed) {
    if (signed == null) {
      return CompletableFuture.completedFuture(null);
    }
    Catalog theirs = Catalog.decode(signed.content());
    Catalog ours = store.catalogs().current();
    // Until one is published here, ours is the settings', which an older build may have written.
    Predicate<Catalog> follows =
        store.catalogs().published() < 0
            ? old -> theirs.mayFollow(old, frames.parameters())
            : theirs::follows;
    catalogsShown.put(peer.name(), theirs.version());
    return theirs.version() > store.catalogs().published()
            && !altersOwnEpochs(theirs, ours)
            && (theirs.version() <= ours.version() || follows.test(ours))
        ? catalog(signed)
        : CompletableFuture.completedFuture(null);
  }

  /**
   * A server was given each change before the epochs that follow it, and proxies send it any that
   * it missed. One that is starting may have lost its catalog, so it believes enough peers.
   */
  private boolean altersOwnEpochs(Catalog theirs, Catalog ours) {
    if (caughtUp) {
      return theirs.backdates(ours, frames.epochs(), store.chain().newest());
    }
    int holders = Collections.frequency(catalogsShown.values(), theirs.version());
    return theirs.backdates(ours, frames.epochs(), newestAtStart)
        && !Quorum.blocked(holders, ours.nodes(Role.STORAGE).size());
  }

  /** Takes a manifest only if it is newer than any here, and descends from them. */
  private CompletableFuture<?> adoptManifest(
      @Nullable Signed signed, Predicate<Manifest> descends) {
    if (signed == null) {
      return CompletableFuture.completedFuture(null);
    }
    Manifest manifest = Manifest.decode(signed.content());
    return manifest.epoch() > store.chain().newest() && descends.test(manifest)
        ? manifest(signed)
        : CompletableFuture.completedFuture(null);
  }

  private <T> CompletableFuture<?> take(Callable<T> check, Function<T, CompletableFuture<?>> keep) {
    return workers
        .run(check)
        .thenCompose(keep::apply)
        .exceptionally(
            failure -> {
              throw refusal(failure);
            });
  }

  private RuntimeException refusal(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof ConflictException && !confirmed.getAsBoolean()) {
      return StorageErrors.unavailable("its disk may be from before a restore");
    }
    if (cause instanceof ConflictException) {
      contradiction = cause.getMessage();
      metrics.contradictions().inc();
      LOG.error("{}", contradiction);
    }
    if (cause instanceof ConflictException || cause instanceof FormatException) {
      return StorageErrors.invalid(String.valueOf(cause.getMessage()));
    }
    return new CompletionException(cause);
  }

  private CompletableFuture<?> store(List<IncomingBlock> blocks) {
    Map<Long, List<IncomingBlock>> bySpan = new TreeMap<>();
    for (IncomingBlock block : blocks) {
      if (!store.chain().allows(block)) {
        throw new ConflictException("a block for epoch " + block.epoch());
      }
      long span = Math.floorDiv(block.epoch(), frames.epochsPerSpan());
      bySpan.computeIfAbsent(span, key -> new ArrayList<>()).add(block);
    }
    return CompletableFuture.allOf(
        bySpan.entrySet().stream()
            .map(span -> store.blockStore().store(span.getKey(), span.getValue()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private IncomingBlock checkBlock(byte[] bytes) {
    require(bytes.length <= LogRecords.MAX_CONTENT_BYTES, "a block is too large");
    BlockId block = validator.check(bytes);
    requireEpoch(block.epoch());
    return new IncomingBlock(block.epoch(), block.partition(), Digest.of(bytes), bytes);
  }

  private ChainedManifest checkManifest(ChainedManifest chained) {
    Manifest manifest = chained.manifest();
    requireEpoch(manifest.epoch());
    require(manifest.previous() < manifest.epoch(), "a manifest follows a later one");
    require(
        manifest.gap()
            || EpochSummary.of(manifest)
                .cellPartitions()
                .equals(Partitions.cells(frames.of(manifest.totals()).grid())),
        "a manifest has the wrong number of blocks");
    return chained;
  }

  private Signed verified(Signed signed) {
    require(signed.content().length < PublishProtocol.MAX_SIGNED_BYTES, "it is too large");
    require(publisher.accepts(signed), "it is not signed with this cluster's publishing key");
    return signed;
  }

  private void requireEpoch(long epoch) {
    long span = Math.floorDiv(epoch, frames.epochsPerSpan());
    require(
        -StorageFiles.MAX_SPAN <= span && span <= StorageFiles.MAX_SPAN,
        "an epoch is out of range");
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw StorageErrors.invalid(problem);
    }
  }
}
