package throng.ledger.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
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
 * copy/       another member's raft/, about to replace this one's
 * set-aside/  the last raft/ that could not be used, kept for an operator to look at
 * recover     an operator's word that a majority of the disks is lost, with a line for each member
 *             that is not to be waited for
 * </pre>
 */
final class LedgerFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerFiles.class);
  private static final String RECOVER = "recover";

  /** As much as Ratis claims at a time. */
  private static final int PROBE_BYTES = 4 << 20;

  /** A read error that outlasts so many starts, a second apart, is taken for a bad sector. */
  private static final int READ_ATTEMPTS = 60;

  private final Path root;
  private final Path group;
  private int readFailures;

  LedgerFiles(Path root) throws IOException {
    this.root = DurableFiles.createFolders(root.toAbsolutePath());
    this.group = raft().resolve(RaftMember.GROUP.getUuid().toString());
  }

  static void askForRecovery(Path root, Set<String> without) throws IOException {
    DurableFiles.write(root.resolve(RECOVER), String.join("\n", without).getBytes(UTF_8));
  }

  void askForRecovery() throws IOException {
    LOG.warn("Most voters have had to set their logs aside, so the ledger recovers from the rest");
    askForRecovery(root, givenUp());
  }

  boolean recoveryAsked() {
    return Files.exists(root.resolve(RECOVER));
  }

  /** The members that a recovery is to go on without. */
  Set<String> givenUp() {
    try {
      return Set.copyOf(Files.readAllLines(root.resolve(RECOVER)));
    } catch (IOException notAsked) {
      return Set.of();
    }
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

  byte[] copy() throws IOException {
    return LogCopy.of(group);
  }

  /** Keeps a {@link LogCopy}, which takes the place of the log if that is set aside next. */
  void keep(byte[] copy) throws IOException {
    Path draft = root.resolve("copy.new");
    deleteTree(draft);
    LogCopy.unpack(copy, draft.resolve(raft().relativize(group)));
    DurableFiles.move(draft, copied());
  }

  /** Readies the files for Ratis, or sets them aside if they are damaged. */
  void prepare() throws IOException {
    DurableFiles.createFolders(root);
    Optional<IOException> failure = writeFailure();
    if (failure.isPresent()) {
      throw new IOException("its disk takes no writes (" + failure.get().getMessage() + ")");
    }
    if (Files.exists(copied()) && Files.notExists(raft())) {
      DurableFiles.move(copied(), raft());
    }
    deleteTree(copied());
    if (Files.notExists(group)) {
      return;
    }
    try {
      check();
      readFailures = 0;
    } catch (FileSystemException | FileNotFoundException e) {
      throw e; // No permission, or no file handles: the files themselves may be fine.
    } catch (IOException | FormatException | IllegalStateException | IllegalArgumentException e) {
      if (e instanceof FormatException format && !format.isCorrupt()) {
        throw format;
      }
      Optional<String> unreadable = unreadable();
      if (unreadable.isPresent() && ++readFailures < READ_ATTEMPTS) {
        throw new IOException(unreadable.get());
      }
      readFailures = 0;
      setAside(FaultLatch.describe("its files are damaged", e));
    }
  }

  /** Why the disk does not give one of the files, whatever is in it. */
  private Optional<String> unreadable() {
    for (Path file : MoreFiles.fileTraverser().breadthFirst(group)) {
      try {
        if (Files.isRegularFile(file)) {
          LogSegments.readThrough(file);
        }
      } catch (IOException e) {
        return Optional.of("can't read %s (%s)".formatted(file, e.getMessage()));
      }
    }
    return Optional.empty();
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
      LogSegments.check(
          storage, snapshot.map(found -> found.position).orElse(LogPosition.NONE).index());
      deleteTree(storage.getStorageDir().getTmpDir().toPath());
      // Ratis keeps the members in a file with no checksum. The snapshot and the log have them too.
      Path members = log().resolve("raft-meta.conf");
      Files.deleteIfExists(members);
      if (snapshot.isPresent()) {
        Files.write(members, snapshot.get().configuration);
      }
    }
  }

  private Path copied() {
    return root.resolve("copy");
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
