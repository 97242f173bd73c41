package throng.proxy.flows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.PairRun;

class LegLogTest {
  private final BufferPool pool = new BufferPool(Runnable::run);

  @Test
  void aLogBesideTheHeapFindsEveryLegAndGivesItsMemoryBack() {
    Random random = new Random(1);
    ListMultimap<Long, Long> legs = ArrayListMultimap.create();
    LegLog log = LegLog.EMPTY;
    for (int epoch = 0; epoch < 100; epoch++) {
      int size = epoch % 7 == 0 ? 0 : random.nextInt(3000);
      long[] phones = random.longs(size, 0, 20_000).toArray();
      long[] records = random.longs(size).toArray();
      IntStream.range(0, size).forEach(i -> legs.put(phones[i], records[i]));
      LegLog before = log;
      log = log.with(LegLog.sorting(phones, records), pool);
      before.runs().forEach(PairRun::release);
    }

    for (long phone = -1; phone <= 20_000; phone++) {
      assertThat(log.of(phone).toLongArray())
          .containsExactlyInAnyOrder(Longs.toArray(legs.get(phone)));
    }
    assertThat(pool.usedBytes()).isBetween(15L * legs.size(), 18L * legs.size());
    log.runs().forEach(PairRun::release);
    assertThat(pool.usedBytes()).isZero();
  }
}
