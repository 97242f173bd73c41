package throng.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ContiguousSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.testkit.World;

class ReplicaReaderTest {
  private static final int PARTITIONS = 16;

  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9, 44, 10, 45), ClockSource.FEED);
  private static final int SPAN = 360;
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(20, 60_000);

  /** How a server behaves. With a negative delay it fails after that long. */
  private record Server(BitSet holds, long delayMillis) {}

  private static final class Stage {
    final World world;
    final Loop loop;
    final ReplicaReader replicas;
    final List<Node> nodes;
    final Map<Node, Server> servers = new HashMap<>();
    final List<Node> asked = new ArrayList<>();

    Stage(long seed, int count) {
      nodes =
          IntStream.range(0, count)
              .mapToObj(i -> new Node("s" + i, Role.STORAGE, "s" + i, 1, "", false, false))
              .toList();
      Catalog catalog = new Catalog(1, nodes, List.of(), List.of(), List.of());
      world = new World(seed, PARAMETERS, catalog);
      loop = world.client("gateway", Role.GATEWAY).loop();
      replicas = new ReplicaReader(loop, catalog, PARAMETERS.epochs());
    }

    /** Gives how often each partition's epochs were answered for. */
    int[][] gather(int partitions, int from, int to) {
      int[][] times = new int[PARTITIONS][to];
      world.await(
          replicas.gather(
              Slice.covering(
                  replicas.placement(), ContiguousSet.closedOpen(0, partitions), from, to),
              TIMEOUTS,
              this::ask,
              held -> {
                Slice slice = held.slice();
                slice.epochs().stream()
                    .forEach(
                        epoch -> times[slice.partition()][(int) slice.span() * SPAN + epoch]++);
              }));
      return times;
    }

    private CompletableFuture<List<SliceResult<String>>> ask(Node node, List<Slice> slices) {
      assertThat(slices).hasSizeBetween(1, ReadProtocol.MAX_SLICES);
      asked.add(node);
      Server server = servers.getOrDefault(node, new Server(range(0, SPAN), 1));
      CompletableFuture<List<SliceResult<String>>> answer = new CompletableFuture<>();
      loop.schedule(
          Math.abs(server.delayMillis),
          () -> {
            if (server.delayMillis < 0) {
              answer.completeExceptionally(new CallException(CallException.Code.LOST, "gone"));
            } else {
              answer.complete(
                  slices.stream()
                      .map(at -> new SliceResult<>(at.within(server.holds), ""))
                      .toList());
            }
          });
      return answer;
    }
  }

  @Test
  void eachEpochIsAnsweredForExactlyOnceOrTheWholeFails() {
    int complete = 0;
    for (int seed = 0; seed < 300; seed++) {
      Stage stage = new Stage(seed, 4 + seed % 5);
      RandomGenerator random = stage.world.random();
      BitSet reachable = new BitSet();
      for (Node node : stage.nodes) {
        BitSet holds = range(0, SPAN);
        for (int holes = random.nextInt(4); holes > 0; holes--) {
          int start = random.nextInt(SPAN);
          holds.clear(start, random.nextInt(start, SPAN + 1));
        }
        long delay = random.nextInt(-40, 100);
        stage.servers.put(node, new Server(holds, delay));
        reachable.or(delay < 0 ? new BitSet() : holds);
      }
      int to = SPAN * random.nextInt(2, 20);
      if (reachable.cardinality() < SPAN) {
        assertThatThrownBy(() -> stage.gather(PARTITIONS, 7, to), "seed %d", seed)
            .hasMessageContaining("no storage server that answers");
      } else {
        complete++;
        int[] once = IntStream.range(0, to).map(epoch -> epoch < 7 ? 0 : 1).toArray();
        for (int[] times : stage.gather(PARTITIONS, 7, to)) {
          assertThat(times).as("seed %d", seed).isEqualTo(once);
        }
      }
    }
    assertThat(complete).isBetween(100, 290);
  }

  @Test
  void theHomesShareTheQuestionsAndEachCostsOneCall() {
    Stage stage = new Stage(1, 40);

    IntStream.range(0, 3).forEach(i -> stage.gather(1, 0, 120));

    assertThat(stage.asked)
        .containsExactlyInAnyOrderElementsOf(stage.replicas.placement().rank(0, 0).subList(0, 3));
  }

  @Test
  void aSilentServerIsPassedOverAndThenAskedLast() {
    Stage stage = new Stage(1, 40);
    Node silent = stage.replicas.placement().rank(0, 0).get(0);
    stage.servers.put(silent, new Server(range(0, SPAN), 1_000_000));

    IntStream.range(0, 30).forEach(i -> stage.gather(1, 0, 120));

    assertThat(stage.asked).hasSize(31).containsOnlyOnce(silent);
  }

  @Test
  void slowHomesDoNotSendEveryQuestionThroughTheWholeCluster() {
    Stage stage = new Stage(1, 40);
    List<Node> rank = stage.replicas.placement().rank(0, 0);
    rank.forEach(node -> stage.servers.put(node, new Server(new BitSet(), 1)));
    rank.subList(0, 3).forEach(home -> stage.servers.put(home, new Server(range(0, SPAN), 200)));

    IntStream.range(0, 5).forEach(i -> stage.gather(1, 0, 120));

    assertThat(stage.asked).isSubsetOf(rank.subList(0, 6));
  }

  @Test
  void aWalkEndsAtItsDeadline() {
    Stage stage = new Stage(1, 4);
    stage.nodes.forEach(node -> stage.servers.put(node, new Server(range(0, SPAN), 1_000_000)));

    assertThatThrownBy(() -> stage.gather(1, 0, 1)).hasMessageContaining("in time");
  }

  private static BitSet range(int from, int to) {
    BitSet bits = new BitSet();
    bits.set(from, to);
    return bits;
  }
}
