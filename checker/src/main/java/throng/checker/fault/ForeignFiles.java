package throng.checker.fault;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import throng.cluster.NodeProcess;

/** Kills a storage server, and puts another cluster's files in place of those of the same name. */
final class ForeignFiles extends ProcessFaults.Kill {
  /** Which files are swapped. The catalog never is, since the server would then rightly stop. */
  static final List<String> CHOICES =
      List.of("*.segment", "*.{segment,manifests}", "*.{segment,manifests,block-log,manifest-log}");

  private final NodeProcess server;
  private final Path foreignDisk;
  private final String names;
  private final Consumer<String> notes;

  ForeignFiles(NodeProcess server, Path foreignDisk, String names, Consumer<String> notes) {
    super(List.of(server));
    this.server = server;
    this.foreignDisk = foreignDisk;
    this.names = names;
    this.notes = notes;
  }

  @Override
  public void follow() throws IOException {
    super.follow();
    int swapped = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(foreignDisk, names)) {
      for (Path file : files) {
        Path own = server.data().resolve(file.getFileName());
        if (Files.exists(own)) {
          Files.copy(file, own, StandardCopyOption.REPLACE_EXISTING);
          swapped++;
        }
      }
    }
    notes.accept(server.name() + " got " + swapped + " files of another cluster: " + names);
  }
}
