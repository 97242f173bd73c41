package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeopleMethodTest {
  /** Closed answers of estimator 2 keep their word for it. */
  @ParameterizedTest
  @CsvSource({"2, visits", "3, distinct_by_part"})
  void aCrowdThatReturnsIsNotSaidToCountEachTime(int estimator, String method) {
    StationCrowds station =
        new StationCrowds(1, 0).stay("all", 1000, 0, 20).stay("all", 1000, 70, ALWAYS);
    station.cluster.publisher.nameEstimator(estimator);
    station.publish(0, 3 * SLOT);

    JsonNode people = station.ask(0, 3 * SLOT + 1).get("people");

    assertThat(people.get("method").asText()).isEqualTo(method);
    assertThat(people.get("count").asInt()).isBetween(800, 1100);
    assertThat(station.ask(0, 3 * SLOT).at("/people/method").asText()).isEqualTo("distinct");
  }
}
