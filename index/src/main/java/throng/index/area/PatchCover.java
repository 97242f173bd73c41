package throng.index.area;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Coverage;
import throng.model.Grid;

/**
 * An area's shares of the patches of {@link Completeness}, from which its coverage in any epoch
 * follows. A patch is measured when an epoch first lists its parent's children. Thread-safe.
 */
public final class PatchCover {
  /**
   * @param share 0 only if the area does not overlap it
   */
  private record Ground(int id, double size, double share, Supplier<List<Ground>> children) {}

  private final Grid grid;
  private final ToDoubleFunction<Box> shareOfBox;
  private final Ground serviceArea;

  /** Takes the part of any box that is in the area, which is over 0 if they overlap at all. */
  public PatchCover(Grid grid, ToDoubleFunction<Box> shareOfBox) {
    this(grid, grid.extent(), shareOfBox);
  }

  /** The same for an area that lies within a box, which spares measuring all other districts. */
  PatchCover(Grid grid, Box around, ToDoubleFunction<Box> shareOfBox) {
    this.grid = grid;
    this.shareOfBox = shareOfBox;
    serviceArea = ground(0, grid.extent(), () -> districts(around));
  }

  /** {@code holdback} is the epoch's setting. */
  public Coverage coverage(Completeness epoch, double holdback) {
    if (serviceArea.share == 1) {
      return epoch.overall();
    }
    if (epoch.listed() == 0) {
      return epoch.asWhole(epoch.whole().state());
    }
    LossSum sum = new LossSum(holdback);
    add(
        serviceArea,
        epoch.whole(),
        List.of(epoch.districts(), epoch.squares(), epoch.tiles()),
        sum);
    Coverage coverage = epoch.of(sum.worst(epoch.bounded()), sum.loss());
    return coverage.isIncomplete() && sum.isInDoubt() ? Coverage.incomplete(Double.NaN) : coverage;
  }

  /** Adds a listed patch that the area overlaps, given the lists of the levels under it. */
  private void add(Ground ground, Patch patch, List<List<Patch>> under, LossSum sum) {
    sum.add(patch.doubt());
    if (under.isEmpty()) {
      sum.add(patch, ground.share, 1);
      return;
    }
    long present = patch.present();
    long missing = patch.missing();
    long lapsed = patch.lapsed();
    double restSize = 0;
    double restInside = 0;
    int listed = 0;
    List<Patch> level = under.get(0);
    int next = 0;
    for (Ground child : ground.children.get()) {
      next = Completeness.ceiling(level, child.id, next);
      if (next == level.size() || level.get(next).id() != child.id) {
        restSize += child.size;
        restInside += child.size * child.share;
        continue;
      }
      Patch own = level.get(next++);
      listed++;
      present -= own.present();
      missing -= own.missing();
      lapsed -= own.lapsed();
      if (child.share > 0) {
        add(child, own, under.subList(1, under.size()), sum);
      }
    }
    if (restInside == 0) {
      return;
    }
    sum.addWithoutPhones(patch.state(), patch.loss());
    // What the service area has beyond its districts is mostly phones with no position.
    if (!ground.equals(serviceArea)) {
      Patch rest =
          new Patch(
              patch.id(),
              Math.max(0, present),
              Math.max(0, missing),
              Math.max(0, lapsed),
              0,
              patch.state());
      sum.add(rest, restInside / restSize, 1 + listed);
    }
  }

  /** Only those that the area overlaps, since a country has thousands, and its rest is not used. */
  private List<Ground> districts(Box around) {
    return grid.districtsAround(around)
        .mapToObj(id -> ground(id, grid.districtBox(id), () -> squares(id)))
        .filter(district -> district.share > 0)
        .toList();
  }

  private List<Ground> squares(int district) {
    return tilesIn(grid.districtBox(district))
        .filter(tile -> Grid.tileOfPatch(grid.quarterPatch(tile)) == tile)
        .mapToObj(this::square)
        .toList();
  }

  private Ground square(int firstTile) {
    Box box = grid.patchBox(grid.quarterPatch(firstTile));
    return ground(
        firstTile,
        box,
        () -> tilesIn(box).mapToObj(id -> ground(id, grid.servedTileBox(id), List::of)).toList());
  }

  private IntStream tilesIn(Box box) {
    return IntStream.rangeClosed(grid.tileRowAt(box.south()), grid.tileRowAt(box.north() - 1))
        .flatMap(
            row ->
                IntStream.rangeClosed(
                    grid.tileInRow(row, box.west()), grid.tileInRow(row, box.east() - 1)));
  }

  private Ground ground(int id, Box box, Supplier<List<Ground>> children) {
    double size = (double) (box.east() - box.west()) * (box.north() - box.south());
    double share = box.isEmpty() ? 0 : shareOfBox.applyAsDouble(box);
    return new Ground(id, size, share, Suppliers.memoize(children::get));
  }
}
