package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.PartnerKey;
import throng.model.VaguePhones;

class UsualCostTest {
  private static final long WEEK = 7 * 8640;
  private static final int EPOCHS = 60;
  private static final Bounds DISTRICT = new Bounds(10.05, 45.03, 10.12, 45.08);

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void weeksThatTheGatewayHasReadAreFree(boolean estimatorTwo) {
    if (estimatorTwo) {
      cluster.publisher.state(VaguePhones.NONE);
    }
    station.standing = 300;
    for (int week = 0; week < 3; week++) {
      station.publish(week * WEEK, week * WEEK + EPOCHS);
    }
    cluster.publisher.change(
        List.of(station.named), List.of(key("first"), key("again"), key("plain")));

    long first = answered("first", true);
    long again = answered("again", true);

    assertThat(again).isEqualTo(answered("plain", false)).isBetween(first + 1, EPOCHS - 2L);
  }

  private static PartnerKey key(String name) {
    return new PartnerKey(name, PartnerKey.hashOf(name), 1e6, 5, false);
  }

  /** How many questions a key's burst pays for. Each differs, since whole answers are cached. */
  private long answered(String key, boolean usual) {
    long first = START + 2 * WEEK + (key.equals("first") ? 0 : 1);
    return IntStream.range(1, EPOCHS)
        .mapToObj(i -> GatewayCluster.question(DISTRICT, first, first + i, ",'usual':" + usual))
        .map(body -> cluster.call(GatewayCluster.request(key, "POST", "/v1/count", body)))
        .takeWhile(reply -> reply.status() == 200)
        .count();
  }
}
