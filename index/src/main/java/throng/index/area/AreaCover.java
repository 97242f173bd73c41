package throng.index.area;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Partitions;

/** The tiles that matter to an area: those that it overlaps, and those people enter it from. */
public final class AreaCover {
  private final List<List<TileCover>> byPartition =
      Stream.<List<TileCover>>generate(ArrayList::new).limit(Partitions.COUNT).toList();
  private final List<Integer> partitions;
  private final int overlappedTiles;

  AreaCover(ReferenceFrame frame, Area area) {
    Grid grid = frame.grid();
    Rectangle around = area.shape().envelope();
    int level = grid.topLevel();
    int west = grid.columnAt((int) Math.max(0, around.west() - 1)) >> level;
    int south = grid.rowAt((int) Math.max(0, around.south() - 1)) >> level;
    int east = grid.columnAt((int) around.east()) >> level;
    int north = grid.rowAt((int) around.north()) >> level;
    int overlapped = 0;
    for (int row = south; row <= north; row++) {
      for (int column = west; column <= east; column++) {
        int tile = grid.tileAt(column << level, row << level);
        Box box = grid.tileBox(tile);
        long share = area.shape().share(box);
        if (share != Share.OUTSIDE || area.flux(box).open()) {
          byPartition.get(Partitions.ofTile(grid, tile)).add(new TileCover(area, tile, share));
          overlapped += Share.max(share);
        }
      }
    }
    overlappedTiles = overlapped;
    partitions =
        IntStream.range(0, Partitions.COUNT).filter(p -> !tiles(p).isEmpty()).boxed().toList();
  }

  public List<TileCover> tiles(int partition) {
    return byPartition.get(partition);
  }

  List<Integer> partitions() {
    return partitions;
  }

  int overlappedTiles() {
    return overlappedTiles;
  }
}
