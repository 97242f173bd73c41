package throng.proxy.phones;

import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.Halves.pack;

import java.util.stream.IntStream;
import throng.model.Grid;
import throng.model.Wgs84;

/** Moves a position along its velocity, by tables that are the same on every machine. */
public final class DeadReckoning {
  /** Headings are taken to a tenth of a degree: 0.7 m in a kilometre. */
  private static final int HEADING_STEP = 10;

  private static final int HEADINGS = 36_000 / HEADING_STEP;
  private static final double[] SINES =
      IntStream.range(0, HEADINGS)
          .mapToDouble(step -> StrictMath.sin(2 * Math.PI * step / HEADINGS))
          .toArray();

  /** The length of a degree is taken for each 0.05 degree of latitude. */
  private static final int LATITUDE_BITS = 19;

  private static final int POLE = 900_000_000;
  private static final int ROWS = ((2 * POLE) >> LATITUDE_BITS) + 1;

  /** Grid units for a centimetre a second over a millisecond. */
  private static final double[] EAST = new double[ROWS];

  private static final double[] NORTH = new double[ROWS];

  static {
    for (int row = 0; row < ROWS; row++) {
      double middle = ((row + 0.5) * (1 << LATITUDE_BITS) - POLE) / Grid.UNITS_PER_DEGREE;
      EAST[row] = 1e-5 * Grid.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLongitude(middle);
      NORTH[row] = 1e-5 * Grid.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLatitude(middle);
    }
  }

  private DeadReckoning() {}

  /**
   * Moves a position in the service area, whose high half is its latitude.
   *
   * @param speed centimetres a second
   * @param heading hundredths of a degree clockwise from north, not negative
   */
  public static long move(long position, int speed, int heading, int millis) {
    int row = (high(position) + POLE) >> LATITUDE_BITS;
    int step = (heading + HEADING_STEP / 2) / HEADING_STEP % HEADINGS;
    double way = (double) speed * millis;
    return pack(
        high(position) + (int) (way * NORTH[row] * SINES[(step + HEADINGS / 4) % HEADINGS]),
        (int) position + (int) (way * EAST[row] * SINES[step]));
  }

  /** From a position in the service area to one nearby. */
  static double metresBetween(long position, long other) {
    int row = (high(position) + POLE) >> LATITUDE_BITS;
    double north = ((double) high(other) - high(position)) / NORTH[row];
    double east = ((double) (int) other - (int) position) / EAST[row];
    return 1e-5 * Math.sqrt(north * north + east * east);
  }
}
