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
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rest;

/** Counts a box by looking at every published object, with none of the indexes' code. */
final class PublishedScan {
  /** Half of the last printed digit, and a little for shares that were rounded down. */
  private static final double PRINTED = 0.0006;

  /** The numbers of one epoch that is not a gap. */
  record Row(long epoch, double count, double min, double max, int withheld, double coverage) {}

  private final Parameters parameters;
  private final Grid grid;
  private final Motions motions;
  private final FakePublisher publisher;
  private final Bounds area;

  PublishedScan(GatewayCluster cluster, Bounds area) {
    this.area = area;
    parameters = cluster.world.parameters();
    grid = parameters.grid();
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

  private Row row(long epoch, long source) {
    FakePublisher.Release release = publisher.releases().get(source);
    CloakedObjects objects = release.objects();
    double seconds = (epoch - source) * parameters.epochMillis() / 1000.0;
    Set<Integer> blank = new HashSet<>();
    IntStream.range(0, grid.tiles())
        .filter(tile -> share(grid.tileBox(tile), 0, 0) > 0)
        .forEach(blank::add);
    int most = (parameters.k() - 1 + parameters.margin()) * blank.size();
    double count = 0;
    double min = 0;
    double max = 0;
    for (int i = 0; i < objects.size(); i++) {
      double share =
          share(
              grid.box(objects.region(i)),
              motions.east(objects.motion(i)) * seconds,
              motions.north(objects.motion(i)) * seconds);
      count += objects.weight(i) * share;
      min += share == 1 ? objects.weight(i) : 0;
      max += share > 0 ? objects.weight(i) : 0;
      blank.remove(grid.tile(objects.region(i)));
    }
    Rest rest = release.manifest().rest();
    double share = share(rest.box(), 0, 0);
    count += rest.weight() * share;
    min += share == 1 ? rest.weight() : 0;
    if (share > 0) {
      max += rest.weight() < 2 * parameters.k() ? rest.weight() : Math.min(rest.weight(), most);
    }
    return new Row(
        epoch, count, min, max, (parameters.k() - 1) * blank.size(), release.manifest().coverage());
  }

  private double share(Box box, double metresEast, double metresNorth) {
    double dx = metresEast * grid.unitsPerMetreEast(0);
    double dy = metresNorth * grid.unitsPerMetreNorth(0);
    return part(box.west() + dx, box.east() + dx, grid.x(area.west()), grid.x(area.east()))
        * part(box.south() + dy, box.north() + dy, grid.y(area.south()), grid.y(area.north()));
  }

  private static double part(double from, double to, double areaFrom, double areaTo) {
    return Math.max(0, Math.min(to, areaTo) - Math.max(from, areaFrom)) / (to - from);
  }
}
