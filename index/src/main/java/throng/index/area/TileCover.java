package throng.index.area;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.index.estimate.CutRegion;
import throng.index.geometry.BoundaryFlux;
import throng.index.geometry.Share;
import throng.index.series.KeyedTable;
import throng.index.series.TileRollup;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.TileCells;

/**
 * How an area's outline cuts one tile's quadtree, as terms of a sum over {@linkplain TileRollup
 * subtree weights}.
 *
 * <p>A region's own weight is its subtree's less its children's subtrees'. So the sum of own weight
 * times share is also the sum of subtree weight times <em>the share less the parent's</em>. Below a
 * region that is wholly inside or outside that difference is zero, which leaves terms only along
 * the area's outline.
 */
public final class TileCover {
  /** Adds up the terms. Each call names an entry of the table that is being summed. */
  public interface Sum {
    /** Adds a subtree's weight, times a factor for each of count, min and max. */
    void addSubtree(int entry, long count, int min, int max);

    /** Adds one moving class's weight, times a {@linkplain BoundaryFlux#rate rate}. */
    void addInflow(int entry, long rate);

    /**
     * Adds any entry's weight, times a {@linkplain BoundaryFlux#driftRate rate} or its negative.
     */
    void addDrift(int entry, long rate);
  }

  /** Takes a node, and the factors of its subtree's weight in count, min and max. */
  @FunctionalInterface
  public interface TermVisitor {
    void add(int node, long count, int min, int max);
  }

  private record Term(int key, long count, int min, int max, @Nullable BoundaryFlux flux) {
    boolean counts() {
      return count != 0 || min != 0 || max != 0;
    }
  }

  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Area area;
  private final int tile;
  private final long share;

  /** Worked out on first use, since a gateway never needs it. Racing threads get equal lists. */
  private volatile @Nullable List<Term> terms;

  private volatile @Nullable CutRegion cut;
  private volatile long driftRate = UNKNOWN;

  TileCover(Area area, int tile, long share) {
    this.area = area;
    this.tile = tile;
    this.share = share;
  }

  public int tile() {
    return tile;
  }

  /** The area's {@link Share} of the tile. */
  public long share() {
    return share;
  }

  /** The tile, for an estimate. */
  public CutRegion cut() {
    CutRegion known = cut;
    if (known == null) {
      known =
          CutRegion.of(area.frame().grid(), tile, area.shape(), area.outlineCells(), area.figure());
      cut = known;
    }
    return known;
  }

  /** Visits the terms of count, min and max. */
  public void forEachTerm(TermVisitor visitor) {
    for (Term term : terms()) {
      if (term.counts()) {
        visitor.add(term.key >> Motions.BITS, term.count, term.min, term.max);
      }
    }
  }

  /** Sums a table that has the keys of a {@link TileRollup}. */
  public void sum(KeyedTable table, Sum sum) {
    for (Term term : terms()) {
      int entry = table.find(term.key);
      if (entry < 0) {
        continue;
      }
      if (term.counts()) {
        sum.addSubtree(entry, term.count, term.min, term.max);
      }
      if (term.flux != null) {
        addInflow(table, entry + 1, term.key, term.flux, sum);
      }
    }
    long rate = driftRate();
    if (rate != 0) {
      addDrift(table, terms().get(0).key, rate, sum);
    }
  }

  /** The {@linkplain BoundaryFlux#driftRate rate} of the tile's mixed object. */
  public long driftRate() {
    if (driftRate == UNKNOWN) {
      BoundaryFlux flux = terms().get(0).flux;
      driftRate = flux != null && area.frame().mixes(tile) ? flux.driftRate() : 0;
    }
    return driftRate;
  }

  /** The mixed object weighs what the tile does, less its moving classes and its four quarters. */
  private void addDrift(KeyedTable table, int rootKey, long rate, Sum sum) {
    int root = table.find(rootKey);
    if (root < 0) {
      return;
    }
    sum.addDrift(root, rate);
    // The root's keys are the last of a tile.
    for (int entry = root + 1; entry < table.size(); entry++) {
      sum.addDrift(entry, -rate);
    }
    Grid grid = area.frame().grid();
    for (int quarter = 0; quarter < 4; quarter++) {
      int node = grid.node(grid.topLevel() - 1, quarter);
      int entry = table.find(TileRollup.key(node, TileRollup.SUBTREE));
      if (entry >= 0) {
        sum.addDrift(entry, -rate);
      }
    }
  }

  private void addInflow(KeyedTable table, int first, int subtreeKey, BoundaryFlux flux, Sum sum) {
    int end = subtreeKey + area.frame().motions().size();
    for (int entry = first; entry < table.size() && table.key(entry) < end; entry++) {
      long rate = flux.rate(table.key(entry) - subtreeKey);
      if (rate != 0) {
        sum.addInflow(entry, rate);
      }
    }
  }

  private List<Term> terms() {
    List<Term> known = terms;
    if (known == null) {
      known = new ArrayList<>();
      Grid grid = area.frame().grid();
      descend(grid.cellsOf(tile), grid.topLevel(), 0, 0, 0, Share.OUTSIDE, known);
      terms = known;
    }
    return known;
  }

  private void descend(
      TileCells cells, int level, int index, int column, int row, long parent, List<Term> found) {
    Grid grid = area.frame().grid();
    int side = 1 << level;
    Box box = cells.box(column, row, side);
    if (box.isEmpty()) {
      return;
    }
    long own = area.shape().share(box);
    BoundaryFlux flux = own == Share.WHOLE ? null : area.flux(tile, box);
    boolean open = flux != null && flux.open();
    found.add(
        new Term(
            TileRollup.key(grid.node(level, index), TileRollup.SUBTREE),
            Share.count(own) - Share.count(parent),
            Share.min(own) - Share.min(parent),
            Share.max(own) - Share.max(parent),
            open ? flux : null));
    if (level > 0 && (open || Share.min(own) != Share.max(own))) {
      for (int child = 0; child < 4; child++) {
        int childColumn = column + (child & 1) * side / 2;
        int childRow = row + (child >> 1) * side / 2;
        descend(cells, level - 1, 4 * index + child, childColumn, childRow, own, found);
      }
    }
  }
}
