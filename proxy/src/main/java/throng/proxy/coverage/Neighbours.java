package throng.proxy.coverage;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.model.Grid;

/**
 * Gives a tile the missing share of the tiles around it, unless its own clearly differs. In thin
 * ground one tile's noise hides a loss that many show together.
 */
final class Neighbours {
  /** The furthest neighbours are so many tiles away. */
  private static final int REACH = 2;

  private static final double DEVIATIONS = 3;

  private final Grid grid;
  private final Map<Long, Piece> tiles;

  private Neighbours(Grid grid, List<Piece> tiles) {
    this.grid = grid;
    this.tiles = Maps.uniqueIndex(tiles, tile -> grid.globalTile(tile.tile(grid)));
  }

  static List<Piece> pool(Grid grid, List<Piece> tiles) {
    return tiles.stream().map(new Neighbours(grid, tiles)::pooled).toList();
  }

  private Piece pooled(Piece tile) {
    for (int reach = REACH; reach > 0; reach--) {
      Optional<Piece> pooled = pooled(tile, reach);
      if (pooled.isPresent()) {
        return pooled.get();
      }
    }
    return tile;
  }

  private Optional<Piece> pooled(Piece tile, int reach) {
    long middle = grid.globalTile(tile.tile(grid));
    double all = 0;
    double missing = 0;
    double variance = 0;
    for (int north = -reach; north <= reach; north++) {
      for (int east = -reach; east <= reach; east++) {
        long row = (middle >> Integer.SIZE) + north;
        Piece other = tiles.get(row << Integer.SIZE | Integer.toUnsignedLong((int) middle + east));
        if (other != null && alike(tile, other)) {
          all += other.noisyAll();
          missing += other.noisyMissing();
          variance += other.sd() * other.sd();
        }
      }
    }
    Piece around = new Piece(tile.district(), null, all, missing, Math.sqrt(variance));
    return alike(tile, around) ? Optional.of(tile.withShareOf(around)) : Optional.empty();
  }

  private static boolean alike(Piece one, Piece other) {
    double sd =
        Math.hypot(
            one.sdOfLoss(one.share()) / one.noisyAll(),
            other.sdOfLoss(other.share()) / other.noisyAll());
    return Math.abs(one.share() - other.share()) <= DEVIATIONS * sd;
  }
}
