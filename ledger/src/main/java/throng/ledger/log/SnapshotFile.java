package throng.ledger.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Output;
import throng.net.DurableFiles;

/**
 * A file named {@code snapshot.TERM_INDEX} that stands for the log up to there. Inside its {@link
 * Format}: the term, the index, Ratis's last configuration entry, and the replica's state.
 */
public final class SnapshotFile {
  private static final Format FORMAT = new Format("ledger snapshot", "THLS", 1);

  public final LogPosition position;
  public final byte[] configuration;
  public final byte[] state;

  public SnapshotFile(LogPosition position, byte[] configuration, byte[] state) {
    this.position = position;
    this.configuration = configuration;
    this.state = state;
  }

  /** The newest snapshot file in a folder. */
  public static Optional<Path> newest(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(
              file ->
                  SimpleStateMachineStorage.SNAPSHOT_REGEX
                      .matcher(file.getFileName().toString())
                      .matches())
          .max(Comparator.comparing(SnapshotFile::positionOf));
    }
  }

  public static SnapshotFile read(Path file) throws IOException {
    SnapshotFile snapshot =
        FORMAT.read(
            Files.readAllBytes(file),
            in ->
                new SnapshotFile(
                    new LogPosition(in.unsigned(), in.unsigned()), in.bytes(), in.bytes()));
    if (!snapshot.position.equals(positionOf(file))) {
      throw FormatException.corrupt("a ledger snapshot is not the one that its name says");
    }
    return snapshot;
  }

  /** Writes and syncs the file, which appears whole or not at all. */
  public Path write(Path folder) throws IOException {
    Path file =
        folder.resolve(
            SimpleStateMachineStorage.getSnapshotFileName(position.term(), position.index()));
    Output body = new Output().unsigned(position.term()).unsigned(position.index());
    DurableFiles.write(file, FORMAT.wrap(body.bytes(configuration).bytes(state).toByteArray()));
    return file;
  }

  private static LogPosition positionOf(Path file) {
    return LogPosition.of(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()));
  }
}
