package throng.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.index.Frame;
import throng.model.Placement;
import throng.model.Signed;
import throng.net.NodeContext;
import throng.protocol.Reading;

/** All that a server keeps on its disk. */
record Store(Disk disk, Catalogs catalogs, Notices notices, Chain chain, Shelf shelf) {
  /** Reads the catalog and the logs of unfinished spans, however long the history. */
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
    return new Reading.Seen(chain.newest(), catalogs.published());
  }

  boolean isAheadOf(Reading.Seen seen) {
    return chain.newest() > seen.epoch() || catalogs.after(seen.catalog()) != null;
  }

  Reading.News newsSince(Reading.Seen seen, long wallMillis) {
    return new Reading.News(
        chain.newest() > seen.epoch() ? chain.head() : null,
        catalogs.after(seen.catalog()),
        chain.oldest(),
        wallMillis);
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
