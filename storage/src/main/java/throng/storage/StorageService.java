package throng.storage;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import throng.index.geometry.ReferenceFrames;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Role;
import throng.net.http.Routes;
import throng.net.node.NodeContext;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.rpc.Router;
import throng.net.rpc.RpcMethod;
import throng.net.tls.Credentials;
import throng.protocol.AdminProtocol;
import throng.protocol.Ancestry;
import throng.protocol.AnchoredRead;
import throng.protocol.BackupProtocol;
import throng.protocol.CountProtocol;
import throng.protocol.InventoryProtocol;
import throng.protocol.PackedSummaries;
import throng.protocol.PlaceProtocol;
import throng.protocol.PredictionProtocol;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.TileProtocol;
import throng.protocol.sheets.SheetFolder;
import throng.protocol.sheets.SheetLibrary;
import throng.protocol.sheets.SheetProtocol;
import throng.protocol.sheets.SheetServer;
import throng.storage.backup.PendingRestore;
import throng.storage.backup.RestoreHandler;
import throng.storage.common.StorageErrors;
import throng.storage.common.StorageMetrics;
import throng.storage.disk.DamageListener;
import throng.storage.disk.Device;
import throng.storage.reads.AreaCache;
import throng.storage.reads.PredictionHandler;
import throng.storage.reads.ReadHandler;
import throng.storage.reads.SumHandler;
import throng.storage.reads.SummaryHandler;
import throng.storage.reads.TileHandler;
import throng.storage.reads.WatchHandler;
import throng.storage.repair.FailureDetector;
import throng.storage.repair.ForkResolver;
import throng.storage.repair.InventoryHandler;
import throng.storage.repair.MaintenanceScheduler;
import throng.storage.repair.ManifestRepair;
import throng.storage.repair.ReplicaAssignment;
import throng.storage.repair.SegmentRefill;
import throng.storage.repair.SegmentUpgrade;
import throng.storage.repair.SpanMaintenance;
import throng.storage.repair.StartupCatchUp;
import throng.storage.store.FolderAudit;
import throng.storage.store.LocalStore;
import throng.storage.store.ScrubHandler;
import throng.storage.store.Scrubber;
import throng.storage.store.WriteTimes;
import throng.storage.writes.SegmentIntake;
import throng.storage.writes.WriteHandler;

/**
 * A storage server. {@link WriteHandler} puts what is published into the {@link LocalStore}; {@link
 * ReadHandler}, {@link SumHandler} and {@link WatchHandler} answer from it; and {@link
 * ManifestRepair}, {@link MaintenanceScheduler}, the {@link Scrubber} and the {@link FolderAudit}
 * keep it as the manifests say that it should be.
 */
public final class StorageService implements Service {
  private static final long ROUND_MILLIS = 2000;

  private final NodeContext context;
  private final ReferenceFrames frames;
  private final StorageMetrics metrics;
  private final LocalStore store;
  private final WriteHandler writes;
  private final Scrubber scrubber;
  private final FolderAudit audit;
  private final SegmentUpgrade upgrade;
  private final ForkResolver forks;
  private final StartupCatchUp catchUp;
  private final FailureDetector liveness;
  private final ManifestRepair manifestRepair;
  private final MaintenanceScheduler maintenance;
  private final ReadHandler reads;
  private final SumHandler sums;
  private final TileHandler tiles;
  private final PredictionHandler predictions;
  private final SegmentIntake segments;
  private final PendingRestore restore;
  private final SheetServer sheets;
  private ReplicaAssignment assignment;
  private boolean warmedUp;

  private StorageService(NodeContext context, Device device) throws IOException {
    this.context = context;
    frames = new ReferenceFrames(context.settings().parameters());
    metrics = StorageMetrics.register(context.metrics(), context.data());
    WriteTimes writeTimes = new WriteTimes(context.data());
    store =
        LocalStore.open(
            context, device, frames, new DamageListener(context.loop(), metrics.damagedFiles()));
    assignment = layoutOf(store.catalogs().current(), Set.of());
    writes =
        new WriteHandler(
            context.loop(), frames, context.publisherKeys(), store, metrics, this::isConfirmed);
    segments = new SegmentIntake(context.loop(), frames, store);
    restore = new PendingRestore(store.disk());
    sheets = sheetServer();
    scrubber = new Scrubber(context.loop(), store, writeTimes);
    audit = new FolderAudit(context.loop(), store, scrubber);
    upgrade = new SegmentUpgrade(context.loop(), store.blockStore(), scrubber);
    forks = new ForkResolver(context, store, writes);
    liveness = new FailureDetector(context, store, forks, this::updateLayout);
    manifestRepair = new ManifestRepair(context, store.chain(), forks, () -> assignment);
    maintenance =
        new MaintenanceScheduler(
            new SpanMaintenance.Tools(
                context,
                store,
                writes,
                new SegmentRefill(context, store, segments, metrics),
                scrubber,
                metrics),
            () -> assignment);
    catchUp = new StartupCatchUp(context, store, forks, this::onCaughtUp);
    reads = new ReadHandler(context.loop(), store, assignment.replicas().placement(), scrubber);
    AreaCache areas = new AreaCache();
    sums = new SumHandler(context.loop(), frames.epochsPerSpan(), reads, areas);
    tiles = new TileHandler(context.loop(), frames.epochsPerSpan(), reads);
    predictions =
        new PredictionHandler(
            context.loop(), frames.epochsPerSpan(), reads, areas, () -> store.chain().history());
  }

  /** Opens the data folder and starts to answer calls. Call it on the node's loop. */
  public static StorageService start(NodeContext context) throws IOException {
    return start(context, Device.REAL);
  }

  /**
   * As a {@link throng.net.node.NodeServer.Factory}. Storage needs no secret, and adds no HTTP
   * route.
   */
  public static StorageService start(NodeContext context, Credentials credentials, Routes http)
      throws IOException {
    return start(context);
  }

  static StorageService start(NodeContext context, Device device) throws IOException {
    StorageService service = new StorageService(context, device);
    service.takePublications(context.router());
    service.answerReaders(context.router());
    service.startMaintenance();
    return service;
  }

  @Override
  public NodeStatus status() {
    List<String> problems =
        Stream.of(
                store.disk().problem(),
                store.disk().slowness(),
                forks.problem(),
                catchUp.problem(),
                writes.problem(),
                scrubber.problem(),
                audit.problem(),
                upgrade.problem(),
                restore.problem(),
                manifestRepair.problem(),
                maintenance.problem(),
                sheets.problem())
            .flatMap(Optional::stream)
            .toList();
    return new NodeStatus(
        catchUp.problem().isEmpty() && store.disk().problem().isEmpty(),
        false,
        store.chain().newest(),
        assignment.catalog().version(),
        // Without every manifest, a server can't tell which of its blocks count.
        maintenance.isDrained()
            && catchUp.problem().isEmpty()
            && manifestRepair.problem().isEmpty(),
        problems,
        store.quarantine().note().stream().toList());
  }

  /** Nothing is open between calls, and nothing that was confirmed is left to write. */
  @Override
  public void close() {}

  private void takePublications(Router router) {
    router.on(PublishProtocol.NOTICE, notice -> confirm(store.notices().accept(notice)));
    router.on(PublishProtocol.PREPARE, manifest -> confirm(store.prepared().accept(manifest)));
    router.answer(
        PublishProtocol.CLOCK, any -> new AdminProtocol.Time(context.loop().wallMillis()));
    router.on(PublishProtocol.BLOCKS, call -> confirm(writes.blocks(call.blocks())));
    router.on(
        PublishProtocol.MANIFEST,
        manifest -> confirm(catchUp.onPublished(writes.manifest(manifest))));
    router.answer(PublishProtocol.EXPIRY, this::makeRoom);
    router.on(ReadProtocol.RELAY, relay -> confirm(writes.relay(relay)));
    router.on(PublishProtocol.CATALOG, catalog -> confirm(writes.catalog(catalog)));
    sheets.serve(router, SheetProtocol.READ);
    router.answer(
        PublishProtocol.TIP,
        call ->
            new PublishProtocol.Tip(
                store.chain().head(),
                store.catalogs().forProxies(),
                store.notices().newest(),
                !forks.isConfirmed(),
                store.prepared().newest()));
  }

  private SheetServer sheetServer() {
    SheetFolder folder = new SheetFolder(store.disk().folder().root());
    return new SheetServer(
        context.loop(),
        folder,
        store.catalogs()::current,
        new SheetLibrary(context.loop(), context.network(), null, Role.STORAGE),
        bytes -> {
          Digest sheet = Digest.of(bytes);
          if (!SheetServer.isNamed(store.catalogs().current(), sheet)) {
            throw StorageErrors.unavailable("its catalog names no such sheet of places");
          }
          return store.disk().replace(folder.file(sheet), bytes);
        });
  }

  private PublishProtocol.Fullness makeRoom(PublishProtocol.Expiry expiry) {
    boolean full = store.disk().problem().isPresent();
    if (full && store.chain().ancestry(expiry.published()) != Ancestry.CONFLICTING) {
      store.chain().offerMark(expiry.expiredBefore());
    }
    return new PublishProtocol.Fullness(full);
  }

  private void answerReaders(Router router) {
    WatchHandler watchers = new WatchHandler(context.loop(), store);
    router.onCaller(
        ReadProtocol.WATCH,
        (caller, seen) ->
            catchUp
                .problem()
                .map(
                    why ->
                        CompletableFuture.<ReadProtocol.News>failedFuture(
                            StorageErrors.unavailable(why)))
                .orElseGet(() -> watchers.watch(seen, caller.role() == Role.GATEWAY)));

    // A reader may hear of an epoch a moment before this server does, and asks each server once.
    WatchHandler early = new WatchHandler(context.loop(), store);
    SummaryHandler summaries =
        new SummaryHandler(context.loop(), store, assignment.replicas().placement(), scrubber);
    onRead(router, early, PackedSummaries.READ, summaries::packed);
    onRead(
        router,
        early,
        ReadProtocol.SUMMARIES,
        (at, range) -> summaries.summaries(at, range, id -> false));
    onRead(
        router,
        early,
        ReadProtocol.FULL_SUMMARIES,
        (at, range) -> summaries.summaries(at, range, id -> true));
    onRead(
        router,
        early,
        ReadProtocol.PLACE_SUMMARIES,
        (at, call) -> summaries.summaries(at, call.range(), id -> id == call.place()));
    onRead(router, early, ReadProtocol.BLOCKS, reads::blocks);
    onRead(router, early, CountProtocol.COUNTS, sums::counts);
    onRead(router, early, CountProtocol.COUNTS_WITHOUT_SPILLS, sums::counts);
    onRead(router, early, TileProtocol.WEIGHTS, tiles::weights);
    onRead(router, early, TileProtocol.TOTALS, tiles::totals);
    onRead(router, early, PredictionProtocol.PREDICT, predictions::predict);
    onRead(router, early, PredictionProtocol.PREDICT_WITHOUT_SPILLS, predictions::predict);
    onRead(router, early, PlaceProtocol.COLUMNS, reads::columns);
    onRead(router, early, ReadProtocol.SEGMENTS, reads::segments);
    onRead(router, early, RepairProtocol.VOUCH, reads::vouch);
    router.answer(ReadProtocol.LAST_CLOSED, any -> catchUp.lastClosed());
    router.answer(RepairProtocol.NEWS, forks::newsSince);
    router.answer(RepairProtocol.CHECK_IN, liveness::answer);
    router.answer(RepairProtocol.MANIFESTS, manifestRepair::manifests);
    router.answer(
        BackupProtocol.TIP,
        call ->
            new BackupProtocol.Tip(
                store.chain().head(),
                store.catalogs().after(-1),
                assignment.catalog().version(),
                catchUp.problem().isEmpty() && forks.isConfirmed()));
    new RestoreHandler(
            context.loop(), segments, assignment.replicas().placement(), store, writes, restore)
        .serve(router);
    router.on(InventoryProtocol.SCRUB, new ScrubHandler(context.loop(), store, scrubber)::scrub);
    new InventoryHandler(
            store, assignment.replicas().placement(), maintenance, audit, catchUp, this::doubts)
        .serve(router);
  }

  /** The problems for which this server may hold more, or less, than it knows. */
  private List<String> doubts() {
    return Stream.of(catchUp.problem(), scrubber.problem(), audit.problem(), restore.problem())
        .flatMap(Optional::stream)
        .toList();
  }

  /** Reads once the anchor has had time to arrive, and not across a change of history. */
  private <Q, R> void onRead(
      Router router,
      WatchHandler early,
      RpcMethod<AnchoredRead<Q>, R> method,
      BiFunction<ManifestId, Q, CompletableFuture<R>> read) {
    router.on(
        method,
        call -> {
          int history = store.chain().history();
          return early
              .onReaching(call.anchor().epoch(), () -> read.apply(call.anchor(), call.request()))
              .thenApply(
                  answer -> {
                    if (history != store.chain().history()) {
                      throw StorageErrors.unavailable(
                          "it has left the history that it was reading");
                    }
                    return answer;
                  });
        });
  }

  private void startMaintenance() {
    context.onCatalog().accept(assignment.catalog());
    store.catalogs().onCatalog(context.onCatalog());
    store.catalogs().onCatalog(catalog -> updateLayout());
    maintenance.layoutChanged(true);
    catchUp.start();
    liveness.start();
    scrubber.start();
    upgrade.start();
    // Nothing before a hole can be read, so it does not wait for the next round.
    store.chain().onChange(span -> context.loop().execute(manifestRepair::run));
    context.loop().repeat(ROUND_MILLIS, this::round);
  }

  private void round() {
    store.disk().retry();
    audit.round();
    forks.round();
    sheets.poll();
    manifestRepair.run();
    // Until it has caught up, its catalog may be too old to say where anything belongs.
    if (catchUp.problem().isEmpty()) {
      maintenance.round();
      // It may have been down when the restore ended.
      if (restore.isPending()
          && store.chain().holes().isEmpty()
          && maintenance.spansPending() == 0) {
        restore.end();
      }
      if (!warmedUp) {
        store.blockStore().anySegment().ifPresent(this::warmUp);
      }
    } else if (store.disk().problem().isPresent()) {
      // It can't catch up without room.
      maintenance.freeRoom();
    }
    long newest = store.chain().newest();
    if (newest != Epochs.NONE) {
      metrics.newest().set(frames.epochs().startMillis(newest) / 1000.0);
    }
    metrics.hoursPending().set(maintenance.spansPending());
    metrics.blocksShort().set(maintenance.blocksShort());
    metrics.quarantined().set(store.quarantine().size());
    metrics.absent().set(assignment.absent().size());
    metrics.diskFailed().set(store.disk().problem().isPresent() ? 1 : 0);
  }

  private void onCaughtUp() {
    writes.onCaughtUp();
    maintenance.takeStock();
  }

  private boolean isConfirmed() {
    return forks.isConfirmed();
  }

  private void warmUp(Slice slice) {
    warmedUp = true;
    sums.warmUp(store.chain().headId(), slice);
  }

  private void updateLayout() {
    Catalog catalog = store.catalogs().current();
    // A server keeps its own share, whatever the others think of it.
    Set<String> absent =
        Set.copyOf(Sets.difference(liveness.absent(), Set.of(context.self().name())));
    if (catalog.version() != assignment.catalog().version()
        || !absent.equals(assignment.absent())) {
      boolean shareMayGrow =
          !catalog.nodes(Role.STORAGE).equals(assignment.catalog().nodes(Role.STORAGE))
              || !assignment.absent().containsAll(absent);
      assignment = layoutOf(catalog, absent);
      maintenance.layoutChanged(shareMayGrow);
      metrics.hoursPending().set(maintenance.spansPending());
    }
  }

  private ReplicaAssignment layoutOf(Catalog catalog, Set<String> absent) {
    return new ReplicaAssignment(
        catalog, absent, new ReplicaReader(context.loop(), catalog, frames.epochs()));
  }

  private static CompletableFuture<Empty> confirm(CompletableFuture<?> synced) {
    return synced.thenApply(done -> Empty.VALUE);
  }
}
