package throng.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.When;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.model.ClockSource;
import throng.model.KeyScope;
import throng.model.Role;
import throng.protocol.ReplicaReader;

class HistoryReaderTest {
  /** Room for a little over three of the publisher's epochs. */
  private static final int ROOM = 100_000;

  static final QuestionWorker AT_ONCE =
      new QuestionWorker() {
        @Override
        public <T> CompletableFuture<T> compute(Supplier<T> work) {
          return CompletableFuture.completedFuture(work.get());
        }
      };

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final ReferenceFrame frame = new ReferenceFrame(cluster.world.parameters());
  private final Area everywhere = Area.circle(frame, 10.1, 45.07, 50_000, "area");
  private final StorageReaders readers =
      StorageReaders.open(
          cluster.world.client("small", Role.GATEWAY).context(),
          ROOM,
          SnapshotCache.RESIDENT_BYTES);

  @Test
  void aGatewayWithoutRoomForTheLastHourStaysWithinBoundsAndExact() {
    for (long newest = START - 6; newest < START + 6; newest++) {
      cluster.publisher.publish(newest);
      cluster.world.runFor(1000);
      for (int i = 0; i < 30; i++) {
        checkEveryoneIsCounted(newest - i % 8, newest + 1);
      }

      assertThat(readers.past().heldBytes()).isLessThanOrEqualTo(ROOM);
    }
    assertThat(readers.past().heldObjects()).isPositive();
  }

  @Test
  void epochsThatExpireWhileAQuestionWaitsAreNotTakenForGaps() {
    cluster.publisher.publish(START - 6, START);
    cluster.publisher.expiredBefore = START - 3;
    cluster.publisher.publish(START);
    StorageReaders late = StorageReaders.open(cluster.world.client("late", Role.GATEWAY).context());
    cluster.world.runFor(1000);

    assertThat(cluster.world.await(late.summaries().read(START - 6, START))).hasSize(6);
  }

  private void checkEveryoneIsCounted(long from, long to) {
    cluster.world.await(readers.resolver().window(KeyScope.UNLIMITED, When.NEWEST, "from", "to"));
    ReplicaReader.Timeouts timeouts = new ReplicaReader.Timeouts(100, 5000);
    List<SpanCounts> spanCountses =
        cluster.world.await(readers.past().read(everywhere, from, to, timeouts, AT_ONCE));
    long counted = 0;
    for (SpanCounts spanCounts : spanCountses) {
      Counts counts = spanCounts.counts().get();
      for (int i = 0; i < counts.length(); i++) {
        counted += counts.total(counts.first() + i).min();
      }
    }

    assertThat(counted)
        .isEqualTo(
            cluster.publisher.releases().subMap(from, to).values().stream()
                .map(release -> release.objects())
                .flatMapToInt(objects -> IntStream.range(0, objects.size()).map(objects::weight))
                .sum());
  }
}
