package throng.checker.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import throng.checker.evidence.ReportSheet;
import throng.checker.fault.FeedControl;

/** The runs of one feed: usually one, none while it is down, and two while a deploy overlaps. */
final class FeedRuns implements FeedControl, AutoCloseable {
  private final ReportSender.Opener opener;
  private final ReportSender.Listener listener;
  private final List<ReportSender> runs = new ArrayList<>();
  private boolean producing = true;

  FeedRuns(ReportSender.Opener opener, ReportSender.Listener listener) {
    this.opener = opener;
    this.listener = listener;
  }

  /** Gives a row to one of the runs; false if it is lost on its way to them. */
  synchronized boolean offer(long tag, ReportSheet sheet, int phone) {
    if (!producing || runs.isEmpty()) {
      return false;
    }
    runs.get(phone % runs.size()).send(tag, sheet, phone);
    return true;
  }

  @Override
  public void startRun() throws IOException {
    ReportSender run = opener.open(listener);
    synchronized (this) {
      runs.add(run);
    }
  }

  @Override
  public void closeOldestRun() {
    ReportSender oldest;
    synchronized (this) {
      oldest = runs.remove(0);
    }
    // Closing waits for verdicts, and the other run must go on meanwhile.
    oldest.close();
  }

  @Override
  public synchronized void setProducing(boolean producing) {
    this.producing = producing;
  }

  @Override
  public synchronized void close() {
    runs.forEach(ReportSender::close);
    runs.clear();
  }
}
