package throng.cloak.flows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.ZoneTree;

class FlowTallyTest {
  private static final ZoneTree ZONES = new ZoneTree(Zoning.of(new ZoneGrid(0, 0, 1, 1, 32, 32)));
  private static final FlowPeriod DAY = new FlowPeriod(0, 288, true);

  @Test
  void shardsAreTalliedOneAtATimeAndGiveTheSameBytes() {
    List<Integer> shards = IntStream.range(0, 20).boxed().toList();
    List<FlowTally> together = FlowTally.parts();
    shards.forEach(shard -> count(shard, together));

    List<byte[]> sums =
        FlowTally.encodeAll(
            shards,
            (shard, parts) -> {
              assertThat(parts).allMatch(part -> part.encode().length == 0);
              count(shard, parts);
            });

    assertThat(sums).containsExactlyElementsOf(together.stream().map(FlowTally::encode).toList());
  }

  private static void count(int shard, List<FlowTally> parts) {
    Random random = new Random(shard);
    for (int left = 5000; left > 0; left--) {
      long pair = FlowPairs.of(1 + random.nextInt(100), 1 + random.nextInt(100));
      FlowTally.count(parts, DAY, ZONES, new Leg(pair, 0, random.nextInt(7200)));
    }
  }
}
