package throng.gateway.read;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Problem;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Signed;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.Ancestry;
import throng.protocol.AnchoredRead;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Keeps the newest manifest and catalog. What the proxies signed is final wherever it is seen, so
 * the first server to show it is believed; it takes the {@link MajorityWatcher} to know that there
 * is nothing newer.
 *
 * <p>It follows one history: a manifest is taken only if it descends from the last. If storage
 * leaves that history, as in a restore, the gateway forgets all that it has read and starts anew. A
 * declared gap changes what the history says, so it too empties every cache.
 */
public final class ManifestFollower {
  private static final long RELAY_AFTER_MILLIS = 150;
  private static final Logger LOG = LoggerFactory.getLogger(ManifestFollower.class);

  private final NodeContext context;
  private final MajorityWatcher majority;
  private final ManifestPropagation propagation;
  private final List<Consumer<Manifest>> listeners = new ArrayList<>();
  private final List<Runnable> caches = new ArrayList<>();
  private final ReferenceFrames frames;
  private final CatalogChooser catalogs;
  private final HeapAccount heap;
  private final CatalogPlaces places;
  private volatile ReferenceFrame frame;
  private Lineage lineage;
  private int history;
  private boolean heardProxies;
  private boolean shownRetiredKey;
  private long highest = Epochs.NONE;
  private Optional<Long> advancedAt = Optional.empty();

  /** The catalog's version, or -1 until a new history's own catalog has come. */
  private long catalogSeen;

  /** The version of the catalog that each server has shown, since any may hold a revocation. */
  private final Map<Node, Long> catalogsShown = new HashMap<>();

  private Revocations revocations;
  private Catalog catalog;
  private RangeSet<Long> declared;
  private ReplicaReader replicas;
  private StoredRange range = StoredRange.EMPTY;

  ManifestFollower(NodeContext context, long heapBytes) {
    this.context = context;
    catalog = context.settings().catalog();
    frames = new ReferenceFrames(context.settings().parameters());
    frame = frames.of(frames.parameters().initialRules());
    catalogs = new CatalogChooser(catalog, frames.epochs());
    catalogSeen = catalog.version();
    revocations = Revocations.of(catalog);
    declared = catalog.gapEpochs();
    replicas = replicasOf(catalog);
    lineage = new Lineage(replicas.placement());
    propagation = new ManifestPropagation(context.loop());
    heap = new HeapAccount(context.loop(), heapBytes);
    places = new CatalogPlaces(context, heap, this::catalog, () -> range.newest());
    places.refresh();
    majority = new MajorityWatcher(context, this::seenFrom, this::take);
    majority.follow(catalog.nodes(Role.STORAGE));
  }

  /** Tells a listener of each newer manifest. It may skip some. */
  public void onManifest(Consumer<Manifest> listener) {
    listeners.add(listener);
  }

  /** Has a cache emptied whenever the history changes. */
  void onNewHistory(Runnable clear) {
    caches.add(clear);
  }

  /** The account of all that is kept of what it follows. */
  public HeapAccount heap() {
    return heap;
  }

  public CatalogPlaces places() {
    return places;
  }

  public ReferenceFrames frames() {
    return frames;
  }

  /** The frame of the newest epoch: no earlier one serves more ground. Any thread may ask. */
  public ReferenceFrame frame() {
    return frame;
  }

  /** A number that changes whenever the history does. */
  public int history() {
    return history;
  }

  /** Starts work that reads storage, and fails it if the history changes before it is done. */
  public <T> CompletableFuture<T> inOneHistory(Supplier<CompletableFuture<T>> work) {
    int began = history;
    return work.get()
        .thenApply(
            result -> {
              if (history != began) {
                throw Problem.unavailable(
                    "storage was restored, or a gap declared, while this was being answered");
              }
              return result;
            });
  }

  /** Ties a read of epochs before {@code end} to this history. */
  <Q> AnchoredRead<Q> anchored(long end, Q request) {
    ManifestId anchor = lineage.anchorFor(end - 1);
    // The manifests of a declared gap may be on no server.
    while (isDeclaredGap(anchor.epoch()) && !anchor.equals(lineage.newest())) {
      anchor = lineage.anchorFor(anchor.epoch() + 1);
    }
    return new AnchoredRead<>(anchor, request);
  }

  long lastEpochOf(long span) {
    return replicas.placement().firstEpoch(span + 1) - 1;
  }

  boolean isDeclaredGap(long epoch) {
    return declared.contains(epoch);
  }

  /** The summaries of {@code [from, to)}, by one read for each run between declared gaps. */
  CompletableFuture<List<EpochSummary>> outsideGaps(
      long from,
      long to,
      Function<ReadProtocol.Range, CompletableFuture<List<EpochSummary>>> read) {
    return catalog.outsideGaps(from, to).stream()
        .map(run -> read.apply(new ReadProtocol.Range(run.lowerEndpoint(), run.upperEndpoint())))
        .reduce(
            (earlier, later) ->
                earlier.thenCombine(
                    later, (some, more) -> ImmutableList.copyOf(Iterables.concat(some, more))))
        .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
  }

  /** Ties a read of some slices to this history. */
  <Q> AnchoredRead<Q> anchored(List<Slice> slices, Q request) {
    return anchored(Slice.end(replicas.placement(), slices), request);
  }

  public StoredRange range() {
    return range;
  }

  /** How long ago the newest epoch was published, if this gateway saw that happen. */
  public Optional<Long> unchangedMillis() {
    return advancedAt.map(then -> context.loop().elapsedMillis() - then);
  }

  /** The newest epoch that it has seen in any history. Storage may since have lost it. */
  long highest() {
    return highest;
  }

  /** Whether it has yet to believe most servers, and one has shown what a retired key signed. */
  public boolean awaitsNewSignatures() {
    return shownRetiredKey && !majority.everHeard();
  }

  public Catalog catalog() {
    return catalog;
  }

  public MajorityWatcher majority() {
    return majority;
  }

  ReplicaReader replicas() {
    return replicas;
  }

  ManifestPropagation propagation() {
    return propagation;
  }

  private ReadProtocol.Seen seenFrom(Node server) {
    return new ReadProtocol.Seen(
        propagation.shownBy(server), catalogsShown.getOrDefault(server, -1L), lineage.newest());
  }

  /**
   * As {@link MajorityWatcher.Sink}. It throws if the news is forged, damaged or of another
   * history.
   */
  private boolean take(Node server, ReadProtocol.Seen asked, ReadProtocol.News news) {
    boolean conflicts = news.ancestry() == Ancestry.CONFLICTING;
    boolean unsure = news.ancestry() == Ancestry.UNKNOWN && news.head().epoch() > range.newest();
    boolean disowns =
        lineage.staysUnsure(server, unsure, context.loop().elapsedMillis())
            || conflicts
            || news.head().epoch() < asked.epoch();
    lineage.note(server, disowns);
    if (disowns
        && lineage.isAbandoned(
            catalog.nodes(Role.STORAGE), each -> propagation.shownBy(each) >= range.newest())) {
      startAnew();
      return false;
    }
    if (conflicts) {
      throw new IllegalStateException(server.name() + " holds another history");
    }
    Catalog sent = news.catalog() == null ? null : takeCatalog(server, news.catalog());
    catalogs.note(server, sent, news.head().epoch());
    if (range.isEmpty()
        && !lineage.mayFollow(server, news.head(), catalog.nodes(Role.STORAGE))
        && news.manifest() != null) {
      throw new IllegalStateException("most servers have yet to show which history they hold");
    }
    if (news.oldest() != Epochs.NONE
        && (range.first() == Epochs.NONE || news.oldest() < range.first())) {
      range = new StoredRange(range.newest(), news.oldest(), range.expiredBefore());
    }
    if (news.manifest() != null) {
      takeManifest(server, news.manifest(), asked, news);
    }
    if (news.head().epoch() > range.newest() && asked.head().equals(lineage.newest())) {
      throw new IllegalStateException(server.name() + " can't yet tell which history it holds");
    }
    return news.head().epoch() <= range.newest();
  }

  /** Goes by a catalog that a manifest was made under, or throws while none is known. */
  private void chooseCatalog(Node server, Manifest manifest) {
    if (!heardProxies && catalogs.hasOnlySettings(manifest)) {
      // Every copy may be lost. The proxies send a server their catalog before a manifest.
      context
          .loop()
          .when(
              context
                  .network()
                  .call(server, ReadProtocol.LAST_CLOSED, Empty.VALUE, ReadProtocol.WATCH_MILLIS),
              closed -> heardProxies = true,
              failure -> {});
      throw new IllegalStateException("the proxies have yet to show that no catalog is lost");
    }
    Optional<Catalog> chosen = catalogs.choose(catalog.nodes(Role.STORAGE), manifest);
    if (chosen.isEmpty()) {
      // It may give its catalog up for one of a lower version.
      catalogsShown.remove(server);
      throw new IllegalStateException(
          "most servers have yet to show which catalog is the live one");
    }
    goBy(chosen.get());
  }

  private void startAnew() {
    LOG.warn("storage no longer holds the history that this gateway followed; following the new");
    lineage = new Lineage(replicas.placement());
    range = StoredRange.EMPTY;
    catalogSeen = -1;
    catalogsShown.clear();
    catalogs.clear();
    propagation.clear();
    majority.forget();
    forgetReads();
  }

  private void forgetReads() {
    history++;
    caches.forEach(Runnable::run);
  }

  /** Whichever catalog it goes by, it keeps what any has revoked. */
  private Catalog takeCatalog(Node server, Signed signed) {
    Catalog newer = Catalog.decode(signed.content());
    if (range.isEmpty()
        || newer.version() > catalogSeen
        || !revocations.plus(newer).equals(revocations)) {
      verify(signed);
      revocations = revocations.plus(newer);
      catalog = revocations.applyTo(catalog);
      context.onCatalog().accept(newer);
    }
    catalogsShown.put(server, newer.version());
    if (newer.version() > catalogSeen && (catalogSeen < 0 || isLive(newer))) {
      goBy(newer);
    }
    return newer;
  }

  private void goBy(Catalog newer) {
    if (!newer.nodes().equals(catalog.nodes())) {
      replicas = replicasOf(newer);
    }
    catalog = revocations.applyTo(newer);
    catalogSeen = newer.version();
    range =
        new StoredRange(
            range.newest(),
            range.first(),
            catalog.expiredBefore(range.expiredBefore(), range.newest()));
    if (!declared.equals(newer.gapEpochs())) {
      declared = newer.gapEpochs();
      forgetReads();
    }
    places.refresh();
    majority.follow(newer.nodes(Role.STORAGE));
  }

  /**
   * One old disk may show a higher version, from before a restore, that takes changes back or
   * alters closed epochs.
   */
  private boolean isLive(Catalog newer) {
    List<Node> servers = catalog.nodes(Role.STORAGE);
    long showing =
        servers.stream()
            .filter(server -> catalogsShown.getOrDefault(server, -1L) >= newer.version())
            .count();
    return Quorum.reached(showing, servers.size())
        || (revocations.applyTo(newer).follows(catalog)
            && !newer.backdates(catalog, frames.epochs(), range.newest()));
  }

  private void takeManifest(
      Node server, Signed signed, ReadProtocol.Seen asked, ReadProtocol.News news) {
    Manifest manifest = Manifest.decode(signed.content());
    if (manifest.epoch() > range.newest()) {
      if (!news.continues(manifest, asked, lineage.newest())) {
        return;
      }
      verify(signed);
      if (range.isEmpty() || !catalogs.stillFits(catalog, manifest)) {
        chooseCatalog(server, manifest);
      }
      lineage.add(manifest);
      // A manifest that it finds as it starts, or as it catches up, may be of any age.
      advancedAt =
          majority.current() ? Optional.of(context.loop().elapsedMillis()) : Optional.empty();
      highest = Math.max(highest, manifest.epoch());
      range =
          new StoredRange(
              manifest.epoch(),
              range.first(),
              catalog.expiredBefore(manifest.expiredBefore(), manifest.epoch()));
      frame = frames.of(manifest.totals());
      majority.time().onNewest(manifest.epoch());
      propagation.expect(manifest, replicas);
      long version = catalogsShown.getOrDefault(server, -1L);
      context.loop().schedule(RELAY_AFTER_MILLIS, () -> relay(manifest.id(), signed, version));
      listeners.forEach(listener -> listener.accept(manifest));
    }
    propagation.show(server, manifest.epoch());
  }

  /**
   * Finishes the job of a proxy that failed with a manifest half sent. A server that lacks the
   * catalog that came with it would then refuse that, as a change of its own epochs.
   */
  private void relay(ManifestId id, Signed manifest, long catalogVersion) {
    if (id.equals(lineage.newest())) {
      for (Node server : catalog.nodes(Role.STORAGE)) {
        if (propagation.shownBy(server) < id.epoch()
            && catalogsShown.getOrDefault(server, -1L) >= catalogVersion) {
          ReadProtocol.Relay relay = new ReadProtocol.Relay(manifest, lineage.latest());
          context.network().call(server, ReadProtocol.RELAY, relay, ReadProtocol.WATCH_MILLIS);
        }
      }
    }
  }

  private void verify(Signed signed) {
    if (!signed.verify(context.publisherKeys().current())) {
      shownRetiredKey = shownRetiredKey || context.publisherKeys().isOwn(signed);
      throw FormatException.corrupt("the proxies did not sign this");
    }
  }

  private ReplicaReader replicasOf(Catalog nodes) {
    return new ReplicaReader(context.loop(), nodes, context.settings().parameters().epochs());
  }
}
