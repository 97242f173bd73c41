package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import throng.model.Completeness;
import throng.model.VaguePhones;

/** A station has 300 phones, and 1,200 from 7 to 9 minutes past: between two five-minute marks. */
class TimetableTest {
  private static final long DAY = 8640;
  private static final long WEEK = 7 * DAY;
  private static final int ARRIVES = 42;
  private static final int LEAVES = 54;
  private static final String PLACE = "'place':'Quay Station'";
  private static final String AREA =
      "'area':{'type':'Circle','center':[10.082,45.057],'radius':500}";

  private final StationCrowds station = new StationCrowds(1, 0).stay("staff", 300, -ALWAYS, ALWAYS);

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void usualHasTheTrainButInWindowsThatClosedBeforeEstimatorTwo(String where) {
    publish(0, 3 * SLOT, ARRIVES);
    publish(WEEK, 3 * SLOT, ARRIVES);
    int before = usual(where, WEEK);
    station.cluster.publisher.state(VaguePhones.NONE);
    publish(2 * WEEK, 3 * SLOT, ARRIVES);
    publish(3 * WEEK + DAY, 1, ARRIVES);

    assertThat(usual(where, 2 * WEEK)).isCloseTo(1200, withinPercentage(10));
    assertThat(usual(where, 3 * WEEK)).as("in a gap").isCloseTo(1200, withinPercentage(10));
    assertThat(usual(where, WEEK)).isEqualTo(before).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void theTrainIsForecastToComeAndToGo(String where) {
    for (int week = 0; week < 3; week++) {
      publish(week * WEEK, 4 * SLOT, ARRIVES);
    }
    publish(3 * WEEK, 6, ARRIVES);

    assertThat(ask(where, "'to':'+10m'").at("/peak/estimate/value").asInt())
        .isCloseTo(1200, withinPercentage(15));
    assertThat(ask(where, "'to':'+5m'").at("/peak/estimate/high").asInt()).isLessThan(800);

    publish(3 * WEEK, 6, ARRIVES + 3, ARRIVES);

    assertThat(ask(where, "'from':'+3m'").at("/mean/estimate/value").asInt()).isBetween(200, 500);
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void aTrainThatNeverComesAtTheSameMinuteIsInTheRange(String where) {
    for (int day = 0; day < 3; day++) {
      publish(day * DAY, 4 * SLOT, 12 + day * SLOT);
    }
    publish(3 * DAY, 6, ARRIVES);

    assertThat(ask(where, "'to':'+10m'").at("/peak/estimate/high").asInt()).isGreaterThan(1200);
  }

  @Test
  void anOverdueTrainIsInTheRange() {
    for (int week = 0; week < 3; week++) {
      publish(week * WEEK, 5 * SLOT, ARRIVES);
    }
    publish(3 * WEEK, LEAVES + 1, ARRIVES + 18);

    StationCrowds.assertHolds(ask(PLACE, "'to':'+10m'").get("peak"), 1200);
  }

  /** It used to come between two marks, on one, or just before the hour. */
  @CartesianTest
  void aTrainIsAwaitedUntilItHasBeen(
      @Values(strings = {PLACE, AREA}) String where, @Values(ints = {ARRIVES, 54, 345}) int due) {
    int comes = due + 3 * SLOT;
    for (long start : new long[] {0, WEEK}) {
      publishTrain(start, due);
      publishTrain(start, (due / SLOT + 10) * SLOT - 6);
    }
    publish(2 * WEEK, comes - 4, comes - 2, comes);
    StationCrowds.assertHolds(ask(where, "'from':'+1m'").get("mean"), 1200);

    publishTrain(2 * WEEK, comes);
    publish(2 * WEEK, comes + 2 * SLOT, comes + 2 * SLOT + 1, comes);
    assertThat(ask(where, "'to':'+5m'").at("/peak/estimate/high").asInt()).isLessThan(800);
  }

  @ParameterizedTest
  @ValueSource(strings = {PLACE, AREA})
  void aTrainThatIsNotYetDueMayBeLate(String where) {
    for (int week = 0; week < 3; week++) {
      publish(week * WEEK, 0, 1, ARRIVES);
      publish(week * WEEK, SLOT, SLOT + 1, ARRIVES);
      publishTrain(week * WEEK, ARRIVES);
      publish(week * WEEK, 2 * SLOT, 2 * SLOT + 1, ARRIVES);
    }
    publish(3 * WEEK, 6, ARRIVES);

    StationCrowds.assertHolds(ask(where, "'from':'+7m'").get("mean"), 300);
    StationCrowds.assertHolds(ask(where, "'from':'+11m'").get("mean"), 1200);
  }

  @Test
  void aLateTrainIsNotTakenForTheNextOneToo() {
    for (long start : new long[] {0, WEEK}) {
      publishTrain(start, 24);
      publishTrain(start, 24 + 2 * SLOT);
    }
    publishTrain(2 * WEEK, 24 + 48);
    publish(2 * WEEK, 4 * SLOT, 4 * SLOT + 1, 0);

    StationCrowds.assertHolds(ask(PLACE, "'to':'+5m'").get("peak"), 1200);
  }

  @Test
  void aDrawnAreaAwaitsItsLastTrainIntoTheNextHour() {
    for (long start : new long[] {0, WEEK}) {
      publishTrain(start, 336);
      publish(start, 12 * SLOT, 12 * SLOT + 1, 0);
    }
    publish(2 * WEEK, 12 * SLOT, 12 * SLOT + 2, 0);

    StationCrowds.assertHolds(ask(AREA, "'to':'+5m'").get("peak"), 1200);
  }

  /** The train's crowd is stored in a region of 400 m, of which the area has a fifth. */
  @Test
  void theRangeHoldsATrainThatADrawnAreaAlwaysReadsLow() {
    station.cluster.publisher.state(VaguePhones.NONE);
    station.standingLevel = 2;
    for (int day = 0; day < 4; day++) {
      for (int at = 0; at < (day < 3 ? 3 * SLOT + 1 : 6); at++) {
        station.standing = at >= ARRIVES && at < LEAVES ? 3000 : 100;
        station.publish(day * DAY + at, day * DAY + at + 1);
      }
    }

    JsonNode peak = ask(AREA.replace("500", "100"), "'to':'+10m'").at("/peak/estimate");

    assertThat(peak.get("value").asInt()).isLessThan(1000);
    assertThat(peak.get("high").asInt()).isBetween(3000, 4000);
  }

  @Test
  void aWatchIsCalmOnlyOnceThereIsAForecast() {
    station.cluster.publisher.completeness = Completeness.COMPLETE;
    station.publish(0, 2);
    WatchClient client =
        new WatchClient(
            station.cluster,
            0,
            GatewayCluster.KEY,
            "{%s,'to':'+15m','above':800}".formatted(PLACE),
            "");

    station.publish(2, SLOT + 2);

    assertThat(client.events)
        .map(event -> event.data().at("/alert/forecast/state").asText())
        .containsExactly("unknown", "below");
  }

  /** Only its own epochs, and two on each side. */
  private void publishTrain(long start, int arrives) {
    int leaves = arrives + LEAVES - ARRIVES;
    station.stay("train " + (start + arrives), 900, start + arrives, start + leaves);
    publish(start, arrives - 2, leaves + 2, arrives);
  }

  private void publish(long start, int epochs, int arrives) {
    station.stay("train " + start, 900, start + arrives, start + arrives + LEAVES - ARRIVES);
    publish(start, 0, epochs, arrives);
  }

  private void publish(long start, int first, int end, int arrives) {
    for (int at = first; at < end; at++) {
      station.standing = at >= arrives && at < arrives + LEAVES - ARRIVES ? 1200 : 300;
      station.publish(start + at, start + at + 1);
    }
  }

  private int usual(String where, long start) {
    String window =
        "'from':'%s','to':'%s'"
            .formatted(time(START + start + ARRIVES), time(START + start + LEAVES));
    return ask(where, window + ",'usual':true").get("usual").asInt();
  }

  private JsonNode ask(String where, String more) {
    return station.cluster.count("{%s,%s}".formatted(where, more)).json();
  }
}
