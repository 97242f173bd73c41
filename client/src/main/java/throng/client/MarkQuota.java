package throng.client;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import throng.model.Epochs;

/** Keeps an epoch's marks and nameless rows from growing with a backlog. Not thread-safe. */
final class MarkQuota {
  /** Enough to say where they are. The account counts the rest. */
  private static final int MAX_NAMELESS = 1 << 16;

  /** At up to 32 bytes each, a sixteenth of the heap. Beyond that, a phone may be marked again. */
  private static final long MAX_REMEMBERED = Runtime.getRuntime().maxMemory() / 512;

  private long epoch = Epochs.NONE;
  private LongSet marked = new LongOpenHashSet();
  private int nameless;

  /** Whether a phone has no mark yet. Only the newest epoch's are remembered. */
  boolean takesMark(long wanted, long phone) {
    turnTo(wanted);
    if (marked.size() >= MAX_REMEMBERED) {
      marked.clear();
    }
    return wanted < epoch || marked.add(phone);
  }

  /** The number of one more nameless row, or -1 if there are enough. */
  int nextNameless(long wanted) {
    turnTo(wanted);
    return nameless < MAX_NAMELESS ? nameless++ : -1;
  }

  /** Lets go of earlier epochs. */
  void turnTo(long wanted) {
    if (wanted > epoch) {
      epoch = wanted;
      marked = new LongOpenHashSet();
      nameless = 0;
    }
  }
}
