package throng.city;

/** People of a village or the farms around it, who drive to and fro for two hours of each day. */
final class Villagers implements Routine {
  /** Nobody goes further from the village than this, along each axis. */
  static final double REACH = 15_000;

  private static final Point VILLAGE = new Point(0, 0);
  private static final double ON_FARMS = 0.4;

  private final Roads roads = new GridRoads();

  @Override
  public void follow(long person, double now, Trace trace) {
    double midnight = Routine.midnight(now);
    long today = Routine.occasion(person, midnight);
    Point home =
        StatelessRandom.unit(person, 6) < ON_FARMS
            ? VILLAGE.scatter(4000, person)
            : VILLAGE.around(200, person);
    double start = midnight + StatelessRandom.between(today, 3, 6, 19) * HOUR;
    Drivers.shuttle(roads, home, home.scatter(6000, today), today, start, 2 * HOUR, now, trace);
  }
}
