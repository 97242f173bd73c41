package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.legacy.EpochCoverage;

/** Counts a box by looking at every published object, with none of the indexes' code. */
final class PublishedScan {
  /** Half of the last printed digit, and a little for shares that were rounded down. */
  private static final double PRINTED = 0.0006;

  /** The numbers of one epoch that is not a gap. */
  record Row(long epoch, double count, double min, double max, int withheld, double coverage) {}

  private final Parameters parameters;

  private final Motions motions;
  private final FakePublisher publisher;
  private final Bounds area;

  PublishedScan(GatewayCluster cluster, Bounds area) {
    this.area = area;
    parameters = cluster.world.parameters();

    motions = parameters.motions();
    publisher = cluster.publisher;
  }

  static Bounds randomBox(RandomGenerator random) {
    double west = 10 + random.nextInt(1, 1500) / 1e4;
    double south = 45 + random.nextInt(1, 1000) / 1e4;
    return new Bounds(
        west, south, west + random.nextInt(5, 490) / 1e4, south + random.nextInt(5, 390) / 1e4);
  }

  /** The epochs of {@code [first, end)} that have data, predicted after {@code newest}. */
  List<Row> rows(long first, long end, long newest) {
    return LongStream.range(first, end)
        .filter(epoch -> publisher.releases().containsKey(Math.min(epoch, newest)))
        .filter(
            epoch ->
                share(gridOf(Math.min(epoch, newest)), gridOf(Math.min(epoch, newest)).extent())
                    > 0)
        .mapToObj(epoch -> row(epoch, Math.min(epoch, newest)))
        .toList();
  }

  /** Checks every number of an answer but {@code people}. */
  void check(JsonNode answer, long first, long end, long step) {
    long newest = answer.has("as_of") ? epoch(answer.get("as_of")) : Long.MAX_VALUE;
    List<Row> rows = rows(first, end, newest);
    assertThat(epoch(answer.get("from"))).isEqualTo(first);
    assertThat(epoch(answer.get("to"))).isEqualTo(end);
    assertThat(answer.get("closed").booleanValue()).isEqualTo(end - 1 <= newest);
    checkMeans(answer.get("mean"), rows);
    checkHighest(answer.at("/peak/count"), rows, Row::count);
    checkHighest(answer.at("/peak/min"), rows, Row::min);
    checkHighest(answer.at("/peak/max"), rows, Row::max);
    checkCaveats(answer, rows, end - first);
    checkGaps(answer.get("gaps"), rows, first, end);
    assertThat(answer.path("series")).hasSize(step == 0 ? 0 : (int) ((end - first - 1) / step + 1));
    for (JsonNode point : answer.path("series")) {
      long from = epoch(point.get("time"));
      assertThat((from - first) % step).isZero();
      List<Row> inStep =
          rows.stream().filter(row -> from <= row.epoch && row.epoch < from + step).toList();
      checkMeans(point, inStep);
      checkCaveats(point, inStep, Math.min(end - from, step));
      checkHighest(point.get("peak"), inStep, Row::count);
      assertThat(point.get("predicted").booleanValue())
          .isEqualTo(Math.min(end, from + step) - 1 > newest);
    }
  }

  private static void checkCaveats(JsonNode numbers, List<Row> rows, long epochs) {
    checkHighest(numbers.get("withheld_at_most"), rows, Row::withheld);
    checkNumber(numbers.get("coverage"), rows.stream().mapToDouble(Row::coverage).min().orElse(-1));
    assertThat(numbers.get("data_share").asDouble())
        .isCloseTo((double) rows.size() / epochs, withinPercentage(0.001));
  }

  static void checkMeans(JsonNode numbers, List<Row> rows) {
    checkNumber(numbers.get("count"), mean(rows, Row::count));
    checkNumber(numbers.get("min"), mean(rows, Row::min));
    checkNumber(numbers.get("max"), mean(rows, Row::max));
  }

  static double mean(List<Row> rows, ToDoubleFunction<Row> number) {
    return rows.stream().mapToDouble(number).average().orElse(-1);
  }

  static void checkHighest(JsonNode actual, List<Row> rows, ToDoubleFunction<Row> number) {
    checkNumber(actual, rows.stream().mapToDouble(number).max().orElse(-1));
  }

  /** A negative number stands for null. */
  static void checkNumber(JsonNode actual, double expected) {
    assertThat(actual.isNull()).as("%s is null", actual).isEqualTo(expected < 0);
    assertThat(actual.asDouble()).isCloseTo(Math.max(0, expected), within(PRINTED));
  }

  static void checkGaps(JsonNode gaps, List<Row> rows, long first, long end) {
    List<List<Long>> expected = new ArrayList<>();
    long next = first;
    for (long epoch :
        LongStream.concat(rows.stream().mapToLong(Row::epoch), LongStream.of(end)).toArray()) {
      if (epoch > next) {
        expected.add(List.of(next, epoch));
      }
      next = epoch + 1;
    }
    assertThat(gaps)
        .map(gap -> List.of(epoch(gap.get("from")), epoch(gap.get("to"))))
        .isEqualTo(expected);
  }

  static long epoch(JsonNode time) {
    return Instant.parse(time.textValue()).toEpochMilli() / Parameters.DEFAULT_EPOCH_MILLIS;
  }

  private Grid gridOf(long epoch) {
    return parameters.grid(publisher.releases().get(epoch).manifest().rules(parameters));
  }

  private Row row(long epoch, long source) {
    FakePublisher.Release release = publisher.releases().get(source);
    Grid grid = gridOf(source);
    CloakedObjects objects = release.objects();
    double seconds = (epoch - source) * parameters.epochMillis() / 1000.0;
    Set<Integer> releasing = new HashSet<>();
    double count = 0;
    double min = 0;
    double max = 0;
    for (int i = 0; i < objects.size(); i++) {
      int tile = grid.tile(objects.region(i));
      double share =
          share(
              grid,
              grid.servedBox(objects.region(i)),
              motions.east(objects.motion(i)) * seconds * grid.unitsPerMetreEast(tile),
              motions.north(objects.motion(i)) * seconds * grid.unitsPerMetreNorth(tile));
      count += objects.weight(i) * share;
      min += share == 1 ? objects.weight(i) : 0;
      max += share > 0 ? objects.weight(i) : 0;
      releasing.add(tile);
    }
    Row rest = rest(release.manifest(), grid, releasing);
    return new Row(
        epoch, count + rest.count, min + rest.min, max + rest.max, rest.withheld, rest.coverage);
  }

  private Row rest(Manifest manifest, Grid grid, Set<Integer> releasing) {
    List<Integer> overlapped =
        IntStream.range(0, grid.tiles())
            .filter(tile -> share(grid, grid.servedTileBox(tile)) > 0)
            .boxed()
            .toList();
    int blank = (int) overlapped.stream().filter(tile -> !releasing.contains(tile)).count();
    Rules rules = manifest.rules(parameters);
    int k = rules.k();
    int spare =
        rules.version() == 1 ? parameters.margin() : (int) Math.round(160 * rules.holdback());
    Rest rest = manifest.totals().restOn(grid);
    int weight = rest.weight();
    IntUnaryOperator left =
        tiles -> weight < 2 * k ? weight : Math.min(weight, (k - 1 + spare) * tiles);
    double share = share(grid, rest.box());
    int most = share > 0 ? left.applyAsInt(overlapped.size()) : 0;
    if (!(manifest.totals() instanceof EpochTotals.V2 totals)) {
      return new Row(
          0, weight * share, share == 1 ? weight : 0, most, (k - 1) * blank, manifest.coverage());
    }
    most = share == 1 ? weight : most;
    double ofReleasing =
        releasing.stream()
            .mapToDouble(tile -> share(grid, grid.servedTileBox(tile)))
            .average()
            .orElse(share);
    return new Row(
        0,
        Math.min(most, weight * ofReleasing),
        0,
        most,
        blank == 0 ? 0 : left.applyAsInt(blank),
        coverage(totals.coverage(), grid));
  }

  private double coverage(EpochCoverage coverage, Grid grid) {
    double present = 0;
    double all = 0;
    for (EpochCoverage.District district : coverage.districts()) {
      double weight = share(grid, grid.districtBox(district.district()));
      present += weight * district.present();
      all += weight * (district.present() + district.missing());
    }
    return coverage.admitted() / 1e4 * coverage.reached() / 1e4 * (all == 0 ? 1 : present / all);
  }

  private double share(Grid grid, Box box) {
    return share(grid, box, 0, 0);
  }

  /** Of a box that has moved. What has left the service area is in no area. */
  private double share(Grid grid, Box box, double dx, double dy) {
    double west = Math.max(0, grid.x(area.west()));
    double south = Math.max(0, grid.y(area.south()));
    double east = Math.min(grid.extent().east(), grid.x(area.east()));
    double north = Math.min(grid.extent().north(), grid.y(area.north()));
    return part(box.west() + dx, box.east() + dx, west, east)
        * part(box.south() + dy, box.north() + dy, south, north);
  }

  private static double part(double from, double to, double areaFrom, double areaTo) {
    return Math.max(0, Math.min(to, areaTo) - Math.max(from, areaFrom)) / (to - from);
  }
}
