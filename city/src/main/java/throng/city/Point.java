package throng.city;

/** A position in plan coordinates. */
record Point(double x, double y) {
  Point plus(double right, double up) {
    return new Point(x + right, y + up);
  }

  /** A point at most {@code reach} away along each axis. */
  Point scatter(double reach, long dice) {
    return plus(
        StatelessRandom.between(dice, 0, -reach, reach),
        StatelessRandom.between(dice, 1, -reach, reach));
  }

  /** A point that is most likely close by, and at most {@code 3 * spread} away along each axis. */
  Point around(double spread, long dice) {
    return plus(spread * StatelessRandom.bell(dice, 0), spread * StatelessRandom.bell(dice, 1));
  }

  double distance(Point other) {
    return Math.sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
  }
}
