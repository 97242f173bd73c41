package throng.gateway;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Durations;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Place;

/** Bodies for a {@link WarmUp}: each kind of area and window, around one epoch's objects. */
final class WarmUpQuestions {
  private static final double MIN_METRES = 100;
  private static final double MIN_DISTRICT_METRES = 500;
  private static final double MIN_LEARNED_METRES = 180;
  private static final int DOUBLINGS = 4;
  private static final int MAX_CORNERS = 20;
  private static final int MAX_EPOCHS = 120;
  private static final int MAX_STEP = 10;

  private final ReferenceFrame frame;
  private final Grid grid;
  private final List<Place> places;
  private final List<CloakedObjects> partitions;
  private final SplittableRandom random = new SplittableRandom(0);
  private byte[] last = {};

  WarmUpQuestions(ReferenceFrame frame, List<Block> blocks, List<Place> places) {
    this.places = places;
    this.frame = frame;
    grid = frame.grid();
    partitions = blocks.stream().map(Block::objects).filter(some -> some.size() > 0).toList();
  }

  int objects() {
    return partitions.stream().mapToInt(CloakedObjects::size).sum();
  }

  /** There must be some {@link #objects}. One in four repeats the last, as partners do. */
  byte[] next() {
    if (!places.isEmpty() && random.nextInt(4) == 0) {
      return rowOfBoard(places.get(random.nextInt(places.size())));
    }
    if (last.length == 0 || random.nextInt(4) > 0) {
      ObjectNode question = Json.MAPPER.createObjectNode().set("area", area(MIN_METRES));
      switch (random.nextInt(3)) {
        case 0 -> question.put("from", "-" + epochs(MAX_EPOCHS)).put("to", "now");
        case 1 -> question.put("from", "now").put("to", "+" + epochs(MAX_EPOCHS));
        default -> {}
      }
      if (question.has("from") && random.nextBoolean()) {
        question.put("step", epochs(MAX_STEP));
      }
      last = Json.write(question);
    }
    return last;
  }

  private byte[] rowOfBoard(Place place) {
    return Json.write(
        Json.MAPPER
            .createObjectNode()
            .put("place", place.publicId())
            .put("from", "-" + epochs(MAX_EPOCHS))
            .put("to", "+" + epochs(MAX_EPOCHS))
            .put("step", "5m")
            .put("usual", true));
  }

  /** An area's next quarter of an hour. */
  byte[] forecast() {
    return Json.write(
        Json.MAPPER.createObjectNode().put("to", "+15m").set("area", area(MIN_LEARNED_METRES)));
  }

  /** A district by the hour, over the epochs {@code [from, to)}. */
  byte[] hourly(long from, long to) {
    return Json.write(window(from, to).put("step", "1h").set("area", area(MIN_DISTRICT_METRES)));
  }

  /** One for each place, over those epochs. Every other one is by the hour. */
  List<byte[]> ofPlaces(long from, long to) {
    List<byte[]> all = new ArrayList<>();
    for (Place place : places) {
      ObjectNode question =
          all.size() % 2 == 0 ? window(from, to).put("step", "1h") : window(from + 1, to - 1);
      all.add(Json.write(question.put("place", place.publicId())));
    }
    return all;
  }

  private ObjectNode window(long from, long to) {
    return Json.MAPPER
        .createObjectNode()
        .put("from", frame.epochs().start(from).toString())
        .put("to", frame.epochs().start(to).toString());
  }

  /** A length of time that is never past the horizon. */
  private String epochs(int most) {
    int count = 1 + random.nextInt(Math.min(most, frame.epochsPerSpan()));
    return Durations.text(count * frame.epochs().lengthMillis());
  }

  private ObjectNode area(double leastMetres) {
    CloakedObjects objects = partitions.get(random.nextInt(partitions.size()));
    Box box = grid.servedBox(objects.region(random.nextInt(objects.size())));
    double metres = leastMetres * Math.pow(2, random.nextDouble(DOUBLINGS));
    ObjectNode area = Json.MAPPER.createObjectNode();
    int shape = random.nextInt(3);
    if (shape == 0) {
      area.put("type", "Circle").put("radius", metres).set("center", position(box, 0, 0));
      return area;
    }
    ArrayNode ring = area.put("type", "Polygon").putArray("coordinates").addArray();
    if (shape == 1) {
      ring.add(position(box, -metres, -metres)).add(position(box, metres, -metres));
      ring.add(position(box, metres, metres)).add(position(box, -metres, metres));
    } else {
      int corners = random.nextInt(3, MAX_CORNERS);
      for (int i = 0; i < corners; i++) {
        double angle = 2 * Math.PI * i / corners + 1;
        double reach = metres * random.nextDouble(0.5, 1);
        ring.add(position(box, reach * Math.cos(angle), reach * Math.sin(angle)));
      }
    }
    return area;
  }

  /** So many metres from the middle of a box. */
  private ArrayNode position(Box box, double east, double north) {
    int tile = grid.nearestTile(box.west(), box.south());
    return Json.MAPPER
        .createArrayNode()
        .add(
            grid.longitude(
                box.west() / 2.0 + box.east() / 2.0 + east * grid.unitsPerMetreEast(tile)))
        .add(
            grid.latitude(
                box.south() / 2.0 + box.north() / 2.0 + north * grid.unitsPerMetreNorth(tile)));
  }
}
