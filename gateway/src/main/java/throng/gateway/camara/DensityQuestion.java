package throng.gateway.camara;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import throng.gateway.question.Fields;
import throng.gateway.question.Limits;
import throng.gateway.question.Problem;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Durations;
import throng.model.Epochs;

/** A request for population density. */
record DensityQuestion(Polygon polygon, int precision, Period period) {
  static final String START = "startTime";
  static final String END = "endTime";

  /** Cells times hours. Each is one count. */
  static final int MAX_VALUES = 2000;

  static final CamaraException.Code TOO_EARLY = code(400, "MIN_STARTTIME_EXCEEDED");

  /** The specification's default, about 150 m. Finer cells would only cut up the same regions. */
  private static final int FINEST_PRECISION = 7;

  private static final int LONGEST_GEOHASH = 12;
  private static final long MAX_PERIOD_MILLIS = Duration.ofDays(7).toMillis();

  /** A caller's present is later than the newest epoch's end, by less than this many epochs. */
  private static final int PRESENT_EPOCHS = 3;

  private static final List<String> FIELDS =
      List.of(
          CamaraShapes.AREA,
          START,
          END,
          "precision",
          CallbackValidator.SINK,
          CallbackValidator.CREDENTIAL);

  private static final CamaraException.Code INVALID_SINK =
      new CamaraException.Code(400, "INVALID_SINK");
  private static final CamaraException.Code INVALID_AREA = code(400, "INVALID_AREA");
  private static final CamaraException.Code BACKWARDS = code(400, "INVALID_END_TIME");
  private static final CamaraException.Code TOO_LATE = code(400, "MAX_STARTTIME_EXCEEDED");
  private static final CamaraException.Code TOO_LONG = code(400, "MAX_TIME_PERIOD_EXCEEDED");
  private static final CamaraException.Code ACROSS_NOW = code(400, "INVALID_TIME_PERIOD");
  private static final CamaraException.Code TOO_FINE = code(422, "UNSUPPORTED_PRECISION");
  private static final CamaraException.Code TOO_BIG = code(422, "UNSUPPORTED_SYNC_RESPONSE");
  private static final CamaraException.Code UNSUPPORTED = code(422, "UNSUPPORTED_REQUEST");

  /** A geohash cell, and the part of it that lies in the service area. */
  record Cell(String geohash, Optional<Area> served) {}

  private static CamaraException.Code code(int status, String name) {
    return new CamaraException.Code(status, "POPULATION_DENSITY_DATA." + name);
  }

  static DensityQuestion read(byte[] body) {
    Fields fields = Fields.read(body, FIELDS);
    JsonNode area = CamaraShapes.area(fields);
    if (!area.get("areaType").asText().equals("POLYGON")) {
      throw INVALID_AREA.because("area.areaType: must be POLYGON");
    }
    Polygon polygon = CamaraShapes.polygon(area, INVALID_AREA);
    Period period = Period.read(fields, START, END, BACKWARDS);
    int precision = precision(fields);
    CallbackValidator.refuse(fields, INVALID_SINK, UNSUPPORTED);
    return new DensityQuestion(polygon, precision, period);
  }

  private static int precision(Fields fields) {
    JsonNode value = fields.get("precision");
    if (value == null) {
      return FINEST_PRECISION;
    }
    if (!value.canConvertToExactIntegral()
        || value.doubleValue() < 1
        || value.doubleValue() > LONGEST_GEOHASH) {
      throw Problem.invalid("precision", "must be a whole number from 1 to " + LONGEST_GEOHASH);
    }
    if (value.intValue() > FINEST_PRECISION) {
      throw TOO_FINE.because("precision: can be at most " + FINEST_PRECISION);
    }
    return value.intValue();
  }

  /** The part of the polygon that lies in the service area. */
  Optional<Area> served(ReferenceFrame frame) {
    return served(frame, polygon);
  }

  private static Optional<Area> served(ReferenceFrame frame, Geometry lonLat) {
    return CamaraShapes.served(() -> Area.of(frame, lonLat, CamaraShapes.AREA), INVALID_AREA);
  }

  /** Refuses a period that is too long, or is not all past or all within the horizon. */
  void checkPeriod(Epochs epochs, long newest) {
    long now = epochs.endMillis(newest);
    long present = PRESENT_EPOCHS * epochs.lengthMillis();
    long horizon = now + Limits.HORIZON_MILLIS;
    if (period.start() < now - present && period.end() > now + present) {
      throw ACROSS_NOW.because(
          "the period must lie wholly before or wholly after " + Instant.ofEpochMilli(now));
    }
    if (period.start() > horizon) {
      throw TOO_LATE.because(START + ": is past the horizon, " + Instant.ofEpochMilli(horizon));
    }
    if (period.end() > horizon) {
      throw TOO_LONG.because(END + ": is past the horizon, " + Instant.ofEpochMilli(horizon));
    }
    if (period.millis() > MAX_PERIOD_MILLIS) {
      throw TOO_LONG.because("the period can be at most " + Durations.text(MAX_PERIOD_MILLIS));
    }
  }

  /** The cells that the polygon overlaps. Slow if there are many. */
  List<Cell> cells(ReferenceFrame frame) {
    int hours = period.hours().size();
    int limit = MAX_VALUES / hours;
    return Geohashes.covering(polygon, precision, limit)
        .orElseThrow(
            () ->
                TOO_BIG.because(
                    ("cells times intervals can be at most %d, and this is over %d times %d; use"
                            + " a lower precision, a smaller area or a shorter period")
                        .formatted(MAX_VALUES, limit, hours)))
        .stream()
        .map(geohash -> new Cell(geohash, served(frame, Geohashes.box(geohash))))
        .toList();
  }
}
