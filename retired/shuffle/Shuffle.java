package throng.rivals;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Rest;
import throng.rivals.margin.Cloaked;
import throng.rivals.margin.Tally;

/**
 * The rival to cloaking on the sealer. Each holder cuts its tally into one piece for each proxy, by
 * ranges of tiles; each proxy cloaks its range; the sealer only joins the results. They equal the
 * sealer's own as long as every range leaves k or more users to the rest object, as a city's do.
 */
final class Shuffle {
  private final Grid grid;

  /** The first tile of each range, then the number of tiles. */
  private final int[] starts;

  /** Cuts the tiles into ranges with about as many of some earlier epoch's keys each. */
  Shuffle(Grid grid, int[] earlierKeys, int ranges) {
    this.grid = grid;
    int[] distinct = Arrays.stream(earlierKeys).sorted().distinct().toArray();
    starts = new int[ranges + 1];
    for (int range = 1; range < ranges; range++) {
      starts[range] = Tally.tile(grid, distinct[distinct.length / ranges * range]);
    }
    starts[ranges] = grid.tiles();
  }

  /** One holder's tally, as a piece for each range. */
  List<Tally> cut(int[] keys) {
    return IntStream.range(0, starts.length - 1)
        .mapToObj(range -> Arrays.stream(keys).filter(key -> holds(range, key)).toArray())
        .map(piece -> Tally.of(grid, piece, piece.length))
        .toList();
  }

  /** Joins the cloaks of all ranges, in order. */
  static Cloaked join(List<Cloaked> ranges) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    BitSet tiles = new BitSet();
    for (Cloaked range : ranges) {
      for (int i = 0; i < range.objects().size(); i++) {
        objects.add(range.objects().keys().get(i), range.objects().weight(i));
      }
      tiles.or(range.tiles());
    }
    List<Rest> rests = ranges.stream().map(Cloaked::rest).filter(Objects::nonNull).toList();
    Box box = rests.stream().map(Rest::box).reduce(Box::union).orElseThrow();
    return new Cloaked(
        objects.build(),
        new Rest(box, rests.stream().mapToInt(Rest::weight).sum()),
        tiles,
        ranges.stream().mapToLong(Cloaked::counted).sum(),
        ranges.stream().mapToLong(Cloaked::sparse).sum());
  }

  private boolean holds(int range, int key) {
    int tile = Tally.tile(grid, key);
    return tile >= starts[range] && tile < starts[range + 1];
  }
}
