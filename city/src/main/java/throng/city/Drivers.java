package throng.city;

/** People in vans, taxis and buses, who go to and fro for a whole shift. */
final class Drivers implements Routine {
  private final Roads roads;
  private final Buildings buildings;
  private final Point country;
  private final Point suburb;

  Drivers(City city, Buildings buildings) {
    roads = city.roads();
    this.buildings = buildings;
    country = new Point(-0.8 * city.reach(), 0.7 * city.reach());
    suburb = new Point(0.45 * city.reach(), 0.3 * city.reach());
  }

  @Override
  public void follow(long person, double now, Trace trace) {
    double midnight = Routine.midnight(now);
    long today = Routine.occasion(person, midnight);
    double start =
        midnight
            + StatelessRandom.between(person, 5, 5, 12) * HOUR
            + StatelessRandom.unit(today, 3) * HOUR;
    Point home = buildings.home(person);
    shuttle(roads, home, buildings.near(home, 10_000, today), today, start, 10 * HOUR, now, trace);
  }

  /** One car that goes between the far country and the inner suburbs, day and night. */
  void followLoneDriver(long person, double now, Trace trace) {
    double opening = Scenario.NIGHT.opening().toSecondOfDay();
    shuttle(
        roads, country, suburb, person, Routine.midnight(now - opening) + opening, DAY, now, trace);
  }

  /** Makes as many round trips as fit in the shift. */
  static void shuttle(
      Roads roads,
      Point base,
      Point far,
      long way,
      double start,
      double shift,
      double now,
      Trace trace) {
    if (now < start || now > start + shift) {
      trace.stay(base);
      return;
    }
    trace.start(base, 0, Double.POSITIVE_INFINITY);
    roads.drive(trace, far, way);
    double period = 2 * trace.clock();
    double trips = Math.min(Math.floor((now - start) / period), Math.floor(shift / period) - 1);
    double elapsed = now - start - trips * period;
    // The way back is the way out, played backwards.
    boolean returning = elapsed > period / 2;
    trace.start(base, 0, returning ? period - elapsed : elapsed);
    roads.drive(trace, far, way);
    if (returning) {
      trace.vx = -trace.vx;
      trace.vy = -trace.vy;
    }
  }
}
