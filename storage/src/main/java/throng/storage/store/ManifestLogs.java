package throng.storage.store;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.model.FormatException;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;

/**
 * Reads the logs of manifests as a server starts, and tells whose they are. The signed catalog says
 * whose the folder is. One with no catalog is this cluster's unless all its signed manifests are
 * another's.
 */
final class ManifestLogs {
  private ManifestLogs() {}

  /**
   * This cluster's logged manifests. Another cluster's logs go to the quarantine; if the folder is
   * another's, this throws and changes nothing.
   */
  static List<ChainedManifest> read(
      DiskWriter disk,
      List<StorageFiles.Entry> files,
      DamageListener damage,
      PublisherKeys publisher,
      @Nullable Signed catalog) {
    List<ChainedManifest> own = new ArrayList<>();
    Map<Path, List<ChainedManifest>> foreign = new LinkedHashMap<>();
    for (StorageFiles.Entry file : files) {
      if (file.path().equals(disk.folder().manifestLog(file.span()))) {
        List<ChainedManifest> logged = scan(file.path(), damage);
        if (isForeign(logged, publisher)) {
          // It may have been put there while the server ran, and then been added to.
          logged.removeIf(each -> !each.isSigned() || !publisher.isOwn(each.signed()));
          foreign.put(file.path(), logged);
        }
        own.addAll(logged);
      }
    }
    boolean ours =
        catalog != null
            ? publisher.isOwn(catalog)
            : foreign.isEmpty() || own.stream().anyMatch(ChainedManifest::isSigned);
    if (!ours) {
      throw new IllegalArgumentException(
          disk.folder().root() + " holds the data of another cluster");
    }
    foreign.forEach(
        (log, kept) -> {
          disk.quarantine(log);
          rewrite(disk, log, kept);
        });
    return own;
  }

  /** Leaves a log with just these manifests. */
  static void rewrite(DiskWriter disk, Path log, List<ChainedManifest> kept) {
    if (kept.isEmpty()) {
      disk.delete(log);
    } else {
      disk.replace(
          log, Bytes.concat(kept.stream().map(ChainedManifest::toRecord).toArray(byte[][]::new)));
    }
  }

  private static List<ChainedManifest> scan(Path log, DamageListener damage) {
    List<ChainedManifest> logged = new ArrayList<>();
    try {
      LogRecords.scan(log, (content, at) -> logged.add(ChainedManifest.fromRecord(content)));
    } catch (IOException | FormatException e) {
      damage.found(log, e);
    }
    return logged;
  }

  /** The newest signature speaks for all, since the chain leaves out what does not lead to it. */
  private static boolean isForeign(List<ChainedManifest> logged, PublisherKeys publisher) {
    return logged.stream()
        .filter(ChainedManifest::isSigned)
        .max(Comparator.comparingLong(ChainedManifest::epoch))
        .filter(newest -> !publisher.isOwn(newest.signed()))
        .isPresent();
  }
}
