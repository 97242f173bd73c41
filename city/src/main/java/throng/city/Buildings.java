package throng.city;

import java.util.ArrayList;
import java.util.List;

/**
 * Where people live and work. Density falls away from the core and from each of a few dozen seeded
 * towns, varies several-fold from one block to the next, and is nearly nothing in the far country.
 */
final class Buildings {
  private static final int HOMES = 1 << 18;
  private static final int WORKPLACES = 1 << 15;
  private static final int TOWNS = 45;
  private static final double SHOPS_EVERY = 400;

  /** The stadium's district is quiet, so that a full ground multiplies its phones by ten. */
  private static final double QUIET_RADIUS = 1300;

  private static final double QUIET_SHARE_PER_KM2 = 7e-4;

  /** A share of all buildings, at distances that fall off exponentially on a scale in metres. */
  private record Centre(Point at, double scale, double share) {
    double sharePerKm2(Point point) {
      return share
          * 1e6
          / (2 * Math.PI * scale * scale)
          * StrictMath.exp(-at.distance(point) / scale);
    }
  }

  private final double reach;
  private final long dice;

  /** Whole metres, x in the high half and y in the low. */
  private final int[] homes;

  private final int[] workplaces;

  /** Everything is built within {@code reach} of the middle along each axis. */
  Buildings(double reach, Point stadium, long dice) {
    this.reach = reach;
    this.dice = dice;
    Point middle = new Point(0, 0);
    List<Centre> living = new ArrayList<>(List.of(new Centre(middle, reach / 8, 0.55)));
    List<Centre> working =
        new ArrayList<>(
            List.of(new Centre(middle, reach / 28, 0.22), new Centre(middle, reach / 8, 0.45)));
    for (int town = 0; town < TOWNS; town++) {
      long own = StatelessRandom.roll(dice, town);
      Point at = middle.scatter(reach * StatelessRandom.between(own, 2, 0.4, 0.9), own);
      double size = StatelessRandom.between(own, 3, 0.3, 1.6);
      living.add(new Centre(at, 750 * size, 0.40 * size * size / TOWNS));
      working.add(new Centre(at, 400 * size, 0.30 * size * size / TOWNS));
    }
    homes = build(HOMES, living, stadium, QUIET_SHARE_PER_KM2, StatelessRandom.roll(dice, -2));
    workplaces =
        build(
            WORKPLACES, working, stadium, QUIET_SHARE_PER_KM2 / 2, StatelessRandom.roll(dice, -3));
  }

  Point home(long person) {
    return inside(homes[StatelessRandom.below(person, 2, HOMES)], 12, person);
  }

  Point workplace(long person) {
    return inside(workplaces[StatelessRandom.below(person, 3, WORKPLACES)], 30, person);
  }

  /** A spot in one of the shops, schools and offices about {@code range} or less from a point. */
  Point near(Point from, double range, long choice) {
    Point aim = from.scatter(range, choice);
    double limit = reach - 2 * SHOPS_EVERY;
    double x = Roads.snap(Math.max(-limit, Math.min(limit, aim.x())), SHOPS_EVERY);
    double y = Roads.snap(Math.max(-limit, Math.min(limit, aim.y())), SHOPS_EVERY);
    long shop = StatelessRandom.roll(dice, ((long) x << 20) + (long) y);
    return new Point(x, y)
        .scatter(SHOPS_EVERY / 2, shop)
        .scatter(30, StatelessRandom.roll(choice, 2));
  }

  private static Point inside(int building, double halfSide, long person) {
    return new Point(building >> 16, (short) building).scatter(halfSide, person);
  }

  /** Deals buildings out to blocks in proportion to density, carrying fractions to the next. */
  private int[] build(int count, List<Centre> centres, Point stadium, double quiet, long seed) {
    int side = (int) (2 * reach / Roads.BLOCK);
    double[] upTo = new double[side * side];
    double total = 0;
    for (int block = 0; block < upTo.length; block++) {
      Point at = middleOf(block, side);
      double density = 0;
      for (Centre centre : centres) {
        density += at.distance(centre.at) < 12 * centre.scale ? centre.sharePerKm2(at) : 0;
      }
      double luck = StrictMath.exp(0.9 * StatelessRandom.bell(seed, block) - 0.4);
      total += at.distance(stadium) < QUIET_RADIUS ? quiet : density * luck;
      upTo[block] = total;
    }
    int[] buildings = new int[count];
    int block = 0;
    for (int i = 0; i < count; i++) {
      while (upTo[block] < (i + 0.5) / count * total) {
        block++;
      }
      Point at = middleOf(block, side).scatter(0.44 * Roads.BLOCK, StatelessRandom.roll(~seed, i));
      buildings[i] = ((int) at.x() << 16) | ((int) at.y() & 0xffff);
    }
    return buildings;
  }

  private Point middleOf(int block, int side) {
    int row = block / side;
    return new Point((block % side + 0.5) * Roads.BLOCK - reach, (row + 0.5) * Roads.BLOCK - reach);
  }
}
