package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.StationCrowds.ALWAYS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.net.MemoryBudget;
import throng.net.http.Request;
import throng.testkit.SimMachine;

class WatchTest {
  private static final String AHEAD =
      "{'place':'Quay Station','from':'-2m','to':'+15m','step':'1m'}";
  private static final String CIRCLE =
      "{'area':{'type':'Circle','center':[10.082,45.057],'radius':900},'to':'+15m'}";
  private static final String ALERT = "{'places':'*','to':'+15m','above':1500}";

  private final StationCrowds station = new StationCrowds(1, 0).stay("staff", 500, -ALWAYS, 60);
  private final GatewayCluster cluster = station.cluster;

  @BeforeEach
  void sourcesDeclareTheirRows() {
    cluster.publisher.completeness = Completeness.COMPLETE;
  }

  @Test
  void eachEpochsEventIsTheAnswerThatTheQuestionThenGot() {
    publish(0, 1);
    WatchClient client = watch(0, AHEAD, "");

    for (int epoch = 0; epoch < 5; epoch++) {
      assertThat(client.events)
          .hasSize(epoch + 1)
          .last()
          .isEqualTo(new WatchClient.Event(time(START + epoch), cluster.count(1, AHEAD).json()));
      publish(epoch + 1, epoch + 2);
    }
  }

  @Test
  void onlyThePresentOfOverAThousandPlacesCanBeWatched() {
    publish(0, 1);
    String many =
        "{'places':[%s]%%s}"
            .formatted(String.join(",", Collections.nCopies(1001, "'Quay Station'")));

    assertThat(watch(0, many.formatted(",'above':100"), "").events.get(0).data().get("answers"))
        .hasSize(1001);
    for (String more : List.of(",'to':'+5m'", ",'usual':true", ",'above':100,'to':'+5m'")) {
      assertThat(watch(0, many.formatted(more), "").reply.text()).contains("the limit is 1000 in");
    }
  }

  @Test
  void theStatesOfSoManyAreChargedToTheKeyUntilTheWatchEnds() {
    publish(0, 1);
    String body =
        "{'places':[%s],'above':100}"
            .formatted(String.join(",", Collections.nCopies(1001, "'Quay Station'")));
    Request plain = GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/watch", body);
    MemoryBudget budget = new MemoryBudget(64 << 20);
    Request request =
        new Request(
            plain.method(),
            plain.path(),
            plain.query(),
            plain.headers(),
            plain.body(),
            null,
            plain.address(),
            budget.open("key"),
            plain.early());

    WatchClient client = new WatchClient(cluster, 0, request, "");
    long ofBody = request.memory().bytes();

    assertThat(budget.total() - ofBody).isGreaterThan(64L * 1001);
    client.end();
    cluster.world.runFor(100);
    assertThat(budget.total()).isEqualTo(ofBody);
  }

  @Test
  void eachOfTwoEqualWatchesHasItsEventsAudited() throws IOException {
    publish(0, 1);
    List<WatchClient> clients = List.of(watch(0, CIRCLE, ""), watch(0, CIRCLE, ""));
    publish(1, 4);

    assertThat(clients).allMatch(client -> client.events.size() == 4);
    assertThat(KeysTest.audit(cluster))
        .hasSize(8)
        .allMatch(line -> line.has("bounds") && line.has("from"));
  }

  @Test
  void aResumedWatchGetsNoEventThatHasLeftItsKeysHistory() {
    KeyScope scope = new KeyScope("", List.of(), 60_000, 0, 0, List.of());
    cluster.publisher.change(
        List.of(station.named),
        List.of(new PartnerKey("recent", PartnerKey.hashOf("recent"), 1e6, 1e9, false, scope)));
    String question = "{'place':'Quay Station'}";
    publish(0, 1);
    WatchClient first = new WatchClient(cluster, 0, "recent", question, "");
    publish(1, 20);

    assertThat(
            new WatchClient(cluster, 0, "recent", question, first.events.get(0).id())
                .reply.status())
        .isEqualTo(403);
  }

  /** Otherwise it would be refused just when it had something to say. */
  @ParameterizedTest
  @ValueSource(
      strings = {"'places':'*'", "'area':{'type':'Circle','center':[10.082,45.057],'radius':900}"})
  void aWindowOutsideTheScopeIsRefusedThoughAllIsCalm(String where) {
    KeyScope scope = new KeyScope("", List.of(), 60_000, 0, 0, List.of());
    cluster.publisher.change(
        List.of(station.named),
        List.of(new PartnerKey("recent", PartnerKey.hashOf("recent"), 1e6, 1e9, false, scope)));
    station.standing = 500;
    publish(0, 30);

    for (Map.Entry<String, Integer> from : Map.of("-30s", 200, "-4m", 403).entrySet()) {
      String question = "{%s,'from':'%s','to':'now','above':9000}".formatted(where, from.getKey());
      assertThat(
              cluster
                  .call(GatewayCluster.request("recent", "POST", "/v1/watch", question))
                  .status())
          .isEqualTo(from.getValue());
    }
  }

  /**
   * The second gateway starts after the hour has ended, and has to forecast as of each old epoch.
   */
  @ParameterizedTest
  @ValueSource(strings = {AHEAD, CIRCLE, ALERT})
  void anotherGatewayGoesOnFromAnyIdWithNothingMissedOrRepeated(String question) {
    for (int part = 0; part < 20; part++) {
      station.stay("fans " + part, 100, -30 + part, 5);
    }
    cluster.publisher.publish(START - 70, START - 35);
    WatchClient whole = watch(0, question, "");
    for (int epoch = -35; epoch < 10; epoch++) {
      cluster.publisher.completeness = epoch == 8 ? null : Completeness.COMPLETE;
      cluster.publisher.wholeShards = epoch == 8 ? 4 : FakePublisher.SHARDS;
      cluster.publisher.publish(START + epoch);
      cluster.world.runFor(500);
    }
    cluster.gateways.get(1).restart();
    cluster.world.runFor(3000);

    assertThat(whole.events).hasSizeGreaterThan(2);
    for (int had : new int[] {1, 2, whole.events.size()}) {
      WatchClient resumed = watch(1, question, whole.events.get(had - 1).id());
      cluster.world.runUntil(() -> resumed.lastId.equals(whole.lastId), 60_000);
      assertThat(resumed.events).isEqualTo(whole.events.subList(had, whole.events.size()));
    }
  }

  @Test
  void anAlertComesOnlyWhenTheEstimateCrossesOrCanNoLongerBeGiven() {
    station.stay("fans", 2000, 10, 20);
    publish(0, 1);
    WatchClient client = watch(0, "{'place':'Quay Station','above':1500}", "");

    publish(1, 30);
    cluster.publisher.publishGap(START + 30);
    publish(31, 40);
    cluster.publisher.completeness = null;
    cluster.publisher.wholeShards = 4;
    publish(40, 42);
    cluster.publisher.completeness = Completeness.COMPLETE;
    cluster.publisher.wholeShards = FakePublisher.SHARDS;
    publish(42, 65);

    assertThat(client.events)
        .map(event -> event.id() + " " + event.data().at("/alert/present/state").asText())
        .containsExactly(
            time(START + 10) + " above",
            time(START + 20) + " below",
            time(START + 30) + " unknown",
            time(START + 31) + " below",
            time(START + 40) + " incomplete",
            time(START + 42) + " below");
    assertThat(client.lastId).isEqualTo(time(START + 64));
  }

  @Test
  void withheldGroundIsCalmUnlessItsBoundPassesTheThreshold() {
    publish(60, 70);
    JsonNode peak = cluster.count("{'place':'Quay Station'}").json().get("peak");
    int max = peak.get("max").asInt();

    assertThat(peak.get("estimate").isNull()).isTrue();
    assertThat(List.of(max - 1, max))
        .map(this::firstStates)
        .containsExactly(List.of("withheld"), List.of());
  }

  @Test
  void aThresholdInsideTheRangeIsNotCalm() {
    publish(0, 1);
    JsonNode estimate = cluster.count("{'place':'Quay Station'}").json().at("/peak/estimate");
    int value = estimate.get("value").asInt();
    int high = estimate.get("high").asInt();

    assertThat(List.of(value - 1, value, high - 1, high))
        .map(this::firstStates)
        .containsExactly(List.of("above"), List.of("possible"), List.of("possible"), List.of());
  }

  @Test
  void aCountThatIsNotKnownToBeCompleteIsNotCalm() {
    cluster.publisher.completeness = null;
    publish(0, 1);

    assertThat(firstStates(1500)).containsExactly("incomplete");
  }

  private List<String> firstStates(int above) {
    return watch(0, "{'place':'Quay Station','above':%d}".formatted(above), "").events.stream()
        .map(event -> event.data().at("/alert/present/state").asText())
        .toList();
  }

  @Test
  void theForecastWarnsBeforeTheCrowdIsThereByEachPlacesOwnThreshold() {
    for (int epoch = 0; epoch < 50; epoch++) {
      station.stay("fans " + epoch, 25, epoch, ALWAYS);
    }
    publish(-35, 0);
    WatchClient client =
        watch(0, "{'places':'*','to':'+15m','above':9000,'above_by_id':{'Quay Station':1500}}", "");

    publish(0, 50);

    assertThat(client.events)
        .map(event -> String.join(" ", event.data().findValuesAsText("state")))
        .containsSubsequence("below possible", "below above", "possible above");
    assertThat(
            Iterables.getLast(client.events).data().at("/answers/0/alert/present/state").asText())
        .isEqualTo("above");
  }

  @Test
  void epochsThatWereNeverPublishedHaveOneEventBetweenThem() {
    publish(0, 1);
    WatchClient client = watch(0, AHEAD, "");

    publish(20_000, 20_002);
    cluster.world.runFor(5000);

    assertThat(client.events)
        .map(WatchClient.Event::id)
        .containsExactly(time(START), time(START + 1), time(START + 20_000), time(START + 20_001));
  }

  @Test
  void aSlowClientHoldsUpNobodyAndMissesNothing() {
    publish(0, 1);
    WatchClient slow = watch(0, AHEAD, "");
    WatchClient quick = watch(0, AHEAD, "");
    CompletableFuture<Void> reading = slow.stall();

    publish(1, 10);
    assertThat(quick.events).hasSize(10);
    assertThat(slow.events).hasSize(1);
    reading.complete(null);
    cluster.world.runFor(2000);

    assertThat(slow.events).isEqualTo(quick.events);
  }

  @Test
  void aKeyInDebtGetsItsEventsLate() {
    setKey(new PartnerKey("thrifty", PartnerKey.hashOf(KEY), 100, 5, false));
    publish(0, 1);
    WatchClient client = watch(0, AHEAD, "");

    station.publish(1, 30);
    cluster.world.runFor(2000);
    assertThat(client.events).hasSizeLessThan(25);
    cluster.world.runFor(55_000);

    assertThat(client.events).hasSize(30).allMatch(event -> event.id() != null);
  }

  @Test
  void revokingAKeyEndsItsOpenStreams() {
    publish(0, 1);
    WatchClient client = watch(0, AHEAD, "");

    setKey(new PartnerKey("harborline", PartnerKey.hashOf(KEY), 1e6, 1e9, true));
    publish(1, 2);

    assertEnds(client, 403, "revoked");
  }

  @Test
  void aGatewayThatLosesStorageSaysSoAndEnds() {
    publish(0, 1);
    WatchClient client = watch(0, AHEAD, "");

    cluster.servers.forEach(SimMachine::pause);
    cluster.world.runFor(12_000);

    assertEnds(client, 503, "most storage servers");
  }

  @Test
  void staleDataIsNeverSilence() {
    GatewayCluster live = new GatewayCluster(1, ClockSource.WALL);
    live.publisher.publish(START - 1);
    WatchClient client =
        new WatchClient(live, 0, KEY, "{'place':'Quay Station','max_staleness':'30s'}", "");

    live.world.runFor(30_000);

    assertEnds(client, 503, "max_staleness");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'place':'Nowhere'}                               | ``                   | 400 | place
          {'place':'Quay Station','places':'*'}             | ``                   | 400 | places
          {'place':'Quay Station','above':'many'}           | ``                   | 400 | above
          {'places':'*','above':9,'above_by_id':{'Quai':1}} | ``                   | 400 | above_by_id
          {'places':'*','clear':5}                          | ``                   | 400 | above
          {'places':'*','above':9,'clear':10}               | ``                   | 400 | clear
          {'places':'*','above':9,'for':'soon'}             | ``                   | 400 | for
          {'places':'*','above':9,'hold':'31m'}             | ``                   | 400 | hold
          {'place':'Quay Station'}                          | 17                   | 400 | Last-Event-ID
          {'place':'Quay Station'}                          | 2020-01-01T00:00:00Z | 410 | Last-Event-ID
          {'place':'Quay Station'}                          | 2027-01-05T16:00:10Z | 503 | Last-Event-ID
          """)
  void aMistakeGetsItsStatusBeforeAnyEvent(String body, String lastId, int status, String field) {
    publish(0, 1);

    GatewayCluster.Reply reply = watch(0, body, lastId).reply;

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.json().get("field").asText()).isEqualTo(field);
  }

  private static void assertEnds(WatchClient client, int status, String cause) {
    assertThat(client.events).hasSize(2);
    JsonNode problem = client.events.get(1).data();
    assertThat(problem.path("status").asInt()).isEqualTo(status);
    assertThat(problem.get("detail").asText()).contains(cause);
    assertThat(client.closed()).isDone();
  }

  private void setKey(PartnerKey key) {
    cluster.publisher.change(List.of(station.named), List.of(key));
  }

  private void publish(long first, long end) {
    station.publish(first, end);
    cluster.world.runFor(2000);
  }

  private WatchClient watch(int gateway, String body, String lastId) {
    return new WatchClient(cluster, gateway, KEY, body, lastId);
  }
}
