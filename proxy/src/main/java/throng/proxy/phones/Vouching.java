package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.IntToLongFunction;
import throng.proxy.wire.Doubts;

/** What the senders vouch for in one epoch. An outage has it asked of every phone. */
final class Vouching {
  /** A healthy sender may always be so far behind. Places still bridge its phones' silences. */
  static final int LAG_MILLIS = 10_000;

  private final ScanWindow window;
  private final Doubts doubts;
  private final Int2LongOpenHashMap throughMillis = new Int2LongOpenHashMap(0);
  private final IntToLongFunction lookUp;

  Vouching(ScanContext context) {
    window = context.window();
    doubts = context.terms().doubts();
    lookUp = doubts::throughMillis;
  }

  /** Whether a sender vouches for the time at which a phone ran out that was last heard then. */
  boolean covers(int sender, int heardTime) {
    return through(sender) >= window.middleMillis() + window.dueTime(heardTime);
  }

  /** Whether a sender was hardly behind when it was judged, an epoch ago. */
  boolean merelyLags(int sender) {
    return through(sender) >= window.middleMillis() - window.length() - LAG_MILLIS;
  }

  private long through(int sender) {
    return doubts.senders().isEmpty()
        ? Long.MAX_VALUE
        : throughMillis.computeIfAbsent(sender, lookUp);
  }
}
