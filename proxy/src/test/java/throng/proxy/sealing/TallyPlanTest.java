package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.model.Role;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Inventory;

class TallyPlanTest {
  private static final long EPOCH = 7;

  @Test
  void aLargeEpochIsTalliedInSeveralTasksAProxyAndEachShardInOne() {
    assertThat(tallies(30_000)).extracting(Task::proxy).containsExactly("a", "b");

    List<Task> large = tallies(800_000);
    assertThat(large).hasSizeGreaterThan(10);
    assertThat(large.stream().flatMap(task -> task.duties().stream()).map(Duty::shard))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, Shards.COUNT).boxed().toList());
  }

  private static List<Task> tallies(int rowsAShard) {
    List<Node> proxies = List.of(proxy("a"), proxy("b"));
    int[] rows = new int[Shards.COUNT];
    Arrays.fill(rows, rowsAShard);
    Inventory held =
        new Inventory(EPOCH, new long[Shards.COUNT], rows, 0, List.of(), 0, 0, false, List.of());
    return new TallyPlan(EPOCH, proxies, new Shards(proxies), Map.of("a", held, "b", held), null)
        .tallies();
  }

  private static Node proxy(String name) {
    return new Node(name, Role.PROXY, "host", 1000, "", true, false);
  }
}
