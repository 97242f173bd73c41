package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import throng.model.Partitions;
import throng.protocol.PlaceProtocol;
import throng.protocol.ReadProtocol;

/** Counts what a board that is shown in each epoch asks of storage. */
class BoardWorkTest {
  private static final String BOARD =
      "{'places':[%s]}".formatted(String.join(",", Collections.nCopies(100, "'Quay Station'")));

  private final StationCrowds station =
      new StationCrowds(1, 0).stay("early", 900, 0, 6).stay("late", 2000, 6, 99);
  private final GatewayCluster cluster = station.cluster;
  private final AtomicInteger columns = new AtomicInteger();
  private final AtomicInteger blocks = new AtomicInteger();

  @Test
  void eachEpochTakesOneBlockAndNoPlacesOwnCallUntilNobodyAsks() {
    for (int epoch = 0; epoch < 4; epoch++) {
      station.publish(epoch, epoch + 1);
      cluster.post("/v1/counts", BOARD);
      cluster.world.runFor(1000);
    }
    cluster.world.tap(
        call -> {
          call.request(PlaceProtocol.COLUMNS).ifPresent(any -> columns.incrementAndGet());
          call.request(ReadProtocol.BLOCKS)
              .filter(read -> Partitions.holdsPlaces(read.request().get(0).partition()))
              .ifPresent(any -> blocks.incrementAndGet());
        });
    JsonNode board = null;
    for (int epoch = 4; epoch < 8; epoch++) {
      station.publish(epoch, epoch + 1);
      board = cluster.post("/v1/counts", BOARD).json();
    }

    assertThat(columns).hasValue(0);
    assertThat(blocks).hasValue(4);
    StationCrowds.assertNear(board.at("/answers/99/people"), 2000, 0.05);

    station.publish(8, 20);
    assertThat(blocks.get()).isLessThan(10);
  }
}
