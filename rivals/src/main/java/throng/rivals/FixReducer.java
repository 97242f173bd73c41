package throng.rivals;

import throng.model.Grid;

/** Reduces simulated fixes as a feed and a proxy would between them. */
public final class FixReducer {
  private FixReducer() {}

  public static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }

  public static int hundredths(double value) {
    return (int) Math.round(value * 100);
  }
}
