package throng.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;

/**
 * How old and how coarse an epoch's positions were, where enough were either. It is made of numbers
 * that are held back by tile, like the {@link VaguePhones}.
 *
 * @param squares by patch, the squares of tiles with the most such positions
 * @param elsewhere all other squares together
 * @param crowds the regions whose count is likely to be far off, in order
 * @param unnamedChange the {@link Crowd#mostChange} that any other region may have: what the
 *     holdback hides, or more if the list of crowds is full
 * @param mostWithheld the most that any one tile keeps out of the regions
 */
public record PositionDoubt(
    ImmutableSortedMap<Integer, Square> squares,
    Square elsewhere,
    List<Crowd> crowds,
    int unnamedChange,
    int mostWithheld) {
  public static final PositionDoubt NONE =
      new PositionDoubt(ImmutableSortedMap.of(), new Square(0, 0, 0, 0), List.of(), 0, 0);

  public static final int MAX_SQUARES = 256;
  private static final int MAX_CROWDS = 8192;

  /** No greater blur can be stated. */
  public static final int MAX_BLUR_METRES = 6400;

  /** In accuracies. A cell's point errs and is then spread, and 95% of positions end so near. */
  public static final double REACH = 2.3;

  /**
   * Some ground's positions in doubt.
   *
   * @param percent their share of all in their tiles
   * @param blurMetres their typical accuracy
   * @param withheld those of them that are in no region, for lack of witnesses
   */
  public record Square(int phones, int percent, int blurMetres, int withheld) {
    private void write(Output out) {
      out.unsigned(phones).unsigned(percent).unsigned(blurMetres).unsigned(withheld);
    }

    private static Square read(Input in) {
      return new Square(in.count(), in.upTo(100), in.count(), in.count());
    }
  }

  /**
   * A region with far more phones to a cell than is usual, or with too few or too many recent
   * fixes.
   *
   * @param change how many more are in it, by recent fixes alone; 0 if that may be chance
   */
  public record Crowd(long region, int phones, int blurMetres, int change) {
    /** One of so many phones may have come or gone before recent fixes show it. */
    private static final int UNSEEN_ONE_IN = 24;

    /**
     * By how many it may have changed either way, whatever its recent fixes show. Nobody crosses a
     * whole tile so fast.
     */
    public int unseenChange(Grid grid) {
      return grid.level(region) < grid.topLevel() ? phones / UNSEEN_ONE_IN : 0;
    }

    public int mostChange(Grid grid) {
      return Math.max(Math.abs(change), unseenChange(grid));
    }
  }

  public static PositionDoubt of(EpochTotals totals) {
    return totals.parts().get(ManifestPart.POSITION_DOUBT).orElse(NONE);
  }

  /** The most that an epoch names: one for each four tiles, within limits. */
  public static int maxCrowds(Grid grid) {
    return Ints.constrainToRange(grid.tiles() / 4, MAX_SQUARES, MAX_CROWDS);
  }

  /** The crowds from one region's number up to another's. */
  public List<Crowd> crowdsIn(long firstRegion, long endRegion) {
    return crowds.subList(crowdsBefore(firstRegion), crowdsBefore(endRegion));
  }

  private int crowdsBefore(long region) {
    // Every epoch of every count comes here, and a library's search would box each region.
    int low = 0;
    for (int high = crowds.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (crowds.get(middle).region < region) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** All that are stated to be in no region, for lack of witnesses. */
  public int withheld() {
    int all = elsewhere.withheld;
    for (Square square : squares.values()) {
      all += square.withheld;
    }
    return all;
  }

  void write(Output out) {
    elsewhere.write(out.unsigned(unnamedChange).unsigned(mostWithheld));
    out.unsigned(squares.size());
    int next = 0;
    for (Map.Entry<Integer, Square> square : squares.entrySet()) {
      square.getValue().write(out.unsigned((long) square.getKey() - next));
      next = square.getKey() + 1;
    }
    out.unsigned(crowds.size());
    long region = 0;
    for (Crowd crowd : crowds) {
      out.unsigned(crowd.region - region)
          .unsigned(crowd.phones)
          .unsigned(crowd.blurMetres)
          .signed(crowd.change);
      region = crowd.region + 1;
    }
  }

  static PositionDoubt read(Input in) {
    int unnamedChange = in.count();
    int mostWithheld = in.count();
    Square elsewhere = Square.read(in);
    ImmutableSortedMap.Builder<Integer, Square> squares = ImmutableSortedMap.naturalOrder();
    for (int left = in.upTo(MAX_SQUARES), next = 0; left > 0; left--, next++) {
      next += in.upTo(Integer.MAX_VALUE - 1 - next);
      squares.put(next, Square.read(in));
    }
    ImmutableList.Builder<Crowd> crowds = ImmutableList.builder();
    long region = 0;
    for (int left = in.upTo(MAX_CROWDS); left > 0; left--, region++) {
      region += in.unsigned();
      crowds.add(new Crowd(region, in.count(), in.count(), (int) in.signed()));
    }
    return new PositionDoubt(
        squares.buildOrThrow(), elsewhere, crowds.build(), unnamedChange, mostWithheld);
  }
}
