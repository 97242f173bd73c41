package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.question.QuestionWorker;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Role;
import throng.model.Rules;
import throng.protocol.ReplicaReader;

class OlderRulesTest {
  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final List<String> steps = new ArrayList<>();

  /** A light question's worker, which notes where each step would run. */
  private QuestionWorker worker(String where) {
    return new QuestionWorker() {
      @Override
      public <T> CompletableFuture<T> compute(Supplier<T> work) {
        steps.add(where);
        return completedFuture(work.get());
      }

      @Override
      public QuestionWorker offLoop() {
        return worker("off the loop");
      }
    };
  }

  @Test
  void anAreaIsReadAgainOffTheLoopHoweverLittleOfItIsCounted() {
    cluster.publisher.publish(START - 2, START);
    StorageReaders readers =
        StorageReaders.open(cluster.world.client("reader", Role.GATEWAY).context(), 0, 0);
    cluster.world.runFor(1000);
    Rules widened = new Rules(Rules.CURRENT, new Bounds(9, 44, 11, 46), 20, 1, 0);
    ReferenceFrame later = new ReferenceFrame(cluster.world.parameters(), widened);
    Area newGround = Area.circle(later, 9.5, 44.5, 100, "area");
    ReplicaReader.Timeouts timeouts = new ReplicaReader.Timeouts(100, 5000);

    cluster.world.await(
        readers.past().read(newGround, START - 2, START, timeouts, worker("on the loop")));

    assertThat(steps).containsExactly("off the loop");
  }
}
