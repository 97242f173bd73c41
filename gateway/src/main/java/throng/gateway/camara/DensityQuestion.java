package throng.gateway.camara;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.locationtech.jts.geom.Geometry;
import throng.gateway.camara.DensityAnswer.Status;
import throng.gateway.question.Fields;
import throng.gateway.question.Limits;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Durations;
import throng.model.Epochs;

/** A request for population density. */
record DensityQuestion(DensityArea area, Period period) {
  static final String START = "startTime";
  static final String END = "endTime";

  /** Cells times hours. */
  static final int MAX_VALUES = 2000;

  static final CamaraException.Code TOO_EARLY = code(400, "MIN_STARTTIME_EXCEEDED");

  private static final long MAX_PERIOD_MILLIS = Duration.ofDays(7).toMillis();

  /** A caller's present is later than the newest epoch's end, by less than this many epochs. */
  private static final int PRESENT_EPOCHS = 3;

  private static final List<String> FIELDS =
      List.of(
          CamaraShapes.AREA,
          START,
          END,
          DensityArea.PRECISION,
          CallbackValidator.SINK,
          CallbackValidator.CREDENTIAL);

  private static final CamaraException.Code INVALID_SINK =
      new CamaraException.Code(400, "INVALID_SINK");
  private static final CamaraException.Code BACKWARDS = code(400, "INVALID_END_TIME");
  private static final CamaraException.Code TOO_LATE = code(400, "MAX_STARTTIME_EXCEEDED");
  private static final CamaraException.Code TOO_LONG = code(400, "MAX_TIME_PERIOD_EXCEEDED");
  private static final CamaraException.Code ACROSS_NOW = code(400, "INVALID_TIME_PERIOD");
  private static final CamaraException.Code TOO_BIG = code(422, "UNSUPPORTED_SYNC_RESPONSE");
  private static final CamaraException.Code UNSUPPORTED = code(422, "UNSUPPORTED_REQUEST");
  private static final CamaraException.Code NO_CALLBACKS = code(422, "UNSUPPORTED_ASYNC_RESPONSE");

  /** A geohash cell, and the part of it that lies in the service area. */
  record Cell(String geohash, Optional<Area> served) {}

  static CamaraException.Code code(int status, String name) {
    return new CamaraException.Code(status, "POPULATION_DENSITY_DATA." + name);
  }

  static DensityQuestion read(byte[] body, DensityVersion version) {
    Fields fields = Fields.read(body, FIELDS);
    DensityArea area = DensityArea.read(fields, version);
    Period period = Period.read(fields, START, END, BACKWARDS);
    if (version == DensityVersion.V1) {
      CallbackValidator.refuseJwt(fields);
    }
    CallbackValidator.refuse(
        fields, INVALID_SINK, version == DensityVersion.V1 ? NO_CALLBACKS : UNSUPPORTED);
    return new DensityQuestion(area, period);
  }

  /** How much of the area lies in the service area. */
  Status status(ReferenceFrame frame) {
    List<Area> served =
        area.shapes().stream().flatMap(shape -> served(frame, shape).stream()).toList();
    if (served.isEmpty()) {
      return Status.AREA_NOT_SUPPORTED;
    }
    return served.size() < area.shapes().size() || served.stream().anyMatch(Area::clipped)
        ? Status.PART_OF_AREA_NOT_SUPPORTED
        : Status.SUPPORTED_AREA;
  }

  /**
   * The time that one of the period's hours is counted over. That is all of it, but for what lies
   * on the other side of now than the period, or past the horizon.
   */
  Period counted(Period hour, Epochs epochs, long newest) {
    long now = epochs.endMillis(newest);
    return period.start() < now && period.end() <= now + PRESENT_EPOCHS * epochs.lengthMillis()
        ? new Period(hour.start(), Math.min(hour.end(), Math.max(now, period.end())))
        : new Period(
            Math.max(hour.start(), Math.min(now, period.start())),
            Math.min(hour.end(), now + Limits.HORIZON_MILLIS));
  }

  private static Optional<Area> served(ReferenceFrame frame, Geometry lonLat) {
    return CamaraShapes.served(
        () -> Area.of(frame, lonLat, CamaraShapes.AREA), DensityArea.INVALID);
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

  /** The cells of the answer. Slow if there are many. */
  List<Cell> cells(ReferenceFrame frame) {
    int hours = period.hours().size();
    int limit = MAX_VALUES / hours;
    return area
        .geohashes(limit)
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
