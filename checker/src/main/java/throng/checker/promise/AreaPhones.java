package throng.checker.promise;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Location;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.scan.ScanArea;
import throng.model.Grid;

/**
 * The phones that belong in one area and epoch, and how many of them were kept out.
 *
 * @param heldUp how many more belong there, whose reports the checker itself sent too late
 * @param even whether each tile that the area's phones are in lost the same share as the area
 * @param crossesEdge whether some of its phones, however few, are in a district that was spared
 * @param inside whether all the tiles of the districts that it meets did too. Otherwise it may be
 *     at the edge of a loss, as far as the stored patches can tell.
 */
record AreaPhones(
    BitSet phones,
    long fewestOut,
    long mostOut,
    long heldUp,
    boolean even,
    boolean crossesEdge,
    boolean inside) {
  /** How far the tiles of an even loss differ from it, beyond chance, as a root mean square. */
  private static final double MOST_UNEVEN = 0.01;

  /** A district with fewer phones does not show, and so has no weight in a coverage. */
  private static final int SHOWING = 160;

  private static final class Tally {
    int all;
    int keptOut;
    int unknown;
    int optional;

    void add(Presence presence) {
      all++;
      keptOut += presence == Presence.KEPT_OUT ? 1 : 0;
      unknown += presence == Presence.UNKNOWN ? 1 : 0;
      optional += presence == Presence.OPTIONAL ? 1 : 0;
    }
  }

  /**
   * Sorts an epoch's phones.
   *
   * @param stored how many phones the epoch's objects hold
   */
  static AreaPhones of(ScanArea area, Grid grid, EpochPhones rows, long stored) {
    BitSet phones = new BitSet();
    Tally in = new Tally();
    Tally out = new Tally();
    Map<Integer, Tally> tiles = new HashMap<>();
    Map<Integer, Tally> byDistrict = new HashMap<>();
    BitSet met = new BitSet();
    for (int row = 0; row < rows.rows(); row++) {
      if (rows.is(EpochPhones.FIRST, row)) {
        boolean inside = area.locate(rows.longitude(row), rows.latitude(row)) != Location.EXTERIOR;
        (inside ? in : out).add(rows.presence(row));
        phones.set(rows.phone(row), inside);
        int tile = grid.nearestTile(grid.x(rows.longitude(row)), grid.y(rows.latitude(row)));
        tiles.computeIfAbsent(tile, unused -> new Tally()).add(rows.presence(row));
        byDistrict
            .computeIfAbsent(grid.district(tile), unused -> new Tally())
            .add(rows.presence(row));
        met.set(tile, inside || met.get(tile));
      }
    }
    // The stored total says how many of the unknown are missing, though not where.
    long missing = in.all + out.all - stored - in.keptOut - out.keptOut;
    long fewest = in.keptOut + Math.max(0, missing - out.unknown - in.optional - out.optional);
    long most = in.keptOut + Math.max(0, Math.min(in.unknown, missing));
    BitSet districts = area.districts(grid);
    boolean even = isEven(Maps.filterKeys(tiles, met::get).values(), in);
    boolean crossesEdge =
        met.stream()
            .map(grid::district)
            .distinct()
            .anyMatch(district -> isSpared(requireNonNull(byDistrict.get(district)), in));
    tiles.keySet().removeIf(tile -> !districts.get(grid.district(tile)));
    return new AreaPhones(
        phones,
        fewest,
        most,
        heldUpIn(area, rows.heldUp()),
        even,
        crossesEdge,
        even && isEven(tiles.values(), in));
  }

  private static long heldUpIn(ScanArea area, EpochPhones rows) {
    return IntStream.range(0, rows.rows())
        .filter(row -> rows.is(EpochPhones.FIRST, row))
        .filter(row -> area.locate(rows.longitude(row), rows.latitude(row)) != Location.EXTERIOR)
        .count();
  }

  /** Whether it lost under a tenth of the area's share. */
  private static boolean isSpared(Tally district, Tally area) {
    return district.all >= SHOWING
        && 10.0 * district.keptOut / district.all < (double) area.keptOut / area.all;
  }

  private static boolean isEven(Iterable<Tally> tiles, Tally area) {
    double lost = (double) area.keptOut / area.all;
    double squares = 0;
    long phones = 0;
    for (Tally tile : tiles) {
      double off = (double) tile.keptOut / tile.all - lost;
      squares += tile.all * off * off - lost * (1 - lost);
      phones += tile.all;
    }
    return area.unknown <= MOST_UNEVEN * area.all && squares <= MOST_UNEVEN * MOST_UNEVEN * phones;
  }

  int count() {
    return phones.cardinality();
  }

  double leastLoss() {
    return (double) fewestOut / count();
  }

  /** How far a coverage is from any that the record allows. */
  double error(double coverage) {
    double lost = 1 - coverage;
    double mostLoss = (double) (mostOut + heldUp) / (double) (count() + heldUp);
    return Math.max(0, Math.max(leastLoss() - lost, lost - mostLoss));
  }
}
