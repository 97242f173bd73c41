package throng.storage;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import throng.index.Frame;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Role;
import throng.net.Credentials;
import throng.net.Empty;
import throng.net.Method;
import throng.net.NodeContext;
import throng.net.NodeStatus;
import throng.net.Router;
import throng.net.Service;
import throng.net.http.Routes;
import throng.protocol.Administration;
import throng.protocol.Anchored;
import throng.protocol.Backups;
import throng.protocol.Counting;
import throng.protocol.Peering;
import throng.protocol.Publishing;
import throng.protocol.Reading;
import throng.protocol.Replicas;
import throng.protocol.Slice;

/**
 * A storage server. {@link Intake} puts what is published into the {@link Store}; {@link Reads},
 * {@link Sums} and {@link Watchers} answer from it; and {@link ChainRepair}, {@link Upkeep}, the
 * {@link Scrubber} and the {@link FolderAudit} keep it as the manifests say that it should be.
 */
public final class StorageService implements Service {
  private static final long ROUND_MILLIS = 2000;

  private final NodeContext context;
  private final Frame frame;
  private final StorageMetrics metrics;
  private final Store store;
  private final Intake intake;
  private final Scrubber scrubber;
  private final FolderAudit audit;
  private final SegmentUpgrade upgrade;
  private final ForkResolver forks;
  private final CatchUp catchUp;
  private final RollCall roll;
  private final ChainRepair chainRepair;
  private final Upkeep upkeep;
  private final Reads reads;
  private final Sums sums;
  private Layout layout;
  private boolean rehearsed;

  private StorageService(NodeContext context, Device device) throws IOException {
    this.context = context;
    frame = new Frame(context.settings().parameters());
    metrics = StorageMetrics.register(context.metrics(), context.data());
    store =
        Store.open(context, device, frame, new DamageLog(context.loop(), metrics.damagedFiles()));
    layout = layoutOf(store.catalogs().current(), Set.of());
    intake =
        new Intake(
            context.loop(), frame, context.publisherKey(), store, metrics, this::isConfirmed);
    scrubber = new Scrubber(context.loop(), store);
    audit = new FolderAudit(context.loop(), store, scrubber);
    upgrade = new SegmentUpgrade(context.loop(), store.shelf(), scrubber);
    forks = new ForkResolver(context, store, intake);
    roll = new RollCall(context, store, forks, this::updateLayout);
    chainRepair = new ChainRepair(context, store.chain(), forks, () -> layout);
    upkeep =
        new Upkeep(new SpanUpkeep.Tools(context, store, intake, scrubber, metrics), () -> layout);
    catchUp = new CatchUp(context, store, forks, upkeep::takeStock);
    reads = new Reads(context.loop(), store, layout.replicas().placement(), scrubber);
    sums = new Sums(context.loop(), frame, reads);
  }

  /** Opens the data folder and starts to answer calls. Call it on the node's loop. */
  public static StorageService start(NodeContext context) throws IOException {
    return start(context, Device.REAL);
  }

  /** As a {@link throng.net.Server.Factory}. Storage needs no secret, and adds no HTTP route. */
  public static StorageService start(NodeContext context, Credentials credentials, Routes http)
      throws IOException {
    return start(context);
  }

  static StorageService start(NodeContext context, Device device) throws IOException {
    StorageService service = new StorageService(context, device);
    service.takePublications(context.router());
    service.answerReaders(context.router());
    service.startUpkeep();
    return service;
  }

  @Override
  public NodeStatus status() {
    List<String> problems =
        Stream.of(
                store.disk().problem(),
                forks.problem(),
                catchUp.problem(),
                intake.problem(),
                scrubber.problem(),
                audit.problem(),
                upgrade.problem(),
                chainRepair.problem(),
                upkeep.problem())
            .flatMap(Optional::stream)
            .toList();
    return new NodeStatus(
        catchUp.problem().isEmpty() && store.disk().problem().isEmpty(),
        false,
        store.chain().newest(),
        layout.catalog().version(),
        // Without every manifest, a server can't tell which of its blocks count.
        upkeep.isDrained() && catchUp.problem().isEmpty() && chainRepair.problem().isEmpty(),
        problems,
        store.quarantine().note().stream().toList());
  }

  /** Nothing is open between calls, and nothing that was confirmed is left to write. */
  @Override
  public void close() {}

  private void takePublications(Router router) {
    router.on(Publishing.NOTICE, notice -> confirm(store.notices().accept(notice)));
    router.answer(Publishing.CLOCK, any -> new Administration.Time(context.loop().wallMillis()));
    router.on(Publishing.BLOCKS, call -> confirm(intake.blocks(call.blocks())));
    router.on(Publishing.MANIFEST, manifest -> confirm(intake.manifest(manifest)));
    router.on(Reading.RELAY, relay -> confirm(intake.relay(relay)));
    router.on(Publishing.CATALOG, catalog -> confirm(intake.catalog(catalog)));
    router.answer(
        Publishing.TIP,
        call ->
            new Publishing.Tip(
                store.chain().head(),
                store.catalogs().after(-1),
                store.notices().newest(),
                !forks.isConfirmed()));
  }

  private void answerReaders(Router router) {
    Watchers watchers = new Watchers(context.loop(), store);
    router.on(
        Reading.WATCH,
        seen ->
            catchUp
                .problem()
                .map(why -> CompletableFuture.<Reading.News>failedFuture(Refusals.unavailable(why)))
                .orElseGet(() -> watchers.watch(seen)));

    // A reader may hear of an epoch a moment before this server does, and asks each server once.
    Watchers early = new Watchers(context.loop(), store);
    onRead(
        router, early, Reading.SUMMARIES, (at, range) -> reads.summaries(at, range, id -> false));
    onRead(
        router,
        early,
        Reading.FULL_SUMMARIES,
        (at, range) -> reads.summaries(at, range, id -> true));
    onRead(
        router,
        early,
        Reading.PLACE_SUMMARIES,
        (at, call) -> reads.summaries(at, call.range(), id -> id == call.place()));
    onRead(router, early, Reading.BLOCKS, reads::blocks);
    onRead(router, early, Counting.COUNTS, sums::counts);
    onRead(router, early, Reading.SEGMENTS, reads::segments);
    onRead(router, early, Peering.VOUCH, reads::vouch);
    router.answer(Peering.NEWS, forks::newsSince);
    router.answer(Peering.CHECK_IN, roll::answer);
    router.answer(Peering.MANIFESTS, chainRepair::manifests);
    router.answer(
        Backups.TIP,
        call ->
            new Backups.Tip(
                store.chain().head(),
                store.catalogs().after(-1),
                layout.catalog().version(),
                catchUp.problem().isEmpty() && forks.isConfirmed()));
    new RestoreCalls(context.loop(), frame, layout.replicas().placement(), store, intake)
        .serve(router);
    new InventoryCalls(store, layout.replicas().placement(), upkeep, audit, this::doubts)
        .serve(router);
  }

  /** The problems for which this server may hold more, or less, than it knows. */
  private List<String> doubts() {
    return Stream.of(catchUp.problem(), scrubber.problem(), audit.problem())
        .flatMap(Optional::stream)
        .toList();
  }

  /** Reads once the anchor has had time to arrive, and not across a change of history. */
  private <Q, R> void onRead(
      Router router,
      Watchers early,
      Method<Anchored<Q>, R> method,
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
                      throw Refusals.unavailable("it has left the history that it was reading");
                    }
                    return answer;
                  });
        });
  }

  private void startUpkeep() {
    context.onCatalog().accept(layout.catalog());
    store.catalogs().onCatalog(context.onCatalog());
    store.catalogs().onCatalog(catalog -> updateLayout());
    upkeep.layoutChanged(true);
    catchUp.start();
    roll.start();
    scrubber.start();
    upgrade.start();
    // Nothing before a hole can be read, so it does not wait for the next round.
    store.chain().onChange(span -> context.loop().execute(chainRepair::run));
    context.loop().repeat(ROUND_MILLIS, this::round);
  }

  private void round() {
    store.disk().retry();
    audit.round();
    forks.round();
    chainRepair.run();
    // Until it has caught up, its catalog may be too old to say where anything belongs.
    if (catchUp.problem().isEmpty()) {
      upkeep.round();
      if (!rehearsed) {
        store.shelf().anySegment().ifPresent(this::rehearse);
      }
    }
    long newest = store.chain().newest();
    if (newest != Epochs.NONE) {
      metrics.newest().set(frame.epochs().startMillis(newest) / 1000.0);
    }
    metrics.hoursPending().set(upkeep.spansPending());
    metrics.blocksShort().set(upkeep.blocksShort());
    metrics.quarantined().set(store.quarantine().size());
    metrics.absent().set(layout.absent().size());
    metrics.diskFailed().set(store.disk().problem().isPresent() ? 1 : 0);
  }

  private boolean isConfirmed() {
    return forks.isConfirmed();
  }

  private void rehearse(Slice slice) {
    rehearsed = true;
    sums.rehearse(store.chain().headId(), slice, context.settings().parameters().bounds());
  }

  private void updateLayout() {
    Catalog catalog = store.catalogs().current();
    // A server keeps its own share, whatever the others think of it.
    Set<String> absent = Set.copyOf(Sets.difference(roll.absent(), Set.of(context.self().name())));
    if (catalog.version() != layout.catalog().version() || !absent.equals(layout.absent())) {
      boolean shareMayGrow =
          !catalog.nodes(Role.STORAGE).equals(layout.catalog().nodes(Role.STORAGE))
              || !layout.absent().containsAll(absent);
      layout = layoutOf(catalog, absent);
      upkeep.layoutChanged(shareMayGrow);
      metrics.hoursPending().set(upkeep.spansPending());
    }
  }

  private Layout layoutOf(Catalog catalog, Set<String> absent) {
    return new Layout(catalog, absent, new Replicas(context.loop(), catalog, frame.epochs()));
  }

  private static CompletableFuture<Empty> confirm(CompletableFuture<?> synced) {
    return synced.thenApply(done -> Empty.VALUE);
  }
}
