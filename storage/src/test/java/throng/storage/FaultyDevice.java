package throng.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import throng.storage.disk.Device;

/** A device that can be full or fail its syncs, and that knows what a power cut would take. */
public final class FaultyDevice implements Device {
  public enum Fault {
    NONE,
    FULL,
    FAILING_SYNC,
    FAILING_FOLDER_SYNC
  }

  private final Map<Object, Long> syncedLengths = new HashMap<>();
  private final Set<Object> syncedNames = new HashSet<>();
  private Fault fault = Fault.NONE;

  private int syncs;

  /** How many files and folders it has been asked to sync. */
  int syncs() {
    return syncs;
  }

  public void set(Fault fault) {
    this.fault = fault;
  }

  @Override
  public int write(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    if (fault == Fault.FULL) {
      channel.write(bytes.limit(bytes.position() + bytes.remaining() / 2), offset);
      throw new IOException("No space left on device");
    }
    return channel.write(bytes, offset);
  }

  @Override
  public void sync(Path file, FileChannel channel) throws IOException {
    syncs++;
    if (fault == Fault.FAILING_SYNC) {
      throw new IOException("Input/output error");
    }
    syncedLengths.put(identity(file), channel.size());
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    syncs++;
    if (fault == Fault.FAILING_FOLDER_SYNC) {
      throw new IOException("Input/output error");
    }
    for (Path file : files(folder)) {
      syncedNames.add(identity(file));
    }
  }

  /** Drops files whose names were never synced, and tears off what was written after a sync. */
  void cutPower(Path folder, RandomGenerator random) {
    try {
      for (Path file : files(folder)) {
        if (!syncedNames.contains(identity(file))) {
          Files.delete(file);
        } else {
          try (FileChannel channel = FileChannel.open(file, WRITE)) {
            long synced = Math.min(channel.size(), syncedLengths.getOrDefault(identity(file), 0L));
            channel.truncate(random.nextLong(synced, channel.size() + 1));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes files that the test put there as having been synced. */
  void adopt(Path folder) {
    try {
      for (Path file : files(folder)) {
        syncedLengths.put(identity(file), Files.size(file));
        syncedNames.add(identity(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<Path> files(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Object identity(Path file) throws IOException {
    return Objects.requireNonNull(Files.readAttributes(file, BasicFileAttributes.class).fileKey());
  }
}
