package throng.storage.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.model.Node;
import throng.net.node.NodeContext;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.common.StorageMetrics;
import throng.storage.store.LocalStore;
import throng.storage.writes.SegmentIntake;

/**
 * Copies from its peers the segments of which a server has nothing. They are far smaller than their
 * blocks, and need no compacting. Whatever this does not get is fetched as blocks, as it is from
 * peers of release 0.6.0, which refuse the call.
 */
public final class SegmentRefill {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(5000, 120_000);
  private static final long CALL_MILLIS = 10_000;

  /** Small spans mostly wait, for peers and for the disk, so several go at once. */
  private static final int MAX_SPANS = 4;

  private static final int SMALL_ANSWER_BYTES = 1 << 20;

  private final NodeContext context;
  private final LocalStore store;
  private final SegmentIntake intake;
  private final StorageMetrics metrics;
  private final Map<Long, CompletableFuture<?>> underWay = new HashMap<>();
  private boolean answersAreSmall;

  public SegmentRefill(
      NodeContext context, LocalStore store, SegmentIntake intake, StorageMetrics metrics) {
    this.context = context;
    this.store = store;
    this.intake = intake;
    this.metrics = metrics;
  }

  /** Begins on spans whose turn is near, as far as there is room. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void prefetch(ReplicaAssignment assignment, List<Long> spans) {
    for (long span : spans) {
      if (answersAreSmall && !underWay.isEmpty() && underWay.size() < MAX_SPANS) {
        copy(assignment, span);
      }
    }
  }

  /** It does not fail. */
  CompletableFuture<?> copy(ReplicaAssignment assignment, long span) {
    underWay.values().removeIf(CompletableFuture::isDone);
    CompletableFuture<?> begun = underWay.get(span);
    if (begun != null) {
      return begun;
    }
    List<Slice> wanted = wanted(assignment, span);
    if (wanted.isEmpty()) {
      return completedFuture(null);
    }
    CompletableFuture<?> copied =
        assignment
            .replicas()
            .gather(wanted, TIMEOUTS, this::copyFrom, held -> {})
            .handle((done, failure) -> span);
    underWay.put(span, copied);
    return copied;
  }

  private List<Slice> wanted(ReplicaAssignment assignment, long span) {
    if (!store.chain().isFinished(span) || store.disk().problem().isPresent()) {
      return List.of();
    }
    SpanAssignment assigned =
        new SpanAssignment(store.blockStore(), assignment, context.self().name(), span);
    return assigned.hasDeclaredGap() ? List.of() : assigned.whollyLacking();
  }

  /** Stores before it answers the walk, so that no more is fetched than the disk takes. */
  private CompletableFuture<List<SliceResult<byte[]>>> copyFrom(Node peer, List<Slice> slices) {
    return context
        .network()
        .call(
            peer,
            ReadProtocol.SEGMENTS,
            new AnchoredRead<>(store.chain().anchorFor(slices), slices),
            CALL_MILLIS)
        .thenCompose(
            answers -> {
              answersAreSmall =
                  answers.stream().mapToInt(held -> held.value().length).sum() < SMALL_ANSWER_BYTES;
              CompletableFuture<?> stored = completedFuture(null);
              for (SliceResult<byte[]> held : answers) {
                if (slices.contains(held.slice())) {
                  stored = stored.thenCompose(done -> store(held.slice(), held.value()));
                }
              }
              return stored.thenApply(done -> answers);
            });
  }

  private CompletableFuture<?> store(Slice slice, byte[] bytes) {
    if (store.blockStore().segment(slice.span(), slice.partition()) != null) {
      return completedFuture(null);
    }
    return intake
        .takeFromPeer(slice.span(), slice.partition(), bytes)
        .thenRun(() -> metrics.repairedBlocks().inc(slice.epochs().cardinality()));
  }
}
