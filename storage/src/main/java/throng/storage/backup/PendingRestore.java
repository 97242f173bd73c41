package throng.storage.backup;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.storage.disk.DiskWriter;

/**
 * Whether a restore has begun and not ended. What the server lacks meanwhile may be in the backup,
 * so it must not be declared a gap. A file keeps that over a restart.
 */
public final class PendingRestore {
  private final DiskWriter disk;
  private final Path file;
  private boolean pending;

  public PendingRestore(DiskWriter disk) {
    this.disk = disk;
    file = disk.folder().restoring();
    pending = Files.exists(file);
  }

  CompletableFuture<?> begin() {
    pending = true;
    return disk.replace(file, new byte[0]);
  }

  public void end() {
    if (pending) {
      pending = false;
      disk.delete(file);
    }
  }

  public boolean isPending() {
    return pending;
  }

  public Optional<String> problem() {
    return pending
        ? Optional.of(
            "a restore has not ended. If it was stopped, run it again, or if its backup is gone,"
                + " 'throng gap end-restore'")
        : Optional.empty();
  }
}
