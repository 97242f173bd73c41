package throng.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A file is sound, but is of another cluster or history than the manifests that it stands for. */
final class Mismatch extends IOException {
  private static final long serialVersionUID = 1;

  Mismatch(Path file) {
    super(file.getFileName() + " does not match this cluster's manifests");
  }
}
