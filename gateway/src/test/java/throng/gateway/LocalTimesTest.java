package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;

import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.index.zones.ZoneDatabase;
import throng.model.Epochs;

class LocalTimesTest {
  private static final int DAY = 8640;

  private final StationCrowds station = new StationCrowds(1, 0).stay("all", 900, 0, ALWAYS);
  private final GatewayCluster cluster = station.cluster;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "count | to   | 'place':'Quay Station','from':'2027-01-05','to':'2027-01-05'",
        "count | to   | 'place':'Quay Station','from':'2027-01-05 00:00','to':'2027-01-05'",
        "count | from | 'place':'Quay Station','from':'2027-01-05'",
        "counts| to   | 'places':'*','from':'2027-01-05','to':'2027-01-05'",
        "grid  | time | 'time':'2027-01-05'"
      })
  void aDateIsNotTakenForItsFirstEpoch(String route, String field, String question) {
    station.publish(0, 2);

    GatewayCluster.Reply reply =
        cluster.post("/v1/" + route, "{%s,'time_zone':'UTC'}".formatted(question));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().get("field").asText()).isEqualTo(field);
    assertThat(reply.text()).contains("'from' 2027-01-05 and 'to' 2027-01-06");
  }

  @Test
  void newRulesChangeNoClosedAnswerAndReachAQuestionThatIsRemembered() {
    String newest = "{'place':'Quay Station','time_zone':'Asia/Tokyo'}";
    String closed =
        "{'place':'Quay Station','from':'%s','to':'%s','step':'10s','time_zone':'Asia/Tokyo'}"
            .formatted(time(START), time(START + 2));
    cluster.publisher.expiredBefore = 0;
    station.publish(0, 2);
    String before = cluster.count(closed).text();
    for (int i = 0; i < 3; i++) {
      assertThat(cluster.count(newest).json().get("from").asText()).endsWith("+09:00");
    }

    ZoneDatabase newer =
        new ZoneDatabase("2099a", Map.of("Asia/Tokyo", ZoneOffset.ofHours(8).getRules()));
    long slot = new Epochs(10_000).slot(START) + 1;
    cluster.publisher.changeTimeZone(newer.updated(cluster.world.catalog(), slot).get(0));
    station.publish(2 * DAY, 2 * DAY + 1);

    assertThat(cluster.count(newest).json().get("from").asText()).endsWith("+08:00");
    assertThat(cluster.count(closed).text()).isEqualTo(before).contains("+09:00");
    assertThat(cluster.count(1, closed).text()).isEqualTo(before);
  }
}
