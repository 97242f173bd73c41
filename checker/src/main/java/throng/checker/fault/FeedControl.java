package throng.checker.fault;

import java.io.IOException;

/** What the faults can do to one feed of a run's load. */
public interface FeedControl {
  /** Starts another run of the feed. Runs that overlap share its phones. */
  void startRun() throws IOException;

  /** Closes the oldest run cleanly. With none left, the feed's reports are lost on their way. */
  void closeOldestRun();

  /** Makes the reports reach the feed, or be lost on their way while it runs on. */
  void setProducing(boolean producing);
}
