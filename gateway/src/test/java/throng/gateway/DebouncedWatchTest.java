package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Completeness;
import throng.model.Exclusion;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Place;

/** A watch with {@code clear}, {@code for} and {@code hold}. */
class DebouncedWatchTest {
  private static final String SQUARE = GatewayCluster.polygon(GatewayCluster.STATION);

  private final StationCrowds station = new StationCrowds(1, 0).stay("staff", 500, -ALWAYS, ALWAYS);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void sourcesDeclareTheirRows() {
    cluster.publisher.completeness = Completeness.COMPLETE;
    station.publish(-12, 0);
    cluster.world.runFor(2000);
  }

  @Test
  void aCrowdThatHoversAtTheLimitAlertsOnceAndABlipNever() {
    station.stay("a train", 2000, 2, 4).stay("fans", 1400, 10, 40);
    for (int epoch = 10; epoch < 40; epoch += 6) {
      station.stay("more " + epoch, 300, epoch, epoch + 3);
    }
    WatchClient plain = watch(0, "{'place':'Quay Station','above':2000}", "");
    WatchClient once = watch(0, "{'place':'Quay Station','above':2000,'clear':1700,'for':30}", "");

    publish(0, 50);

    assertThat(changes(plain)).filteredOn(change -> change.endsWith("above")).hasSize(6);
    assertThat(changes(once)).containsExactly(at(12, "above"), at(42, "below"));
  }

  @Test
  void holdBridgesTheTimeBetweenTrains() {
    station.stay("first", 2000, 2, 4).stay("second", 2000, 9, 11).stay("third", 2000, 20, 21);
    WatchClient client = watch(0, "{'place':'Quay Station','above':2000,'hold':'1m'}", "");

    publish(0, 30);

    assertThat(changes(client))
        .containsExactly(at(2, "above"), at(16, "below"), at(20, "above"), at(26, "below"));
  }

  @Test
  void aPlaceWithItsOwnLimitClearsAtTheSameShareOfIt() {
    station.stay("fans", 1200, 2, 5).stay("who linger", 700, 2, 9);
    WatchClient client =
        watch(
            0, "{'places':'*','above':9000,'clear':4500,'above_by_id':{'Quay Station':2000}}", "");

    publish(0, 12);

    assertThat(changes(client)).containsExactly(at(2, "above"), at(9, "below"));
  }

  @Test
  void aFeedThatDiesInACrowdGivesNoAllClear() {
    station.stay("fans", 2000, 2, 6);
    WatchClient client = watch(0, "{'place':'Quay Station','above':2000,'for':'20s'}", "");

    publish(0, 6);
    cluster.publisher.completeness = null;
    publish(6, 12);
    cluster.publisher.publishGap(START + 12);
    cluster.publisher.completeness = Completeness.COMPLETE;
    publish(13, 20);

    assertThat(changes(client)).containsExactly(at(3, "above"), at(7, "above"), at(14, "below"));
    assertThat(lacks(client)).containsExactly("", "[\"phones\"]", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'for':'20s'"})
  void aFeedThatDiesIsNewsThoughTheStateStaysPossible(String debounce) {
    JsonNode estimate =
        watch(0, "{'place':'Quay Station'}", "").events.get(0).data().at("/people/estimate");
    long limit = (estimate.get("value").asLong() + estimate.get("high").asLong()) / 2;
    WatchClient client =
        watch(0, "{'place':'Quay Station','above':%d%s}".formatted(limit, debounce), "");

    cluster.publisher.completeness = null;
    publish(0, 6);
    cluster.publisher.completeness = Completeness.COMPLETE;
    publish(6, 12);

    assertThat(changes(client)).allMatch(change -> change.endsWith("possible"));
    assertThat(lacks(client)).containsExactly("", "[\"phones\"]", "");
  }

  @Test
  void soIsAnExclusionThoughTheStateStaysAbove() {
    WatchClient client = watch(0, "{'area':%s,'above':20,'for':'20s'}".formatted(SQUARE), "");

    cluster.publisher.exclude(
        List.of(
            new Exclusion(
                1, "a", station.named.shape(), START / StationCrowds.SLOT + 1, Place.FOREVER)));
    publish(0, StationCrowds.SLOT + 4);

    assertThat(lacks(client)).containsExactly("", "[\"ground\"]");
  }

  @Test
  void areasThatShareAnIdAreToldApart() {
    String area = "{'type':'Feature','properties':{'name':'%s'},'geometry':" + SQUARE + "}";
    String areas =
        String.join(",", area.formatted("a"), area.formatted("a"), area.formatted("a (2)"));
    WatchClient client =
        watch(
            0,
            "{'areas':{'type':'FeatureCollection','features':[%s]},'above':20,'above_by_id':{'a':10}}"
                .formatted(areas),
            "");

    assertThat(client.events.get(0).data().get("answers"))
        .map(answer -> answer.get("id").asText() + " " + answer.at("/alert/above"))
        .containsExactly("a 10", "a (3) 10", "a (2) 20");
  }

  @Test
  void anAlertLapsesAnHourAfterThePlaceWasLastOver() {
    station.stay("fans", 1500, 2, 5).stay("who stay", 700, 2, ALWAYS);
    WatchClient client = watch(0, "{'place':'Quay Station','above':2000,'clear':1000}", "");

    publish(0, 360);
    assertThat(changes(watch(1, "{'place':'Quay Station','above':2000,'clear':1000}", "")))
        .containsExactly(at(359, "above"));
    publish(360, 370);

    assertThat(changes(client)).containsExactly(at(2, "above"), at(364, "below"));
  }

  @Test
  void aNewPlaceIsNotJudgedByItsGroundBeforeItWasCounted() {
    Place named = station.named;
    Place late =
        new Place(1, named.name(), named.shape(), START / StationCrowds.SLOT + 1, Place.FOREVER);
    StationCrowds young = new StationCrowds(1, 0).stay("staff", 1500, -ALWAYS, ALWAYS);
    young.cluster.publisher.completeness = Completeness.COMPLETE;
    young.cluster.publisher.change(List.of(late), young.cluster.world.catalog().keys());
    young.standing = 3000;
    var blocks = young.cluster.publisher.placeBlocks;
    young.cluster.publisher.placeBlocks =
        epoch -> epoch < START + 30 ? List.of() : blocks.apply(epoch);
    young.publish(20, 36);
    young.cluster.world.runFor(2000);

    assertThat(young.ask(29, 30).at("/peak/estimate/value").asInt())
        .as("%s", young.ask(29, 30))
        .isGreaterThan(2000);
    String limits = "'above':2000,'clear':1000}";
    assertThat(
            changes(
                new WatchClient(young.cluster, 0, KEY, "{'places':['Quay Station']," + limits, "")))
        .containsExactly(at(35, "above"));
    assertThat(new WatchClient(young.cluster, 0, KEY, "{'places':'*'," + limits, "").events)
        .isEmpty();
  }

  @Test
  void aForecastOfTooFewIsCalmHoweverManyAreInTheCellsAround() {
    StationCrowds halt = new StationCrowds(1, 0).stay("staff", 5, -ALWAYS, ALWAYS);
    halt.cluster.publisher.completeness = Completeness.COMPLETE;
    halt.standing = 600;
    halt.standingLevel = 4;
    halt.publish(-40, 0);
    halt.cluster.world.runFor(2000);

    int max = halt.ask(-1, 0).at("/peak/max").asInt();
    JsonNode ahead = halt.nextQuarter().get("peak");
    assertThat(ahead.get("estimate").isNull()).as("%s", ahead).isTrue();
    assertThat(ahead.get("max").asInt()).isGreaterThan(max);
    String question = "{'places':'*','to':'+15m','above':%d}".formatted(max);
    assertThat(new WatchClient(halt.cluster, 0, KEY, question, "").events).isEmpty();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSteadyWatchAResumedOneAndANewOneAgree(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    KeyScope scope =
        new KeyScope(
            "", List.of(), seed % 4 == 2 ? 90_000 : 0, seed % 4 == 3 ? 30_000 : 0, 0, List.of());
    cluster.publisher.change(
        List.of(station.named),
        List.of(new PartnerKey("harborline", PartnerKey.hashOf(KEY), 1e6, 1e9, false, scope)));
    for (int first = 0; first < 90; first += 1 + random.nextInt(14)) {
      station.stay("at " + first, 400 + random.nextInt(1300), first, first + 1 + random.nextInt(9));
    }
    String question =
        "{'places':'*',%s'above':1500,'clear':%d,'for':%d,'hold':%d}"
            .formatted(
                seed % 2 == 1 ? "'to':'+5m'," : "",
                900 + random.nextInt(600),
                10 * random.nextInt(4),
                10 * random.nextInt(10));
    publish(0, 3);
    WatchClient steady = watch(0, question, "");
    WatchClient broken = watch(1, question, "");
    List<WatchClient.Event> heard = new ArrayList<>();

    for (int epoch = 3; epoch < 99; epoch += 6) {
      heard.addAll(broken.events);
      broken.abort();
      cluster.publisher.completeness = random.nextInt(8) == 0 ? null : Completeness.COMPLETE;
      publish(epoch, epoch + 6);
      broken = watch(random.nextInt(2), question, broken.lastId);
      WatchClient fresh = watch(1, question, "");
      fresh.abort();
      cluster.world.runFor(2000);

      assertThat(states(steady.events))
          .as("%s at %d", question, epoch)
          .isEqualTo(states(fresh.events));
      assertThat(states(Iterables.concat(heard, broken.events))).isEqualTo(states(fresh.events));
    }
    assertThat(steady.events).isNotEmpty();
    if (scope.historyMillis() == 0) {
      assertThat(Iterables.concat(heard, broken.events)).containsExactlyElementsOf(steady.events);
    }
  }

  private static List<String> states(Iterable<WatchClient.Event> events) {
    WatchClient.Event last = Iterables.getLast(events, null);
    List<String> states = last == null ? List.of() : last.data().findValuesAsText("state");
    return states.stream().allMatch("below"::equals) ? List.of() : states;
  }

  private static List<String> changes(WatchClient client) {
    return client.events.stream()
        .map(event -> event.id() + " " + event.data().findValuesAsText("state").get(0))
        .toList();
  }

  private static List<String> lacks(WatchClient client) {
    return client.events.stream()
        .map(event -> event.data().at("/alert/present/lacks").toString())
        .toList();
  }

  private static String at(int epoch, String state) {
    return time(START + epoch) + " " + state;
  }

  private void publish(long first, long end) {
    station.publish(first, end);
    cluster.world.runFor(2000);
  }

  private WatchClient watch(int gateway, String body, String lastId) {
    WatchClient client = new WatchClient(cluster, gateway, KEY, body, lastId);
    assertThat(client.reply.status()).as(client.reply.text()).isEqualTo(200);
    return client;
  }
}
