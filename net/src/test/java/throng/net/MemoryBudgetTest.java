package throng.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.net.MemoryBudget.Reservation;

class MemoryBudgetTest {
  private static final int LIMIT = 64_000;

  @Test
  void theLimitHoldsAndAFewClientsNeverShutOutASmallOne() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryBudget budget = new MemoryBudget(LIMIT);
      List<Reservation> all =
          IntStream.range(0, 200).mapToObj(i -> budget.open("client " + i % 7)).toList();
      Reservation small = budget.open("small");
      for (int step = 0; step < 2000; step++) {
        all.get(random.nextInt(all.size())).resize(random.nextInt(1 << random.nextInt(17)));

        assertThat(small.resize(LIMIT / 64)).as("seed %d", seed).isTrue();
        assertThat(budget.total()).as("seed %d", seed).isLessThanOrEqualTo(LIMIT);
        small.release();
        assertThat(budget.total()).isEqualTo(all.stream().mapToLong(Reservation::bytes).sum());
      }
    }
  }
}
