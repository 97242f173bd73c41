package throng.ledger.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.ledger.log.EntryApplier;
import throng.ledger.log.LogPosition;
import throng.ledger.log.SnapshotFile;
import throng.net.DurableFiles;

/**
 * The state machine that Ratis drives: it feeds the {@link EntryApplier} and keeps one snapshot.
 */
final class LedgerStateMachine extends BaseStateMachine {
  /** The reply to a chunk that completed its entry. */
  static final Message APPLIED = Message.valueOf("applied");

  /**
   * A snapshot is due after this much log, or after its own size if that is more. The property lets
   * a small test cluster take one.
   */
  static final long SNAPSHOT_AFTER_BYTES =
      Long.getLong("throng.ledger.snapshotAfterBytes", 2 * RatisSettings.SEGMENT.getSize());

  /** Where a test can hold a member's syncs up. */
  static final String SYNC = "LedgerStateMachine.sync";

  /** What a Raft entry counts for beyond its bytes, so that small ones are bounded in number. */
  private static final int ENTRY_WEIGHT = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(LedgerStateMachine.class);

  private final EntryApplier applier;
  private final LedgerFiles folder;
  private final Path snapshots;
  private final FaultLatch faults;
  private final StateMachineStorage storage = new Storage();

  private byte[] configuration = {};
  private volatile @Nullable SingleFileSnapshotInfo latest;
  private volatile long bytesUntilSnapshot = SNAPSHOT_AFTER_BYTES;
  private volatile boolean paused;
  private volatile boolean replicaFailed;

  LedgerStateMachine(EntryApplier applier, LedgerFiles folder, FaultLatch faults) {
    this.applier = applier;
    this.folder = folder;
    this.snapshots = folder.snapshots();
    this.faults = faults;
  }

  boolean wantsSnapshot() {
    return bytesUntilSnapshot <= 0;
  }

  LogPosition applied() {
    return LogPosition.of(getLastAppliedTermIndex());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
    DurableFiles.createFolders(snapshots);
    reinitialize();
  }

  /**
   * Runs as Ratis syncs entries. It never syncs their folder, so a power cut could lose a whole new
   * segment, on every member at once.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    CodeInjectionForTesting.execute(SYNC, getId(), null);
    try {
      DurableFiles.sync(folder.log());
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis pauses the machine while it swaps in a leader's snapshot. */
  @Override
  public synchronized void pause() {
    paused = true;
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    try {
      folder.syncNames();
      Optional<Path> file = SnapshotFile.newest(snapshots);
      if (file.isPresent()) {
        load(file.get());
      }
      paused = false;
    } catch (IOException | RuntimeException e) {
      faults.stop("cannot load a snapshot", e);
      throw e;
    }
  }

  private void load(Path file) throws IOException {
    // Ratis does not sync a snapshot that it has received.
    DurableFiles.sync(file);
    SnapshotFile snapshot = SnapshotFile.read(file);
    callReplica(
        () -> {
          applier.restore(snapshot.position, snapshot.state);
          return Optional.empty();
        });
    configuration = snapshot.configuration;
    setLastAppliedTermIndex(snapshot.position.toRatis());
    adopt(snapshot, file);
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    LogPosition at = new LogPosition(entry.getTerm(), entry.getIndex());
    boolean completed = apply(at, entry.getStateMachineLogEntry().getLogData());
    return CompletableFuture.completedFuture(completed ? APPLIED : Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    apply(new LogPosition(term, index), null);
  }

  private synchronized boolean apply(LogPosition at, @Nullable ByteString chunk) {
    boolean completed = callReplica(() -> Optional.of(applier.apply(at, chunk))).orElse(false);
    bytesUntilSnapshot -= ENTRY_WEIGHT + (chunk == null ? 0 : chunk.size());
    updateLastAppliedTermIndex(at.toRatis());
    return completed;
  }

  @Override
  public synchronized void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto members) {
    // Ratis also calls this, out of order, with the members that come with a leader's snapshot.
    if (index == applied().index() + 1) {
      configuration =
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setConfigurationEntry(members)
              .build()
              .toByteArray();
    }
  }

  @Override
  public synchronized long takeSnapshot() throws IOException {
    LogPosition at = applied();
    Optional<byte[]> state = paused ? Optional.empty() : callReplica(() -> applier.snapshot(at));
    if (state.isEmpty()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      SnapshotFile snapshot = new SnapshotFile(at, configuration, state.get());
      adopt(snapshot, snapshot.write(snapshots));
      return at.index();
    } catch (IOException e) {
      faults.stop("cannot write a snapshot", e);
      throw e;
    }
  }

  private void adopt(SnapshotFile snapshot, Path file) throws IOException {
    latest = new SingleFileSnapshotInfo(new FileInfo(file, null), snapshot.position.toRatis());
    bytesUntilSnapshot = Math.max(SNAPSHOT_AFTER_BYTES, snapshot.state.length);
    try (Stream<Path> files = Files.list(snapshots)) {
      for (Path other : files.filter(other -> !other.equals(file)).toList()) {
        Files.delete(other);
      }
    }
  }

  /** A replica that has thrown is in an unknown state, and is never called again. */
  private <T> Optional<T> callReplica(Supplier<Optional<T>> call) {
    try {
      return replicaFailed ? Optional.empty() : call.get();
    } catch (RuntimeException | Error e) {
      replicaFailed = true;
      LOG.error("The ledger's replica failed", e);
      faults.stop(FaultLatch.describe("cannot apply its log", e), FaultLatch.Remedy.HALT);
      return Optional.empty();
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    faults.stop("cannot write its log", cause);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  /** Ratis's own storage class would trust an MD5 file that has no checksum itself. */
  private final class Storage implements StateMachineStorage {
    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
      return latest;
    }

    @Override
    public void init(RaftStorage raftStorage) {}

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
  }
}
