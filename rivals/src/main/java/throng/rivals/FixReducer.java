package throng.rivals;

import throng.city.Fix;
import throng.model.Grid;
import throng.model.Motions;
import throng.rivals.margin.Tally;

/** Reduces simulated fixes as a feed and a proxy would between them. */
public final class FixReducer {
  private FixReducer() {}

  /** A fix's {@link Tally#key}, or -1 if it is outside the service area. */
  public static int of(Grid grid, Motions motions, Fix fix) {
    long cell = grid.cellAt(units(fix.longitude()), units(fix.latitude()));
    int motion = motions.classify(hundredths(fix.speed()), hundredths(fix.heading()));
    return cell < 0 ? -1 : Tally.key(cell, motion);
  }

  public static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }

  public static int hundredths(double value) {
    return (int) Math.round(value * 100);
  }
}
