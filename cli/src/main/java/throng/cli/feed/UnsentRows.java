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
  /** Rows come so far out of order that those around either end lie among each other. */
  static final long DISORDER_MILLIS = 60_000;

  private static final int ORDERED_ROWS = 100;

  private final Runnable declare;
  private final SortedMultiset<Long> waiting = TreeMultiset.create();

  private final long disorderEpochs;

  private long inOrder;
  private long lastRead = Epochs.NONE;
  private long reached;
  private long unwanted;

  /** {@code declare} is run once for each row; at once, unless this is for a {@code replay}. */
  UnsentRows(boolean replay, long epochMillis, Runnable declare) {
    disorderEpochs = DISORDER_MILLIS / epochMillis;
    this.declare = declare;
    reached = replay ? Epochs.NONE : Long.MAX_VALUE;
  }

  /** Notes the epoch of each row that has one, and is wanted. */
  void read(long epoch) {
    long step = lastRead == Epochs.NONE ? 0 : Math.abs(epoch - lastRead);
    inOrder = step <= disorderEpochs ? inOrder + 1 : 0;
    // In a file that is in no order of time, a row's neighbours say nothing of it.
    for (long rows = inOrder > ORDERED_ROWS ? unwanted : 0; rows > 0; rows--) {
      add();
    }
    unwanted = 0;
    lastRead = epoch;
  }

  /**
   * Notes a row that is so far beyond {@code --from} or {@code --to}. One that lies among wanted
   * rows has a wrong clock, and its phone is missing. The rest of a longer recording is no loss.
   */
  void addUnwanted(long beyondMillis) {
    unwanted += lastRead != Epochs.NONE && beyondMillis > DISORDER_MILLIS ? 1 : 0;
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
