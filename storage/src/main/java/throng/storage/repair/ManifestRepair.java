package throng.storage.repair;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.protocol.ReplicaReader;
import throng.storage.common.StorageErrors;
import throng.storage.store.ChainedManifest;
import throng.storage.store.ManifestChain;

/**
 * Fetches the manifests that a server missed, newest first. A peer need not be trusted for them:
 * each must hash to what the one after it says, and so on up to one that was signed.
 */
public final class ManifestRepair {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 10_000);
  private static final long CALL_MILLIS = 5000;

  private final NodeContext context;
  private final Loop loop;
  private final ManifestChain chain;
  private final ForkResolver forks;
  private final Supplier<ReplicaAssignment> assignment;
  private boolean running;

  public ManifestRepair(
      NodeContext context,
      ManifestChain chain,
      ForkResolver forks,
      Supplier<ReplicaAssignment> assignment) {
    this.context = context;
    this.loop = context.loop();
    this.chain = chain;
    this.forks = forks;
    this.assignment = assignment;
  }

  /** Tries each hole once, unless that is under way, or its newest manifest is in doubt. */
  public void run() {
    if (!running && forks.isConfirmed()) {
      fillBefore(chain.newest());
    }
  }

  public Optional<String> problem() {
    List<Long> missing = chain.spansMissingFrom(Epochs.NONE);
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "lacks manifests of %s, and is asking the other servers; if that lasts, see 'throng gap list'"
                .formatted(Placement.hours(missing)));
  }

  /** Answers {@link RepairProtocol#MANIFESTS}. */
  public List<byte[]> manifests(ReadProtocol.Range range) {
    if (range.from() >= range.to()) {
      throw StorageErrors.invalid("a range must not be empty");
    }
    long span = assignment.get().replicas().placement().span(range.to() - 1);
    List<byte[]> newestFirst =
        chain
            .files()
            .of(span)
            .subMap(range.from(), true, range.to(), false)
            .descendingMap()
            .values()
            .stream()
            .map(chained -> chained.signed().content())
            .toList();
    return Iterables.getFirst(RepairProtocol.pages(newestFirst), List.of());
  }

  private void fillBefore(long epoch) {
    ManifestChain.Hole hole = chain.holeBefore(epoch);
    running = hole != null;
    if (hole != null) {
      loop.when(
          fill(hole), done -> fillBefore(hole.last() + 1), failure -> fillBefore(hole.from()));
    }
  }

  private CompletableFuture<?> fill(ManifestChain.Hole hole) {
    ReplicaReader replicas = assignment.get().replicas();
    long last = hole.last();
    ReadProtocol.Range range = new ReadProtocol.Range(hole.from(), last + 1);
    return replicas
        .any(
            TIMEOUTS,
            peer ->
                context
                    .network()
                    .call(peer, RepairProtocol.MANIFESTS, range, CALL_MILLIS)
                    .thenCompose(manifests -> loop.offload(() -> vouchedFor(hole, manifests))))
        // Only the oldest can meet manifests that are here.
        .thenCompose(
            chaineds -> forks.makeWayFor(Iterables.getLast(chaineds)).thenApply(done -> chaineds))
        .thenCompose(
            chaineds ->
                CompletableFuture.allOf(
                    chaineds.stream().map(chain::accept).toArray(CompletableFuture<?>[]::new)))
        // Sealing as it goes keeps a long history out of memory.
        .thenCompose(done -> chain.seal(replicas.placement().span(last)));
  }

  private static List<ChainedManifest> vouchedFor(
      ManifestChain.Hole hole, List<byte[]> newestFirst) {
    List<ChainedManifest> chaineds = new ArrayList<>();
    Digest expected = hole.digest();
    for (byte[] content : newestFirst) {
      ChainedManifest chained = ChainedManifest.unsigned(content);
      if (!chained.digest().equals(expected)) {
        break;
      }
      chaineds.add(chained);
      expected = chained.manifest().previousDigest();
    }
    if (chaineds.isEmpty()) {
      throw StorageErrors.unavailable("it lacks the manifest of epoch " + hole.last());
    }
    return chaineds;
  }
}
