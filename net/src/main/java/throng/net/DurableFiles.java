package throng.net;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/**
 * Replaces whole files, so that a reader or a power cut finds the old bytes or the new. Of several
 * writers at once, as when two commands use one folder, the last wins.
 */
public final class DurableFiles {
  /** A pattern for what follows a file's name in that of a draft, which a crash may leave. */
  public static final String DRAFT_SUFFIX = "\\.[-0-9a-f]{36}\\.new";

  private DurableFiles() {}

  public static void write(Path file, byte[] bytes) throws IOException {
    replace(file, bytes);
  }

  /** As {@link #write}, for a file that only its owner can ever read. */
  public static void writeSecret(Path file, byte[] bytes) throws IOException {
    replace(
        file,
        bytes,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Makes a folder, and any above it that are missing, so that they outlast a power cut. */
  public static Path createFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = createFolders(folderOf(folder));
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** Renames a file or folder, replacing any file of that name, so that it outlasts a power cut. */
  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    if (!folderOf(from).equals(folderOf(to))) {
      sync(folderOf(from));
    }
    sync(folderOf(to));
  }

  /** Makes a file's bytes, or a folder's entries, last. One in memory has nothing to sync. */
  public static void sync(Path path) throws IOException {
    if (path.getFileSystem().equals(FileSystems.getDefault())) {
      try (FileChannel channel = FileChannel.open(path, READ)) {
        channel.force(true);
      }
    }
  }

  private static void replace(Path file, byte[] bytes, FileAttribute<?>... attributes)
      throws IOException {
    Path draft =
        createFolders(folderOf(file))
            .resolve(file.getFileName() + "." + UUID.randomUUID() + ".new");
    try (FileChannel out = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), attributes)) {
      ByteBuffer rest = ByteBuffer.wrap(bytes);
      while (rest.hasRemaining()) {
        out.write(rest);
      }
      out.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    move(draft, file);
  }

  private static Path folderOf(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
