package throng.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.Cluster.START;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.gateway.Cluster;
import throng.gateway.question.When;
import throng.gateway.question.Worker;
import throng.index.Area;
import throng.index.Counts;
import throng.index.Frame;
import throng.model.ClockSource;
import throng.model.Role;
import throng.protocol.Replicas;

class PastTest {
  /** Room for a little over three of the publisher's epochs. */
  private static final int ROOM = 1000;

  private static final Worker AT_ONCE =
      new Worker() {
        @Override
        public <T> CompletableFuture<T> compute(Supplier<T> work) {
          return CompletableFuture.completedFuture(work.get());
        }
      };

  private final Cluster cluster = new Cluster(1, ClockSource.FEED);
  private final Frame frame = new Frame(cluster.world.parameters());
  private final Area everywhere = Area.circle(frame, 10.1, 45.07, 50_000, "area");
  private final Store store =
      Store.open(cluster.world.client("small", Role.GATEWAY).context(), frame, ROOM);

  @Test
  void aGatewayWithoutRoomForTheLastHourStaysWithinBoundsAndExact() {
    for (long newest = START - 6; newest < START + 6; newest++) {
      cluster.publisher.publish(newest);
      cluster.world.runFor(1000);
      for (int i = 0; i < 30; i++) {
        checkEveryoneIsCounted(newest - i % 8, newest + 1);
      }

      assertThat(store.past().heldObjects()).isLessThan(2 * ROOM);
    }
    assertThat(store.past().heldObjects()).isPositive();
  }

  @Test
  void epochsThatExpireWhileAQuestionWaitsAreNotTakenForGaps() {
    cluster.publisher.publish(START - 6, START);
    cluster.publisher.expiredBefore = START - 3;
    cluster.publisher.publish(START);
    Store late = Store.open(cluster.world.client("late", Role.GATEWAY).context(), frame);
    cluster.world.runFor(1000);

    assertThat(cluster.world.await(late.summaries().read(START - 6, START))).hasSize(6);
  }

  private void checkEveryoneIsCounted(long from, long to) {
    cluster.world.await(store.calendar().window(When.NEWEST, "from", "to"));
    Replicas.Patience patience = new Replicas.Patience(100, 5000);
    List<Stretch> stretches =
        cluster.world.await(store.past().read(everywhere, from, to, patience, AT_ONCE));
    long counted = 0;
    for (Stretch stretch : stretches) {
      Counts counts = stretch.counts().get();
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
