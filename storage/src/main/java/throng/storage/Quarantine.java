package throng.storage;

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
 * quarantine/N/}. Nothing reads them. They go when their span expires, or an operator deletes them.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  private final Folder folder;
  private final Disk disk;

  Quarantine(Folder folder, Disk disk) {
    this.folder = folder;
    this.disk = disk;
  }

  /** Gives a file, if it exists, a second name. It takes no space, so it is all or nothing. */
  static void link(Folder folder, Path file, Device device) throws IOException {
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

  void deleteBefore(long firstKeptSpan) {
    files().stream()
        .filter(file -> file.span() < firstKeptSpan)
        .forEach(file -> disk.delete(file.path()));
  }

  int size() {
    return files().size();
  }

  Optional<String> note() {
    int size = size();
    return size == 0
        ? Optional.empty()
        : Optional.of(
            "keeps %d files of another history in %s; delete them unless you need them"
                .formatted(size, folder.quarantine()));
  }

  private List<Folder.Entry> files() {
    if (!Files.isDirectory(folder.quarantine())) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder.quarantine())) {
      return paths.flatMap(path -> Folder.entry(path).stream()).toList();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("can't list {}: {}", folder.quarantine(), e.toString());
      return List.of();
    }
  }
}
