package throng.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.read.HistoryReaderTest.AT_ONCE;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.gateway.GatewayCluster;
import throng.gateway.question.When;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.OutlineSum;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.Prediction;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.KeyScope;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Role;
import throng.model.VaguePhones;
import throng.protocol.ReplicaReader;

/** Gateways that hold all, some or none of a country's 256 partitions. */
class CountryReadsTest {
  private static final Parameters COUNTRY =
      Parameters.defaults(new Bounds(4, 44, 17, 53), ClockSource.FEED);
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(100, 5000);
  private static final int OBJECTS = 6000;

  /** One of them lies on the edge of a band. */
  private static final double[][] CITIES = {{10, 50.3}, {5.2, 45}, {15, 47.7}};

  private final GatewayCluster cluster = new GatewayCluster(1, COUNTRY);
  private final ReferenceFrame frame = new ReferenceFrame(COUNTRY, COUNTRY.initialRules());
  private final Grid grid = frame.grid();
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"1,false", "20000,false", "10000000,false", "1,true", "20000,true", "10000000,true"})
  void predictionsAreTheSameWhereverTheyAreWorkedOut(long room, boolean estimatorTwo) {
    if (estimatorTwo) {
      cluster.publisher.state(VaguePhones.NONE);
    }
    List<OutlineSum> sums = estimatorTwo ? OutlineSum.ALL : OutlineSum.WITHOUT_SPILLS;
    StorageReaders readers = open(0, room);
    for (long epoch = START; epoch < START + 4; epoch++) {
      CloakedObjects objects = publish(epoch);
      if (epoch == START + 2) {
        cluster.servers.get(0).crash();
      }
      DualSpaceIndex whole =
          new DualSpaceIndex(frame, epoch, Partitions.split(grid, epoch, objects));
      for (int i = 0; i < 12; i++) {
        Area area = near(CITIES[i % CITIES.length], i == 11 ? 900_000 : 5000);
        long from = epoch + random.nextInt(3);
        Prediction.Query query =
            new Prediction.Query(
                epoch,
                from,
                Math.max(from + 1, epoch + 2) + random.nextInt(2) * random.nextInt(120));
        EpochSnapshot source = cluster.world.await(readers.snapshots().find(epoch)).orElseThrow();

        Prediction found =
            cluster.world.await(
                readers
                    .predictions()
                    .read(source, area, query, TIMEOUTS, AT_ONCE, Function.identity()));

        assertThat(found.passing().max()).isPositive();
        assertThat(bytes(found, sums)).isEqualTo(bytes(Prediction.of(area, query, whole), sums));
        assertThat(readers.snapshots().heapBytes()).isLessThanOrEqualTo(3 * room);
      }
    }
  }

  @Test
  void aTownsPredictionFetchesOnlyWhatCanReachIt() {
    StorageReaders readers = open(0, 10_000_000);
    publish(START);
    EpochSnapshot source = cluster.world.await(readers.snapshots().find(START)).orElseThrow();
    Area area = near(CITIES[1], 500);
    for (int i = 0; i < 10; i++) {
      cluster.world.await(
          readers
              .predictions()
              .read(
                  source,
                  area,
                  new Prediction.Query(START, START, START + 91),
                  TIMEOUTS,
                  AT_ONCE,
                  Function.identity()));
    }

    assertThat(readers.snapshots().residents().list()).hasSizeBetween(49, 81);
  }

  @Test
  void recentHistoryKeepsWhatIsAskedAboutMostWithinItsBytes() {
    long room = 600_000;
    StorageReaders readers = open(room, 10_000_000);
    Area busy = near(CITIES[0], 2000);
    Area everywhere = near(CITIES[0], 2_000_000);
    long stored = 0;
    for (long epoch = START; epoch < START + 8; epoch++) {
      stored += publish(epoch).weights().stream().sum();
      for (int i = 0; i < 40; i++) {
        least(readers, busy, epoch + 1);
      }
      assertThat(least(readers, everywhere, epoch + 1)).isEqualTo(stored);
      cluster.world.runFor(1000);
      assertThat(readers.past().heldBytes()).isLessThanOrEqualTo(room);
    }
    long expected = least(readers, busy, START + 8);

    cluster.servers.forEach(server -> server.crash());

    assertThat(least(readers, busy, START + 8)).isEqualTo(expected).isPositive();
    assertThat(readers.past().heldObjects()).isLessThan(8 * OBJECTS / 2);
  }

  @Test
  void aCountrysHeatMapHasEveryUserAndATownsItsRegions() {
    long users = publish(START).weights().stream().sum();
    users += cluster.publisher.releases().get(START).manifest().totals().restOn(grid).weight();

    JsonNode country = cluster.post("/v1/grid", "{}").json();
    JsonNode town =
        cluster.post("/v1/grid", "{\"bbox\": [9.9, 50.2, 10.1, 50.4], \"regions\": true}").json();

    assertThat(
            Streams.stream(country.at("/cells/count"))
                .flatMap(Streams::stream)
                .mapToDouble(JsonNode::asDouble)
                .sum())
        .isCloseTo(users, within(5.0));
    assertThat(town.get("regions").size()).isBetween(100, OBJECTS / 2);
  }

  private StorageReaders open(long historyBytes, long epochBytes) {
    return StorageReaders.open(
        cluster.world.client("small", Role.GATEWAY).context(), historyBytes, epochBytes);
  }

  private Area near(double[] city, double metres) {
    return Area.circle(
        frame,
        city[0] + random.nextDouble(0.02),
        city[1] + random.nextDouble(0.02),
        metres,
        "area");
  }

  private CloakedObjects publish(long epoch) {
    Map<Long, Integer> weights = new TreeMap<>();
    while (weights.size() < OBJECTS) {
      double[] city = CITIES[random.nextInt(CITIES.length)];
      double spread = random.nextInt(10) == 0 ? 3 : 0.1;
      long cell =
          grid.nearestCell(
              (int) grid.x(city[0] + spread * random.nextGaussian()),
              (int) grid.y(city[1] + spread * random.nextGaussian()));
      long region = grid.regionOfCell(cell, random.nextInt(grid.topLevel() + 1));
      weights.put(CloakedObjects.key(region, random.nextInt(frame.motions().size())), frame.k());
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    cluster.publisher.follow(frame.rules());
    cluster.publisher.publish(epoch, objects.build());
    cluster.world.runFor(1000);
    return objects.build();
  }

  /** The sum of an area's {@code min}, from the first epoch on. */
  private long least(StorageReaders readers, Area area, long to) {
    cluster.world.await(readers.resolver().window(KeyScope.UNLIMITED, When.NEWEST, "from", "to"));
    List<SpanCounts> spans =
        cluster.world.await(readers.past().read(area, START, to, TIMEOUTS, AT_ONCE));
    long sum = 0;
    for (SpanCounts span : spans) {
      Counts counts = span.counts().get();
      for (long epoch = counts.first(); counts.covers(epoch); epoch++) {
        sum += counts.min(epoch);
      }
    }
    return sum;
  }

  private static byte[] bytes(Prediction prediction, List<OutlineSum> sums) {
    Output out = new Output();
    prediction.write(out, sums);
    return out.toByteArray();
  }
}
