package throng.storage.store;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrames;
import throng.model.Epochs;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.node.NodeContext;
import throng.net.rpc.ParameterCheck;
import throng.protocol.ReadProtocol;
import throng.storage.common.StorageErrors;
import throng.storage.disk.DamageListener;
import throng.storage.disk.Device;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.Quarantine;
import throng.storage.disk.StorageFiles;

/** All that a server keeps on its disk. */
public record LocalStore(
    DiskWriter disk,
    CatalogStore catalogs,
    NoticeStore notices,
    NoticeStore prepared,
    ManifestChain chain,
    BlockStore blockStore) {
  /** Reads the catalog, the manifests, and the blocks of unfinished spans. */
  public static LocalStore open(
      NodeContext context, Device device, ReferenceFrames frames, DamageListener damage)
      throws IOException {
    StorageFiles folder = new StorageFiles(context.data());
    DiskWriter.createFolder(folder.root(), device);
    // A crash may have left a renamed file unsynced, and what is found is about to be relied on.
    device.syncFolder(folder.root());
    DiskWriter disk = new DiskWriter(context.loop(), folder, device);
    CatalogStore catalogs = new CatalogStore(folder, disk, damage, context.settings().catalog());
    ManifestChain chain =
        new ManifestChain(
            folder,
            disk,
            new Placement(catalogs.current(), frames.epochs()),
            damage,
            catalogs::current);
    BlockStore blockStore = new BlockStore(folder, disk, chain, new IndexCache(frames), damage);
    List<StorageFiles.Entry> files = folder.list();
    syncLogs(folder, files, device);
    catalogs.recover();
    catalogs.recoverGivenUp(new Quarantine(folder, disk), context.publisherKeys());
    chain.recover(
        files, ManifestLogs.read(disk, files, damage, context.publisherKeys(), catalogs.after(-1)));
    VersionOneGrid.check(chain, frames, ParameterCheck.isRecorded(context.data()));
    blockStore.recover(files);
    return new LocalStore(
        disk,
        catalogs,
        NoticeStore.ofNotices(folder, disk, damage),
        NoticeStore.ofPrepared(folder, disk, damage),
        chain,
        blockStore);
  }

  public ReadProtocol.Seen seen() {
    return new ReadProtocol.Seen(chain.newest(), catalogs.published(), chain.headId());
  }

  public boolean isAheadOf(ReadProtocol.Seen seen) {
    return chain.newest() > seen.epoch() || catalogs.after(seen.catalog()) != null;
  }

  public ReadProtocol.News newsSince(ReadProtocol.Seen seen, long wallMillis) {
    return news(seen, catalogs.after(seen.catalog()), wallMillis);
  }

  /** A peer is spared a catalog that this disk has refused, since its own may be as full. */
  public ReadProtocol.News newsForGateway(ReadProtocol.Seen seen, long wallMillis) {
    return news(seen, catalogs.inForceAfter(seen.catalog()), wallMillis);
  }

  private ReadProtocol.News news(
      ReadProtocol.Seen seen, @Nullable Signed catalog, long wallMillis) {
    return new ReadProtocol.News(
        chain.newest() > seen.epoch() ? chain.head() : null,
        catalog,
        beginning(),
        wallMillis,
        chain.headId(),
        chain.ancestry(seen.head()));
  }

  /** The epoch of the first manifest here, or {@link Epochs#NONE} if earlier ones are missing. */
  private long beginning() {
    long oldest = chain.oldest();
    return chain.holeBefore(oldest) == null ? oldest : Epochs.NONE;
  }

  public Quarantine quarantine() {
    return new Quarantine(disk.folder(), disk);
  }

  /**
   * Gives up what conflicts with a manifest, once its files are in the quarantine. Block logs stay
   * in use too, since manifests pick the blocks that count.
   */
  public CompletableFuture<?> abandon(ChainedManifest chained) {
    if (chain.fits(chained)) {
      return CompletableFuture.completedFuture(null);
    }
    StorageFiles folder = disk.folder();
    Range<Long> epochs = chain.conflictsWith(chained);
    List<Long> spans = chain.files().spansIn(epochs);
    List<CompletableFuture<?>> kept = new ArrayList<>();
    spans.forEach(
        span ->
            folder
                .filesOf(span, blockStore.partitions(span))
                .forEach(file -> kept.add(disk.quarantine(file))));
    int history = chain.history();
    return CompletableFuture.allOf(kept.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (history != chain.history() || !epochs.equals(chain.conflictsWith(chained))) {
                throw StorageErrors.unavailable("its manifests have changed meanwhile");
              }
              spans.forEach(blockStore::dropSegments);
              chain.abandon(epochs);
            });
  }

  /** A killed process leaves what it wrote in the kernel's cache, where a power cut can lose it. */
  private static void syncLogs(StorageFiles folder, List<StorageFiles.Entry> files, Device device)
      throws IOException {
    for (StorageFiles.Entry file : files) {
      Path path = file.path();
      if (path.equals(folder.blockLog(file.span()))
          || path.equals(folder.manifestLog(file.span()))) {
        try (FileChannel channel = FileChannel.open(path, READ)) {
          device.sync(path, channel);
        }
      }
    }
  }
}
