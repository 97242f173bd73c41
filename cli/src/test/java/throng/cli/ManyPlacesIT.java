package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import throng.bench.history.ClusterWaiter;
import throng.bench.history.Loader;
import throng.bench.history.SimulatedHour;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.partner.GatewayClient;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.Role;
import throng.net.node.ClientEndpoint;

/** A long history of the most places allowed, whose counts would fill these heaps twice over. */
class ManyPlacesIT {
  private static final int PLACES = 10_000;
  private static final int HOURS = Integer.getInteger("hours", 26);
  private static final long EPOCH_MILLIS = Long.getLong("epochMillis", Epochs.SLOT_MILLIS);
  private static final LaunchOptions SMALL_HEAP =
      new LaunchOptions(List.of("-Xms64m", "-Xmn24m", "-Xmx96m"), List.of());
  private static final Instant START = Instant.parse("2027-01-04T00:00:00Z");

  @TempDir Path home;

  @Test
  @Timeout(600)
  void aLongCountNeedsNoOtherPlacesCounts() throws Exception {
    Parameters parameters =
        new Parameters(
            City.HALVERN.bounds(),
            Parameters.DEFAULT_K,
            Parameters.DEFAULT_MIN_CELL,
            Parameters.DEFAULT_MAX_CELL,
            Parameters.DEFAULT_SPEEDS,
            EPOCH_MILLIS,
            Parameters.DEFAULT_GRACE_MILLIS,
            Parameters.DEFAULT_RETENTION_MILLIS,
            ClockSource.FEED);
    Path dir = home.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.create(dir, ClusterSpec.of(parameters).withPlaces(squares()))) {
      cluster.tether();
      cluster.launch(node -> SMALL_HEAP);
      try {
        ClusterWaiter waiter = new ClusterWaiter(cluster, progress -> {});
        waiter.start(cluster.nodes(Role.STORAGE));
        load(cluster);
        waiter.start(cluster.nodes(Role.GATEWAY));
        GatewayClient partner = cluster.partner();

        JsonNode whole = partner.count(question("stop 7", HOURS));
        JsonNode firstHour = partner.count(question("stop 9999", 1));
        JsonNode day = partner.count(question("stop 1024", 24));
        String dump =
            new Installed(home)
                .ok(
                    "dump",
                    "--dir",
                    dir,
                    "--place",
                    "stop 5000",
                    "--from",
                    START,
                    "--to",
                    START.plusSeconds(3599))
                .out();

        assertThat(whole.get("series")).hasSize(HOURS);
        assertThat(whole.get("data_share").asDouble()).isEqualTo(1);
        assertThat(firstHour.at("/people/method").asText()).isEqualTo("distinct");
        assertThat(firstHour.at("/people/count").asInt()).isEqualTo(12 * parameters.k());
        assertThat(day.at("/people/method").asText()).isEqualTo("distinct");
        assertThat(day.at("/people/count").asInt())
            .isEqualTo(Epochs.SLOTS_PER_DAY * parameters.k());
        assertThat(dump.lines().skip(1))
            .allMatch(row -> row.contains(",stop 5000,"))
            .filteredOn(row -> row.contains(",stop 5000,,,"))
            .hasSize((int) (Placement.SPAN_MILLIS / EPOCH_MILLIS));
        assertThat(cluster.nodes(Role.STORAGE))
            .map(NodeProcess::handle)
            .allMatch(alive -> alive.isPresent());
      } finally {
        cluster.stop();
      }
    }
  }

  private static void load(LocalCluster cluster) throws Exception {
    long first = cluster.parameters().epochs().at(START.toEpochMilli());
    Simulation city = new Simulation(City.HALVERN, Scenario.RUSH, 1, 2000, START.toEpochMilli());
    SimulatedHour hour = SimulatedHour.simulate(city, cluster.parameters(), first);
    long length = hour.releases().size();
    try (ClientEndpoint proxy = ClientEndpoint.open(cluster.nodes(Role.PROXY).get(0).folder())) {
      Loader loader = new Loader(proxy, hour);
      for (int done = 0; done < HOURS; done++) {
        loader.publish(first + done * length, first + (done + 1) * length);
      }
    }
  }

  private static JsonNode question(String place, int hours) {
    Instant end = START.plus(Duration.ofHours(hours));
    return Json.MAPPER.valueToTree(
        Map.of("place", place, "from", "" + START, "to", "" + end, "step", "1h"));
  }

  private static Map<String, PlaceDefinition> squares() {
    Map<String, PlaceDefinition> shapes = new LinkedHashMap<>();
    for (int i = 0; i < PLACES; i++) {
      // In thousandths of a degree, which print briefly.
      int west = 9900 + i % 100 * 4;
      int south = 44_920 + i / 100 * 3;
      shapes.put(
          "stop " + i,
          new PlaceDefinition(
              "stop " + i,
              "POLYGON((%1$s %2$s,%3$s %2$s,%3$s %4$s,%1$s %4$s,%1$s %2$s))"
                  .formatted(west / 1e3, south / 1e3, (west + 2) / 1e3, (south + 2) / 1e3),
              0));
    }
    return shapes;
  }
}
