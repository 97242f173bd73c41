package throng.proxy.coverage;

import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.model.Grid;
import throng.model.HoldbackSpec;

/** The holdbacks of one epoch's coverage. Each number has a draw of its own. */
public final class TileNoise {
  /** A district, a tile and a quarter may have the same key, so they are different parts of it. */
  private static final int DISTRICT = 0;

  private static final int TILE = 1;
  private static final int QUARTER = 2;
  private static final int COUNTED_IN_TILE = 3;
  private static final int COUNTED_IN_QUARTER = 4;
  private static final int REST = 5;

  /** No tile has this key, since no grid has so many rows. */
  private static final long NO_TILE = Long.MAX_VALUE;

  private final Grid grid;
  private final int k;
  private final SmoothNoise present;
  private final SmoothNoise missing;

  /** A phone is in a region of each level, so together those show as much as one other number. */
  private final SmoothNoise inner;

  public TileNoise(Holdback holdback, Grid grid, int k, long epoch) {
    this.grid = grid;
    this.k = k;
    present = holdback.noise(Holdback.Stream.COVERAGE_PRESENT, HoldbackSpec.STILL, epoch);
    missing = holdback.noise(Holdback.Stream.COVERAGE_MISSING, HoldbackSpec.STILL, epoch);
    HoldbackSpec ofLevel = HoldbackSpec.STILL.scaled(Math.sqrt(grid.topLevel()));
    inner = holdback.noise(Holdback.Stream.COVERAGE_INNER, ofLevel, epoch);
  }

  public int k() {
    return k;
  }

  double sd() {
    return present.spec().sd();
  }

  /** Of the numbers of a region within a tile. */
  double innerSd() {
    return inner.spec().sd();
  }

  /** A sum of noisy numbers, or 0 if a single one as small would not be shown. */
  int orBlank(double phones) {
    return phones < k + Math.round(present.spec().mean()) ? 0 : (int) Math.round(phones);
  }

  /** The counted phones of a district, as storage may see them. */
  int shownPresent(int district, double phones) {
    return shown(phones, present, grid.globalDistrict(district), DISTRICT);
  }

  int shownMissing(int district, double phones) {
    return shown(phones, missing, grid.globalDistrict(district), DISTRICT);
  }

  /** The missing phones that have no position. */
  int shownNowhere(double phones) {
    return shown(phones, missing, NO_TILE, DISTRICT);
  }

  /** A patch's phones, counted or missing. */
  int shownPatch(int patch, double phones) {
    return shown(phones, present, key(patch), kind(patch));
  }

  int shownTile(int tile, double phones) {
    return shownPatch(Grid.tilePatch(tile), phones);
  }

  /** A patch's counted phones, to decide by. It may be negative. */
  double counted(int patch, double phones) {
    return noisy(
        phones, present, key(patch), kind(patch) == TILE ? COUNTED_IN_TILE : COUNTED_IN_QUARTER);
  }

  /** A patch's missing phones, to decide by. */
  double missingOfPatch(int patch, double phones) {
    return noisy(phones, missing, key(patch), kind(patch));
  }

  /** The phones of a district that are in no listed patch, to decide by. */
  double phonesOfRest(int district, double phones) {
    return noisy(phones, present, grid.globalDistrict(district), REST);
  }

  double missingOfRest(int district, double phones) {
    return noisy(phones, missing, grid.globalDistrict(district), REST);
  }

  /** The phones, counted or missing, of a region within a tile. */
  int shownRegion(long region, double phones) {
    return shown(phones, inner, grid.globalTile(grid.tile(region)), 2 * node(region));
  }

  /** Its missing phones, to decide by. */
  double missingOfRegion(long region, double phones) {
    return noisy(phones, inner, grid.globalTile(grid.tile(region)), 2 * node(region) + 1);
  }

  private int node(long region) {
    return (int) (region % grid.regionsPerTile());
  }

  private long key(int patch) {
    return grid.globalTile(Grid.tileOfPatch(patch));
  }

  private static int kind(int patch) {
    return patch == Grid.tilePatch(Grid.tileOfPatch(patch)) ? TILE : QUARTER;
  }

  /** The count less its holdback, with the holdback's mean put back; 0 if that is under k. */
  private int shown(double phones, SmoothNoise noise, long key, int part) {
    if (phones < k) {
      return 0;
    }
    int released = (int) Math.ceil(phones) - noise.draw(key, part);
    return released < k ? 0 : released + (int) Math.round(noise.spec().mean());
  }

  private static double noisy(double phones, SmoothNoise noise, long key, int part) {
    return Math.ceil(phones) - noise.draw(key, part) + noise.spec().mean();
  }
}
