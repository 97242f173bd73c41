package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;

/**
 * How many people were, or will be, somewhere.
 *
 * @param stepMillis the length of each point of the series, or 0 for no series
 * @param forecast whether an open window gets an estimate beside its exact numbers
 */
public record Question(Where where, When when, long stepMillis, boolean forecast, Events events) {
  private static final List<String> FIELDS =
      List.of("place", "area", "from", "to", "step", "forecast", "events", "max_staleness");

  /**
   * Reads the body of {@code POST /v1/count}, in the newest frame. Slow for an area with many
   * vertices.
   */
  public static Question read(ReferenceFrame frame, byte[] body) {
    Fields fields = Fields.read(body, FIELDS);
    When when = new When(fields.start("from"), fields.end("to"), fields.millis("max_staleness"));
    long stepMillis = fields.millis("step");
    boolean forecast = fields.get("forecast") == null ? stepMillis > 0 : fields.flag("forecast");
    return new Question(where(frame, fields), when, stepMillis, forecast, Events.read(fields));
  }

  /** Of the partner's own area, if it has one. */
  public int vertices() {
    return where instanceof Where.Drawn drawn ? drawn.area().keptVertices() : 0;
  }

  private static Where where(ReferenceFrame frame, Fields fields) {
    String place = fields.text("place");
    JsonNode area = fields.get("area");
    if (place != null && area != null) {
      throw Problem.invalid("area", "give 'area' or 'place', not both");
    }
    if (place != null) {
      return new Where.Named(place);
    }
    if (area == null) {
      throw Problem.invalid("area", "give 'area' (GeoJSON or a Circle) or 'place' (a name)");
    }
    // GeoJSON lets a Feature have members of its own, but one of these is a misplaced brace.
    for (String field : FIELDS) {
      if (area.has(field) && !field.equals("area")) {
        throw Problem.invalid("area." + field, "belongs beside 'area', not inside it");
      }
    }
    return new Where.Drawn(Area.readAnyLength(frame, area, "area"));
  }
}
