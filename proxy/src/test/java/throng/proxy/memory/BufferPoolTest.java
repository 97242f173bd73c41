package throng.proxy.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.memory.MemoryAccount.Use;

class BufferPoolTest {
  private record Epoch(BufferPool.Arena arena, List<ByteBuffer> given, List<ByteBuffer> kept) {}

  @Test
  void pagesThatAScanHasGivenBackServeRowsAgain() {
    int limit = 64 * BufferPool.SLAB_BYTES;
    BufferPool pool = new BufferPool(new MemoryAccount(limit), Runnable::run);
    Pages undoLog = new Pages(pool, Use.SCANS);
    undoLog.reserve(limit / 4 * 3 / Long.BYTES);
    assertThat(pool.fitsArena(Claim.REPORTS, limit / 2)).isFalse();

    undoLog.trim(0);

    assertThat(pool.fitsArena(Claim.REPORTS, limit / 2)).isTrue();
    pool.arena().allocate(BufferPool.SLAB_BYTES);
    assertThat(pool.size()).isLessThanOrEqualTo(limit);
  }

  @Test
  void bytesStayAsTheyWereWhileOtherArenasComeAndGo() {
    Random random = new Random(1);
    BufferPool pool = new BufferPool(Runnable::run);
    Deque<Epoch> open = new ArrayDeque<>();
    for (int round = 0; round < 50; round++) {
      open.add(new Epoch(pool.arena(), new ArrayList<>(), new ArrayList<>()));
      for (Epoch epoch : open) {
        for (int parcel = 0; parcel < 20; parcel++) {
          byte[] bytes =
              new byte[random.nextInt(2 * BufferPool.SLAB_BYTES >> random.nextInt(20) | 1)];
          random.nextBytes(bytes);
          epoch.given.add(ByteBuffer.wrap(bytes.clone()));
          epoch.kept.add(epoch.arena.allocate(bytes.length).put(0, bytes));
        }
      }
      if (open.size() > 2) {
        Epoch oldest = open.remove();
        assertThat(oldest.kept).isEqualTo(oldest.given).anyMatch(ByteBuffer::isDirect);
        oldest.arena.release();
      }
    }
  }
}
