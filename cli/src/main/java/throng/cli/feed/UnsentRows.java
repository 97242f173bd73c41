package throng.cli.feed;

import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import throng.model.Epochs;

/**
 * Declares the rows that {@code feed} refuses as it reads. A replay reads far ahead of what it
 * sends, so each waits until the replay reaches its epoch.
 */
final class UnsentRows {
  private final Runnable declare;
  private final SortedMultiset<Long> waiting = TreeMultiset.create();
  private long lastRead = Epochs.NONE;
  private long reached;

  /** {@code declare} is run once for each row; at once, unless this is for a {@code replay}. */
  UnsentRows(boolean replay, Runnable declare) {
    this.declare = declare;
    reached = replay ? Epochs.NONE : Long.MAX_VALUE;
  }

  /** Notes the epoch of each row that has one. */
  void read(long epoch) {
    lastRead = epoch;
  }

  /** Adds a row, to the epoch of the last that had one. */
  void add() {
    if (lastRead <= reached) {
      declare.run();
    } else {
      waiting.add(lastRead);
    }
  }

  void reach(long epoch) {
    reached = Math.max(reached, epoch);
    Multiset.Entry<Long> next;
    while ((next = waiting.firstEntry()) != null && next.getElement() <= reached) {
      for (int rows = next.getCount(); rows > 0; rows--) {
        declare.run();
      }
      waiting.setCount(next.getElement(), 0);
    }
  }
}
