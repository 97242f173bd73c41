package throng.client;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.List;
import throng.net.loop.Loop;

/**
 * The verdicts of reports that are refused at once. The feed's loop tells them, so that no caller
 * runs the listener or waits for it.
 */
final class Refusals {
  private static final int MAX_UNTOLD = 128 * 1024;

  /** Waking the loop costs as much as ten reports do, so a stream of refusals is told so often. */
  private static final long GATHER_MILLIS = 10;

  private record Refusal(long tag, long epoch, Verdict verdict, long millis) {}

  private final Loop loop;
  private final VerdictListener listener;
  private List<Refusal> untold = new ArrayList<>();
  private boolean due;
  private long toldAt = Long.MIN_VALUE;
  private boolean closed;
  private volatile boolean full;

  Refusals(Loop loop, VerdictListener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  synchronized void add(long tag, long epoch, Verdict verdict) {
    Preconditions.checkState(!closed, "the feed is closed");
    untold.add(new Refusal(tag, epoch, verdict, loop.wallMillis()));
    full = untold.size() >= MAX_UNTOLD;
    if (!due) {
      due = true;
      loop.execute(this::tell);
    }
  }

  boolean full() {
    return full;
  }

  void awaitRoom() throws InterruptedException {
    if (full) {
      synchronized (this) {
        while (full) {
          wait();
        }
      }
    }
  }

  /** Takes no more, if all have been told. Only the loop may call this. */
  synchronized boolean closeIfTold() {
    closed = untold.isEmpty();
    return closed;
  }

  private void tell() {
    for (Refusal each : take()) {
      listener.onVerdict(each.tag, each.epoch, each.verdict, each.millis, each.millis);
    }
  }

  private synchronized List<Refusal> take() {
    List<Refusal> taken = untold;
    untold = new ArrayList<>();
    full = false;
    notifyAll();
    long now = loop.elapsedMillis();
    due = now == toldAt;
    toldAt = now;
    if (due) {
      loop.timeout(GATHER_MILLIS, this::tell);
    }
    return taken;
  }
}
