package throng.city;

/** A road network: how to get somewhere on the plan, and how the plan lies on the ground. */
interface Roads {
  /** The distance between streets. */
  double BLOCK = 200;

  /** Adds the legs of a drive from where the trace stands. The dice choose the way and the pace. */
  void drive(Trace trace, Point to, long dice);

  /** Turns the trace's position and velocity from the plan's axes to east and north. */
  void lay(Trace trace);

  /** Adds the legs of a walk or a ride along streets, with two turns on the way. */
  default void stroll(Trace trace, Point to, double speed, long dice) {
    double share = StatelessRandom.unit(dice, 0);
    if (dice < 0) {
      double across = snap(trace.y + share * (to.y() - trace.y), BLOCK);
      double last = snap(to.x(), BLOCK);
      trace.go(snap(trace.x, BLOCK), trace.y, speed);
      trace.go(trace.x, across, speed);
      trace.go(last, across, speed);
      trace.go(last, to.y(), speed);
    } else {
      double across = snap(trace.x + share * (to.x() - trace.x), BLOCK);
      double last = snap(to.y(), BLOCK);
      trace.go(trace.x, snap(trace.y, BLOCK), speed);
      trace.go(across, trace.y, speed);
      trace.go(across, last, speed);
      trace.go(to.x(), last, speed);
    }
    trace.go(to, speed);
  }

  /** The nearest of parallel roads that lie {@code spacing} apart. */
  static double snap(double position, double spacing) {
    return Math.rint(position / spacing) * spacing;
  }
}
