package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.assertHolds;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Twin stations have the same past. Then a crowd that nobody declared comes to one of them. */
class UnforeseenCrowdTest {
  private static final int COMES = 240;
  private static final int USUAL = 400;
  private static final int CROWD = 6000;

  private final StationCrowds calm = station();
  private final StationCrowds filling = station().stay("fans", CROWD, COMES, ALWAYS);

  @Test
  void noForecastCanTellThemApartUntilItComesAndThenTheNextOneDoes() {
    calm.publish(0, COMES);
    filling.publish(0, COMES);
    JsonNode before = filling.nextQuarter();
    assertThat(before).isEqualTo(calm.nextQuarter());
    assertHolds(last(before), USUAL);
    assertThat(last(before).at("/estimate/high").asInt()).isLessThan(2 * USUAL);

    calm.publish(COMES, COMES + 1);
    filling.publish(COMES, COMES + 1);
    assertHolds(last(calm.nextQuarter()), USUAL);
    assertHolds(last(filling.nextQuarter()), USUAL + CROWD);
  }

  private static StationCrowds station() {
    return new StationCrowds(1, 0).stay("travellers", USUAL, 0, ALWAYS);
  }

  private static JsonNode last(JsonNode answer) {
    JsonNode series = answer.get("series");
    return series.get(series.size() - 1);
  }
}
