package throng.rivals.reads;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import throng.bench.questions.Shapes;
import throng.city.City;
import throng.model.Json;

/** Kinds of question about Halvern's stored history. No two have the same ground and hours. */
final class ReadQuestions {
  private static final String COUNT = "/v1/count";
  private static final String COUNTS = "/v1/counts";
  private static final String GRID = "/v1/grid";
  private static final String DENSITY = "/population-density-data/v1/retrieve";

  /** A circle of this radius is as large as a square of 5 km. */
  private static final double DISTRICT_METRES = 2800;

  /** Makes its first question, its second and so on. */
  record Kind(String name, String path, IntFunction<JsonNode> question) {}

  private final Random random;
  private final Instant now;
  private final List<String> places;
  private int nextPlace;

  ReadQuestions(long seed, Instant now, List<String> places) {
    random = new Random(seed);
    this.now = now.truncatedTo(ChronoUnit.HOURS);
    this.places = new ArrayList<>(places);
    Collections.shuffle(this.places, random);
  }

  List<Kind> kinds() {
    return List.of(
        new Kind("place 90d", COUNT, n -> unaligned(90).put("place", place())),
        new Kind("place 90d/1h", COUNT, n -> hourly(90, 0).put("place", place())),
        new Kind("year of a place", COUNT, n -> hourly(365, 0).put("place", place())),
        new Kind("year of the area", COUNT, n -> hourly(365, 0).set("area", everywhere(n))),
        new Kind("place 1d/5m", COUNT, n -> days(1, n).put("step", "5m").put("place", place())),
        new Kind("district 7d/1h", COUNT, n -> hourly(7, n).set("area", circle(DISTRICT_METRES))),
        new Kind("district 90d/1h", COUNT, n -> hourly(90, 0).set("area", circle(DISTRICT_METRES))),
        new Kind("400 m 90d", COUNT, n -> unaligned(90).set("area", circle(225))),
        new Kind("5,000 vertices 7d/1h", COUNT, n -> hourly(7, n).set("area", jagged())),
        new Kind("service area 90d/1h", COUNT, n -> hourly(90, 0).set("area", everywhere(n))),
        new Kind("all places 1d/1h", COUNTS, n -> hourly(1, 10 + n).put("places", "*")),
        new Kind(
            "all places 7d/1h people",
            COUNTS,
            n -> hourly(7, 20 + 7 * n).put("places", "*").put("people", true)),
        new Kind(
            "map of a moment", GRID, n -> object().put("time", before(Duration.ofDays(80 - n)))),
        new Kind("map of a day", GRID, n -> days(1, 30 + n).put("cell", 400).set("bbox", view())),
        new Kind("city's hour", GRID, n -> hour(n)),
        new Kind("city's day", GRID, n -> days(1, 1 + n)),
        new Kind("density 1d", DENSITY, n -> density(1, 40 + n, 0.02)),
        new Kind("density 7d", DENSITY, n -> density(7, 50 + 7 * n, 0.004)),
        new Kind("devices 7d", "/region-device-count/v0.2/count", n -> devices(7, 7 * n)));
  }

  private String place() {
    return places.get(nextPlace++ % places.size());
  }

  private String before(Duration time) {
    return now.minus(time).toString();
  }

  private ObjectNode days(int days, int ago) {
    return period("from", "to", days, ago);
  }

  private ObjectNode period(String start, String end, int days, int ago) {
    return object()
        .put(start, before(Duration.ofDays(ago + days)))
        .put(end, before(Duration.ofDays(ago)));
  }

  private ObjectNode hour(int daysAgo) {
    Duration ago = Duration.ofDays(daysAgo);
    return object().put("from", before(ago.plusHours(1))).put("to", before(ago));
  }

  private ObjectNode hourly(int days, int ago) {
    return days(days, ago).put("step", "1h");
  }

  private ObjectNode unaligned(int days) {
    return object()
        .put("from", before(Duration.ofDays(days).minusSeconds(10L * random.nextInt(360))))
        .put("to", before(Duration.ofSeconds(10L * random.nextInt(360))));
  }

  private double longitude() {
    return City.HALVERN.station().longitude() + random.nextDouble(-0.06, 0.06);
  }

  private double latitude() {
    return City.HALVERN.station().latitude() + random.nextDouble(-0.04, 0.04);
  }

  private ObjectNode circle(double metres) {
    return Shapes.circle(longitude(), latitude(), metres);
  }

  private ObjectNode jagged() {
    double x = longitude();
    double y = latitude();
    return Shapes.polygon(
        IntStream.rangeClosed(0, 5000)
            .mapToDouble(i -> 2 * Math.PI * (i % 5000) / 5000)
            .mapToObj(
                angle -> {
                  double reach = 0.025 + 0.002 * StrictMath.sin(40 * angle);
                  return List.of(
                      x + 1.4 * reach * StrictMath.cos(angle), y + reach * StrictMath.sin(angle));
                })
            .toList());
  }

  private static ObjectNode everywhere(int margin) {
    double west = City.HALVERN.bounds().west() - 0.1 * margin;
    double south = City.HALVERN.bounds().south() - 0.1 * margin;
    double east = City.HALVERN.bounds().east() + 0.1 * margin;
    double north = City.HALVERN.bounds().north() + 0.1 * margin;
    return Shapes.polygon(
        List.of(
            List.of(west, south),
            List.of(east, south),
            List.of(east, north),
            List.of(west, north),
            List.of(west, south)));
  }

  private ArrayNode view() {
    double x = longitude();
    double y = latitude();
    return Json.MAPPER.createArrayNode().add(x - 0.03).add(y - 0.02).add(x + 0.03).add(y + 0.02);
  }

  private ObjectNode density(int days, int ago, double degrees) {
    double x = longitude();
    double y = latitude();
    ObjectNode question = period("startTime", "endTime", days, ago).put("precision", 6);
    question
        .putObject("area")
        .put("areaType", "POLYGON")
        .putArray("boundary")
        .add(point(x - degrees, y - degrees))
        .add(point(x + degrees, y - degrees))
        .add(point(x + degrees, y + degrees))
        .add(point(x - degrees, y + degrees));
    return question;
  }

  private ObjectNode devices(int days, int ago) {
    ObjectNode question = period("starttime", "endtime", days, ago);
    question
        .putObject("area")
        .put("areaType", "CIRCLE")
        .put("radius", 500)
        .set("center", point(longitude(), latitude()));
    return question;
  }

  private static ObjectNode point(double longitude, double latitude) {
    return object().put("latitude", latitude).put("longitude", longitude);
  }

  private static ObjectNode object() {
    return Json.MAPPER.createObjectNode();
  }
}
