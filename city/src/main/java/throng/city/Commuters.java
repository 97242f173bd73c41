package throng.city;

/**
 * People who go to work in the morning and home in the evening, each at a habitual time that moves
 * by some minutes from day to day. On any day, one in ten stays at home.
 */
final class Commuters implements Routine {
  private static final double BY_RAIL = 0.12;
  private static final double ON_FOOT = BY_RAIL + 0.22;
  private static final double BY_BICYCLE = ON_FOOT + 0.10;
  private static final double BY_SHORT_DRIVE = BY_BICYCLE + 0.14;
  private static final double RIDERS_TO_HUB = 0.2;

  private final Roads roads;
  private final Railway railway;
  private final Buildings buildings;

  Commuters(Roads roads, Railway railway, Buildings buildings) {
    this.roads = roads;
    this.railway = railway;
    this.buildings = buildings;
  }

  @Override
  public void follow(long person, double now, Trace trace) {
    double midnight = Routine.midnight(now);
    long today = Routine.occasion(person, midnight);
    double shift =
        StatelessRandom.bell(person, 5) * 45 * MINUTE + StatelessRandom.bell(today, 0) * 7 * MINUTE;
    double back = midnight + 16.8 * HOUR + shift;
    boolean homeward = now >= back;
    double departure = homeward ? back : back - 9 * HOUR;
    if (StatelessRandom.unit(today, 1) < 0.1) {
      homeward = false;
      departure = Double.POSITIVE_INFINITY;
    }
    double mode = StatelessRandom.unit(person, 6);
    long way = StatelessRandom.roll(person, 7);
    if (mode < BY_RAIL) {
      byRail(person, way, homeward, departure, now, trace);
      return;
    }
    Point home = buildings.home(person);
    if (!homeward && now < departure) {
      trace.stay(home);
      return;
    }
    double range = mode < ON_FOOT ? 1500 : mode < BY_BICYCLE ? 4000 : 7000;
    Point work =
        mode < BY_SHORT_DRIVE
            ? buildings.near(home, range, StatelessRandom.roll(person, 8))
            : buildings.workplace(person);
    trace.start(homeward ? work : home, departure, now);
    if (trace.found()) {
      return;
    }
    Point to = homeward ? home : work;
    if (mode < BY_BICYCLE) {
      roads.stroll(trace, to, Routine.walkingSpeed(person) * (mode < ON_FOOT ? 1 : 3.3), way);
    } else {
      roads.drive(trace, to, way);
    }
  }

  private void byRail(
      long person, long way, boolean homeward, double departure, double now, Trace trace) {
    int line = StatelessRandom.below(person, 8, railway.lines());
    int outer = 2 + StatelessRandom.below(person, 9, railway.stops() - 1);
    int inner = StatelessRandom.unit(person, 10) < RIDERS_TO_HUB ? 0 : outer > 4 && way < 0 ? 2 : 1;
    if (line == City.STADIUM_LINE && outer == City.STADIUM_STOP) {
      outer++;
    }
    Point home = railway.station(line, outer).around(550, person);
    Point work =
        buildings.near(railway.station(line, inner), 900, StatelessRandom.roll(person, 11));
    trace.start(homeward ? work : home, departure, now);
    if (trace.found()) {
      return;
    }
    int from = homeward ? inner : outer;
    double speed = Routine.walkingSpeed(person);
    roads.stroll(trace, railway.station(line, from).scatter(90, way), speed, way);
    railway.ride(trace, line, from, homeward ? outer : inner, StatelessRandom.roll(way, 3));
    roads.stroll(trace, homeward ? home : work, speed, way);
  }
}
