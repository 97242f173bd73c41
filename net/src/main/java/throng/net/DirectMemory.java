package throng.net;

import io.netty.util.internal.PlatformDependent;
import throng.model.Role;

/** How a process divides the memory that it may take beside its heap. */
public final class DirectMemory {
  /** A proxy's links have this part of its heap's size. */
  private static final int LINKS_PART = 5;

  /** A small proxy's links may promise so much, so that they take the longest messages. */
  private static final long LEAST_FOR_LINKS = 256L << 20;

  private DirectMemory() {}

  /** For a proxy's rows, tables and scans. */
  public static long forReports() {
    return PlatformDependent.maxDirectMemory() - MemoryBudget.partOfMemory(LINKS_PART);
  }

  /** For the buffers of all links. */
  public static long forLinks(Role own) {
    long all = PlatformDependent.maxDirectMemory();
    return own == Role.PROXY ? Math.max(all - forReports(), Math.min(all, LEAST_FOR_LINKS)) : all;
  }
}
