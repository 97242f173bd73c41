package throng.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.Reading;
import throng.checker.scan.ScanArea;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Wgs84;

/** Draws questions from a seed: awkward areas where the people are, over every kind of window. */
public final class Questions {
  /** How far a window may reach back, unless it is of whole slots. */
  public static final int MAX_PAST_EPOCHS = 30;

  private static final int AREAS_OF_EACH_KIND = 3;
  private static final int MAX_FUTURE_EPOCHS = 90;

  /** Gateways answer up to eight from their own copies, and leave more to storage. */
  private static final int FEW_HOURS = 8;

  private static final int MANY_HOURS = 36;

  private final SplittableRandom random;
  private final Population population;
  private final Epochs epochs;
  private final Grid grid;
  private final int minCell;
  private final List<ObjectNode> subjects = new ArrayList<>();
  private final List<ObjectNode> places = new ArrayList<>();
  private final ObjectNode probe;

  public Questions(
      long seed, Parameters parameters, List<Place> named, Population population, long now) {
    this.population = population;
    random = new SplittableRandom(seed);
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    minCell = parameters.minCell();
    named.forEach(place -> places.add(Json.MAPPER.createObjectNode().put("place", place.name())));
    subjects.addAll(places);
    Bounds city = parameters.bounds();
    subjects.add(polygon(List.of(box(city.west(), city.south(), city.east(), city.north()))));
    for (int i = 0; i < AREAS_OF_EACH_KIND; i++) {
      subjects.add(circle(somebody(now), random.nextInt(100, 4000)));
      subjects.add(polygon(List.of(star(somebody(now), random.nextInt(200, 15_000)))));
      subjects.add(alongCellEdges(somebody(now)));
      List<Double> middle = somebody(now);
      subjects.add(polygon(List.of(star(middle, 6000), star(middle, 1500))));
    }
    for (int district : population.crowdedDistricts()) {
      subjects.add(rectangle(grid.districtBox(district)));
    }
    probe = circle(somebody(now), 100);
  }

  /** Adds to the areas that are asked about. Call it before the first question. */
  public void alsoAsk(Bounds box) {
    subjects.add(polygon(List.of(box(box.west(), box.south(), box.east(), box.north()))));
  }

  /** The areas that are asked about by their descriptions. */
  public Map<String, ScanArea> areas() {
    Map<String, ScanArea> areas = new LinkedHashMap<>();
    for (JsonNode subject : subjects) {
      if (subject.has("area")) {
        areas.put(subject.toString(), ScanArea.read(subject.get("area"), 0));
      }
    }
    return areas;
  }

  /** A cheap question whose answer shows the newest epoch that can be counted. */
  JsonNode probe() {
    return probe;
  }

  /** The probe, about an epoch that it names. */
  JsonNode probe(long epoch) {
    return probe.deepCopy().put("from", time(epoch, 0));
  }

  /** A question that gets a forecast. */
  JsonNode forecast() {
    return stepped(
        anySubject()
            .put("from", "now")
            .put("to", "+" + length(random.nextInt(1, MAX_FUTURE_EPOCHS))));
  }

  /** A heat map of a few cells around somebody, in an epoch that is past or soon to come. */
  JsonNode heatMap(long first, long newest) {
    int cell = minCell << random.nextInt(grid.topLevel() + 2);
    List<Double> middle = somebody(epochs.startMillis(newest));
    double reach = cell / Wgs84.metresPerDegreeOfLatitude(middle.get(1));
    double x = middle.get(0);
    double y = middle.get(1);
    String time =
        random.nextBoolean()
            ? time(random.nextLong(first - 1, newest + 1), 0)
            : "+" + length(random.nextInt(1, MAX_FUTURE_EPOCHS));
    return Json.MAPPER.valueToTree(
        Map.of(
            "bbox",
            List.of(x - reach, y - reach, x + reach, y + reach),
            "cell",
            cell,
            "time",
            time));
  }

  /** The next question, when the epochs from {@code first} to {@code newest} have been sent. */
  JsonNode next(long first, long newest) {
    ObjectNode question = anySubject();
    long from = random.nextLong(first - 1, Math.max(first, newest) + 1);
    int back = random.nextInt(1, MAX_PAST_EPOCHS);
    int ahead = random.nextInt(1, MAX_FUTURE_EPOCHS);
    long to = Math.max(from, Math.min(newest, from + back)) + 1;
    return switch (random.nextInt(10)) {
      case 0 -> question;
      case 1 -> question.put("from", time(from, random.nextLong(epochs.lengthMillis())));
      case 2 -> question.put("from", "+" + length(ahead));
      case 3 -> stepped(question.put("from", "now").put("to", "+" + length(ahead)));
      case 4 -> stepped(question.put("from", "-" + length(back)).put("to", "+" + length(3)));
      case 5 -> stepped(question.put("from", "-" + length(back)).put("to", "now"));
      case 6 -> places.isEmpty() ? question : wholeSlots(first, newest);
      default -> stepped(question.put("from", time(from, 0)).put("to", time(to, 0)));
    };
  }

  /** A question about the old hours: one epoch, or some hours by the hour. */
  JsonNode old(OldHours hours) {
    long hour = random.nextLong(hours.firstAsked(), hours.endHour());
    ObjectNode question = anySubject();
    if (random.nextBoolean()) {
      return question.put("from", time(hours.firstEpoch(hour) + random.nextInt(3), 0));
    }
    long end =
        Math.min(
            hours.endHour(),
            hour + 1 + random.nextInt(random.nextBoolean() ? FEW_HOURS : MANY_HOURS));
    return question
        .put("from", time(hours.firstEpoch(hour), 0))
        .put("to", time(hours.firstEpoch(end), 0))
        .put("step", "1h");
  }

  private ObjectNode anySubject() {
    return subjects.get(random.nextInt(subjects.size())).deepCopy();
  }

  private ObjectNode wholeSlots(long first, long newest) {
    long firstSlot = epochs.slot(first);
    long endSlot = Math.max(firstSlot + 1, epochs.slot(newest + 1));
    long from = random.nextLong(firstSlot, endSlot);
    long to = random.nextLong(from, endSlot) + 1;
    return places
        .get(random.nextInt(places.size()))
        .deepCopy()
        .put("from", time(from * epochs.perSlot(), 0))
        .put("to", time(to * epochs.perSlot(), 0));
  }

  private ObjectNode stepped(ObjectNode question) {
    return question.put("step", length(random.nextInt(3) == 0 ? random.nextInt(2, 7) : 1));
  }

  private String length(int inEpochs) {
    return inEpochs * epochs.lengthMillis() / 1000 + "s";
  }

  private String time(long epoch, long millisIn) {
    return Instant.ofEpochMilli(epochs.startMillis(epoch) + millisIn).toString();
  }

  /** Roughly where some phone is, so that most areas have people in them. */
  private List<Double> somebody(long now) {
    Reading fix = population.reading(random.nextInt(population.phones()), epochs.at(now));
    return List.of(Math.rint(fix.longitude() * 1e4) / 1e4, Math.rint(fix.latitude() * 1e4) / 1e4);
  }

  /** A jagged ring whose corners are from half to all of {@code metres} from its middle. */
  private List<List<Double>> star(List<Double> middle, double metres) {
    int corners = random.nextInt(5, 16);
    double latitude = middle.get(1);
    List<List<Double>> ring = new ArrayList<>();
    for (int i = 0; i < corners; i++) {
      double angle = 2 * Math.PI * i / corners;
      double reach = random.nextDouble(metres / 2, metres);
      ring.add(
          List.of(
              middle.get(0) + reach * Math.cos(angle) / Wgs84.metresPerDegreeOfLongitude(latitude),
              latitude + reach * Math.sin(angle) / Wgs84.metresPerDegreeOfLatitude(latitude)));
    }
    ring.add(ring.get(0));
    return ring;
  }

  /** A region of the grid itself, which its neighbours touch and do not overlap. */
  private ObjectNode alongCellEdges(List<Double> inside) {
    long cell = grid.nearestCell((int) grid.x(inside.get(0)), (int) grid.y(inside.get(1)));
    Box box = grid.box(grid.regionOfCell(cell, random.nextInt(grid.topLevel() + 1)));
    return rectangle(box);
  }

  private ObjectNode rectangle(Box box) {
    return polygon(
        List.of(
            box(
                grid.longitude(box.west()),
                grid.latitude(box.south()),
                grid.longitude(box.east()),
                grid.latitude(box.north()))));
  }

  private static List<List<Double>> box(double west, double south, double east, double north) {
    return List.of(
        List.of(west, south),
        List.of(east, south),
        List.of(east, north),
        List.of(west, north),
        List.of(west, south));
  }

  private static ObjectNode polygon(List<List<List<Double>>> rings) {
    return area(Map.of("type", "Polygon", "coordinates", rings));
  }

  private static ObjectNode circle(List<Double> centre, int metres) {
    return area(Map.of("type", "Circle", "center", centre, "radius", metres));
  }

  private static ObjectNode area(Map<String, Object> shape) {
    return Json.MAPPER.valueToTree(Map.of("area", shape));
  }
}
