package throng.checker.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.PolygonArea;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import throng.model.Bounds;
import throng.model.Epochs;
import throng.model.Json;

/** Compares each cell of a heat map, or of a CAMARA density, with a {@link Scan} of that cell. */
public final class CellCheck {
  private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int BITS_PER_DIGIT = 5;
  private static final double LEAST_COVERAGE = 0.99;

  private final StoredObjects history;
  private final Epochs epochs;

  public CellCheck(StoredObjects history) {
    this.history = history;
    epochs = history.parameters().epochs();
  }

  /** What is wrong with a heat map, a line each. */
  public List<String> ofHeatMap(JsonNode answer) {
    long epoch = epochs.at(AnswerWindow.millis(answer.path("time")));
    long stored =
        answer.hasNonNull("as_of") ? epochs.at(AnswerWindow.millis(answer.path("as_of"))) : epoch;
    JsonNode xs = answer.required("longitudes");
    JsonNode ys = answer.required("latitudes");
    List<String> differences = new ArrayList<>();
    for (int row = 0; row + 1 < ys.size(); row++) {
      for (int column = 0; column + 1 < xs.size(); column++) {
        Scan scan =
            scan(
                new Envelope(
                    xs.get(column).asDouble(),
                    xs.get(column + 1).asDouble(),
                    ys.get(row).asDouble(),
                    ys.get(row + 1).asDouble()));
        Numbers found = epoch <= stored ? scan.present(epoch) : scan.predicted(stored, epoch);
        Numbers numbers = Objects.requireNonNullElse(found, Numbers.GAP);
        double withheld = found == null ? Double.NaN : scan.withheldAtMost(Math.min(epoch, stored));
        String cell = "/" + row + "/" + column;
        compare(answer, "/cells/count" + cell, numbers.count(), 0, differences);
        compare(answer, "/cells/min" + cell, numbers.min(), 0, differences);
        compare(answer, "/cells/max" + cell, numbers.max(), 0, differences);
        compare(answer, "/cells/withheld_at_most" + cell, withheld, 0, differences);
      }
    }
    checkView(answer, Math.min(epoch, stored), differences);
    return differences;
  }

  /** A heat map says of its whole view whether it is complete. */
  private void checkView(JsonNode answer, long epoch, List<String> differences) {
    JsonNode xs = answer.required("longitudes");
    JsonNode ys = answer.required("latitudes");
    if (xs.size() > 1 && ys.size() > 1) {
      Envelope view =
          new Envelope(
              xs.get(0).asDouble(),
              xs.get(xs.size() - 1).asDouble(),
              ys.get(0).asDouble(),
              ys.get(ys.size() - 1).asDouble());
      String found = String.valueOf(scan(view).coverageAndDoubt(epoch).complete());
      if (!answer.path("complete").asText().equals(found)) {
        differences.add(
            "/complete is %s, and the scan finds %s".formatted(answer.path("complete"), found));
      }
    }
  }

  /**
   * What is wrong with a past period's density, a line each.
   *
   * @param newest the gateway's newest epoch, up to which the present hour is counted
   * @param counts gives the answer to a question about the same cell and interval, if there is one
   */
  public List<String> ofDensity(
      JsonNode answer, long newest, Function<JsonNode, @Nullable JsonNode> counts) {
    List<String> differences = new ArrayList<>();
    for (JsonNode interval : answer.required("timedPopulationDensityData")) {
      AnswerWindow window = counted(interval, newest, epochs);
      for (JsonNode cell : interval.required("cellPopulationDensityData")) {
        checkDensity(cell, window, counts.apply(asQuestion(window, cell, epochs)), differences);
      }
    }
    return differences;
  }

  /** The epochs that a density's interval stands for. */
  public static AnswerWindow counted(JsonNode interval, long newest, Epochs epochs) {
    long first = epochs.at(AnswerWindow.millis(interval.path("startTime")));
    long end = epochs.at(AnswerWindow.millis(interval.path("endTime")));
    long last = Math.max(first, Math.min(newest, end - 1));
    return new AnswerWindow(first, last, last);
  }

  /** The count that a density restates for one cell and interval. */
  public static JsonNode asQuestion(AnswerWindow window, JsonNode cell, Epochs epochs) {
    Geometry box = new GeometryFactory().toGeometry(geohash(cell.path("geohash").asText()));
    List<List<Double>> ring = Stream.of(box.getCoordinates()).map(c -> List.of(c.x, c.y)).toList();
    return Json.MAPPER.valueToTree(
        Map.of(
            "area",
            Map.of("type", "Polygon", "coordinates", List.of(ring)),
            "from",
            epochs.start(window.first()).toString(),
            "to",
            epochs.start(window.last() + 1).toString()));
  }

  /**
   * Whether CAMARA gives numbers for a window: it has no gap, is not known to be incomplete, and
   * had few phones kept out.
   */
  public static boolean isWholeEnough(double dataShare, boolean incomplete, double coverage) {
    return dataShare == 1 && !incomplete && coverage >= LEAST_COVERAGE;
  }

  private void checkDensity(
      JsonNode cell, AnswerWindow window, @Nullable JsonNode count, List<String> differences) {
    Bounds served = history.parameters().bounds();
    Envelope box =
        geohash(cell.path("geohash").asText())
            .intersection(
                new Envelope(served.west(), served.east(), served.south(), served.north()));
    String type = cell.path("dataType").asText();
    Numbers people = Numbers.GAP;
    if (box.getArea() > 0) {
      Scan scan = scan(box);
      // A gap's coverage is NaN, and so is then the lowest.
      ScanCoverage worst =
          window.epochs().mapToObj(scan::coverageAndDoubt).reduce(ScanCoverage::and).orElseThrow();
      if (isWholeEnough(1, worst.isShort(), worst.stated())) {
        if (window.epochs().noneMatch(history::isVersionOne)) {
          if (count == null && !type.equals("NO_DATA")) {
            return;
          }
          people = estimate(count == null ? MissingNode.getInstance() : count.at("/mean/estimate"));
        } else {
          Numbers mean =
              Numbers.mean(
                  window.epochs().mapToObj(scan::present).filter(Objects::nonNull).toList());
          int withheld = window.epochs().mapToInt(scan::withheldAtMost).max().orElseThrow();
          people = mean.plus(new Numbers(0, 0, withheld));
        }
      }
    }
    // The rule is applied to the mean as a count shows it, with three decimals.
    boolean few = Math.round(people.count() * 1000) < 1000L * history.parameters().k();
    String due =
        Double.isNaN(people.count()) ? "NO_DATA" : few ? "LOW_DENSITY" : "DENSITY_ESTIMATION";
    if (!type.equals(due)) {
      differences.add(cell + " should be " + due);
    } else if (!few) {
      double km2 = squareKilometres(box);
      compare(cell, "/pplDensity", people.count() / km2, 0.5, differences);
      compare(cell, "/minPplDensity", people.min() / km2 - 0.5, 0.5, differences);
      compare(cell, "/maxPplDensity", people.max() / km2 + 0.5, 0.5, differences);
    }
  }

  private static Numbers estimate(JsonNode estimate) {
    return new Numbers(
        estimate.path("value").asDouble(),
        estimate.path("low").asDouble(),
        estimate.path("high").asDouble());
  }

  private Scan scan(Envelope degrees) {
    return new Scan(history, ScanArea.read(new GeometryFactory().toGeometry(degrees).toText()));
  }

  private static void compare(
      JsonNode answer, String path, double number, double doubt, List<String> differences) {
    if (!AnswerCheck.agrees(answer.at(path), number - doubt, number + doubt)) {
      differences.add("%s is %s, and the scan finds %s".formatted(path, answer.at(path), number));
    }
  }

  /** Each bit of a geohash halves the world, in longitude and latitude by turns. */
  static Envelope geohash(String name) {
    double[] corner = {-180, -90};
    double[] size = {360, 180};
    for (int bit = 0; bit < BITS_PER_DIGIT * name.length(); bit++) {
      int digit = GEOHASH_DIGITS.indexOf(name.charAt(bit / BITS_PER_DIGIT));
      int axis = bit % 2;
      size[axis] /= 2;
      corner[axis] += size[axis] * ((digit >> (BITS_PER_DIGIT - 1 - bit % BITS_PER_DIGIT)) & 1);
    }
    return new Envelope(corner[0], corner[0] + size[0], corner[1], corner[1] + size[1]);
  }

  private static double squareKilometres(Envelope box) {
    PolygonArea ground = new PolygonArea(Geodesic.WGS84, false);
    ground.AddPoint(box.getMinY(), box.getMinX());
    ground.AddPoint(box.getMinY(), box.getMaxX());
    ground.AddPoint(box.getMaxY(), box.getMaxX());
    ground.AddPoint(box.getMaxY(), box.getMinX());
    return ground.Compute().area / 1e6;
  }
}
