package throng.proxy.coverage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.model.Grid;

/**
 * How much the missing share of the ground around a piece differs from its own. Where it is the
 * same all around, an area's coverage does not depend on where the phones stand.
 */
final class Contrasts {
  /** Ground is compared by squares of so many tiles a side. The wider count for less. */
  private static final List<Integer> SIDES = List.of(1, 4, 16);

  private final Grid grid;
  private final Map<Square, Shares> squares = new HashMap<>();

  private record Square(int side, int row, int column) {}

  /** Some piece's missing share is surely as low as the one, and some piece's as high. */
  record Shares(double lowest, double highest) {
    static Shares of(Piece piece) {
      double doubt = Parts.DEVIATIONS * piece.sdOfLoss(piece.share()) / piece.noisyAll();
      return new Shares(piece.share() + doubt, piece.share() - doubt);
    }

    Shares and(Shares other) {
      return new Shares(Math.min(lowest, other.lowest), Math.max(highest, other.highest));
    }

    double difference(Shares other) {
      return Math.max(0, Math.max(other.highest - lowest, highest - other.lowest));
    }
  }

  Contrasts(Grid grid) {
    this.grid = grid;
  }

  /** Takes a piece that is so many tiles wide. */
  void add(Piece piece, int tiles) {
    SIDES.stream()
        .filter(side -> side >= tiles)
        .forEach(side -> squares.merge(square(piece, side), Shares.of(piece), Shares::and));
  }

  double around(Piece piece) {
    Shares own = Shares.of(piece);
    double most = 0;
    for (int side : SIDES) {
      Square middle = square(piece, side);
      for (int row = middle.row - 1; row <= middle.row + 1; row++) {
        for (int column = middle.column - 1; column <= middle.column + 1; column++) {
          Shares others = squares.getOrDefault(new Square(side, row, column), own);
          most = Math.max(most, own.difference(others) / side);
        }
      }
    }
    return most;
  }

  private Square square(Piece piece, int side) {
    long tile = grid.globalTile(piece.tile(grid));
    return new Square(
        side, Math.floorDiv((int) (tile >> Integer.SIZE), side), Math.floorDiv((int) tile, side));
  }
}
