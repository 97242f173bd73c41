package throng.city;

/**
 * Lines that fan out from the main station, which is stop 0 of each. Trains keep a timetable, so
 * riders gather on platforms and travel in crowds.
 */
final class Railway {
  /** Half the width of the main station. */
  static final double HALL_X = 150;

  /** Half the depth of the main station. */
  static final double HALL_Y = 100;

  private static final double STOP_EVERY = 2400;
  private static final double SPEED = 22;
  private static final double DWELL_SECONDS = 40;
  private static final double HOP_SECONDS = STOP_EVERY / SPEED + DWELL_SECONDS;
  private static final double HEADWAY_SECONDS = 300;
  private static final double HALF_TRAIN = 80;
  private static final double INDOOR_SPEED = 1.1;

  private final Point hub;
  private final int stops;
  private final Point[] directions;

  /** {@code stops} is for each line, not counting the hub; bearings are degrees from the y axis. */
  Railway(Point hub, int stops, double... bearings) {
    this.hub = hub;
    this.stops = stops;
    directions = new Point[bearings.length];
    for (int line = 0; line < bearings.length; line++) {
      double angle = StrictMath.toRadians(bearings[line]);
      directions[line] = new Point(StrictMath.sin(angle), StrictMath.cos(angle));
    }
  }

  private Railway(Point hub, int stops, Point[] directions) {
    this.hub = hub;
    this.stops = stops;
    this.directions = directions;
  }

  /** The same lines at another length. */
  Railway withStops(int count) {
    return new Railway(hub, count, directions);
  }

  Point hub() {
    return hub;
  }

  int lines() {
    return directions.length;
  }

  int stops() {
    return stops;
  }

  Point station(int line, int stop) {
    return along(line, stop * STOP_EVERY);
  }

  /** Adds the legs from the door of one station to that of another on the same line. */
  void ride(Trace trace, int line, int from, int to, long dice) {
    double carriage = StatelessRandom.between(dice, 0, -HALF_TRAIN, HALF_TRAIN);
    if (from == 0) {
      trace.go(inHall(dice), INDOOR_SPEED);
      trace.pause(StatelessRandom.between(dice, 1, 0, 240));
    }
    trace.go(along(line, from * STOP_EVERY + carriage), INDOOR_SPEED);
    if (trace.found()) {
      return;
    }
    double timetable =
        line * HEADWAY_SECONDS / lines() + Integer.signum(to - from) * from * HOP_SECONDS;
    double trains = Math.ceil((trace.clock() - timetable) / HEADWAY_SECONDS);
    trace.pause(timetable + trains * HEADWAY_SECONDS - trace.clock());
    Point end = along(line, to * STOP_EVERY + carriage);
    // The extra millimetre keeps rounding from adding a dwell at the rider's own stop.
    trace.go(end.x(), end.y(), SPEED, STOP_EVERY + 0.001, DWELL_SECONDS);
    if (to == 0) {
      trace.go(inHall(dice), INDOOR_SPEED);
    }
  }

  private Point inHall(long dice) {
    return hub.plus(
        StatelessRandom.between(dice, 2, -0.85, 0.85) * HALL_X,
        StatelessRandom.between(dice, 3, -0.85, 0.85) * HALL_Y);
  }

  private Point along(int line, double distance) {
    return hub.plus(directions[line].x() * distance, directions[line].y() * distance);
  }
}
