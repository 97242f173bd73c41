package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.cloak.Holdback;
import throng.cloak.RestObject;
import throng.cloak.VagueCloak;
import throng.model.Digest;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.Partitions;
import throng.net.loop.Loop;
import throng.proxy.catalog.Geography;
import throng.proxy.coverage.CoverageBuilder;
import throng.proxy.coverage.DarkTiles;
import throng.proxy.coverage.MissingPhones;
import throng.proxy.coverage.TileNoise;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.CloakTask;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.proxy.wire.ProxyProtocol.CloakedBlock;

/**
 * Deals a tallied epoch's partitions out to proxies to cloak, and makes its release of their
 * blocks.
 */
final class ReleaseBuilder {
  private final PeerClient peers;
  private final EpochDraft draft;
  private final Geography geography;
  private final TalliedEpoch tallied;
  private final MissingPhones missing;
  private final Holdback holdback;
  private final TileNoise noise;
  private final CoverageBuilder coverage;

  ReleaseBuilder(
      Loop loop,
      PeerClient peers,
      EpochDraft draft,
      Geography geography,
      TalliedEpoch tallied,
      MissingPhones missing,
      HoldbackSecret secret) {
    this.peers = peers;
    this.draft = draft;
    this.geography = geography;
    this.tallied = tallied;
    this.missing = missing;
    coverage = new CoverageBuilder(loop, peers, draft, geography.grid(), tallied, missing);
    holdback = secret.holdback(draft.rules());
    noise = new TileNoise(holdback, geography.grid(), draft.rules().k(), draft.epoch());
  }

  /** Gives each of the proxies a task, or more if the epoch's size calls for that. */
  CompletableFuture<Release> build(List<String> proxies) {
    List<Integer> partitions =
        Stream.concat(
                Partitions.cells(geography.grid()).stream(),
                geography.places().partitions(draft.epoch()).stream())
            .toList();
    int tasks =
        (int)
            Math.min(
                partitions.size(),
                Math.max(proxies.size(), 1 + tallied.phones() / ProxyProtocol.TASK_PHONES));
    List<CompletableFuture<Cloaked>> calls = new ArrayList<>();
    for (int task = 0; task < tasks; task++) {
      List<Integer> some =
          IntStream.iterate(task, i -> i < partitions.size(), i -> i + tasks)
              .mapToObj(partitions::get)
              .toList();
      calls.add(cloak(proxies.get(task % proxies.size()), some, false));
    }
    return Futures.all(calls).thenCompose(cloaked -> addRest(proxies.get(0), cloaked));
  }

  private CompletableFuture<Cloaked> cloak(
      String proxy, List<Integer> partitions, boolean takeBack) {
    CloakTask task =
        new CloakTask(draft.terms(), partitions, tallied.tallies(), missing.anyMissing(), takeBack);
    return peers.work(proxy, ProxyProtocol.CLOAK, task);
  }

  private CompletableFuture<Release> addRest(String proxy, List<Cloaked> cloaked) {
    SortedMap<Integer, CloakedBlock> blocks = new TreeMap<>();
    Map<Integer, Integer> tiles = new HashMap<>();
    for (Cloaked some : cloaked) {
      some.blocks().forEach(block -> blocks.put(block.partition(), block));
      tiles.putAll(some.tiles());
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
    DarkTiles dark = new DarkTiles(draft, geography.grid(), noise, missing, tiles);
    return takenBack
        .thenCompose(done -> coverage.build(noise, tiles, dark, stored(blocks, rest.weight())))
        .thenApply(covered -> release(blocks, rest.weight(), covered, dark));
  }

  /** Not the phones that were tallied, since fewer than k in all are not stored. */
  private static long stored(Map<Integer, CloakedBlock> blocks, int restWeight) {
    return restWeight + blocks.values().stream().mapToLong(CloakedBlock::weight).sum();
  }

  private Release release(
      SortedMap<Integer, CloakedBlock> blocks,
      int restWeight,
      EpochCoverage covered,
      DarkTiles dark) {
    Map<Integer, Digest> digests = new TreeMap<>();
    blocks.forEach((partition, block) -> digests.put(partition, Digest.of(block.bytes())));
    int releasingTiles = blocks.values().stream().mapToInt(CloakedBlock::releasingTiles).sum();
    Manifest manifest =
        draft.manifest(
            digests,
            VagueCloak.state(
                new EpochTotals.V2(
                    draft.rules(), HoldbackSecret.VERSION, restWeight, releasingTiles, covered),
                tallied.vague(),
                holdback,
                draft.epoch()),
            draft.lastHeadcount().next(draft.epoch(), stored(blocks, restWeight), covered));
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
            missing.failing(),
            dense,
            draft.forgetsVisitors(),
            draft.keepsGone(),
            dark.memory());
    return new Release(decision, blocks.values().stream().map(CloakedBlock::bytes).toList());
  }
}
