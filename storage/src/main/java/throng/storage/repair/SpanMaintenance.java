package throng.storage.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Placement;
import throng.net.node.NodeContext;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.common.StorageErrors;
import throng.storage.common.StorageMetrics;
import throng.storage.store.BlockStore;
import throng.storage.store.LocalStore;
import throng.storage.store.LoggedCopy;
import throng.storage.store.ManifestChain;
import throng.storage.store.Scrubber;
import throng.storage.writes.WriteHandler;

/**
 * Brings one span to how it should be on this server. For each partition that it is a keeper of, it
 * fetches what it lacks and, once the span is finished, compacts it. Any other copy is a spare, and
 * is dropped once three servers that rank higher have vouched for theirs. So data only ever moves
 * up the ranking, and the best three servers that hold a block never let go of it.
 */
public final class SpanMaintenance {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1500, 120_000);
  private static final long CALL_MILLIS = 10_000;

  /** What every span's upkeep works with. */
  public record Tools(
      NodeContext context,
      LocalStore store,
      WriteHandler writes,
      SegmentRefill refill,
      Scrubber scrubber,
      StorageMetrics metrics) {}

  /**
   * How the span was left.
   *
   * @param needed whether it holds a block that is not known to be on three others
   * @param settled whether there is nothing to do until something changes
   * @param unfinished whether it waits for manifests
   */
  record Outcome(boolean needed, boolean settled, boolean unfinished) {}

  private final Tools tools;
  private final ManifestChain chain;
  private final BlockStore blockStore;
  private final ReplicaAssignment assignment;
  private final BooleanSupplier layoutStands;
  private final long span;
  private final SpanAssignment assigned;

  SpanMaintenance(
      Tools tools, ReplicaAssignment assignment, BooleanSupplier layoutStands, long span) {
    this.tools = tools;
    this.chain = tools.store.chain();
    this.blockStore = tools.store.blockStore();
    this.assignment = assignment;
    this.layoutStands = layoutStands;
    this.span = span;
    assigned = new SpanAssignment(blockStore, assignment, tools.context.self().name(), span);
  }

  /** Fetches only if {@code fetch}, since looking for a block that is nowhere asks everybody. */
  CompletableFuture<Outcome> run(boolean fetch, boolean draining) {
    CompletableFuture<?> steps = regardless(chain.seal(span));
    if (fetch) {
      steps =
          steps
              .thenCompose(done -> tools.refill.copy(assignment, span))
              .thenCompose(done -> regardless(fetchLacking()));
    }
    for (int partition : assigned.kept().toArray()) {
      steps = steps.thenCompose(done -> compact(partition));
    }
    return steps.thenCompose(done -> releaseSpares(draining));
  }

  private CompletableFuture<?> fetchLacking() {
    if (tools.store.disk().problem().isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    return assignment.replicas().gather(assigned.lacking(), TIMEOUTS, this::fetchFrom, held -> {});
  }

  /** Stores before it answers the walk, so that no more is fetched than the disk takes. */
  private CompletableFuture<List<SliceResult<List<byte[]>>>> fetchFrom(
      Node peer, List<Slice> slices) {
    return tools
        .context
        .network()
        .call(
            peer,
            ReadProtocol.BLOCKS,
            new AnchoredRead<>(chain.anchorFor(slices), slices),
            CALL_MILLIS)
        .thenCompose(
            answers -> {
              List<byte[]> blocks =
                  answers.stream().flatMap(held -> held.value().stream()).toList();
              return tools
                  .writes
                  .blocks(blocks)
                  .thenApply(
                      stored -> {
                        tools.metrics.repairedBlocks().inc(blocks.size());
                        return answers;
                      });
            });
  }

  private CompletableFuture<?> compact(int partition) {
    if (!blockStore.hasLog(span)
        || assigned.hasDeclaredGap()
        || blockStore.segment(span, partition) != null
        || tools.store.disk().problem().isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    LoggedCopy copy = blockStore.logged(span, partition);
    if (!chain.isFinished(span) || !copy.isWhole() || copy.held().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<Manifest> manifests = chain.files().manifests(span);
    if (!chain.isFinished(span)) {
      // Reading them has just shown their file to be damaged.
      return CompletableFuture.completedFuture(null);
    }
    return tools
        .context
        .loop()
        .offload(() -> copy.compact(manifests))
        .handle(
            (segment, failure) -> {
              if (failure == null) {
                return regardless(blockStore.storeSegment(span, partition, segment));
              }
              tools.scrubber.suspect(span, partition, failure);
              return CompletableFuture.completedFuture(false);
            })
        .thenCompose(next -> next);
  }

  private CompletableFuture<Outcome> releaseSpares(boolean draining) {
    long logVersion = blockStore.logVersion(span);
    List<Slice> held = assigned.held();
    // A span with a declared gap may never be whole, and keeps its files until it expires.
    boolean asItIs = assigned.hasDeclaredGap();
    boolean finished = chain.isFinished(span) && !asItIs;
    List<Slice> released = new ArrayList<>();
    List<CompletableFuture<?>> asked = new ArrayList<>();
    for (Slice slice : held) {
      if ((finished || draining) && !assigned.keeps(slice.partition())) {
        asked.add(regardless(vouchedFor(slice).thenRun(() -> released.add(slice))));
      }
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            answered -> {
              boolean hadLog = blockStore.hasLog(span);
              boolean unchanged =
                  layoutStands.getAsBoolean() && blockStore.logVersion(span) == logVersion;
              int lacking = assigned.blocksLacking();
              if (unchanged && finished && chain.isFinished(span) && lacking == 0) {
                drop(held, released);
              }
              boolean done = finished ? !blockStore.hasLog(span) : asItIs || !chain.isWhole(span);
              Outcome outcome =
                  new Outcome(
                      !unchanged || released.size() < held.size(),
                      unchanged && done && lacking == 0 && released.size() == asked.size(),
                      !finished && !asItIs);
              // A refill is not over while its log is still on the disk.
              return hadLog && !blockStore.hasLog(span)
                  ? tools.store.disk().caughtUp().thenApply(deleted -> outcome)
                  : CompletableFuture.completedFuture(outcome);
            });
  }

  private void drop(List<Slice> held, List<Slice> released) {
    if (held.stream()
        .allMatch(
            at -> released.contains(at) || blockStore.segment(span, at.partition()) != null)) {
      blockStore.dropLog(span);
    }
    released.forEach(slice -> blockStore.dropSegment(span, slice.partition()));
  }

  private CompletableFuture<?> vouchedFor(Slice slice) {
    List<Node> others = assigned.keepers(slice.partition());
    if (others.size() < Placement.COPIES) {
      return CompletableFuture.failedFuture(StorageErrors.unavailable("too few servers are left"));
    }
    AnchoredRead<RepairProtocol.Spare> spare =
        new AnchoredRead<>(
            chain.anchorFor(List.of(slice)),
            new RepairProtocol.Spare(slice, assignment.catalog().version()));
    return CompletableFuture.allOf(
        others.stream()
            .map(
                keeper ->
                    tools.context.network().call(keeper, RepairProtocol.VOUCH, spare, CALL_MILLIS))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A step that fails leaves its work undone, which the outcome shows and the next round sees. */
  private static CompletableFuture<Boolean> regardless(CompletableFuture<?> step) {
    return step.handle((done, failure) -> failure == null);
  }
}
