package throng.storage.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file is sound, but is of another cluster or history than the manifests that it stands for. */
final class ForeignFileException extends IOException {
  private static final long serialVersionUID = 1;

  ForeignFileException(Path file) {
    super(file.getFileName() + " does not match this cluster's manifests");
  }
}
