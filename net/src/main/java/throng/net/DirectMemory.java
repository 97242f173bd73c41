package throng.net;

import com.google.common.primitives.Longs;
import io.netty.util.internal.PlatformDependent;
import throng.model.Role;

/** How a process divides the memory that it may take beside its heap. */
public final class DirectMemory {
  /**
   * For a small proxy's longest messages, and for buffers that are too small to be counted. It is
   * seldom used, and comes on top of the heap's size.
   */
  public static final long SLACK_BYTES = 256L << 20;

  /** A proxy's links have this part of its heap's size. */
  private static final int LINKS_PART = 5;

  private DirectMemory() {}

  /** For a proxy's rows, tables and scans. */
  public static long forReports() {
    long all = PlatformDependent.maxDirectMemory();
    long slack = Longs.constrainToRange(all - Runtime.getRuntime().maxMemory(), 0, SLACK_BYTES);
    return all - MemoryBudget.partOfMemory(LINKS_PART) - slack;
  }

  /** For the buffers of all links. */
  public static long forLinks(Role own) {
    long all = PlatformDependent.maxDirectMemory();
    return own == Role.PROXY
        ? Math.max(MemoryBudget.partOfMemory(LINKS_PART), Math.min(all, SLACK_BYTES))
        : all;
  }
}
