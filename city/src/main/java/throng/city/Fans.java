package throng.city;

/** People who go to the match: by train, by car with a walk from where they park, or on foot. */
final class Fans implements Routine {
  private static final double KICK_OFF = 15.5 * HOUR;
  private static final double WHISTLE = 17.25 * HOUR;

  /** The last fan stands up this long after the whistle, and is outside two minutes later. */
  private static final double LAST_TO_RISE = 18 * MINUTE;

  private static final double SHUFFLE_SPEED = 0.8;
  private static final double BY_RAIL = 0.4;
  private static final double BY_CAR = BY_RAIL + 0.45;

  private final Roads roads;
  private final Railway railway;
  private final Buildings buildings;
  private final Point ground;

  Fans(City city, Buildings buildings) {
    roads = city.roads();
    railway = city.railway();
    ground = city.ground();
    this.buildings = buildings;
  }

  @Override
  public void follow(long person, double now, Trace trace) {
    double midnight = Routine.midnight(now);
    long today = Routine.occasion(person, midnight);
    Point bearing = new Point(0, 0).scatter(1, today);
    double length = Math.max(1e-9, bearing.distance(new Point(0, 0)));
    double x = bearing.x() / length * City.GROUND_X;
    double y = bearing.y() / length * City.GROUND_Y;
    double row = StatelessRandom.between(today, 2, 0.5, 0.92);
    Point seat = ground.plus(x * row, y * row);
    Point gate = ground.plus(x * 1.5, y * 1.5);
    double rise = midnight + WHISTLE + StatelessRandom.unit(today, 3) * LAST_TO_RISE;
    if (now >= rise) {
      trace.start(seat, rise, now);
      trace.go(gate, SHUFFLE_SPEED);
      travel(person, gate, true, trace);
      return;
    }
    // Fans set out by how long the way takes, and most cut it fine.
    double arrival = midnight + KICK_OFF - (1 - Math.sqrt(StatelessRandom.unit(today, 4))) * HOUR;
    trace.start(gate, 0, Double.POSITIVE_INFINITY);
    travel(person, gate, true, trace);
    trace.start(new Point(trace.x, trace.y), arrival - trace.clock() - 3 * MINUTE, now);
    travel(person, gate, false, trace);
    trace.go(seat, SHUFFLE_SPEED);
  }

  private void travel(long person, Point gate, boolean homeward, Trace trace) {
    double mode = StatelessRandom.unit(person, 6);
    long way = StatelessRandom.roll(person, 7);
    double speed = 0.85 * Routine.walkingSpeed(person);
    if (mode < BY_RAIL) {
      int line = City.STADIUM_LINE;
      int stop = StatelessRandom.below(person, 8, railway.stops());
      stop += stop >= City.STADIUM_STOP ? 1 : 0;
      int from = homeward ? City.STADIUM_STOP : stop;
      roads.stroll(trace, railway.station(line, from).scatter(90, way), speed, way);
      railway.ride(
          trace, line, from, homeward ? stop : City.STADIUM_STOP, StatelessRandom.roll(way, 3));
      Point home = railway.station(line, stop).around(550, person);
      roads.stroll(trace, homeward ? home : gate, speed, way);
    } else if (mode >= BY_CAR) {
      roads.stroll(trace, homeward ? buildings.near(ground, 3000, person) : gate, speed, way);
    } else if (homeward) {
      roads.stroll(trace, buildings.near(ground, 1100, person), speed, way);
      roads.drive(trace, buildings.home(person), way);
    } else {
      roads.drive(trace, buildings.near(ground, 1100, person), way);
      roads.stroll(trace, gate, speed, way);
    }
  }
}
