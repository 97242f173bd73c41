package throng.proxy.decisions;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Output;

/**
 * Where a crowd was: the served part of a tile, or of a square of them. It is in units from the
 * equator and the prime meridian, so it stays put when the service area and its tiles change.
 * Smaller ones sort first.
 */
public record Ground(long west, long south, long width, long height) implements Comparable<Ground> {
  static final Ground NONE = new Ground(0, 0, 0, 0);

  private static final Comparator<Ground> ORDER =
      Comparator.comparingLong(Ground::height)
          .thenComparingLong(Ground::width)
          .thenComparingLong(Ground::south)
          .thenComparingLong(Ground::west);

  public static Ground of(Grid grid, int patch) {
    Box box = grid.patchBox(patch);
    return new Ground(
        units(grid.longitude(box.west())),
        units(grid.latitude(box.south())),
        box.east() - box.west(),
        box.north() - box.south());
  }

  /** The tiles that overlap it, rising; none if its middle is no longer served. */
  public List<Integer> tiles(Grid grid) {
    if (!grid.holds((int) (west + width / 2), (int) (south + height / 2))) {
      return List.of();
    }
    double x = (double) (west - units(grid.longitude(0)));
    double y = (double) (south - units(grid.latitude(0)));
    return IntStream.rangeClosed(grid.tileRowAt(y), grid.tileRowAt(y + (double) (height - 1)))
        .flatMap(
            row ->
                IntStream.rangeClosed(
                    grid.tileInRow(row, x), grid.tileInRow(row, x + (double) (width - 1))))
        .boxed()
        .toList();
  }

  @Override
  public int compareTo(Ground other) {
    return ORDER.compare(this, other);
  }

  void write(Output out, Ground last) {
    out.signed(west - last.west).signed(south - last.south);
    out.signed(width - last.width).signed(height - last.height);
  }

  static Ground read(Input in, Ground last) {
    return new Ground(
        last.west + in.signed(),
        last.south + in.signed(),
        last.width + in.signed(),
        last.height + in.signed());
  }

  private static long units(double degrees) {
    return Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }
}
