package throng.checker.load;

import java.io.IOException;
import throng.checker.evidence.ReportSheet;
import throng.client.Verdict;

/** One of the ways in which a lane's reports reach the proxies. */
public interface ReportSender extends AutoCloseable {
  /** Gets each verdict, on any thread. */
  interface Listener {
    void hear(int phone, long epoch, Verdict verdict);
  }

  /** Connects a carrier. */
  interface Opener {
    ReportSender open(Listener listener) throws IOException;
  }

  /** Sends a row of a sheet. An epoch's rows come in the order of their phones. */
  void send(ReportSheet sheet, long epoch, int phone);

  /** Waits for every verdict, and disconnects. */
  @Override
  void close();
}
