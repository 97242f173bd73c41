package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.cloak.DoubtSummary;
import throng.cloak.Holdback;
import throng.cloak.RestObject;
import throng.cloak.ThinTiles;
import throng.cloak.VagueCloak;
import throng.model.Build;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.NoVelocityPatches;
import throng.model.Partitions;
import throng.model.flows.FlowBlock;
import throng.net.loop.Loop;
import throng.proxy.catalog.Geography;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.metrics.EpochPhases.Phase;
import throng.proxy.peers.PeerClient;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Judgement;
import throng.proxy.sources.SourceMemory;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.CloakTask;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.proxy.wire.ProxyProtocol.CloakedBlock;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.TileCounts;

/**
 * Deals a tallied epoch's partitions out to proxies to cloak, and makes its release of their
 * blocks.
 */
final class ReleaseBuilder {
  /** With so many, the parts of a manifest are worked out side by side. */
  private static final int MANY_TILES = 10_000;

  private final Loop loop;
  private final PeerClient peers;
  private final EpochPhases phases;
  private final EpochDraft draft;
  private final Geography geography;
  private final TalliedEpoch tallied;
  private final Collection<Inventory> inventories;
  private final Tally tally;
  private final Holdback holdback;
  private final Optional<FlowCloser.Closed> flows;

  ReleaseBuilder(
      Loop loop,
      PeerClient peers,
      EpochPhases phases,
      EpochDraft draft,
      Geography geography,
      TalliedEpoch tallied,
      Collection<Inventory> inventories,
      Tally tally,
      Holdback holdback,
      Optional<FlowCloser.Closed> flows) {
    this.flows = flows;
    this.loop = loop;
    this.peers = peers;
    this.phases = phases;
    this.draft = draft;
    this.geography = geography;
    this.tallied = tallied;
    this.inventories = inventories;
    this.tally = tally;
    this.holdback = holdback;
  }

  /** Gives each of the proxies a task, or more if the epoch's size calls for that. */
  CompletableFuture<Release> build(Cloakers proxies) {
    List<Integer> partitions =
        Stream.concat(
                Partitions.cells(geography.grid()).stream(),
                geography.places().partitions(draft.epoch()).stream())
            .toList();
    int tasks =
        (int)
            Math.min(
                partitions.size(),
                Math.max(proxies.all().size(), 1 + tallied.phones() / ProxyProtocol.TASK_PHONES));
    List<CompletableFuture<Cloaked>> calls = new ArrayList<>();
    for (int task = 0; task < tasks; task++) {
      List<Integer> some =
          IntStream.iterate(task, i -> i < partitions.size(), i -> i + tasks)
              .mapToObj(partitions::get)
              .toList();
      calls.add(cloak(proxies.of(task), some, false));
    }
    CompletableFuture<ScanCounts> counts = loop.offload(() -> ScanCounts.sum(tallied.counts()));
    return phases
        .ending(Phase.COLLECTED, draft.epoch(), Futures.all(calls))
        .thenCompose(
            cloaked ->
                phases.ending(
                    Phase.JUDGED, draft.epoch(), addRest(proxies.of(0), cloaked, counts)));
  }

  private CompletableFuture<Cloaked> cloak(
      String proxy, List<Integer> partitions, boolean takeBack) {
    CloakTask task = new CloakTask(draft.terms(), partitions, tallied.tallies(), takeBack);
    return peers.work(proxy, ProxyProtocol.CLOAK, task);
  }

  private CompletableFuture<Release> addRest(
      String proxy, List<Cloaked> cloaked, CompletableFuture<ScanCounts> counts) {
    SortedMap<Integer, CloakedBlock> blocks = new TreeMap<>();
    for (Cloaked some : cloaked) {
      some.blocks().forEach(block -> blocks.put(block.partition(), block));
    }
    long weight = blocks.values().stream().mapToLong(CloakedBlock::weight).sum();
    RestObject rest = RestObject.of(draft.rules().k(), tallied.phones(), weight);
    CompletableFuture<?> takenBack = completedFuture(null);
    if (rest.takeBack()) {
      int heaviest =
          blocks.values().stream()
              .max(Comparator.comparingLong(CloakedBlock::weight))
              .orElseThrow()
              .partition();
      takenBack =
          cloak(proxy, List.of(heaviest), true)
              .thenAccept(again -> blocks.put(heaviest, again.blocks().get(0)));
    }
    return takenBack
        .thenCompose(done -> counts)
        .thenCompose(summed -> loop.offload(() -> release(blocks, cloaked, summed, rest.weight())));
  }

  /** Not the phones that were tallied, since fewer than k in all are not stored. */
  private static long stored(Map<Integer, CloakedBlock> blocks, int restWeight) {
    return restWeight + blocks.values().stream().mapToLong(CloakedBlock::weight).sum();
  }

  private Optional<NoVelocityPatches> withoutVelocity(
      EpochTotals.V2 totals, ScanCounts counts, TileCounts present) {
    Map<Integer, Integer> byTile = TileCounts.byTile(List.of(counts.withoutVelocity()));
    return VagueCloak.statePatches(
            totals, byTile, present::in, geography.grid(), holdback, draft.epoch())
        .parts()
        .get(ManifestPart.NO_VELOCITY_PATCHES);
  }

  /** Starts some work on another core, unless the map is too small for that to pay. */
  private static <T> ForkJoinTask<T> begin(TileCounts present, Callable<T> work) {
    ForkJoinTask<T> task = ForkJoinTask.adapt(work);
    if (present.tiles().length < MANY_TILES) {
      task.invoke();
      return task;
    }
    return task.fork();
  }

  private EpochTotals.V2 withDoubt(EpochTotals.V2 totals, List<Cloaked> cloaked) {
    int estimator = EpochTotals.estimatorUnder(draft.catalog());
    List<ThinTiles> thin =
        estimator < 2 ? List.of() : cloaked.stream().flatMap(some -> some.thin().stream()).toList();
    return DoubtSummary.state(
        totals.with(ManifestPart.ESTIMATOR, estimator),
        geography.grid(),
        cloaked.stream().flatMap(some -> some.doubted().stream()).toList(),
        ThinTiles.heldBack(thin, totals, geography.grid(), holdback, draft.epoch()));
  }

  /** Its work grows with the map. */
  private Release release(
      SortedMap<Integer, CloakedBlock> blocks,
      List<Cloaked> cloaked,
      ScanCounts counts,
      int restWeight) {
    TileCounts present = TileCounts.sum(Lists.transform(cloaked, each -> each.present().byTile()));
    List<TileCounts> byPlot = cloaked.stream().map(each -> each.present().byPlot()).toList();
    long stored = stored(blocks, restWeight);
    ForkJoinTask<Judgement> judged =
        begin(
            present,
            () -> draft.judge(inventories, counts, present, byPlot, stored, tally, holdback));
    Doubts doubts = draft.terms().doubts();
    for (FlowBlock block : flows.map(FlowCloser.Closed::blocks).orElse(List.of())) {
      byte[] bytes = block.inEpoch(draft.epoch()).encode();
      blocks.put(
          block.partition(), new CloakedBlock(block.partition(), bytes, 0, 0, 0, new int[0]));
    }
    Map<Integer, Digest> digests = new TreeMap<>();
    blocks.forEach((partition, block) -> digests.put(partition, Digest.of(block.bytes())));
    int releasingTiles = blocks.values().stream().mapToInt(CloakedBlock::releasingTiles).sum();
    EpochTotals.V2 plain =
        EpochTotals.V2.of(
            draft.rules(), HoldbackSecret.VERSION, restWeight, releasingTiles, ManifestParts.NONE);
    EpochTotals.V2 vague = VagueCloak.state(plain, tallied.vague(), holdback, draft.epoch());
    ForkJoinTask<Optional<NoVelocityPatches>> patches =
        begin(present, () -> withoutVelocity(vague, counts, present));
    EpochTotals.V2 totals = withDoubt(vague, cloaked);
    if (patches.join().isPresent()) {
      totals = totals.with(ManifestPart.NO_VELOCITY_PATCHES, patches.join().orElseThrow());
    }
    totals = totals.stating(judged.join().completeness());
    SourceMemory memory = judged.join().memory();
    if (draft.excludesGround()) {
      int inBlankTiles = blocks.values().stream().mapToInt(CloakedBlock::inBlankTiles).sum();
      totals = VagueCloak.stateBlankTiles(totals, inBlankTiles, holdback, draft.epoch());
    }
    if (flows.isPresent()) {
      totals = totals.with(ManifestPart.FLOWS, flows.get().after());
    }
    Manifest manifest = draft.manifest(digests, totals);
    ImmutableIntArray dense =
        ImmutableIntArray.copyOf(
            blocks.values().stream()
                .flatMapToInt(block -> Arrays.stream(block.denseTiles()))
                .sorted());
    Decision decision =
        new Decision(
            manifest,
            tallied.shards(),
            draft.catalog().version(),
            draft.before().failing(),
            memory.failing(),
            dense,
            draft.forgetsVisitors(),
            draft.keepsShed(),
            memory,
            doubts.equals(Doubts.NONE)
                ? null
                : draft.version() >= Build.VERSION_8 ? doubts.packed() : doubts,
            draft.crowding(),
            draft.version());
    return new Release(decision, blocks.values().stream().map(CloakedBlock::bytes).toList());
  }
}
