package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A question's {@code estimate} and {@code columns}. */
class ExactOnlyTest {
  private static final int HOUR = 360;
  private static final String PLACE = "'place':'Quay Station'";
  private static final String AREA =
      "'area':{'type':'Circle','center':[10.082,45.057],'radius':900}";
  private static final String EVERYWHERE =
      "'area':{'type':'Circle','center':[10.1,45.07],'radius':30000}";

  private final StationCrowds station = new StationCrowds(1, 0);
  private final GatewayCluster cluster = station.cluster;

  /** The exact question comes both before and after the whole one, since they may share caches. */
  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA, EVERYWHERE})
  void anExactAnswerIsTheWholeOneWithoutItsEstimates(String where) {
    station.stay("all", 900, 0, 5 * HOUR).standing = 900;
    for (int hour = 0; hour <= 4; hour++) {
      station.publish(hour * HOUR, hour * HOUR + 3);
    }
    for (String window :
        List.of(
            "'from':'%s'".formatted(time(START + 1)),
            "'from':'%s','to':'now','step':'1h','people':true".formatted(time(START)),
            "'from':'-1m','to':'+10m','step':'1m'",
            "'from':'+5m','to':'+10m'")) {
      String question = "{" + where + "," + window + "%s}";
      JsonNode exact = cluster.count(question.formatted(",'estimate':false")).json();
      JsonNode whole = cluster.count(question.formatted("")).json();

      assertThat(whole.at("/mean/estimate/value").asInt()).as(window).isPositive();
      assertThat(whole).isEqualTo(cluster.count(1, question.formatted("")).json());
      assertThat(exact).isEqualTo(withoutEstimates(whole));
      assertThat(exact).isEqualTo(cluster.count(1, question.formatted(",'estimate':false")).json());
    }
  }

  private static JsonNode withoutEstimates(JsonNode answer) {
    if (answer instanceof ObjectNode fields) {
      fields.remove(List.of("estimate", "forecast", "blur", "uncounted"));
    }
    answer.forEach(ExactOnlyTest::withoutEstimates);
    return answer;
  }

  @Test
  void columnsHoldWhatThePointsDo() {
    station.stay("all", 900, 0, HOUR).standing = 900;
    station.publish(0, 40);
    String question =
        "{'places':'*','from':'-8m','to':'+2m','step':'1m','people':true,'usual':true%s}";
    JsonNode points = cluster.post("/v1/counts", question.formatted("")).json().at("/answers/0");
    JsonNode answer =
        cluster.post("/v1/counts", question.formatted(",'columns':true")).json().at("/answers/0");
    JsonNode series = ((ObjectNode) points).remove("series");
    JsonNode columns = ((ObjectNode) answer).remove("columns");

    assertThat(answer).isEqualTo(points);
    assertThat(columns).hasSize(23).allMatch(column -> column.size() == 10);
    Map<String, String> nested =
        Map.of(
            "estimate", "estimate/value",
            "low", "estimate/low",
            "high", "estimate/high",
            "people", "people/estimate/value",
            "people_low", "people/estimate/low",
            "people_high", "people/estimate/high");
    ((ObjectNode) columns).remove("usual_withheld");
    for (Map.Entry<String, JsonNode> column : columns.properties()) {
      String path =
          nested.getOrDefault(column.getKey(), column.getKey().replace("people_", "people/"));
      for (int i = 0; i < series.size(); i++) {
        JsonNode own = series.get(i).at("/" + path);
        assertThat(column.getValue().get(i))
            .as(path)
            .isEqualTo(own.isMissingNode() ? NullNode.instance : own);
      }
    }
  }

  @Test
  void whatContradictsThemIsRefused() {
    station.publish(0, 1);
    Map.of(
            "'estimate':false,'usual':true", "usual",
            "'estimate':false,'forecast':true", "forecast",
            "'estimate':'no'", "estimate",
            "'columns':true", "step")
        .forEach(
            (fields, blamed) ->
                assertThat(
                        cluster
                            .count("{" + PLACE + "," + fields + "}")
                            .json()
                            .path("field")
                            .asText())
                    .isEqualTo(blamed));
  }
}
