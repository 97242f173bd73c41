package throng.proxy.memory;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.memory.MemoryAccount.Use;

/**
 * Memory for held rows and phone tables, off the heap and used again and again. They live for an
 * epoch, which is long enough for a collector to copy each of them twice while the proxy stands
 * still. The pool grows to the most that was ever in use, and notes all that is in use in its
 * {@link MemoryAccount}. Any thread may use it, and one at a time an arena. See {@code
 * journal/large-epochs.md}.
 */
public final class BufferPool {
  public static final int SLAB_BYTES = 256 << 10;

  /** An arena that has had less than this stays on the heap, where it wastes no slab. */
  private static final int SMALL_BYTES = SLAB_BYTES / 8;

  /** Slabs are cut into pages for tables, since each of a shard's arrays wastes part of one. */
  static final int PAGE_BYTES = SLAB_BYTES / 8;

  /** The most slabs that are made ahead of need. */
  private static final int RESERVE = 512;

  private static final int BATCH = 16;
  private static final int CACHE_LINE = 64;
  private static final int HUGE_PAGE = 2 << 20;

  /** A block of so many slabs begins on a huge page. From 32 MB, glibc always maps one afresh. */
  private static final int HUGE_FROM = 128;

  /** The sizes of buffers under a page's. They are too small to be counted as in use. */
  private static final List<Integer> SCRAP_BYTES = List.of(1 << 10, 16 << 10);

  private final Map<Integer, Deque<ByteBuffer>> scraps = new HashMap<>();
  private final Executor background;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private final MemoryAccount account;

  /** The slab that each page was cut from. */
  private final IdentityHashMap<ByteBuffer, ByteBuffer> slabOfPage = new IdentityHashMap<>();

  private int used;
  private boolean growing;

  /** Whether a page has come back since the idle ones were last joined. */
  private boolean mayJoin;

  /** Slabs are made ahead of need on {@code background}. */
  public BufferPool(MemoryAccount account, Executor background) {
    this.account = account;
    this.background = background;
  }

  /** With no limit. */
  public BufferPool(Executor background) {
    this(new MemoryAccount(Long.MAX_VALUE), background);
  }

  /** Memory that is all given back at once. */
  public final class Arena {
    private final List<ByteBuffer> slabs = new ArrayList<>();
    private ByteBuffer filling = ByteBuffer.allocate(0);
    private final Use use;
    private long allocated;

    private Arena(Use use) {
      this.use = use;
    }

    /** A buffer that is valid until {@link #release}. More than a slab's worth is on the heap. */
    public ByteBuffer allocate(int bytes) {
      add(bytes);
      if (bytes > SLAB_BYTES || allocated < SMALL_BYTES) {
        return ByteBuffer.allocate(bytes);
      }
      if (bytes > filling.remaining()) {
        add(filling.remaining());
        filling = slab();
        slabs.add(filling);
      }
      int at = filling.position();
      return filling.position(at + bytes).slice(at, bytes);
    }

    public void release() {
      giveBackSlabs(slabs);
      slabs.clear();
      filling = ByteBuffer.allocate(0);
      add(-allocated);
    }

    private void add(long bytes) {
      allocated += bytes;
      account.add(use, bytes);
    }
  }

  /** Grows to so many bytes ahead of any need. Their first use can take seconds a gigabyte. */
  public void reserve(long bytes) {
    while (size() < bytes) {
      List<ByteBuffer> slabs = newSlabs(HUGE_FROM);
      synchronized (this) {
        free.addAll(slabs);
      }
    }
  }

  synchronized long size() {
    return ((long) used + free.size()) * SLAB_BYTES;
  }

  public MemoryAccount account() {
    return account;
  }

  /** One for rows. */
  public Arena arena() {
    return arena(Use.ROWS);
  }

  public Arena arena(Use use) {
    return new Arena(use);
  }

  public long usedBytes() {
    return account.bytes();
  }

  /** Whether arenas may take so many more bytes. Idle pages are of no use to them until joined. */
  public synchronized boolean fitsArena(Claim claim, long bytes) {
    if (mayJoin && !account.fits(claim, bytes + idlePageBytes())) {
      joinIdlePages();
    }
    return account.fits(claim, bytes + idlePageBytes());
  }

  private long idlePageBytes() {
    return (long) scrapsOf(PAGE_BYTES).size() * PAGE_BYTES;
  }

  /** Frees each slab whose pages are all idle. */
  private void joinIdlePages() {
    mayJoin = false;
    IdentityHashMap<ByteBuffer, Integer> idle = new IdentityHashMap<>();
    Deque<ByteBuffer> pages = scrapsOf(PAGE_BYTES);
    pages.forEach(page -> idle.merge(slabOfPage.get(page), 1, Integer::sum));
    idle.values().removeIf(count -> count < SLAB_BYTES / PAGE_BYTES);
    pages.removeIf(page -> idle.containsKey(slabOfPage.get(page)));
    slabOfPage.values().removeIf(idle::containsKey);
    giveBackSlabs(List.copyOf(idle.keySet()));
  }

  /** A buffer of up to a page's size, to {@linkplain #giveBack give back}. */
  ByteBuffer atLeast(int bytes, Use use) {
    for (int size : SCRAP_BYTES) {
      if (bytes <= size) {
        return scrap(size);
      }
    }
    account.add(use, PAGE_BYTES);
    return page();
  }

  private ByteBuffer page() {
    ByteBuffer page = takePage();
    return page == null ? cut(slab()) : page;
  }

  private synchronized @Nullable ByteBuffer takePage() {
    return scrapsOf(PAGE_BYTES).poll();
  }

  /** Makes pages of a slab, and gives one. */
  private synchronized ByteBuffer cut(ByteBuffer slab) {
    for (int at = 0; at < SLAB_BYTES; at += PAGE_BYTES) {
      ByteBuffer page = slab.slice(at, PAGE_BYTES);
      slabOfPage.put(page, slab);
      scrapsOf(PAGE_BYTES).add(page);
    }
    return scrapsOf(PAGE_BYTES).remove();
  }

  private synchronized ByteBuffer scrap(int bytes) {
    ByteBuffer scrap = scrapsOf(bytes).poll();
    return scrap == null ? ByteBuffer.allocateDirect(bytes) : scrap;
  }

  private Deque<ByteBuffer> scrapsOf(int bytes) {
    return scraps.computeIfAbsent(bytes, unused -> new ArrayDeque<>());
  }

  private ByteBuffer slab() {
    ByteBuffer slab = take();
    return slab == null ? newSlabs(1).get(0) : slab.clear();
  }

  private synchronized @Nullable ByteBuffer take() {
    used++;
    growAhead();
    return free.poll();
  }

  synchronized void giveBack(List<ByteBuffer> buffers, Use use) {
    for (ByteBuffer buffer : buffers) {
      scrapsOf(buffer.capacity()).push(buffer);
      if (buffer.capacity() == PAGE_BYTES) {
        account.add(use, -PAGE_BYTES);
        mayJoin = true;
      }
    }
  }

  private synchronized void giveBackSlabs(List<ByteBuffer> slabs) {
    used -= slabs.size();
    slabs.forEach(free::push);
  }

  /**
   * A virtual machine may take 5 ms to give a megabyte that it has never used, so not on the loop.
   */
  private synchronized void growAhead() {
    int reserve = Math.min(used, Ints.constrainToRange(used / 8, 2 * BATCH, RESERVE));
    int batch = used < 2 * HUGE_FROM ? BATCH : HUGE_FROM;
    reserve = Math.max(reserve, Math.min(used, 2 * batch));
    // Slabs that are made on demand meanwhile come on top.
    boolean fits = size() + 2L * batch * SLAB_BYTES <= account.limit();
    if (!growing && free.size() + batch <= reserve && fits) {
      growing = true;
      background.execute(() -> grown(newSlabs(batch)));
    }
  }

  private synchronized void grown(List<ByteBuffer> slabs) {
    growing = false;
    free.addAll(slabs);
    growAhead();
  }

  /** In one block, so that huge pages can back them. */
  private static List<ByteBuffer> newSlabs(int count) {
    int unit = count < HUGE_FROM ? CACHE_LINE : HUGE_PAGE;
    ByteBuffer block = ByteBuffer.allocateDirect(count * SLAB_BYTES + unit - 1);
    int start = (int) (-BufferUtil.address(block) & (unit - 1));
    return IntStream.range(0, count)
        .mapToObj(i -> block.slice(start + i * SLAB_BYTES, SLAB_BYTES))
        .toList();
  }
}
