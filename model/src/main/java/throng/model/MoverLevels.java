package throng.model;

/**
 * The levels of the narrowest regions that may hold movers. A mover enters a new count with each
 * region that it crosses, and each count tells a little, so the faster it is the wider they start.
 *
 * @param slow for walkers
 * @param fast for riders; walkers keep their vectors no higher
 */
public record MoverLevels(int slow, int fast) {
  private static final int SLOW_FROM_METRES = 200;
  private static final int FAST_FROM_METRES = 400;

  public static MoverLevels of(Grid grid) {
    return new MoverLevels(level(grid, SLOW_FROM_METRES), level(grid, FAST_FROM_METRES));
  }

  /** The first level whose regions are so wide, or else the tile's. */
  private static int level(Grid grid, int metres) {
    int level = 0;
    while (grid.minCell() << level < metres && level < grid.topLevel()) {
      level++;
    }
    return level;
  }
}
