package throng.checker.load;

import java.io.IOException;
import throng.checker.evidence.ReportSheet;
import throng.client.Verdict;

/** One of the ways in which a feed's reports reach the proxies. */
public interface ReportSender extends AutoCloseable {
  /** Gets each verdict, and the epoch that it names, on any thread. */
  interface Listener {
    void hear(long tag, long epoch, Verdict verdict);
  }

  /** Connects a sender. */
  interface Opener {
    ReportSender open(Listener listener) throws IOException;
  }

  /** Sends a row of a sheet. */
  void send(long tag, ReportSheet sheet, int phone);

  /** Waits for every verdict, and disconnects. */
  @Override
  void close();
}
