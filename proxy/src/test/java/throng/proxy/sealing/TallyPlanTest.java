package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.SourceNews;

class TallyPlanTest {
  private static final long EPOCH = 7;
  private static final List<Node> PROXIES = List.of(proxy("a"), proxy("b"));

  @Test
  void aLargeEpochIsTalliedInOneTaskAProxyAndEachShardInOne() {
    assertThat(tallies(15_000, List.of(), "a", "b"))
        .extracting(Task::proxy)
        .containsExactly("a", "b");

    List<Task> large = tallies(800_000, List.of(), "a", "b");
    assertThat(large).extracting(Task::proxy).containsExactly("a", "b");
    assertThat(large.stream().flatMap(task -> task.duties().stream()).map(Duty::shard))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, Shards.COUNT).boxed().toList());
  }

  @Test
  void aProxyIsAskedForTheSameTasksAgainAfterAnotherFails() {
    List<Task> before =
        tallies(800_000, List.of(), "a", "b").stream()
            .filter(task -> task.proxy().equals("a"))
            .toList();

    assertThat(tallies(800_000, before, "a")).containsAll(before).hasSize(2 * before.size());
  }

  private static List<Task> tallies(int rowsAShard, List<Task> earlier, String... answering) {
    int[] rows = new int[Shards.COUNT];
    Arrays.fill(rows, rowsAShard);
    long[] none = new long[Shards.COUNT];
    Inventory held =
        new Inventory(
            EPOCH,
            none,
            rows,
            none,
            Map.of(),
            List.of(),
            Set.of(),
            1,
            List.of(),
            0,
            0,
            false,
            false,
            false,
            0,
            false,
            false,
            Map.of(),
            new SourceNews(List.of(), List.of()));
    Parameters parameters = Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL);
    Catalog catalog = new Catalog(1, PROXIES, List.of(), List.of(), List.of());
    EpochDraft draft =
        new EpochDraft(EPOCH, Shedding.ALL, parameters, catalog, LedgerState.NOTHING);
    Map<String, Inventory> inventories = Maps.toMap(List.of(answering), name -> held);
    return new TallyPlan(draft, new Shards(PROXIES), inventories, Set.of(), earlier).tallies();
  }

  private static Node proxy(String name) {
    return new Node(name, Role.PROXY, "host", 1000, "", true, false);
  }
}
