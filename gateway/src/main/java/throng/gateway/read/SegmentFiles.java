package throng.gateway.read;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.Segment;
import throng.net.MemoryBudget;

/**
 * A bounded folder of segments, from which the one that was used longest ago goes first. Nothing is
 * synced, and the folder is emptied at each start. Use it on the loop; its disk work is done off
 * it.
 */
final class SegmentFiles {
  /** Thirteen days of four million phones. */
  static final long MAX_BYTES = 4L << 30;

  /** An open segment takes about 5 kB of heap, however small its file. This bounds their number. */
  static final int LEAST_WEIGHT = 512 << 10;

  /** The audit log, and perhaps other nodes, need the same disk. */
  private static final int FREE_BYTES_PER_BYTE = 4;

  private static final long MAX_DECODED_BYTES = MemoryBudget.partOfMemory(32);
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  record SegmentId(long span, int partition) {}

  private record Copy(Segment segment, Path file, int weight) {}

  private record Written(Copy copy, long freeBytes) {}

  private final CopyDisk disk;

  private final Path folder;
  private final long maxBytes;
  private final CompletableFuture<?> emptied;
  private final Segment.Cache pieces = new Segment.Cache(MAX_DECODED_BYTES);
  private final Map<SegmentId, Copy> copies =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long weight;
  private boolean full;

  SegmentFiles(CopyDisk disk, Path folder, long maxBytes) {
    this.disk = disk;

    this.folder = folder;
    this.maxBytes = maxBytes;
    emptied = onDisk(this::empty);
  }

  /** Reading it fails if its file is damaged, or has been dropped since. */
  @Nullable Segment find(SegmentId key) {
    Copy copy = copies.get(key);
    return copy == null ? null : copy.segment;
  }

  int size() {
    return copies.size();
  }

  /** Whether the last segment to come pushed another out. */
  boolean isFull() {
    return full;
  }

  /** Writes a segment that is not here. */
  CompletableFuture<Void> add(SegmentId key, ReferenceFrame frame, byte[] bytes) {
    return emptied
        .thenCompose(done -> onDisk(() -> write(key, frame, bytes)))
        .thenAccept(
            written -> {
              copies.put(key, written.copy);
              weight += written.copy.weight;
              long room = Math.min(maxBytes, written.freeBytes / FREE_BYTES_PER_BYTE);
              full = weight > room;
              while (weight > room) {
                drop(copies.keySet().iterator().next());
              }
            });
  }

  void drop(SegmentId key) {
    Copy copy = copies.remove(key);
    if (copy != null) {
      weight -= copy.weight;
      onDisk(() -> Files.deleteIfExists(copy.file));
    }
  }

  void dropBefore(long span) {
    List.copyOf(copies.keySet()).stream().filter(key -> key.span < span).forEach(this::drop);
  }

  private Path empty() throws IOException {
    if (Files.exists(folder, NOFOLLOW_LINKS)) {
      // The folder is ours alone, so nobody can swap in a link while it is walked.
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return folder;
  }

  /** Each file has a new name, so that deleting an earlier copy can't take it away. */
  private Written write(SegmentId key, ReferenceFrame frame, byte[] bytes) throws IOException {
    Files.createDirectories(folder);
    Path file = Files.createTempFile(folder, key.span + "." + key.partition + ".", ".copy");
    try {
      Files.write(file, bytes);
      Segment segment = Segment.open(frame, source(MoreFiles.asByteSource(file)), pieces);
      return new Written(
          new Copy(segment, file, Math.max(LEAST_WEIGHT, bytes.length)),
          Files.getFileStore(folder).getUsableSpace());
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private static Segment.Source source(ByteSource file) {
    return (offset, length) -> {
      try {
        return file.slice(offset, length).read();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  private <T> CompletableFuture<T> onDisk(Callable<T> work) {
    return disk.run(work)
        .whenComplete(
            (done, failure) -> {
              if (failure != null) {
                LOG.warn("can't keep copies of segments in {}: {}", folder, failure.toString());
              }
            });
  }
}
