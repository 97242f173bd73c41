package throng.index.area;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import throng.index.geometry.Share;
import throng.index.series.KeyedTable;

/** One partition's part of an {@link AreaCover}. The tables that it takes are that partition's. */
public final class PartitionCover {
  /**
   * Takes an entry of a table by tile, and the part of that tile which is inside, as {@link
   * Share#count}.
   */
  @FunctionalInterface
  public interface ShareVisitor {
    void visit(int entry, long part);
  }

  private final TileRuns whole;

  private final List<TileCover> outline = new ArrayList<>();
  private int wholeTiles;
  private int cutTiles;

  PartitionCover(TileRuns whole) {
    this.whole = whole;
  }

  /** The tiles that are partly inside, or that people enter the area from. */
  public List<TileCover> outline() {
    return outline;
  }

  /** Whether any tile is wholly inside. */
  public boolean hasWhole() {
    return wholeTiles > 0;
  }

  public int overlappedTiles() {
    return wholeTiles + cutTiles;
  }

  /** Visits the entries of a table by tile that are wholly inside. */
  public void forEachWhole(KeyedTable byTile, IntConsumer visitor) {
    whole.forEach(byTile, visitor);
  }

  /** Visits the entries of a table by tile that are wholly or partly inside. */
  public void forEachOverlapped(KeyedTable byTile, ShareVisitor visitor) {
    forEachWhole(byTile, entry -> visitor.visit(entry, Share.WHOLE));
    for (TileCover tile : outline) {
      int entry = tile.share() == Share.OUTSIDE ? -1 : byTile.find(tile.tile());
      if (entry >= 0) {
        visitor.visit(entry, Share.count(tile.share()));
      }
    }
  }

  void addWhole(int tiles) {
    wholeTiles += tiles;
  }

  void addOutline(TileCover tile) {
    outline.add(tile);
    cutTiles += Share.max(tile.share());
  }
}
