import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;

/**
 * Sends the rows of crowd.py through the library, and writes their verdicts, both in binary. The
 * arguments are a feed's folder and the number of phones.
 */
public final class CrowdFeed {
  private static final DataOutputStream OUT =
      new DataOutputStream(new BufferedOutputStream(System.out, 1 << 16));

  private CrowdFeed() {}

  public static void main(String[] args) throws Exception {
    ScheduledExecutorService flusher = Executors.newSingleThreadScheduledExecutor();
    flusher.scheduleWithFixedDelay(CrowdFeed::flush, 50, 50, TimeUnit.MILLISECONDS);
    try (Feed feed = Feed.connect(Path.of(args[0]), FeedSource.named("crowd"), CrowdFeed::write)) {
      long[] phones = new long[Integer.parseInt(args[1])];
      for (int i = 0; i < phones.length; i++) {
        phones[i] = feed.phone("+39" + (3_480_000_000L + i));
      }
      OUT.writeByte(0);
      DataInputStream in = new DataInputStream(new BufferedInputStream(System.in, 1 << 16));
      for (long tag = in.readLong(); tag >= 0; tag = in.readLong()) {
        long phone = phones[(int) (tag % phones.length)] + in.readLong();
        feed.sendAt(tag, phone, in.readLong(), in.readDouble(), in.readDouble(), 0, 0, 10);
      }
    } finally {
      flusher.shutdown();
      flush();
    }
  }

  private static synchronized void write(
      long tag, long epoch, Verdict verdict, long sent, long answered) {
    try {
      OUT.writeLong(tag);
      OUT.writeLong(epoch);
      OUT.writeByte(verdict.ordinal());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static synchronized void flush() {
    try {
      OUT.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
