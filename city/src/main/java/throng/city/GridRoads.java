package throng.city;

/**
 * A north-south grid: a street every 200 m, an avenue with traffic lights every 1,200 m, and a
 * motorway every 4,800 m. Drivers climb to the fastest kind of road that the trip is long enough
 * for, and come down again.
 */
final class GridRoads implements Roads {
  static final double AVENUES = 1200;
  static final double MOTORWAYS = 4800;
  private static final double STREET_SPEED = 7;
  private static final double AVENUE_SPEED = 13;
  private static final double MOTORWAY_SPEED = 24;
  private static final double LIGHTS_EVERY = 600;

  @Override
  public void drive(Trace trace, Point to, long dice) {
    double distance = Math.abs(to.x() - trace.x) + Math.abs(to.y() - trace.y);
    double pace = StatelessRandom.between(dice, 1, 0.75, 1.2);
    if (distance < 2 * AVENUES) {
      stroll(trace, to, STREET_SPEED * pace, dice);
      return;
    }
    double red = StatelessRandom.between(dice, 2, 0, 30);
    double street = STREET_SPEED * pace;
    double avenue = AVENUE_SPEED * pace;
    double lastStreet = Roads.snap(to.x(), BLOCK);
    double lastAvenue = Roads.snap(to.y(), AVENUES);
    double turn = trace.x + StatelessRandom.unit(dice, 0) * (to.x() - trace.x);
    trace.go(Roads.snap(trace.x, BLOCK), trace.y, street);
    trace.go(trace.x, Roads.snap(trace.y, AVENUES), street);
    if (distance < 3 * MOTORWAYS) {
      trace.go(Roads.snap(turn, AVENUES), trace.y, avenue, LIGHTS_EVERY, red);
      trace.go(trace.x, lastAvenue, avenue, LIGHTS_EVERY, red);
    } else {
      double motorway = MOTORWAY_SPEED * pace;
      trace.go(Roads.snap(trace.x, MOTORWAYS), trace.y, avenue, LIGHTS_EVERY, red);
      trace.go(trace.x, Roads.snap(dice < 0 ? trace.y : to.y(), MOTORWAYS), motorway);
      trace.go(Roads.snap(to.x(), MOTORWAYS), trace.y, motorway);
      trace.go(trace.x, lastAvenue, motorway);
    }
    trace.go(lastStreet, lastAvenue, avenue, LIGHTS_EVERY, red);
    trace.go(lastStreet, to.y(), street);
    trace.go(to, street);
  }

  @Override
  public void lay(Trace trace) {
    // The plan is drawn with north up.
  }
}
