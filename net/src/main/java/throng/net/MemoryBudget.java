package throng.net;

import io.netty.util.internal.PlatformDependent;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares some bytes among named clients. A client gets more only while it holds less than is still
 * free, so one alone stops at about half, and each that follows leaves room for the next. The last
 * eighth is only for clients that hold little. Use it on one thread.
 */
public final class MemoryBudget {
  private static final int KEPT_BACK_PART = 8;
  private static final int LITTLE_PART = 64;

  private final long limit;
  private final Map<String, Long> held = new HashMap<>();
  private long total;

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  /** One part in {@code parts} of the heap or of direct memory, whichever is smaller. */
  public static long partOfMemory(int parts) {
    return Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory()) / parts;
  }

  /** An empty reservation. */
  public Reservation open(String client) {
    return new Reservation(client);
  }

  /** What all clients hold. */
  public long total() {
    return total;
  }

  /** Whether a client that is refused has itself to blame, rather than the others. */
  public boolean holdsMuch(String client) {
    return held.getOrDefault(client, 0L) > limit / KEPT_BACK_PART;
  }

  private boolean hasRoom(String client, long more) {
    long own = held.getOrDefault(client, 0L);
    if (own + more <= limit / LITTLE_PART) {
      return total + more <= limit;
    }
    long free = limit - limit / KEPT_BACK_PART - total;
    return own < free && more <= free;
  }

  /** The bytes that one piece of a client's work holds. */
  public final class Reservation {
    private final String client;
    private long bytes;

    private Reservation(String client) {
      this.client = client;
    }

    public String client() {
      return client;
    }

    /** An empty reservation of the same client. */
    public Reservation another() {
      return open(client);
    }

    public long bytes() {
      return bytes;
    }

    /** Holds this many bytes from now on, if there is room. Shrinking always succeeds. */
    public boolean resize(long wanted) {
      long more = wanted - bytes;
      if (more > 0 && !hasRoom(client, more)) {
        return false;
      }
      if (more != 0) {
        held.merge(client, more, (own, change) -> own + change == 0 ? null : own + change);
        total += more;
        bytes = wanted;
      }
      return true;
    }

    public void release() {
      resize(0);
    }
  }
}
