package throng.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import throng.model.Manifest;
import throng.model.Partitions;
import throng.model.Placement;
import throng.net.Router;
import throng.protocol.Inventory;

/**
 * Answers the calls of {@link Inventory}.
 *
 * @param doubts gives the problems for which the server may hold more than it knows
 */
record InventoryCalls(
    Store store, Placement spans, Upkeep upkeep, FolderAudit audit, Supplier<List<String>> doubts) {
  void serve(Router router) {
    router.on(Inventory.SHORTFALL, this::shortfall);
    router.answer(Inventory.HOLDING, span -> holding(span.number()));
  }

  private CompletableFuture<Inventory.Shortfall> shortfall(Inventory.Inquiry inquiry) {
    CompletableFuture<?> checked = inquiry.recheck() ? audit.now() : completedFuture(null);
    return checked.thenApply(
        done ->
            new Inventory.Shortfall(
                store.catalogs().current().version(),
                upkeep.spansUnchecked(),
                upkeep.spansShort(),
                store.chain().holes(),
                doubts.get()));
  }

  private Inventory.Holding holding(long span) {
    if (span < -Folder.MAX_SPAN || span > Folder.MAX_SPAN) {
      throw Refusals.invalid("a span is out of range");
    }
    List<Inventory.Released> released =
        store.chain().released(span).stream().map(link -> released(link.manifest())).toList();
    BitSet unmatched = new BitSet();
    for (long epoch = spans.firstEpoch(span); epoch < spans.firstEpoch(span + 1); epoch++) {
      unmatched.set(
          (int) (epoch - spans.firstEpoch(span)),
          store.shelf().hasLog(span) && !store.chain().knows(epoch, epoch + 1));
    }
    return new Inventory.Holding(
        released,
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(partition -> mayHold(span, partition, unmatched))
            .toList());
  }

  private byte[] mayHold(long span, int partition, BitSet unmatched) {
    BitSet epochs = (BitSet) unmatched.clone();
    if (store.shelf().segment(span, partition) != null) {
      epochs.set(0, (int) spans.firstEpoch(1));
    } else {
      epochs.or(store.shelf().logged(span, partition).held());
    }
    return epochs.toByteArray();
  }

  private static Inventory.Released released(Manifest manifest) {
    return new Inventory.Released(manifest.epoch(), manifest.previous(), manifest.previousDigest());
  }
}
