package throng.net.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** The bytes of all bodies that reach a server, which show what its link can carry. */
final class Inflow {
  /** A moment, and the bytes that had come by then. */
  record Mark(long nanos, long bytes) {}

  private long bytes;

  void add(int more) {
    bytes += more;
  }

  Mark mark() {
    return new Mark(System.nanoTime(), bytes);
  }

  /** Whether as much as the largest body has come for each second, and at least once. */
  boolean wasQuickSince(Mark mark) {
    long seconds = Math.max(1, NANOSECONDS.toSeconds(System.nanoTime() - mark.nanos));
    return (bytes - mark.bytes) / seconds >= Request.MAX_BODY_BYTES;
  }
}
