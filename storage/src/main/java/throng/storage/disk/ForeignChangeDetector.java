package throng.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a folder's time of change that another program has added, removed or renamed files in
 * it, or the folder itself. It misses a change that coincides with one of the server's own.
 * Thread-safe.
 */
final class ForeignChangeDetector {
  private final Path folder;
  private volatile @Nullable FileTime expected;
  private volatile boolean seen;

  ForeignChangeDetector(Path folder) {
    this.folder = folder;
    expected = timeOfChange();
  }

  /** Call it only while no change of the server's own is under way. */
  void look() {
    FileTime found = timeOfChange();
    if (!Objects.equals(found, expected)) {
      expected = found;
      seen = true;
    }
  }

  /** The server has just changed the folder's names itself. */
  void ownChange() {
    expected = timeOfChange();
  }

  boolean seen() {
    return seen;
  }

  void forget() {
    seen = false;
  }

  private @Nullable FileTime timeOfChange() {
    try {
      return Files.getLastModifiedTime(folder);
    } catch (IOException gone) {
      return null;
    }
  }
}
