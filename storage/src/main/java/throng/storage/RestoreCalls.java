package throng.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.index.Frame;
import throng.index.SegmentCheck;
import throng.model.Block;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.Router;
import throng.protocol.Backups;
import throng.protocol.Backups.Holding;

/** Takes a backup from an operator, as far as the proxies' signature vouches for it. */
final class RestoreCalls {
  private final Frame frame;
  private final Placement spans;
  private final Store store;
  private final Chain chain;
  private final Intake intake;
  private final Workers workers;

  RestoreCalls(Loop loop, Frame frame, Placement spans, Store store, Intake intake) {
    this.frame = frame;
    this.spans = spans;
    this.store = store;
    this.chain = store.chain();
    this.intake = intake;
    workers = new Workers(loop, 2);
  }

  void serve(Router router) {
    router.answer(Backups.HOLDING, this::holding);
    router.on(Backups.HEAD, head -> head(head).thenApply(done -> Empty.VALUE));
    router.on(Backups.MANIFESTS, this::manifests);
    router.on(Backups.SEGMENT, file -> segment(file).thenApply(done -> Empty.VALUE));
    router.on(Backups.BLOCKS, call -> blocks(call.blocks()).thenApply(done -> Empty.VALUE));
  }

  private Holding holding(ManifestId last) {
    long span = spans.span(last.epoch());
    Link link = chain.files().of(span).get(last.epoch());
    int lacking = 0;
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      if (store.shelf().segment(span, partition) == null
          && !store.shelf().logged(span, partition).lacking().isEmpty()) {
        lacking |= 1 << partition;
      }
    }
    return new Holding(
        link == null ? knows(last.epoch()) : !link.digest().equals(last.digest()),
        chain.knows(spans.firstEpoch(span), last.epoch() + 1),
        lacking);
  }

  /** The catalog goes first, so that no history is served with its revocations undone. */
  private CompletableFuture<?> head(Backups.Head head) {
    ManifestId id = Manifest.decode(head.manifest().content()).id();
    if (holding(id).contradicts()) {
      throw Refusals.invalid("it holds another history");
    }
    Signed catalog = head.catalog();
    CompletableFuture<?> ready =
        catalog == null ? CompletableFuture.completedFuture(null) : intake.catalog(catalog);
    return knows(id.epoch()) && id.epoch() <= chain.newest()
        ? ready
        : ready.thenCompose(done -> intake.manifest(head.manifest()));
  }

  private CompletableFuture<Holding> manifests(List<byte[]> newestFirst) {
    if (newestFirst.isEmpty()) {
      throw Refusals.invalid("there must be a manifest");
    }
    List<Link> links = newestFirst.stream().map(Link::unsigned).toList();
    ManifestId last = links.get(0).manifest().id();
    requireVouchedFor(links);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    links.stream()
        .filter(link -> !knows(link.epoch()))
        .forEach(link -> writes.add(chain.accept(link)));
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
        .thenCompose(done -> chain.seal(spans.span(last.epoch())))
        .thenApply(done -> holding(last));
  }

  private void requireVouchedFor(List<Link> newestFirst) {
    Set<Digest> vouched = new HashSet<>();
    store.catalogs().current().gaps().forEach(gap -> vouched.add(gap.previousDigest()));
    Link next = chain.files().from(newestFirst.get(0).epoch());
    if (next != null) {
      vouched.addAll(List.of(next.digest(), next.manifest().previousDigest()));
    }
    for (Link link : newestFirst) {
      if (!vouched.contains(link.digest())) {
        throw Refusals.invalid("no later manifest vouches for that of epoch " + link.epoch());
      }
      vouched.add(link.manifest().previousDigest());
    }
  }

  private CompletableFuture<?> segment(Backups.SegmentFile file) {
    if (!chain.isFinished(file.span())) {
      throw Refusals.unavailable("it lacks manifests of that hour");
    }
    List<Manifest> manifests =
        chain.files().of(file.span()).values().stream().map(Link::manifest).toList();
    return workers
        .run(
            () -> {
              SegmentCheck.verify(frame, file.bytes(), file.span(), file.partition(), manifests);
              return file.bytes();
            })
        .thenCompose(bytes -> store.shelf().storeSegment(file.span(), file.partition(), bytes));
  }

  /** Intake refuses a block that its manifest does not name. */
  private CompletableFuture<?> blocks(List<byte[]> blocks) {
    return workers
        .run(() -> blocks.stream().map(bytes -> Block.decode(bytes).epoch()).toList())
        .thenCompose(
            epochs -> {
              if (!epochs.stream().allMatch(this::knows)) {
                throw Refusals.unavailable("it lacks the manifests of those blocks");
              }
              return intake.blocks(blocks);
            });
  }

  private boolean knows(long epoch) {
    return chain.knows(epoch, epoch + 1);
  }
}
