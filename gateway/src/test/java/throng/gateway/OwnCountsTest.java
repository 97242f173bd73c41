package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.time;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.model.VisitorLadder;
import throng.storage.StorageService;
import throng.testkit.SimMachine;

/**
 * Named places that are answered from their own counts. Ten phones arrive in each epoch, and stay
 * for a hundred. The first slot is of version 1, the first hour is compacted, and the market is
 * named for two slots of the second.
 */
class OwnCountsTest {
  private static final int SLOT = 30;
  private static final int HOUR = 360;
  private static final int END = 2 * HOUR + 45;
  private static final long SINCE = START + SLOT;
  private static final int GAP = 200;
  private static final int ARRIVALS = 10;
  private static final int PRESENT = 1000;
  private static final int MARKET_FROM = HOUR + SLOT;
  private static final int MARKET_UNTIL = HOUR + 3 * SLOT;
  private static final Bounds MARKET = new Bounds(10.01, 45.01, 10.03, 45.03);
  private static final int QUIET_STOP = 1500;
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = start();
    cluster.publisher.followVersionOne();
    cluster.publisher.publish(START, START + SLOT);
    cluster.publisher.follow(cluster.world.parameters().initialRules());
    cluster.publisher.publish(START + SLOT, START + GAP);
    cluster.publisher.publishGap(START + GAP);
    cluster.publisher.publish(START + GAP + 1, START + END);
    cluster.world.runFor(600_000);
  }

  private static GatewayCluster start() {
    GatewayCluster started = new GatewayCluster(1, ClockSource.FEED);
    started.publisher.change(
        List.of(
            started.world.catalog().places().get(0),
            new Place(
                2,
                "Market",
                GatewayCluster.wkt(MARKET),
                (START + MARKET_FROM) / SLOT,
                (START + MARKET_UNTIL) / SLOT),
            new Place(QUIET_STOP, "Stop", GatewayCluster.wkt(MARKET), Place.ALWAYS, Place.FOREVER)),
        started.world.catalog().keys());
    started.publisher.placeBlocks = OwnCountsTest::blocks;
    return started;
  }

  /** Each number is the truth less the mean holdback. */
  private static List<PlaceBlock> blocks(long epoch) {
    List<PlaceBlock.Entry> entries = new ArrayList<>(List.of(entry(1, epoch, PRESENT)));
    if (epoch >= START + MARKET_FROM && epoch < START + MARKET_UNTIL) {
      entries.add(entry(2, epoch, PRESENT));
    }
    return List.of(
        new PlaceBlock(epoch, PlaceBlock.partitionOf(1), SINCE, entries),
        new PlaceBlock(
            epoch,
            PlaceBlock.partitionOf(QUIET_STOP),
            SINCE,
            List.of(entry(QUIET_STOP, epoch, 10))));
  }

  private static PlaceBlock.Entry entry(int place, long epoch, int present) {
    long[] starts =
        (epoch + 1) % SLOT == 0 ? VisitorLadder.starts((epoch + 1) / SLOT) : new long[0];
    return new PlaceBlock.Entry(
        place,
        1,
        less(present, 66),
        less(present + ARRIVALS * (epoch - SINCE), 99),
        ImmutableIntArray.copyOf(
            Arrays.stream(starts)
                .mapToInt(
                    slot ->
                        less(present + ARRIVALS * (epoch - Math.max(SINCE, slot * SLOT)), 110))));
  }

  private static int less(long count, int holdback) {
    return count - holdback < 20 ? 0 : (int) (count - holdback);
  }

  private static String question(String place, long first, long end, String more) {
    return "{'place':'%s','from':'%s','to':'%s'%s}"
        .formatted(place, time(START + first), time(START + end), more);
  }

  private static JsonNode ask(String place, long first, long end) {
    return cluster.count(question(place, first, end, "")).json();
  }

  @Test
  void anEpochHasThePlacesOwnCount() {
    JsonNode answer = ask("Quay Station", 100, 101);
    assertThat(answer.at("/people/method").asText()).isEqualTo("snapshot");
    for (String field : List.of("people", "peak", "mean")) {
      assertThat(answer.get(field).get("count").asInt()).isEqualTo(PRESENT - 66);
      assertThat(answer.get(field).get("min").asInt()).isEqualTo(PRESENT - 66);
      assertThat(answer.get(field).get("max").asInt()).isEqualTo(PRESENT + 66);
      assertThat(answer.get(field).at("/estimate/value").asInt()).isEqualTo(PRESENT);
    }
    assertThat(answer.get("withheld_at_most").asInt()).isZero();
  }

  @Test
  void anyWindowHasItsDifferentVisitors() {
    Random random = new Random(1);
    for (int i = 0; i < 60; i++) {
      int first = SLOT + random.nextInt(END - SLOT - 2);
      int end = first + 2 + random.nextInt(END - first - 1);
      String question = question("Quay Station", first, end, "");
      JsonNode people = cluster.count(question).json().get("people");
      int truth = PRESENT + ARRIVALS * (end - 1 - first);
      assertThat(people.get("method").asText()).as(question).isEqualTo("distinct");
      assertThat(people.at("/estimate/value").asInt()).as(question).isCloseTo(truth, within(25));
      assertThat(truth).isBetween(people.get("min").asInt(), people.get("max").asInt());
      assertThat(cluster.count(1, question).text()).isEqualTo(cluster.count(question).text());
    }
  }

  @Test
  void aQuietStopIsBlankInEachEpochAndStillHasVisitors() {
    JsonNode answer = ask("Stop", HOUR, 2 * HOUR);
    assertThat(answer.at("/mean/count").asInt()).isZero();
    assertThat(answer.at("/mean/estimate").isNull()).isTrue();
    assertThat(answer.get("withheld_at_most").asInt()).isEqualTo(19 + 132);
    assertThat(answer.at("/people/estimate/value").asInt()).isEqualTo(ARRIVALS * HOUR);
  }

  @ParameterizedTest
  @CsvSource({"Quay Station, 3, 17", "Market, 300, 377", "Market, 450, 500"})
  void epochsWithoutItsOwnCountsAreThoseOfItsArea(String place, int first, int end) {
    Bounds shape = place.equals("Market") ? MARKET : STATION;
    assertThat(cluster.count(question(place, first, end, ",'step':'30s'")).text())
        .isEqualTo(
            cluster
                .count(GatewayCluster.question(shape, START + first, START + end, ",'step':'30s'"))
                .text());
  }

  @ParameterizedTest
  @CsvSource({"Quay Station, 0, 220", "Market, 340, 480"})
  void aStepHasTheNumbersOfTheSameWindowAlone(String place, int first, int end) {
    JsonNode whole = cluster.count(question(place, first, end, ",'step':'70s'")).json();
    for (int from = first; from < end; from += 7) {
      JsonNode point = whole.get("series").get((from - first) / 7);
      JsonNode alone = ask(place, from, Math.min(end, from + 7));
      for (String field : List.of("count", "min", "max", "estimate")) {
        assertThat(point.get(field))
            .as("%s from %d", field, from)
            .isEqualTo(alone.at("/mean").get(field));
      }
      assertThat(point.get("withheld_at_most")).isEqualTo(alone.get("withheld_at_most"));
    }
    for (String field : List.of("people", "peak", "mean")) {
      assertThat(whole.get(field)).isEqualTo(ask(place, first, end).get(field));
    }
  }

  @Test
  void thoseWhoAreThereAtTheUpgradeAreNotCountedTwice() {
    JsonNode before = ask("Quay Station", 1, SLOT).get("people");
    JsonNode after = ask("Quay Station", SLOT, HOUR).get("people");
    JsonNode across = ask("Quay Station", 1, HOUR).get("people");
    assertThat(across.get("method").asText()).isEqualTo("visits");
    assertThat(across.get("max").asLong())
        .isEqualTo(before.get("max").asLong() + after.get("max").asLong());
    assertThat(across.get("count").asDouble())
        .isBetween(
            after.get("count").asDouble(),
            Math.max(
                after.get("count").asDouble(),
                before.get("count").asDouble() + after.get("count").asDouble() - (PRESENT - 66)));
  }

  @Test
  void theFutureIsEstimatedFromItsOwnCounts() {
    JsonNode answer =
        cluster.count("{'place':'Quay Station','from':'now','to':'+15m','forecast':true}").json();
    assertThat(answer.at("/people/method").asText()).isEqualTo("predicted");
    assertThat(answer.at("/mean/estimate/value").asInt()).isCloseTo(PRESENT, within(20));
    assertThat(answer.at("/forecast/mean").asInt()).isCloseTo(PRESENT, within(20));
    assertThat(answer.at("/people/estimate/value").asInt())
        .isCloseTo(PRESENT + 89 * ARRIVALS, within(100));
    JsonNode mixed = ask("Quay Station", END - 60, END + 60).get("people");
    assertThat(mixed.get("method").asText()).isEqualTo("visits");
    assertThat(mixed.at("/estimate/value").asInt())
        .isCloseTo(PRESENT + 119 * ARRIVALS, within(100));
  }

  @Test
  void aServerThatWasAskedBeforeRepairFilledItsHoleAnswersInFull() {
    GatewayCluster torn = start();
    Placement placement = new Placement(torn.world.catalog(), torn.world.parameters().epochs());
    List<SimMachine<StorageService>> ranked =
        placement.rank(PlaceBlock.partitionOf(1), placement.span(START)).stream()
            .flatMap(node -> torn.servers.stream().filter(at -> at.name().equals(node.name())))
            .toList();
    String question = question("Quay Station", SLOT, SLOT + 12, "");
    torn.publisher.publish(SINCE, SINCE + 4);
    ranked.get(0).crash();
    torn.publisher.publish(SINCE + 4, SINCE + 8);
    ranked.subList(1, 4).forEach(SimMachine::crash);
    ranked.get(0).start();
    torn.world.runFor(5000);
    torn.publisher.publish(SINCE + 8, SINCE + 12);
    assertThat(torn.count(question).status()).isEqualTo(503);

    ranked.subList(1, 4).forEach(SimMachine::start);
    torn.world.runFor(120_000);
    ranked.subList(1, 4).forEach(SimMachine::crash);
    JsonNode answer = torn.count(question).json();
    assertThat(answer.at("/people/method").asText()).isEqualTo("distinct");
    assertThat(answer.at("/mean/estimate/value").asInt()).isEqualTo(PRESENT);
  }

  @Test
  void aBusyGatewayAnswersForTheLastHourWithoutStorage() {
    GatewayCluster busy = start();
    int end = MARKET_FROM + 40;
    for (int epoch = end - 50; epoch < end; epoch++) {
      busy.publisher.publish(START + epoch);
      busy.count("{'place':'Quay Station'}");
      busy.world.runFor(100);
    }
    String neverAsked = question("Market", MARKET_FROM, end, ",'step':'10s'");
    String fromStorage = busy.count(1, neverAsked).text();
    busy.servers.forEach(server -> server.crash());
    assertThat(busy.count(0, neverAsked).text()).isEqualTo(fromStorage);
    assertThat(busy.count(0, question("Stop", MARKET_FROM, end, "")).status())
        .as("a partition that nobody asked about")
        .isEqualTo(503);
  }
}
