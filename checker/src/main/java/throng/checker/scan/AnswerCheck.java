package throng.checker.scan;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Location;
import throng.model.Place;

/**
 * Compares the answers about one area or place with a {@link Scan}. It is exact for polygons; a
 * circle's numbers must lie between those of one a little smaller and one a little larger. It is
 * for one thread; keep it for all answers about its area, since it remembers past epochs.
 */
public final class AnswerCheck {
  /** The servers measure a circle on a polygon within 6 cm of it, and the scan within 1 cm. */
  static final double CIRCLE_MARGIN = 0.07;

  private final StoredObjects history;
  private final @Nullable Place place;
  private final ScanArea inner;
  private final ScanArea outer;
  private final Scan least;
  private final Scan most;

  /**
   * A check for the questions about the same area as this one.
   *
   * @param places the cluster's named places
   */
  public AnswerCheck(StoredObjects history, Collection<Place> places, JsonNode question) {
    this.history = history;
    place =
        places.stream()
            .filter(each -> each.name().equals(question.path("place").asText()))
            .findFirst()
            .orElse(null);
    JsonNode area = question.path("area");
    boolean circle = area.path("type").asText().equals("Circle");
    inner = place == null ? ScanArea.read(area, -CIRCLE_MARGIN) : ScanArea.read(place.shape());
    outer = circle ? ScanArea.read(area, CIRCLE_MARGIN) : inner;
    least = new Scan(history, inner);
    most = circle ? new Scan(history, outer) : least;
  }

  /**
   * Where a position is that may be off by some degrees along either axis: surely in the {@link
   * Location#INTERIOR} or {@code EXTERIOR}, or else on the {@code BOUNDARY}.
   */
  public int locate(double longitude, double latitude, double doubt) {
    if (outer.locate(longitude, latitude, doubt) == Location.EXTERIOR) {
      return Location.EXTERIOR;
    }
    return inner.locate(longitude, latitude, doubt) == Location.INTERIOR
        ? Location.INTERIOR
        : Location.BOUNDARY;
  }

  /** What is wrong with an answer, a line each; nothing if it is right. */
  public List<String> differences(JsonNode question, JsonNode answer) {
    Expectation low = new Expectation(history, place, least, question, answer);
    Expectation high =
        most.equals(least) ? low : new Expectation(history, place, most, question, answer);
    List<String> differences = new ArrayList<>(low.misstatements());
    for (int i = 0; i < low.numbers().size(); i++) {
      String path = low.numbers().get(i).path();
      double number = low.numbers().get(i).number();
      double other = high.numbers().get(i).number();
      double doubt = path.equals("/people/count") ? low.inflowDoubt(!most.equals(least)) : 0;
      JsonNode said = answer.at(path);
      List<Expectation.Expected> both = List.of(low.numbers().get(i), high.numbers().get(i));
      if (said.isNull() && both.stream().anyMatch(Expectation.Expected::mayBeWithheld)) {
        continue;
      }
      if (both.stream().noneMatch(Expectation.Expected::mayBeStated)) {
        differences.add("%s is %s, and the scan finds it too doubtful".formatted(path, said));
      } else if (!agrees(said, Math.min(number, other) - doubt, Math.max(number, other) + doubt)) {
        differences.add("%s is %s, and the scan finds %s".formatted(path, said, number));
      }
    }
    for (JsonNode estimate : answer.findValues("estimate")) {
      double value = estimate.path("value").asDouble(Double.NaN);
      double least = estimate.path("low").asDouble(Double.NaN);
      // Only an incomplete count, or one after a sudden fall, may have no upper limit.
      boolean open =
          estimate.path("high").isNull()
              && (!answer.path("complete").asBoolean(true)
                  || (answer.path("coverage").isNull()
                      && (low.mayHaveFallen() || high.mayHaveFallen())));
      double most = open ? Double.POSITIVE_INFINITY : estimate.path("high").asDouble(Double.NaN);
      if (estimate.isObject() && !(0 <= least && least <= value && value <= most)) {
        differences.add("the estimate " + estimate + " is outside its own range");
      }
    }
    return differences;
  }

  static boolean agrees(JsonNode said, double low, double high) {
    return Double.isNaN(low)
        ? !said.isNumber()
        : said.isNumber()
            && said.asDouble() >= low - rounding(low)
            && said.asDouble() <= high + rounding(high);
  }

  /** Answers have three decimals, and each object's share is rounded down to 32 bits. */
  private static double rounding(double number) {
    return 0.002 + 1e-7 * number;
  }
}
