package throng.client.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SheddingTest {

  private final long[] phones = new Random(1).longs(400_000).toArray();

  @Test
  void everyShardKeepsTheSameShare() {
    int[] all = new int[Shards.COUNT];
    int[] kept = new int[Shards.COUNT];
    for (long phone : phones) {
      all[Shards.of(phone)]++;
      kept[Shards.of(phone)] += Shedding.admits(phone, 3000) ? 1 : 0;
    }
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat((double) kept[shard] / all[shard]).isCloseTo(0.3, within(0.04));
    }
    assertThat(Arrays.stream(kept).sum() / (double) phones.length).isCloseTo(0.3, within(0.003));
  }

  @Test
  void aSmallerShareIsPartOfALargerOne() {
    assertThat(Arrays.stream(phones).filter(phone -> Shedding.admits(phone, 4000)))
        .isNotEmpty()
        .allMatch(phone -> Shedding.admits(phone, 4001));
    assertThat(Arrays.stream(phones)).allMatch(phone -> Shedding.admits(phone, Shedding.ALL));
  }
}
