package throng.city;

/**
 * Where a phone is and how it moves. {@link Simulation} fills it in, so that millions of reports a
 * second need no new objects; give each thread its own.
 */
public final class Fix {
  final Trace trace = new Trace();
  Projection projection = City.HALVERN.projection();
  long timeMillis;
  double longitude;
  double latitude;
  double speed;
  double heading;
  double accuracy;

  public long timeMillis() {
    return timeMillis;
  }

  public double longitude() {
    return longitude;
  }

  public double latitude() {
    return latitude;
  }

  /** Metres a second. */
  public double speed() {
    return speed;
  }

  /** Degrees clockwise from north, from 0 to under 360. */
  public double heading() {
    return heading;
  }

  /** The error that the phone claims, in metres: about two fixes in three are nearer than this. */
  public double accuracy() {
    return accuracy;
  }

  /** Moves the position along the velocity, to another time. */
  void moveTo(long millis) {
    double seconds = (millis - timeMillis) * 1e-3;
    longitude += trace.vx * seconds * projection.degreesEast();
    latitude += trace.vy * seconds * projection.degreesNorth();
    timeMillis = millis;
  }
}
