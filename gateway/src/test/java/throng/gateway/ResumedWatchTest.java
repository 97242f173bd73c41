package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.KEY;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.STATION;
import static throng.gateway.GatewayCluster.time;
import static throng.gateway.GatewayCluster.wkt;
import static throng.gateway.StationCrowds.ALWAYS;
import static throng.gateway.StationCrowds.SLOT;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PlaceDirectory;

/** After any break, a client holds the state of each place that a new client is given. */
class ResumedWatchTest {
  private static final int HOUR = 360;
  private static final int DAY = 24 * HOUR;
  private static final String AHEAD = "{'places':'*','to':'+15m','above':800}";
  private static final Bounds WEST = new Bounds(10.0, 45.0, 10.1, 45.14);
  private static final List<Bounds> SHAPES =
      List.of(
          STATION, new Bounds(10.02, 45.02, 10.09, 45.1), new Bounds(10.12, 45.02, 10.18, 45.1));

  private StationCrowds station;
  private GatewayCluster cluster;

  /** Keeps each place's state, as the docs tell a client to. */
  private final class Client {
    final List<WatchClient> streams = new ArrayList<>();
    final String question;
    WatchClient stream;

    Client(String question) {
      this.question = question;
      connect(0);
    }

    void connect(int gateway) {
      stream =
          new WatchClient(cluster, gateway, KEY, question, stream == null ? "" : stream.lastId);
      assertThat(stream.reply.status()).as(stream.reply.text()).isEqualTo(200);
      streams.add(stream);
      cluster.world.runFor(5000);
    }

    Client leave() {
      stream.abort();
      cluster.world.runFor(100);
      return this;
    }

    boolean away() {
      return stream.closed().isDone();
    }

    Map<String, List<String>> states() {
      Map<String, List<String>> states = new TreeMap<>();
      for (WatchClient.Event event : streams.stream().flatMap(s -> s.events.stream()).toList()) {
        assertThat(event.id()).as("%s", event).isNotNull();
        for (JsonNode answer : event.data().get("answers")) {
          JsonNode alert = answer.get("alert");
          List<String> both = alert.findValuesAsText("state");
          boolean forgotten = alert.has("ended") || both.stream().allMatch("below"::equals);
          states.compute(answer.get("id").asText(), (id, old) -> forgotten ? null : both);
        }
      }
      return states;
    }

    void assertIsAsNew() {
      Client fresh = new Client(question).leave();
      assertThat(states()).as("%s at %s", question, stream.lastId).isEqualTo(fresh.states());
      assertThat(stream.lastId).isEqualTo(fresh.stream.lastId);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whilePlacesAreAddedRedrawnAndRetired(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = new GatewayCluster(seed, ClockSource.FEED);
    cluster.publisher.completeness = Completeness.COMPLETE;
    List<KeyScope> scopes =
        List.of(
            history(0),
            history(12),
            area(WEST),
            new KeyScope("", List.of("a", "b"), 0, 0, 0, List.of()),
            new KeyScope("", List.of(), 300_000, 60_000, 0, List.of()));
    List<PartnerKey> keys = keys(scopes.get(seed % scopes.size()));
    List<Place> places = new ArrayList<>();
    places.add(new Place(1, "a", wkt(SHAPES.get(1)), Place.ALWAYS, Place.FOREVER));
    cluster.publisher.change(places, keys);
    cluster.publisher.publish(START - 6, START);
    cluster.world.runFor(2000);
    List<Client> steady = new ArrayList<>();
    List<Client> broken = new ArrayList<>();
    for (String when : List.of("", "'from':'-2m','to':'+1m',")) {
      String question = "{'places':'*',%s'above':2500}".formatted(when);
      steady.add(new Client(question));
      broken.add(new Client(question));
    }

    for (long epoch = START; epoch < START + 8 * SLOT; epoch += 6) {
      // A crowd that stays is what shows a missed event.
      cluster.publisher.publish(epoch, cluster.publisher.releases().get(epoch - 1).objects());
      for (long next = epoch + 1; next < epoch + 6; next++) {
        if (random.nextInt(40) == 0) {
          cluster.publisher.publish(next);
        } else {
          cluster.publisher.publish(next, cluster.publisher.releases().get(next - 1).objects());
        }
      }
      cluster.world.runFor(3000);
      if (random.nextInt(3) == 0) {
        changeOne(places, random, epoch / SLOT + 1);
        cluster.publisher.change(places, keys);
        // An open stream hears of a change with the next epoch.
        continue;
      }
      steady.forEach(Client::assertIsAsNew);
      for (Client client : broken) {
        if (client.away() && random.nextInt(3) == 0) {
          client.connect(random.nextInt(2));
        }
        if (!client.away()) {
          client.assertIsAsNew();
          if (random.nextBoolean()) {
            client.leave();
          }
        }
      }
    }
  }

  private static void changeOne(List<Place> places, SplittableRandom random, long slot) {
    String name = List.of("a", "b", "c").get(random.nextInt(3));
    for (Place old : new PlaceDirectory(places).find(name)) {
      if (old.untilSlot() == Place.FOREVER) {
        places.set(places.indexOf(old), old.retiredAt(slot));
        if (random.nextBoolean()) {
          return;
        }
      }
    }
    String shape = wkt(SHAPES.get(random.nextInt(SHAPES.size())));
    places.add(new Place(places.size() + 1, name, shape, slot, Place.FOREVER));
  }

  @Test
  void aWarningEndsThoughTheDayThatItCameFromHasLeftTheKeysHistory() {
    Client client = warnedByYesterday(history(DAY)).leave();

    publish(60, 61);
    publish(180, 222);
    client.connect(1);

    client.assertIsAsNew();
    assertThat(client.states()).isEmpty();
  }

  @Test
  void aWarningEndsThoughTheDayThatItCameFromHasExpired() {
    Client client = warnedByYesterday(history(0)).leave();

    publish(60, 61);
    publish(HOUR - 40, HOUR);
    cluster.publisher.expiredBefore = START - 2 * HOUR;
    publish(HOUR, HOUR + 2);
    client.connect(1);

    client.assertIsAsNew();
    assertThat(client.states()).isEmpty();
  }

  private Client warnedByYesterday(KeyScope scope) {
    open(scope);
    station.stay("fans", 1200, 90 - DAY, 150 - DAY);
    publish(-DAY, 240 - DAY);
    publish(0, 60);
    Client client = new Client(AHEAD);
    assertThat(client.states()).containsKey("Quay Station");
    return client;
  }

  @Test
  void aWindowAsLongAsTheKeysHistoryResumesAndShowsNothingOlder() {
    open(history(12));
    publish(0, 20);
    Client client = new Client("{'place':'Quay Station','from':'-2m','to':'now'}").leave();

    publish(20, 25);
    client.connect(1);

    assertThat(client.stream.events)
        .map(event -> event.data().path("from").asText())
        .isEqualTo(IntStream.of(12, 12, 12, 12, 13).mapToObj(i -> time(START + i)).toList());
  }

  @Test
  void aRetiredPlaceEndsOnceAndIsNeverCalledCalm() {
    open(history(0));
    publish(0, 2);
    String question = "{'places':'*','above':100}";
    Client client = new Client(question);

    cluster.publisher.change(List.of(station.named.retiredAt(START / SLOT + 1)), keys(history(0)));
    publish(2, SLOT + 3);

    assertThat(client.stream.events)
        .map(event -> event.data().at("/answers/0/alert"))
        .map(alert -> alert.at("/present/state").asText() + " " + alert.has("ended"))
        .containsExactly("above false", "unknown true");
    assertThat(new Client(question).stream.events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'from':'-1h',", "'to':'+15m',", "'from':'-1h','to':'+15m',"})
  void aPlaceAlarmsExactlyWhileItLiesInTheKeysArea(String when) {
    List<Place> places = drawnOutOfTheAreaAndBack();
    Client client = new Client("{'places':'*',%s'above':100}".formatted(when));
    for (int slot = 0; slot < 3; slot++) {
      // The next drawing is announced a slot before it begins.
      cluster.publisher.change(places.subList(0, Math.min(3, slot + 2)), keys(area(WEST)));
      publish(slot * SLOT + 2, slot * SLOT + 6);
      boolean inside = slot != 1;

      assertThat(client.states().getOrDefault("a", List.of("none")).get(0))
          .as("slot %d", slot)
          .isEqualTo(inside ? "above" : "none");
      client.assertIsAsNew();
      Client plain = new Client("{'places':'*'}").leave();
      assertThat(plain.stream.events.get(0).data().get("answers")).hasSize(inside ? 1 : 0);
      publish(slot * SLOT + 6, (slot + 1) * SLOT);
      station.place = Math.min(3, slot + 2);
      publish((slot + 1) * SLOT, (slot + 1) * SLOT + 2);
    }
  }

  private List<Place> drawnOutOfTheAreaAndBack() {
    open(area(WEST));
    long slot = START / SLOT;
    Place first = new Place(1, "a", wkt(STATION), Place.ALWAYS, Place.FOREVER);
    cluster.publisher.change(List.of(first), keys(area(WEST)));
    publish(0, 2);
    return List.of(
        first.retiredAt(slot + 1),
        new Place(2, "a", wkt(SHAPES.get(2)), slot + 1, slot + 2),
        new Place(3, "a", wkt(STATION), slot + 2, Place.FOREVER));
  }

  @Test
  void anEndedPlaceGetsOnlyItsPresentCount() {
    open(history(0));
    publish(0, 2);
    Client client = new Client("{'places':'*','from':'-1h','step':'10s','above':100}");
    cluster.publisher.change(List.of(station.named.retiredAt(START / SLOT + 1)), keys(history(0)));
    publish(2, SLOT + 3);

    assertThat(client.stream.events)
        .map(event -> event.data().at("/answers/0").has("series"))
        .containsExactly(true, false);
  }

  private static KeyScope area(Bounds bounds) {
    return new KeyScope(wkt(bounds), List.of(), 0, 0, 0, List.of());
  }

  private void open(KeyScope scope) {
    station = new StationCrowds(1, 0).stay("staff", 300, -ALWAYS, ALWAYS);
    cluster = station.cluster;
    cluster.publisher.completeness = Completeness.COMPLETE;
    cluster.publisher.change(List.of(station.named), keys(scope));
  }

  private void publish(long first, long end) {
    station.publish(first, end);
    cluster.world.runFor(2000);
  }

  private static KeyScope history(int epochs) {
    return new KeyScope("", List.of(), epochs * 10_000L, 0, 0, List.of());
  }

  private static List<PartnerKey> keys(KeyScope scope) {
    return List.of(new PartnerKey("harborline", PartnerKey.hashOf(KEY), 1e6, 1e9, false, scope));
  }
}
