package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;
import static throng.gateway.GatewayCluster.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.PlaceCount;
import throng.model.Role;
import throng.net.CallException;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;

/** Three hours in which every slot has version 1's counts of 2,000 places. */
class ManyPlacesTest {
  private static final int SLOT = 30;
  private static final long END = START + 36 * SLOT;
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.followVersionOne();
    cluster.publisher.places =
        IntStream.rangeClosed(1, 2000)
            .mapToObj(id -> new PlaceCount(id, Collections.nCopies(PlaceCount.SLOTS, 20 * id)))
            .toList();
    for (long end = START + SLOT; end <= END; end += SLOT) {
      cluster.publisher.publish(end - 1);
    }
    cluster.gateways.get(0).restart();
    cluster.world.runFor(WarmUp.MAX_MILLIS);
  }

  @Test
  void aQuestionFetchesOnlyItsOwnPlacesCountsAndOnlyOnce() {
    List<ReadProtocol.Range> ofAll = new ArrayList<>();
    List<ReadProtocol.PlaceRange> ofOne = new ArrayList<>();
    cluster.world.tap(
        delivery -> {
          delivery
              .request(ReadProtocol.FULL_SUMMARIES)
              .map(AnchoredRead::request)
              .ifPresent(ofAll::add);
          delivery
              .request(ReadProtocol.PLACE_SUMMARIES)
              .map(AnchoredRead::request)
              .ifPresent(ofOne::add);
        });
    String named = "{'place':'Quay Station','from':'%s','to':'%s'}";

    assertThat(cluster.count(question(GatewayCluster.STATION, START, END, "")).status())
        .isEqualTo(200);
    for (int slots : new int[] {12, 3}) {
      String body = named.formatted(time(START), time(START + (long) slots * SLOT));
      assertThat(cluster.count(body).json().at("/people/count").asInt()).isEqualTo(20 * slots);
    }

    assertThat(ofAll).isEmpty();
    assertThat(ofOne)
        .containsExactly(
            new ReadProtocol.PlaceRange(1, new ReadProtocol.Range(START, START + 12 * SLOT)));
  }

  @Test
  void aServerSendsNoMorePlaceCountsThanAreAskedForOrAllowed() {
    Node server = cluster.world.catalog().nodes(Role.STORAGE).get(0);
    var network = cluster.world.client("operator", Role.OPERATOR).network();
    var all = new AnchoredRead<>(cluster.publisher.head(), new ReadProtocol.Range(START, END));
    var none = network.call(server, ReadProtocol.SUMMARIES, all, 5000);
    var one =
        network.call(
            server,
            ReadProtocol.PLACE_SUMMARIES,
            new AnchoredRead<>(all.anchor(), new ReadProtocol.PlaceRange(7, all.request())),
            5000);
    var tooMany = network.call(server, ReadProtocol.FULL_SUMMARIES, all, 5000);

    assertThat(cluster.world.await(none)).hasSize(36).allMatch(each -> each.places().isEmpty());
    assertThat(cluster.world.await(one))
        .hasSize(36)
        .allMatch(each -> each.places().equals(List.of(cluster.publisher.places.get(6))));
    Throwable refusal = cluster.world.await(tooMany.handle((value, failure) -> failure));
    assertThat(refusal)
        .isInstanceOf(CallException.class)
        .hasMessageContaining("at most 64000 place counts");
  }
}
