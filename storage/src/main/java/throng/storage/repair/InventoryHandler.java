package throng.storage.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.model.Manifest;
import throng.model.Placement;
import throng.net.rpc.Router;
import throng.protocol.InventoryProtocol;
import throng.storage.common.StorageErrors;
import throng.storage.disk.StorageFiles;
import throng.storage.store.FolderAudit;
import throng.storage.store.LocalStore;

/**
 * Answers the calls of {@link InventoryProtocol}.
 *
 * @param doubts gives the problems for which the server may hold more than it knows
 */
public record InventoryHandler(
    LocalStore store,
    Placement spans,
    MaintenanceScheduler maintenance,
    FolderAudit audit,
    StartupCatchUp catchUp,
    Supplier<List<String>> doubts) {
  public void serve(Router router) {
    router.on(InventoryProtocol.SHORTFALL, this::shortfall);
    router.answer(InventoryProtocol.HOLDING, span -> holding(span.number()));
  }

  private CompletableFuture<InventoryProtocol.Shortfall> shortfall(
      InventoryProtocol.Inquiry inquiry) {
    CompletableFuture<?> checked = inquiry.recheck() ? audit.now() : completedFuture(null);
    return checked.thenApply(
        done ->
            new InventoryProtocol.Shortfall(
                store.catalogs().current().version(),
                maintenance.spansUnchecked(),
                maintenance.spansShort(),
                store.chain().holes(),
                doubts.get(),
                catchUp.problem().isPresent()));
  }

  private InventoryProtocol.Holding holding(long span) {
    if (span < -StorageFiles.MAX_SPAN || span > StorageFiles.MAX_SPAN) {
      throw StorageErrors.invalid("a span is out of range");
    }
    List<InventoryProtocol.Released> released =
        store.chain().released(span).stream().map(chained -> released(chained.manifest())).toList();
    BitSet unmatched = new BitSet();
    for (long epoch = spans.firstEpoch(span); epoch < spans.firstEpoch(span + 1); epoch++) {
      unmatched.set(
          (int) (epoch - spans.firstEpoch(span)),
          store.blockStore().hasLog(span) && !store.chain().knows(epoch, epoch + 1));
    }
    Map<Integer, byte[]> held =
        Maps.toMap(store.blockStore().partitions(span), partition -> held(span, partition));
    return new InventoryProtocol.Holding(released, held, unmatched.toByteArray());
  }

  private byte[] held(long span, int partition) {
    BitSet epochs = new BitSet();
    if (store.blockStore().segment(span, partition) != null) {
      epochs.set(0, (int) spans.firstEpoch(1));
    } else {
      epochs.or(store.blockStore().logged(span, partition).held());
    }
    return epochs.toByteArray();
  }

  private static InventoryProtocol.Released released(Manifest manifest) {
    return new InventoryProtocol.Released(
        manifest.epoch(),
        manifest.previous(),
        manifest.previousDigest(),
        List.copyOf(manifest.blocks().keySet()));
  }
}
