package throng.proxy.coverage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;
import throng.proxy.coverage.Contrasts.Shares;

/**
 * Splits listed tiles into their regions, down to cells, where an area that cuts the tile would get
 * a wrong coverage. That is so if its parts lost different shares, or if its phones stand unevenly
 * and ground nearby lost another share. The splits that put the most phones right come first.
 */
final class TileSplitter {
  private static final int CHILDREN = 4;

  /** A split must put so many phones right. */
  private static final double LEAST_GAIN = 20;

  /** So much of a difference is put down to noise. */
  private static final double DEVIATIONS = 3;

  private final Grid grid;
  private final TileNoise noise;
  private final NavigableMap<Long, Phones> cells;

  /** A region, those of its quarters that have the phones to be listed, and what they leave. */
  private record Tree(long region, Piece whole, List<Tree> children, List<Piece> rest) {
    Stream<Piece> pieces() {
      return Stream.concat(children.stream().map(Tree::whole), rest.stream());
    }

    Stream<Tree> all() {
      return Stream.concat(Stream.of(this), children.stream().flatMap(Tree::all));
    }
  }

  private record Split(Tree tree, double contrast, double gain) {}

  /** {@code cells} has the phones of every tile that may be split. */
  TileSplitter(Grid grid, TileNoise noise, NavigableMap<Long, Phones> cells) {
    this.grid = grid;
    this.noise = noise;
    this.cells = cells;
  }

  /** The pieces that some tiles are listed in. */
  List<Piece> split(List<Piece> tiles, Contrasts contrasts) {
    Queue<Split> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(Split::gain)
                .reversed()
                .thenComparingLong(each -> each.tree.region));
    for (Piece tile : tiles) {
      Tree tree = tree(grid.region(tile.tile(grid), grid.topLevel(), 0), tile);
      Shares within =
          tree.all().map(each -> Shares.of(each.whole)).reduce(Shares::and).orElseThrow();
      double contrast = Math.max(contrasts.around(tile), Shares.of(tile).difference(within));
      queue.add(split(evened(tree, tile), contrast));
    }
    List<Piece> pieces = new ArrayList<>();
    int left = EpochCoverage.MAX_BY_SPLITS;
    for (Split next; (next = queue.poll()) != null; ) {
      int more = next.tree.children.size() + next.tree.rest.size() - 1;
      if (next.gain < LEAST_GAIN || more > left) {
        pieces.add(next.tree.whole);
      } else {
        left -= more;
        pieces.addAll(next.tree.rest);
        for (Tree child : next.tree.children) {
          queue.add(split(child, next.contrast));
        }
      }
    }
    return pieces;
  }

  /** Where no split shows different shares, the share is the whole's, which is the less noisy. */
  private Tree evened(Tree tree, Piece whole) {
    boolean even = tree.all().allMatch(each -> gain(each, 0) < LEAST_GAIN);
    UnaryOperator<Piece> known = piece -> even ? piece.asPartOf(whole) : piece;
    return new Tree(
        tree.region,
        whole,
        tree.children.stream().map(child -> evened(child, known.apply(child.whole))).toList(),
        tree.rest.stream().map(known).toList());
  }

  private Tree tree(long region, Piece whole) {
    int level = grid.level(region);
    List<Tree> children = new ArrayList<>();
    for (int i = 0; level > 0 && i < CHILDREN; i++) {
      long child = grid.region(grid.tile(region), level - 1, CHILDREN * grid.index(region) + i);
      Phones exact = phones(child);
      int all = noise.shownRegion(child, exact.all());
      if (all > 0) {
        Patch patch = new Patch(Grid.innerPatch(child), all);
        double missing = noise.missingOfRegion(child, exact.missing());
        children.add(
            tree(child, new Piece(whole.district(), patch, all, missing, noise.innerSd())));
      }
    }
    return new Tree(
        region,
        whole,
        children,
        children.size() == CHILDREN ? List.of() : List.of(rest(whole, children)));
  }

  /** Its noisy numbers are differences of others, so they show nothing new. */
  private Piece rest(Piece whole, List<Tree> children) {
    double all = whole.noisyAll();
    double missing = whole.ownMissing();
    double sd = whole.sd();
    for (Tree child : children) {
      all -= child.whole.noisyAll();
      missing -= child.whole.ownMissing();
      sd = Math.hypot(sd, child.whole.sd());
    }
    if (all < noise.k() + sd) {
      // It may be empty, so its own share says nothing.
      all = Math.max(all, noise.k());
      missing = all * whole.share();
    }
    Patch patch = new Patch(Objects.requireNonNull(whole.patch()).patch(), (int) all);
    return new Piece(whole.district(), patch, all, missing, sd);
  }

  private Phones phones(long region) {
    int shift = 2 * grid.level(region);
    long first =
        (long) grid.tile(region) * grid.regionsPerTile(0) + ((long) grid.index(region) << shift);
    return cells.subMap(first, first + (1L << shift)).values().stream()
        .reduce(Phones.NONE, Phones::plus);
  }

  /** A split is worth as much as the best of those that it leads to. */
  private Split split(Tree tree, double contrast) {
    double gain = tree.all().mapToDouble(each -> gain(each, contrast)).reduce(0, Math::max);
    return new Split(tree, contrast, gain);
  }

  /** How many missing phones an area that took some of a region's quarters could be off by. */
  private double gain(Tree tree, double contrast) {
    double share = tree.whole.share();
    double lost =
        tree.pieces()
            .mapToDouble(
                each ->
                    beyondNoise(
                        each.noisyMissing() - share * each.noisyAll(), each.sdOfLoss(share)))
            .sum();
    double crowded =
        tree.children.stream()
            .map(Tree::whole)
            .mapToDouble(
                each ->
                    beyondNoise(
                        Math.max(0, each.noisyAll() - tree.whole.noisyAll() / CHILDREN), each.sd()))
            .sum();
    return lost / 2 + contrast * crowded;
  }

  private static double beyondNoise(double phones, double sd) {
    return Math.max(0, Math.abs(phones) - DEVIATIONS * sd);
  }
}
