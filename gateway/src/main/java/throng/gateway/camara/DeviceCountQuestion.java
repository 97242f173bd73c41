package throng.gateway.camara;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Polygon;
import throng.gateway.question.Fields;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.gateway.question.When;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Durations;

/**
 * A request for a count of devices.
 *
 * @param served gives the part of the shape in a service area, or nothing if that is under half of
 *     it
 */
record DeviceCountQuestion(Function<ReferenceFrame, Optional<Area>> served, When when) {
  static final String START = "starttime";
  static final String END = "endtime";

  /** The specification spells it with three Ps. */
  static final CamaraException.Code UNSUPPORTED = code("UNSUPPPORTED_REQUEST");

  private static final double MIN_SERVED_SHARE = 0.5;
  private static final List<String> FIELDS =
      List.of(
          CamaraShapes.AREA,
          START,
          END,
          "filter",
          CallbackValidator.SINK,
          CallbackValidator.CREDENTIAL);

  private static final CamaraException.Code INVALID_SINK =
      new CamaraException.Code(400, "INVALID_ARGUMENT");
  private static final CamaraException.Code INVALID_CIRCLE = code("INVALID_CIRCLE_AREA");
  private static final CamaraException.Code INVALID_POLYGON = code("INVALID_POLYGON_AREA");
  private static final CamaraException.Code ONE_TIME = code("TIME_INVALID_ARGUMENT");
  private static final CamaraException.Code BACKWARDS = code("INVALID_END_DATE");
  private static final CamaraException.Code TOO_BIG = code("UNSUPPORTED_SYNC_RESPONSE");

  private static CamaraException.Code code(String name) {
    return new CamaraException.Code(400, "REGION_DEVICE_COUNT." + name);
  }

  static DeviceCountQuestion read(byte[] body) {
    Fields fields = Fields.read(body, FIELDS);
    JsonNode area = CamaraShapes.area(fields);
    Function<ReferenceFrame, Optional<Area>> served =
        switch (area.get("areaType").asText()) {
          case "CIRCLE" -> circle(area);
          case "POLYGON" -> polygon(area);
          default -> throw Problem.invalid("area.areaType", "must be CIRCLE or POLYGON");
        };
    CallbackValidator.refuse(fields, INVALID_SINK, UNSUPPORTED);
    if (fields.get("filter") != null) {
      throw UNSUPPORTED.because("filter: nothing is stored about a device's type or roaming");
    }
    return new DeviceCountQuestion(served, when(fields));
  }

  private static Function<ReferenceFrame, Optional<Area>> circle(JsonNode area) {
    JsonNode radius = area.path("radius");
    if (!area.hasNonNull("center") || !radius.isNumber() || radius.doubleValue() < 1) {
      throw INVALID_CIRCLE.because("area: a circle needs a center, and a radius of at least 1 m");
    }
    Fields.requireKnown(area, CamaraShapes.AREA + ".", List.of("areaType", "center", "radius"));
    Coordinate centre = CamaraShapes.point(area.get("center"), "area.center");
    double metres = radius.doubleValue();
    double whole = Math.PI * metres * metres;
    return frame ->
        CamaraShapes.served(
                () -> Area.circle(frame, centre.x, centre.y, metres, CamaraShapes.AREA),
                INVALID_CIRCLE)
            .filter(part -> CamaraShapes.squareMetres(part) >= MIN_SERVED_SHARE * whole);
  }

  private static Function<ReferenceFrame, Optional<Area>> polygon(JsonNode area) {
    Polygon whole = CamaraShapes.polygon(area, INVALID_POLYGON);
    return frame ->
        CamaraShapes.served(() -> Area.of(frame, whole, CamaraShapes.AREA), INVALID_POLYGON)
            .filter(part -> part.geometry().getArea() >= MIN_SERVED_SHARE * whole.getArea());
  }

  private static When when(Fields fields) {
    if (fields.get(START) == null && fields.get(END) == null) {
      return When.NEWEST;
    }
    if (fields.get(START) == null || fields.get(END) == null) {
      throw ONE_TIME.because("give both " + START + " and " + END + ", or neither");
    }
    Period period = Period.read(fields, START, END, BACKWARDS);
    if (period.millis() > Limits.MAX_WINDOW_MILLIS) {
      throw TOO_BIG.because(
          "the period can be at most " + Durations.text(Limits.MAX_WINDOW_MILLIS));
    }
    return period.when();
  }
}
