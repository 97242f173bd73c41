package throng.storage;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Placement;
import throng.net.Loop;
import throng.net.NodeContext;
import throng.protocol.Peering;
import throng.protocol.Reading;
import throng.protocol.Replicas;

/**
 * Fetches the manifests that a server missed, newest first. A peer need not be trusted for them:
 * each must hash to what the one after it says, and so on up to one that was signed.
 */
final class ChainRepair {
  private static final Replicas.Patience PATIENCE = new Replicas.Patience(500, 10_000);
  private static final long CALL_MILLIS = 5000;

  private final NodeContext context;
  private final Loop loop;
  private final Chain chain;
  private final ForkResolver forks;
  private final Supplier<Layout> layout;
  private boolean running;

  ChainRepair(NodeContext context, Chain chain, ForkResolver forks, Supplier<Layout> layout) {
    this.context = context;
    this.loop = context.loop();
    this.chain = chain;
    this.forks = forks;
    this.layout = layout;
  }

  /** Tries each hole once, unless that is under way, or its newest manifest is in doubt. */
  void run() {
    if (!running && forks.isConfirmed()) {
      fillBefore(chain.newest());
    }
  }

  Optional<String> problem() {
    List<Long> missing = chain.spansMissingFrom(Epochs.NONE);
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "lacks manifests of %s, and is asking the other servers; if that lasts, see 'throng gap list'"
                .formatted(Placement.hours(missing)));
  }

  /** Answers {@link Peering#MANIFESTS}. */
  List<byte[]> manifests(Reading.Range range) {
    if (range.from() >= range.to()) {
      throw Refusals.invalid("a range must not be empty");
    }
    long span = layout.get().replicas().placement().span(range.to() - 1);
    return chain
        .files()
        .of(span)
        .subMap(range.from(), true, range.to(), false)
        .descendingMap()
        .values()
        .stream()
        .map(link -> link.signed().content())
        .toList();
  }

  private void fillBefore(long epoch) {
    Chain.Hole hole = chain.holeBefore(epoch);
    running = hole != null;
    if (hole != null) {
      loop.when(
          fill(hole), done -> fillBefore(hole.last() + 1), failure -> fillBefore(hole.from()));
    }
  }

  private CompletableFuture<?> fill(Chain.Hole hole) {
    Replicas replicas = layout.get().replicas();
    long last = hole.last();
    Reading.Range range = new Reading.Range(hole.from(), last + 1);
    return replicas
        .any(
            PATIENCE,
            peer ->
                context
                    .network()
                    .call(peer, Peering.MANIFESTS, range, CALL_MILLIS)
                    .thenApply(manifests -> vouchedFor(hole, manifests)))
        // Only the oldest can meet manifests that are here.
        .thenCompose(links -> forks.makeWayFor(Iterables.getLast(links)).thenApply(done -> links))
        .thenCompose(
            links ->
                CompletableFuture.allOf(
                    links.stream().map(chain::accept).toArray(CompletableFuture<?>[]::new)))
        // Sealing as it goes keeps a long history out of memory.
        .thenCompose(done -> chain.seal(replicas.placement().span(last)));
  }

  private static List<Link> vouchedFor(Chain.Hole hole, List<byte[]> newestFirst) {
    List<Link> links = new ArrayList<>();
    Digest expected = hole.digest();
    for (byte[] content : newestFirst) {
      if (!Digest.of(content).equals(expected)) {
        break;
      }
      Link link = Link.unsigned(content);
      links.add(link);
      expected = link.manifest().previousDigest();
    }
    if (links.isEmpty()) {
      throw Refusals.unavailable("it lacks the manifest of epoch " + hole.last());
    }
    return links;
  }
}
