package throng.ledger.ratis;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.ledger.log.LogPosition;
import throng.ledger.log.SnapshotFile;
import throng.model.FormatException;
import throng.net.DurableFiles;

/**
 * A member's files, inside the data folder that its node has locked.
 *
 * <pre>
 * raft/       Ratis's log, term and vote, and the snapshot
 * set-aside/  the last raft/ that could not be used, kept for an operator to look at
 * recover     an operator's word that a majority of the disks is lost
 * </pre>
 */
final class LedgerFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerFiles.class);
  private static final String RECOVER = "recover";

  /** As much as Ratis claims at a time. */
  private static final int PROBE_BYTES = 4 << 20;

  private final Path root;
  private final Path group;

  LedgerFiles(Path root) throws IOException {
    this.root = DurableFiles.createFolders(root.toAbsolutePath());
    this.group = raft().resolve(RaftMember.GROUP.getUuid().toString());
  }

  static void askForRecovery(Path root) throws IOException {
    DurableFiles.write(root.resolve(RECOVER), new byte[0]);
  }

  boolean recoveryAsked() {
    return Files.exists(root.resolve(RECOVER));
  }

  void recoveryDone() throws IOException {
    Files.deleteIfExists(root.resolve(RECOVER));
    DurableFiles.sync(root);
  }

  Path raft() {
    return root.resolve("raft");
  }

  /** The folder of the log's segments, and of the term and vote. */
  Path log() {
    return group.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
  }

  /** Makes the names of the folders that Ratis has created or swapped last. */
  void syncNames() throws IOException {
    for (Path folder : List.of(snapshots(), group, raft(), root, root.resolve(".."))) {
      DurableFiles.sync(folder);
    }
  }

  Path snapshots() {
    return group.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
  }

  /** Whether there is no log. Ratis would go on writing to the open files of a deleted one. */
  boolean isEmpty() {
    return Files.notExists(log());
  }

  boolean hasSetAside() {
    return Files.exists(aside());
  }

  /** Why the disk takes no more writes; empty if it does. */
  synchronized Optional<IOException> writeFailure() {
    Path probe = root.resolve("probe");
    try {
      try {
        Files.write(probe, new byte[PROBE_BYTES], CREATE, WRITE, DSYNC);
      } finally {
        Files.deleteIfExists(probe);
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  /** Readies the files for Ratis, or sets them aside if they are damaged. */
  void prepare() throws IOException {
    DurableFiles.createFolders(root);
    Optional<IOException> failure = writeFailure();
    if (failure.isPresent()) {
      throw new IOException("its disk takes no writes (" + failure.get().getMessage() + ")");
    }
    if (Files.notExists(group)) {
      return;
    }
    try {
      check();
    } catch (FileSystemException e) {
      throw e; // No permission, or no file handles: the files themselves may be fine.
    } catch (IOException | FormatException | IllegalStateException | IllegalArgumentException e) {
      if (e instanceof FormatException format && !format.isCorrupt()) {
        throw format;
      }
      setAside(FaultLatch.describe("its files are damaged", e));
    }
  }

  void setAside(String reason) throws IOException {
    LOG.warn("The ledger starts empty, because {}. The old files are in {}", reason, aside());
    deleteTree(aside());
    Files.move(raft(), aside());
    DurableFiles.sync(root);
  }

  private void check() throws IOException {
    Optional<Path> file = SnapshotFile.newest(snapshots());
    Optional<SnapshotFile> snapshot =
        file.isPresent() ? Optional.of(SnapshotFile.read(file.get())) : Optional.empty();
    try (RaftStorage storage =
        StorageImplUtils.newRaftStorage(
            group.toFile(),
            SizeInBytes.ZERO,
            RaftStorage.StartupOption.RECOVER,
            CorruptionPolicy.EXCEPTION)) {
      storage.initialize();
      checkLog(storage, snapshot.map(found -> found.position).orElse(LogPosition.NONE).index());
      deleteTree(storage.getStorageDir().getTmpDir().toPath());
      // Ratis keeps the members in a file with no checksum. The snapshot and the log have them too.
      Path members = log().resolve("raft-meta.conf");
      Files.deleteIfExists(members);
      if (snapshot.isPresent()) {
        Files.write(members, snapshot.get().configuration);
      }
    }
  }

  /**
   * Checks that the segments run on from the snapshot without a gap, and deletes those that it
   * covers: Ratis would take their end for the end of the log.
   *
   * <p>Only the open segment may end in a bad entry, where Ratis cuts it. A power cut can leave
   * that on all members at once, so it must not cost a member the rest of its log.
   */
  private static void checkLog(RaftStorage storage, long snapshotIndex) throws IOException {
    long next = snapshotIndex + 1;
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      String name = segment.getPath().getFileName().toString();
      boolean open = name.startsWith("log_inprogress_");
      AtomicLong last = new AtomicLong(-1);
      int count =
          LogSegment.readSegmentFile(
              segment.getPath().toFile(),
              segment.getStartEnd(),
              RatisSettings.BATCH,
              open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
              null,
              entry -> last.set(entry.getIndex()));
      long first = last.get() - count + 1;
      boolean whole =
          open
              ? count == 0 || name.equals("log_inprogress_" + first)
              : name.equals("log_" + first + "-" + last.get());
      if (!whole) {
        throw new IOException(name + " does not hold the entries that its name says");
      }
      if (last.get() <= snapshotIndex) {
        Files.delete(segment.getPath());
      } else if (first > next || (first < next && next > snapshotIndex + 1)) {
        throw new IOException(name + " does not follow entry " + (next - 1));
      } else {
        next = last.get() + 1;
        // Ratis takes all that it reads to be on the disk, even after the process was killed.
        DurableFiles.sync(segment.getPath());
      }
    }
  }

  private Path aside() {
    return root.resolve("set-aside");
  }

  private static void deleteTree(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
