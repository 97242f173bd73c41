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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrames;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.net.DurableFiles;
import throng.net.rpc.ParameterCheck;

/**
 * One cluster's backup, with one copy of each block, in storage's own formats.
 *
 * <pre>
 * index                        a {@link BackupIndex}, and again as index-copy
 * places/                      the sheets that the catalog names, and again in places-copy/
 * SPAN.manifests               see {@link BackupSpan}, and again as SPAN.manifests-copy
 * SPAN.PARTITION.segment       or  SPAN.PARTITION.block-log
 * </pre>
 *
 * Files are only added to until the index is replaced, and only then is anything deleted. So the
 * backup that the index names is whole, however a later one ends. The index and the manifests vouch
 * for all that is older, so each is kept twice.
 */
public final class BackupFolder implements Closeable {
  private static final String INDEX = "index";
  private static final String LOCK = "lock";
  private static final String COPY = "-copy";

  /** What may be in a folder in which no backup has begun. */
  private static final Pattern STRAY =
      Pattern.compile(
          LOCK + "|" + INDEX + "(" + COPY + ")?" + DurableFiles.DRAFT_SUFFIX + "|lost\\+found");

  private static final Pattern SPAN_FILE =
      Pattern.compile(
          "(-?\\d{1,9})\\.(?:manifests(?:-copy)?|\\d{1,4}\\.segment|(\\d{1,4})\\.block-log)("
              + DurableFiles.DRAFT_SUFFIX
              + ")?");

  private final Path root;
  private final Parameters parameters;
  private final ReferenceFrames frames;
  private final @Nullable FileChannel lock;
  private final BackupIndex index;

  private BackupFolder(
      Path root, PublisherKeys publisher, Parameters parameters, @Nullable FileChannel lock)
      throws IOException {
    this.root = root;
    this.parameters = parameters;
    this.lock = lock;
    frames = new ReferenceFrames(parameters);
    index = readIndex(root);
    if (!index.cluster().equals(Digest.of(publisher.first().getEncoded()))
        || !isGenuine(index.manifest(), publisher)
        || !isGenuine(index.catalog(), publisher)) {
      throw new IOException(root + " holds the backup of another cluster");
    }
    requireKnownVersion(index.catalog());
    Optional<String> difference =
        ParameterCheck.forbiddenChange(parameters, index.parameters(), "in the backup");
    if (difference.isPresent()) {
      throw new IOException("the parameters differ: " + difference.get());
    }
  }

  /** Opens this cluster's backup to add to it, or begins one in a folder that is new or empty. */
  public static BackupFolder forWriting(Path root, PublisherKeys publisher, Parameters parameters)
      throws IOException {
    if (!hasIndex(DurableFiles.createFolders(root))
        && !MoreFiles.listFiles(root).stream()
            .map(BackupFolder::name)
            .allMatch(STRAY.asMatchPredicate())) {
      throw new IOException(root + " holds files that are not a backup; give an empty folder");
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    try {
      lock(root, lock, false);
      if (!hasIndex(root)) {
        Digest cluster = Digest.of(publisher.first().getEncoded());
        write(root, new BackupIndex(cluster, Json.write(parameters), null, null, List.of()));
      }
      return new BackupFolder(root, publisher, parameters, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Opens this cluster's backup, which may be on a disk that can't be written. */
  public static BackupFolder forReading(Path root, PublisherKeys publisher, Parameters parameters)
      throws IOException {
    if (!hasIndex(root)) {
      throw new IOException(root + " holds no backup that 'throng backup' made");
    }
    if (!Files.exists(root.resolve(LOCK))) {
      return new BackupFolder(root, publisher, parameters, null);
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), READ);
    try {
      lock(root, lock, true);
      return new BackupFolder(root, publisher, parameters, lock);
    } catch (IOException | RuntimeException e) {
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
    // The cluster may have gained a country since the backup was begun.
    write(root, new BackupIndex(index.cluster(), Json.write(parameters), manifest, catalog, spans));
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

  /** A file that is kept twice, and then its copy. */
  static List<Path> withCopy(Path file) {
    return List.of(file, file.resolveSibling(name(file) + COPY));
  }

  private static boolean hasIndex(Path root) {
    return withCopy(root.resolve(INDEX)).stream().anyMatch(Files::isRegularFile);
  }

  private static BackupIndex readIndex(Path root) throws IOException {
    for (Path file : withCopy(root.resolve(INDEX))) {
      Optional<BackupIndex> index =
          BackupSpan.ifSound(file, () -> BackupIndex.decode(Files.readAllBytes(file)));
      if (index.isPresent()) {
        return index.get();
      }
    }
    throw new IOException(root.resolve(INDEX) + " is damaged, and has no sound copy");
  }

  private static void write(Path root, BackupIndex index) throws IOException {
    for (Path file : withCopy(root.resolve(INDEX))) {
      DurableFiles.write(file, index.encode());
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

  private void requireKnownVersion(@Nullable Signed catalog) {
    try {
      if (catalog != null) {
        Catalog.decode(catalog.content());
      }
    } catch (FormatException tooNew) {
      throw new IllegalArgumentException(root + ": " + tooNew.getMessage(), tooNew);
    }
  }

  private static boolean isGenuine(@Nullable Signed signed, PublisherKeys publisher) {
    return signed == null || publisher.isOwn(signed);
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
