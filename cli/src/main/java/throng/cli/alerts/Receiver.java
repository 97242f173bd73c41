package throng.cli.alerts;

import java.util.Collection;

/** Where alerts go. A call returns once they have been taken. */
public interface Receiver {
  void send(Notice notice) throws InterruptedException;

  /** Is given the open alerts and the latest all-clears every minute, in case it forgot them. */
  default void remind(Collection<Notice> standing) throws InterruptedException {}
}
