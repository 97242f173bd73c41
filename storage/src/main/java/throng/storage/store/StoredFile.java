package throng.storage.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import throng.storage.disk.StorageFiles;

/** One of a server's files. Only a segment has a partition, and three kinds have no span. */
public record StoredFile(Kind kind, long span, int partition) {
  private static final long MIN_LOOK_MILLIS = 30_000;
  private static final long LOOK_MILLIS_A_FILE = 50;

  enum Kind {
    CATALOG,
    NOTICE,
    PREPARED,
    MANIFEST_LOG,
    MANIFESTS,
    BLOCK_LOG,
    SEGMENT
  }

  StoredFile(Kind kind, long span) {
    this(kind, span, 0);
  }

  /** The files that the server relies on; of each sort, the newest first. */
  static List<StoredFile> inUse(LocalStore store) {
    List<StoredFile> files = new ArrayList<>();
    if (store.catalogs().published() >= 0) {
      files.add(new StoredFile(Kind.CATALOG, 0));
    }
    if (store.notices().hasFile()) {
      files.add(new StoredFile(Kind.NOTICE, 0));
    }
    if (store.prepared().hasFile()) {
      files.add(new StoredFile(Kind.PREPARED, 0));
    }
    ManifestFiles manifests = store.chain().files();
    for (long span : manifests.spans().descendingSet()) {
      files.add(manifests.fileOf(span));
    }
    files.addAll(store.blockStore().inUse());
    return files;
  }

  /** The time from one look at some files' names or times to the next. */
  static long betweenLooksMillis(List<StoredFile> files) {
    return Math.max(MIN_LOOK_MILLIS, LOOK_MILLIS_A_FILE * files.size());
  }

  public boolean isLog() {
    return kind == Kind.MANIFEST_LOG || kind == Kind.BLOCK_LOG;
  }

  /** Whether the server writes it once, and never again. */
  boolean isFinished() {
    return kind == Kind.MANIFESTS || kind == Kind.SEGMENT;
  }

  Path path(StorageFiles folder) {
    return switch (kind) {
      case CATALOG -> folder.catalog();
      case NOTICE -> folder.notice();
      case PREPARED -> folder.prepared();
      case MANIFEST_LOG -> folder.manifestLog(span);
      case MANIFESTS -> folder.manifests(span);
      case BLOCK_LOG -> folder.blockLog(span);
      case SEGMENT -> folder.segment(span, partition);
    };
  }

  Scrubber.Check check(LocalStore store) {
    return switch (kind) {
      case CATALOG -> store.catalogs().check();
      case NOTICE -> store.notices().check();
      case PREPARED -> store.prepared().check();
      case MANIFEST_LOG -> store.chain().files().checkLog(span);
      case MANIFESTS -> store.chain().files().checkSealed(span);
      case BLOCK_LOG -> store.blockStore().checkLog(span);
      case SEGMENT -> store.blockStore().checkSegment(span, partition);
    };
  }
}
