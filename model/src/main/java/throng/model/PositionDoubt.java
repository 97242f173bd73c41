package throng.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;

/**
 * How old and how coarse an epoch's positions were, where enough were either. It is made of numbers
 * that are held back by tile, like the {@link VaguePhones}.
 *
 * @param squares by patch, the squares of tiles with the most such positions
 * @param elsewhere all other squares together
 * @param crowds the regions whose count is likely to be far off
 * @param mostWithheld the most that any one tile keeps out of the regions
 */
public record PositionDoubt(
    ImmutableSortedMap<Integer, Square> squares,
    Square elsewhere,
    List<Crowd> crowds,
    int mostWithheld) {
  public static final PositionDoubt NONE =
      new PositionDoubt(ImmutableSortedMap.of(), new Square(0, 0, 0, 0), List.of(), 0);

  public static final int MAX_SQUARES = 256;
  public static final int MAX_CROWDS = 256;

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
   * @param change how many more are in and around it, by recent fixes alone; 0 if that may be
   *     chance
   */
  public record Crowd(long region, int phones, int blurMetres, int change) {}

  public static PositionDoubt of(EpochTotals totals) {
    return totals.parts().get(ManifestPart.POSITION_DOUBT).orElse(NONE);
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
    elsewhere.write(out.unsigned(mostWithheld));
    out.unsigned(squares.size());
    int next = 0;
    for (Map.Entry<Integer, Square> square : squares.entrySet()) {
      square.getValue().write(out.unsigned((long) square.getKey() - next));
      next = square.getKey() + 1;
    }
    out.unsigned(crowds.size());
    for (Crowd crowd : crowds) {
      out.unsigned(crowd.region)
          .unsigned(crowd.phones)
          .unsigned(crowd.blurMetres)
          .signed(crowd.change);
    }
  }

  static PositionDoubt read(Input in) {
    int mostWithheld = in.count();
    Square elsewhere = Square.read(in);
    ImmutableSortedMap.Builder<Integer, Square> squares = ImmutableSortedMap.naturalOrder();
    for (int left = in.upTo(MAX_SQUARES), next = 0; left > 0; left--, next++) {
      next += in.upTo(Integer.MAX_VALUE - 1 - next);
      squares.put(next, Square.read(in));
    }
    ImmutableList.Builder<Crowd> crowds = ImmutableList.builder();
    for (int left = in.upTo(MAX_CROWDS); left > 0; left--) {
      crowds.add(new Crowd(in.unsigned(), in.count(), in.count(), (int) in.signed()));
    }
    return new PositionDoubt(squares.buildOrThrow(), elsewhere, crowds.build(), mostWithheld);
  }
}
