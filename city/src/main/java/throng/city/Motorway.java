package throng.city;

/** A straight road between the middles of two cities, which are points of its projection. */
record Motorway(Projection projection, Point from, Point to) implements Roads, Routine {
  private static final double SPEED = 30;
  private static final double SLIP_ROAD_SPEED = 13;
  private static final double SUBURBS = 2000;

  /** Its travellers go to and fro between the two cities for six hours of each day. */
  @Override
  public void follow(long person, double now, Trace trace) {
    double start = Routine.midnight(now) + StatelessRandom.between(person, 5, 5, 17) * HOUR;
    Point base = from.around(SUBURBS, person);
    Point far = to.around(SUBURBS, ~person);
    Drivers.shuttle(this, base, far, person, start, 6 * HOUR, now, trace);
  }

  @Override
  public void drive(Trace trace, Point end, long dice) {
    trace.go(from, SLIP_ROAD_SPEED);
    trace.go(to, SPEED * StatelessRandom.between(dice, 2, 0.8, 1.15));
    trace.go(end, SLIP_ROAD_SPEED);
  }

  @Override
  public void lay(Trace trace) {
    // The plan is drawn with north up.
  }
}
