package throng.testkit;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Virtual time, and what is to happen in it. Events of one instant keep their order. */
final class EventQueue {
  static final long MICROS_PER_MILLI = 1000;

  private record Event(long micros, long order, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::order));
  private long nowMicros;
  private long added;

  long nowMicros() {
    return nowMicros;
  }

  void after(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + Math.max(0, delayMicros), added++, action));
  }

  /** Runs the next event if it is due by {@code limitMicros}; if none is, moves time there. */
  boolean step(long limitMicros) {
    Event next = events.peek();
    if (next == null || next.micros > limitMicros) {
      nowMicros = limitMicros;
      return false;
    }
    events.remove();
    nowMicros = next.micros;
    next.action.run();
    return true;
  }
}
