package throng.client;

import java.util.OptionalLong;
import java.util.Set;

/**
 * For a feed that reads a partitioned log, whose parts come and go. Its source is {@link
 * FeedSource#shared}, and one thread sends all its reports.
 */
public final class FeedParts {
  private final FeedSession session;

  FeedParts(FeedSession session) {
    this.session = session;
  }

  /** Says which parts the feed holds from now on, and how many there are. That never falls. */
  public void hold(Set<Integer> parts, int count) {
    session.accumulator.changeParts(held -> held.assign(parts, count));
  }

  /** Says which part the next reports and notes belong to. It must follow each {@link #hold}. */
  public void turnTo(int part) {
    session.accumulator.changeParts(held -> held.turnTo(part));
  }

  /** The time of the oldest report that could still count; empty while no proxy answers. */
  public OptionalLong oldestUsefulMillis() {
    return session.oldestUseful;
  }
}
