package throng.storage;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.index.Frame;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.NodeContext;
import throng.protocol.Reading;

/** All that a server keeps on its disk. */
record Store(Disk disk, Catalogs catalogs, Notices notices, Chain chain, Shelf shelf) {
  /** Reads the catalog, the manifests, and the blocks of unfinished spans. */
  static Store open(NodeContext context, Device device, Frame frame, DamageLog damage)
      throws IOException {
    Folder folder = new Folder(context.data());
    Disk.createFolder(folder.root(), device);
    // A crash may have left a renamed file unsynced, and what is found is about to be relied on.
    device.syncFolder(folder.root());
    Disk disk = new Disk(context.loop(), folder, device);
    Catalogs catalogs = new Catalogs(folder, disk, damage, context.settings().catalog());
    Chain chain =
        new Chain(
            folder,
            disk,
            new Placement(catalogs.current(), frame.epochs()),
            damage,
            catalogs::current);
    Shelf shelf = new Shelf(folder, disk, chain, new Indexes(frame), damage);
    List<Folder.Entry> files = folder.list();
    syncLogs(folder, files, device);
    catalogs.recover();
    chain.recover(files);
    requireOurs(context, chain.head());
    requireOurs(context, catalogs.after(-1));
    shelf.recover(files);
    return new Store(disk, catalogs, new Notices(folder, disk, damage), chain, shelf);
  }

  Reading.Seen seen() {
    return new Reading.Seen(chain.newest(), catalogs.published(), chain.headId());
  }

  boolean isAheadOf(Reading.Seen seen) {
    return chain.newest() > seen.epoch() || catalogs.after(seen.catalog()) != null;
  }

  Reading.News newsSince(Reading.Seen seen, long wallMillis) {
    return new Reading.News(
        chain.newest() > seen.epoch() ? chain.head() : null,
        catalogs.after(seen.catalog()),
        chain.oldest(),
        wallMillis,
        chain.headId(),
        chain.ancestry(seen.head()));
  }

  Quarantine quarantine() {
    return new Quarantine(disk.folder(), disk);
  }

  /**
   * Gives up what conflicts with a manifest, once its files are in the quarantine. Block logs stay
   * in use too, since manifests pick the blocks that count.
   */
  CompletableFuture<?> abandon(Link link) {
    if (chain.fits(link)) {
      return CompletableFuture.completedFuture(null);
    }
    Folder folder = disk.folder();
    Range<Long> epochs = chain.conflictsWith(link);
    List<Long> spans = chain.files().spansIn(epochs);
    List<CompletableFuture<?>> kept = new ArrayList<>();
    spans.forEach(span -> folder.filesOf(span).forEach(file -> kept.add(disk.quarantine(file))));
    int history = chain.history();
    return CompletableFuture.allOf(kept.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () -> {
              if (history != chain.history() || !epochs.equals(chain.conflictsWith(link))) {
                throw Refusals.unavailable("its manifests have changed meanwhile");
              }
              spans.forEach(shelf::dropSegments);
              chain.abandon(epochs);
            });
  }

  /** A killed process leaves what it wrote in the kernel's cache, where a power cut can lose it. */
  private static void syncLogs(Folder folder, List<Folder.Entry> files, Device device)
      throws IOException {
    for (Folder.Entry file : files) {
      Path path = file.path();
      if (path.equals(folder.blockLog(file.span()))
          || path.equals(folder.manifestLog(file.span()))) {
        try (FileChannel channel = FileChannel.open(path, READ)) {
          device.sync(path, channel);
        }
      }
    }
  }

  private static void requireOurs(NodeContext context, @Nullable Signed signed) {
    if (signed != null && !signed.verify(context.publisherKey())) {
      throw new IllegalArgumentException(context.data() + " holds the data of another cluster");
    }
  }
}
