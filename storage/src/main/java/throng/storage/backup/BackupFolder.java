package throng.storage.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrames;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Signed;
import throng.net.DurableFiles;
import throng.net.rpc.ParameterCheck;

/**
 * One cluster's backup, with one copy of each block, in storage's own formats.
 *
 * <pre>
 * index                        a {@link BackupIndex}
 * SPAN.manifests               see {@link BackupSpan}
 * SPAN.PARTITION.segment       or  SPAN.PARTITION.block-log
 * </pre>
 *
 * Files are only added to until the index is replaced, and only then is anything deleted. So the
 * backup that the index names is whole, however a later one ends.
 */
public final class BackupFolder implements Closeable {
  private static final String INDEX = "index";
  private static final String LOCK = "lock";

  /** What may be in a folder in which no backup has begun. */
  private static final Pattern STRAY =
      Pattern.compile(LOCK + "|" + INDEX + DurableFiles.DRAFT_SUFFIX + "|lost\\+found");

  private static final Pattern SPAN_FILE =
      Pattern.compile(
          "(-?\\d{1,9})\\.(?:manifests|\\d{1,4}\\.segment|(\\d{1,4})\\.block-log)("
              + DurableFiles.DRAFT_SUFFIX
              + ")?");

  private final Path root;
  private final ReferenceFrames frames;
  private final @Nullable FileChannel lock;
  private final BackupIndex index;

  private BackupFolder(
      Path root, PublicKey publisher, Parameters parameters, @Nullable FileChannel lock)
      throws IOException {
    this.root = root;
    this.lock = lock;
    frames = new ReferenceFrames(parameters);
    try {
      index = BackupIndex.decode(Files.readAllBytes(root.resolve(INDEX)));
    } catch (FormatException e) {
      throw new IOException(root.resolve(INDEX) + " can't be used: " + e.getMessage(), e);
    }
    if (!index.cluster().equals(Digest.of(publisher.getEncoded()))
        || !isGenuine(index.manifest(), publisher)
        || !isGenuine(index.catalog(), publisher)) {
      throw new IOException(root + " holds the backup of another cluster");
    }
    Optional<String> difference =
        ParameterCheck.difference(parameters, index.parameters(), "in the backup");
    if (difference.isPresent()) {
      throw new IOException("the parameters differ: " + difference.get());
    }
  }

  /** Opens this cluster's backup to add to it, or begins one in a folder that is new or empty. */
  public static BackupFolder forWriting(Path root, PublicKey publisher, Parameters parameters)
      throws IOException {
    Path file = DurableFiles.createFolders(root).resolve(INDEX);
    if (!Files.exists(file)
        && !MoreFiles.listFiles(root).stream()
            .map(BackupFolder::name)
            .allMatch(STRAY.asMatchPredicate())) {
      throw new IOException(root + " holds files that are not a backup; give an empty folder");
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    try {
      lock(root, lock, false);
      if (!Files.exists(file)) {
        Digest cluster = Digest.of(publisher.getEncoded());
        DurableFiles.write(
            file, new BackupIndex(cluster, Json.write(parameters), null, null, List.of()).encode());
      }
      return new BackupFolder(root, publisher, parameters, lock);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Opens this cluster's backup, which may be on a disk that can't be written. */
  public static BackupFolder forReading(Path root, PublicKey publisher, Parameters parameters)
      throws IOException {
    if (!Files.isRegularFile(root.resolve(INDEX))) {
      throw new IOException(root + " holds no backup that 'throng backup' made");
    }
    if (!Files.exists(root.resolve(LOCK))) {
      return new BackupFolder(root, publisher, parameters, null);
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), READ);
    try {
      lock(root, lock, true);
      return new BackupFolder(root, publisher, parameters, lock);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** The index as it was when the folder was opened. */
  public BackupIndex index() {
    return index;
  }

  public BackupSpan span(long span) {
    return new BackupSpan(root, frames, span);
  }

  /** Makes these spans the backup, and then deletes what it does not need. */
  public void commit(Signed manifest, @Nullable Signed catalog, List<BackupIndex.CheckedSpan> spans)
      throws IOException {
    // A run that was killed may have left names that are not synced.
    DurableFiles.sync(root);
    DurableFiles.write(
        root.resolve(INDEX),
        new BackupIndex(index.cluster(), index.parameters(), manifest, catalog, spans).encode());
    Set<Long> kept =
        spans.stream()
            .map(span -> Math.floorDiv(span.last().epoch(), (long) frames.epochsPerSpan()))
            .collect(Collectors.toSet());
    for (Path file : MoreFiles.listFiles(root)) {
      Matcher name = SPAN_FILE.matcher(name(file));
      if (name.matches() && !isNeeded(name, kept)) {
        Files.delete(file);
      }
    }
  }

  private boolean isNeeded(Matcher name, Set<Long> kept) {
    long span = Long.parseLong(name.group(1));
    String logged = name.group(2);
    return kept.contains(span)
        && name.group(3) == null
        && (logged == null || !Files.exists(span(span).segmentFile(Integer.parseInt(logged))));
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }

  private static void lock(Path root, FileChannel file, boolean shared) throws IOException {
    if (file.tryLock(0, Long.MAX_VALUE, shared) == null) {
      throw new IOException(root + " is in use by another backup or restore");
    }
  }

  private static boolean isGenuine(@Nullable Signed signed, PublicKey publisher) {
    return signed == null || signed.verify(publisher);
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
