package throng.checker.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Grid;

/** An area's {@code complete} and {@code coverage} in one epoch of version 5, tile by tile. */
final class PatchScan {
  private static final double MOST_MISSING = 0.02;
  private static final double MOST_IF_SHORT = 0.9999;

  private final Completeness stored;
  private final Grid grid;
  private final Rest whole;
  private final Map<Integer, Rest> districts = new HashMap<>();
  private final Map<Integer, Rest> squares = new HashMap<>();
  private final Map<Integer, Rest> tiles = new HashMap<>();
  private final List<Rest> rests = new ArrayList<>();

  /** A patch less its listed children. */
  private static final class Rest {
    final State state;
    double present;
    double missing;
    double ground;
    double groundInArea;
    boolean met;

    Rest(Patch patch) {
      state = patch.state();
      present = patch.present();
      missing = patch.missing();
    }

    double share() {
      return ground == 0 ? 0 : groundInArea / ground;
    }
  }

  /**
   * Sorts the ground into the epoch's patches.
   *
   * @param shares the area's share of each tile that it overlaps
   */
  PatchScan(Completeness stored, Frame frame, Map<Integer, Double> shares) {
    this.stored = stored;
    grid = frame.grid();
    whole = new Rest(stored.whole());
    stored.districts().forEach(patch -> list(patch, districts, whole));
    stored.squares().forEach(each -> list(each, squares, districts.get(grid.district(each.id()))));
    stored.tiles().forEach(patch -> list(patch, tiles, squares.get(square(patch.id()))));
    for (int tile = 0; tile < grid.tiles(); tile++) {
      Rest rest = restOf(tile);
      double ground = frame.tiles().get(tile).getArea();
      rest.ground += ground;
      rest.groundInArea += ground * shares.getOrDefault(tile, 0.0);
      rest.met |= shares.containsKey(tile);
    }
  }

  private void list(Patch patch, Map<Integer, Rest> level, @Nullable Rest parent) {
    if (parent == null) {
      throw new IllegalArgumentException(patch + " is listed without its parent");
    }
    parent.present = Math.max(0, parent.present - patch.present());
    parent.missing = Math.max(0, parent.missing - patch.missing());
    Rest rest = new Rest(patch);
    level.put(patch.id(), rest);
    rests.add(rest);
  }

  private int square(int tile) {
    return Grid.tileOfPatch(grid.quarterPatch(tile));
  }

  private Rest restOf(int tile) {
    Rest district = districts.getOrDefault(grid.district(tile), whole);
    return tiles.getOrDefault(tile, squares.getOrDefault(square(tile), district));
  }

  ScanCoverage coverage(boolean holdsServiceArea) {
    State worst = whole.met || holdsServiceArea ? whole.state : State.COMPLETE;
    double present = 0;
    double missing = 0;
    for (Rest rest : rests) {
      if (rest.met || holdsServiceArea) {
        worst = worst.worse(rest.state);
        present += rest.share() * rest.present;
        missing += rest.share() * rest.missing;
      }
    }
    if (holdsServiceArea) {
      present = stored.whole().present();
      missing = stored.whole().missing();
    } else if (present + missing == 0) {
      present = whole.present;
      missing = whole.missing;
    }
    double loss = missing == 0 ? 0 : missing / (present + missing);
    double kept = (double) stored.admitted() * stored.reached() / Math.pow(Completeness.WHOLE, 2);
    if (worst == State.UNKNOWN) {
      return new ScanCoverage(false, Double.NaN, 0);
    }
    if (worst == State.SHORT || kept < 1 || loss > MOST_MISSING) {
      return new ScanCoverage(false, Math.min(MOST_IF_SHORT, kept * (1 - loss)), 0);
    }
    return new ScanCoverage(worst == State.UNDECLARED ? null : true, 1, 0);
  }
}
