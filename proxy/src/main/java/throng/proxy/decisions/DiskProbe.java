package throng.proxy.decisions;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import throng.net.loop.Loop;
import throng.net.loop.SlowWrites;

/**
 * Times a small synced write every two seconds. The ledger commits without a follower whose disk is
 * slow, so nothing else shows it until its vote is needed.
 */
public final class DiskProbe {
  private static final long PAUSE_MILLIS = 2000;

  /** A write that has yet to end counts as one more slow one in each such time. */
  private static final long HUNG_MILLIS = 3000;

  /** A vote must be synced within an election. */
  private static final long SLOW_MILLIS = 400;

  private final Loop loop;
  private final Callable<?> write;
  private final SlowWrites slowWrites = new SlowWrites(SLOW_MILLIS);

  public DiskProbe(Loop loop, Path data) {
    this(loop, () -> sync(data.resolve("probe")));
  }

  DiskProbe(Loop loop, Callable<?> write) {
    this.loop = loop;
    this.write = write;
    loop.schedule(PAUSE_MILLIS, this::probe);
  }

  public Optional<String> problem() {
    return slowWrites.problem();
  }

  /** A write that fails is for the ledger and {@link LedgerRisks} to report. */
  private void probe() {
    long start = loop.elapsedMillis();
    Runnable note = () -> slowWrites.took(loop.elapsedMillis() - start);
    Loop.Timer hung = loop.repeat(HUNG_MILLIS, note);
    loop.offload(write)
        .whenComplete(
            (done, failure) -> {
              hung.cancel();
              note.run();
              loop.schedule(PAUSE_MILLIS, this::probe);
            });
  }

  private static Path sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1), 0);
      channel.force(true);
    }
    return file;
  }
}
