package throng.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of another history or cluster, which may be the only copies, in {@code
 * quarantine/N/}. No answer is read from them. They go when their span expires, or an operator
 * deletes them.
 */
public final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private final StorageFiles folder;
  private final DiskWriter disk;

  public Quarantine(StorageFiles folder, DiskWriter disk) {
    this.folder = folder;
    this.disk = disk;
  }

  /** Gives a file, if it exists, a second name. It takes no space, so it is all or nothing. */
  static void link(StorageFiles folder, Path file, Device device) throws IOException {
    for (int number = 1; Files.exists(file); number++) {
      Path name = folder.quarantine().resolve(String.valueOf(number)).resolve(file.getFileName());
      if (!Files.exists(name)) {
        Path parent = Files.createDirectories(folder.quarantine().resolve(String.valueOf(number)));
        Files.createLink(name, file);
        for (Path changed : List.of(parent, folder.quarantine(), folder.root())) {
          device.syncFolder(changed);
        }
        LOG.warn("{} is not of this cluster's history, and is kept as {}", file, name);
      }
      if (Files.isSameFile(name, file)) {
        return;
      }
    }
  }

  public void deleteBefore(long firstKeptSpan) {
    files().stream()
        .filter(file -> file.span() < firstKeptSpan)
        .forEach(file -> disk.delete(file.path()));
  }

  public int size() {
    return files().size();
  }

  public Optional<String> note() {
    int size = size();
    return size == 0
        ? Optional.empty()
        : Optional.of(
            "keeps %d files of another history in %s; delete them unless you need them"
                .formatted(size, folder.quarantine()));
  }

  /** All that is kept under a file's name. */
  public List<Path> copiesOf(Path file) {
    return paths().stream().filter(path -> path.endsWith(file.getFileName())).toList();
  }

  private List<StorageFiles.Entry> files() {
    return paths().stream().flatMap(path -> StorageFiles.entry(path).stream()).toList();
  }

  private List<Path> paths() {
    if (!Files.isDirectory(folder.quarantine())) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder.quarantine())) {
      return paths.sorted().toList();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("can't list {}: {}", folder.quarantine(), e.toString());
      return List.of();
    }
  }
}
