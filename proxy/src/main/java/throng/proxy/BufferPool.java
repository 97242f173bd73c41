package throng.proxy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Memory for held rows, off the heap and used again and again. Rows live for an epoch, which is
 * long enough for a collector to copy each of them twice while the proxy stands still. The pool
 * grows to the most that its holder ever kept at once. See {@code journal/large-epochs.md}.
 */
final class BufferPool {
  static final int SLAB_BYTES = 256 << 10;

  private final Deque<ByteBuffer> free = new ArrayDeque<>();

  /** Memory that is all given back at once. */
  final class Arena {
    private final List<ByteBuffer> slabs = new ArrayList<>();
    private ByteBuffer filling = ByteBuffer.allocate(0);

    /** The same bytes, valid until {@link #release}. More than a slab's worth stay on the heap. */
    ByteBuffer keep(byte[] bytes) {
      if (bytes.length > SLAB_BYTES) {
        return ByteBuffer.wrap(bytes);
      }
      if (bytes.length > filling.remaining()) {
        filling = free.isEmpty() ? ByteBuffer.allocateDirect(SLAB_BYTES) : free.pop().clear();
        slabs.add(filling);
      }
      ByteBuffer kept = filling.slice(filling.position(), bytes.length);
      filling.put(bytes);
      return kept;
    }

    void release() {
      slabs.forEach(free::push);
      slabs.clear();
      filling = ByteBuffer.allocate(0);
    }
  }

  Arena arena() {
    return new Arena();
  }
}
