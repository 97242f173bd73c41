package throng.ledger.ratis;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.SnapshotInfo;
import throng.ledger.log.SnapshotFile;
import throng.model.FormatException;

/** Reads a running member's files back, and compares them with what it believes it has saved. */
record LedgerScrub(LedgerFiles folder, RaftServer.Division division) {
  private static final int ATTEMPTS = 5;

  /** While this stays the same, Ratis only adds to the open segment. */
  private record Layout(long term, long snapshot, Set<Path> files) {}

  /** Blocks. It throws if the files keep changing. */
  Optional<String> damage() throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Layout before = layout();
      Optional<String> damage = read(before.term);
      // A follower's log can also be cut back, which the second reading allows for.
      if (damage.isEmpty() || (damage.equals(read(before.term)) && before.equals(layout()))) {
        return damage;
      }
    }
    throw new IOException("the ledger's files kept changing while they were read");
  }

  private Layout layout() throws IOException {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return new Layout(
        division.getRaftStorage().getMetadataFile().getMetadata().getTerm(),
        snapshot == null ? -1 : snapshot.getIndex(),
        Set.copyOf(MoreFiles.listFiles(folder.log())));
  }

  private Optional<String> read(long term) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    try {
      if (snapshot != null) {
        SnapshotFile.read(snapshot.getFiles().get(0).getPath());
      }
      if (term > 0) {
        requireTerm(term);
      }
      LogSegments.requireEntries(
          folder.log(),
          snapshot == null ? 0 : snapshot.getIndex() + 1,
          division.getRaftLog().getFlushIndex());
      return Optional.empty();
    } catch (IOException | FormatException | IllegalStateException | IllegalArgumentException e) {
      return Optional.of(FaultLatch.describe("its files are damaged", e));
    }
  }

  /** Ratis reads this file only as it starts. */
  private void requireTerm(long term) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(folder.log().resolve("raft-meta"))) {
      saved.load(in);
    }
    // Ratis writes a new term to the file before it tells of it.
    Long savedTerm = Longs.tryParse(saved.getProperty("term", ""));
    if (savedTerm == null || savedTerm < term || !saved.containsKey("votedFor")) {
      throw new IOException("raft-meta lacks term " + term + " or its vote");
    }
  }
}
