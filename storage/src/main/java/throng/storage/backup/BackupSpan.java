package throng.storage.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import throng.index.geometry.ReferenceFrames;
import throng.index.history.SegmentCheck;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.net.DurableFiles;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;
import throng.storage.store.ChainedManifest;

/**
 * One span's files in a {@link BackupFolder}. Nothing in them is believed until a manifest names
 * it, so what is damaged, or was left by a run that failed, is as good as absent. Threads may work
 * on different partitions at once.
 */
public final class BackupSpan {
  private final Path root;
  private final StorageFiles names;
  private final ReferenceFrames frames;
  private final long span;

  BackupSpan(Path root, ReferenceFrames frames, long span) {
    this.root = root;
    this.names = new StorageFiles(root);
    this.frames = frames;
    this.span = span;
  }

  public long number() {
    return span;
  }

  /** The manifests that are here, by digest. */
  public Map<Digest, Manifest> manifests() throws IOException {
    Map<Digest, Manifest> manifests = new HashMap<>();
    for (Path file : manifestFiles()) {
      if (manifests.isEmpty()) {
        ifSound(root, () -> ChainedManifest.readSpan(file))
            .orElse(List.of())
            .forEach(chained -> manifests.put(chained.digest(), chained.manifest()));
      }
    }
    return manifests;
  }

  /** Whether both copies of the manifests can be read, and are the same. */
  public boolean hasManifestsTwice() throws IOException {
    List<Path> files = manifestFiles();
    return ifSound(root, () -> Files.mismatch(files.get(0), files.get(1))).orElse(0L) == -1;
  }

  /** The copy goes first, since it is read only if the other is damaged. */
  public void writeManifests(Collection<Manifest> manifests) throws IOException {
    byte[] bytes =
        ChainedManifest.encodeSpan(
            manifests.stream().map(each -> ChainedManifest.unsigned(each.encode())).toList());
    for (Path file : Lists.reverse(manifestFiles())) {
      DurableFiles.write(file, bytes);
    }
  }

  private List<Path> manifestFiles() {
    return BackupFolder.withCopy(names.manifests(span));
  }

  /** Whether there is a segment that holds exactly the blocks of these manifests. */
  public boolean hasSegment(int partition, List<Manifest> manifests) throws IOException {
    return ifSound(root, () -> checked(partition, segment(partition), manifests)).isPresent();
  }

  /** Returns a segment's bytes, or throws a {@link FormatException} unless they match. */
  public byte[] checked(int partition, byte[] segment, List<Manifest> manifests) {
    SegmentCheck.verify(frames, segment, span, partition, manifests);
    return segment;
  }

  public byte[] segment(int partition) throws IOException {
    return Files.readAllBytes(segmentFile(partition));
  }

  public void writeSegment(int partition, byte[] bytes) throws IOException {
    DurableFiles.write(segmentFile(partition), bytes);
  }

  /** Makes the log a partition's copy, in place of any segment, which did not match. */
  public void settleOnLog(int partition) throws IOException {
    if (Files.exists(logFile(partition))) {
      DurableFiles.sync(logFile(partition));
    }
    Files.deleteIfExists(segmentFile(partition));
  }

  /** The blocks in a partition's log. */
  public final class Log {
    private final Path file;
    private final Map<Digest, LogRecords.Location> records = new HashMap<>();

    private boolean readable;

    private Log(Path file) throws IOException {
      this.file = file;
      readable =
          ifSound(
                  root,
                  () -> LogRecords.scan(file, (content, at) -> records.put(Digest.of(content), at)))
              .isPresent();
    }

    /** Adds blocks. Behind a bad sector none could be read, so such a log is first written anew. */
    public void append(List<byte[]> blocks) throws IOException {
      if (!readable) {
        List<byte[]> sound = new ArrayList<>();
        for (Digest digest : digests()) {
          sound.add(block(digest));
        }
        DurableFiles.write(file, framed(sound));
        readable = true;
      }
      Files.write(file, framed(blocks), CREATE, APPEND);
    }

    public Set<Digest> digests() {
      return records.keySet();
    }

    public byte[] block(Digest digest) throws IOException {
      LogRecords.Location location = records.get(digest);
      if (location == null) {
        throw new IOException(file + " lacks a block");
      }
      return LogRecords.read(file, location);
    }
  }

  public Log log(int partition) throws IOException {
    return new Log(logFile(partition));
  }

  private static byte[] framed(List<byte[]> blocks) {
    return Bytes.concat(blocks.stream().map(LogRecords::frame).toArray(byte[][]::new));
  }

  /** A number that changes when a file that the backup relies on is written to, or goes. */
  public long stamp() throws IOException {
    Hasher stamp = Hashing.farmHashFingerprint64().newHasher();
    manifestFiles().forEach(file -> add(file.toFile(), stamp));
    for (int partition :
        ifSound(root, () -> ChainedManifest.readPartitions(names.manifests(span)))
            .orElse(Set.of())) {
      File segment = segmentFile(partition).toFile();
      add(segment.exists() ? segment : logFile(partition).toFile(), stamp);
    }
    return stamp.hash().asLong();
  }

  Path segmentFile(int partition) {
    return names.segment(span, partition);
  }

  private Path logFile(int partition) {
    return root.resolve(span + "." + partition + ".block-log");
  }

  private static void add(File file, Hasher stamp) {
    stamp.putLong(file.length()).putLong(file.lastModified());
  }

  interface Read<T> {
    T run() throws IOException;
  }

  /** A file of another release, or another user, is not damaged, and must not be replaced. */
  static <T> Optional<T> ifSound(Path root, Read<T> read) throws IOException {
    try {
      return Optional.of(read.run());
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      return Optional.empty();
    } catch (FormatException e) {
      if (e.isCorrupt()) {
        return Optional.empty();
      }
      throw new IOException(root + ": " + e.getMessage(), e);
    }
  }
}
