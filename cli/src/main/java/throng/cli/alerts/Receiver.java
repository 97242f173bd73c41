package throng.cli.alerts;

import java.util.Collection;

/** Where alerts go. A call returns once they have been taken. */
public interface Receiver {
  void send(Notice notice) throws InterruptedException;

  /** Is given the open alerts every minute, in case it has forgotten them. */
  default void remind(Collection<Notice> open) throws InterruptedException {}
}
