package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A folder that keeps through a power cut only what was synced: each file's bytes and each folder's
 * entries, as of its own last sync. That is the least that POSIX allows a disk to keep.
 */
final class VolatileDisk {
  final Path root;
  private final Path copies;
  private final Path library;
  private final Path copyOfRoot;

  VolatileDisk(Path home) throws IOException, InterruptedException {
    root = Files.createDirectory(home.resolve("disk"));
    copies = Files.createDirectory(home.resolve("synced"));
    library = home.resolve("synced.so");
    run(Map.of(), "cc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/synced.c");
    run(environment(), "sync", root.toString());
    copyOfRoot =
        MoreFiles.listFiles(copies).stream()
            .filter(file -> !file.toString().endsWith(".lock"))
            .collect(MoreCollectors.onlyElement());
  }

  /** For every process that writes to it. */
  Map<String, String> environment() {
    return Map.of("LD_PRELOAD", library.toString(), "SYNCED_COPIES", copies.toString());
  }

  /** Whether a file has some bytes, and they are synced. */
  boolean keeps(Path file) throws IOException {
    String inode = Files.getAttribute(file, "unix:ino") + "-[-0-9]+";
    for (Path copy : MoreFiles.listFiles(copies)) {
      if (copy.getFileName().toString().matches(inode) && Files.mismatch(copy, file) < 0) {
        return Files.size(copy) > 0;
      }
    }
    return false;
  }

  /** Drops all that was not synced. Those processes must be dead, and it works only once. */
  void cutPower() throws IOException {
    MoreFiles.deleteDirectoryContents(root);
    restore(copyOfRoot, root);
  }

  private void restore(Path listing, Path folder) throws IOException {
    for (String line : new String(synced(listing), UTF_8).lines().toList()) {
      List<String> entry = Splitter.on(' ').limit(3).splitToList(line);
      Path copy = copies.resolve(entry.get(1));
      Path path = folder.resolve(entry.get(2));
      if (entry.get(0).equals("d")) {
        restore(copy, Files.createDirectory(path));
      } else {
        Files.write(path, synced(copy));
      }
    }
  }

  private static byte[] synced(Path copy) throws IOException {
    return Files.exists(copy) ? Files.readAllBytes(copy) : new byte[0];
  }

  private static void run(Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
