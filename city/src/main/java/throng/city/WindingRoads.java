package throng.city;

/**
 * Roads that suit no table of compass headings: boulevards cut the blocks diagonally, every road
 * winds, and the whole plan is turned by 22 degrees.
 */
final class WindingRoads implements Roads {
  private static final double BOULEVARDS = 1600;
  private static final double STREET_SPEED = 8;
  private static final double BOULEVARD_SPEED = 17;
  private static final double COS = StrictMath.cos(StrictMath.toRadians(22));
  private static final double SIN = StrictMath.sin(StrictMath.toRadians(22));
  private static final double WAVELENGTH = 5200;
  private static final double SWING = 380;

  @Override
  public void drive(Trace trace, Point to, long dice) {
    double pace = StatelessRandom.between(dice, 1, 0.7, 1.25);
    if (Math.abs(to.x() - trace.x) + Math.abs(to.y() - trace.y) > 2 * BOULEVARDS) {
      Point on = junction(trace.x, trace.y);
      Point off = junction(to.x(), to.y());
      double dx = off.x() - on.x();
      double dy = off.y() - on.y();
      double diagonal = Math.min(Math.abs(dx), Math.abs(dy));
      double speed = BOULEVARD_SPEED * pace;
      double wait = StatelessRandom.between(dice, 2, 0, 40);
      stroll(trace, on, STREET_SPEED * pace, dice);
      trace.go(on.plus(Math.copySign(diagonal, dx), Math.copySign(diagonal, dy)), speed);
      trace.go(off.x(), off.y(), speed, BOULEVARDS, wait);
    }
    stroll(trace, to, STREET_SPEED * pace, dice);
  }

  @Override
  public void lay(Trace trace) {
    double x = trace.x + SWING * wave(trace.y);
    double y = trace.y + SWING * wave(trace.x);
    double vx = trace.vx + SWING * slope(trace.y) * trace.vy;
    double vy = trace.vy + SWING * slope(trace.x) * trace.vx;
    trace.x = COS * x - SIN * y;
    trace.y = SIN * x + COS * y;
    trace.vx = COS * vx - SIN * vy;
    trace.vy = SIN * vx + COS * vy;
  }

  private static Point junction(double x, double y) {
    return new Point(Roads.snap(x, BOULEVARDS), Roads.snap(y, BOULEVARDS));
  }

  /** Parabolic arcs between -1 and 1: like a sine, but cheap and the same on every machine. */
  private static double wave(double position) {
    double phase = phase(position);
    return 16 * phase * (0.5 - Math.abs(phase));
  }

  private static double slope(double position) {
    return (8 - 32 * Math.abs(phase(position))) / WAVELENGTH;
  }

  private static double phase(double position) {
    return position / WAVELENGTH - Math.rint(position / WAVELENGTH);
  }
}
