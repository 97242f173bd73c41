package throng.index.forecast;

import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;

/** Where one partition's objects had people on foot, by squares of four cells a side. */
public final class Walkers {
  /** That of the largest regions in which walkers keep a vector. */
  private static final int LEVEL = 2;

  /** In metres a second. */
  private static final double FASTEST = 2.5;

  /** Walkers come and go anywhere, by up to this share of them and so many more. */
  private static final double USUAL_SHARE = 1;

  static final double FEW = 60;

  /** Each object of walkers stands for more, who are held back or passed up. */
  private record Square(double walking, double heldBack) {}

  /** Only those in which somebody walked, by region. */
  private final SortedMap<Long, Square> squares = new TreeMap<>();

  private final Long2DoubleOpenHashMap people = new Long2DoubleOpenHashMap();

  /** The epoch's time, in slots. */
  private final double slots;

  /** Takes the share of phones that were not shed. */
  public Walkers(ReferenceFrame frame, Block block, double admitted) {
    slots = (double) block.epoch() / frame.epochs().perSlot();
    CloakedObjects objects = block.objects();
    Grid grid = frame.grid();
    int level = Math.min(LEVEL, grid.topLevel());
    Motions motions = frame.motions();
    Map<Long, IntSummaryStatistics> walking = new HashMap<>();
    double heldBack = HoldbackSpec.MOVING.scaled(frame.rules().holdback()).mean() + frame.k() / 2.0;
    for (int i = 0; i < objects.size(); i++) {
      long region = objects.region(i);
      while (grid.level(region) < level) {
        region = grid.parent(region);
      }
      if (grid.level(region) == level) {
        int motion = objects.motion(i);
        people.addTo(region, objects.weight(i) / admitted);
        if (motion != Motions.STILL
            && StrictMath.hypot(motions.east(motion), motions.north(motion)) < FASTEST) {
          walking
              .computeIfAbsent(region, none -> new IntSummaryStatistics())
              .accept(objects.weight(i));
        }
      }
    }
    walking.forEach(
        (region, weights) ->
            squares.put(
                region,
                new Square(weights.getSum() / admitted, weights.getCount() * heldBack / admitted)));
  }

  /** The epoch that the newest is compared with, five to ten minutes before it. */
  public static long comparedWith(Epochs epochs, long newest) {
    return (epochs.slot(newest) - 1) * epochs.perSlot();
  }

  /**
   * The epoch that a crowd's present pace is measured from, one to two minutes before the newest.
   */
  public static long pacedFrom(Epochs epochs, long newest) {
    long minute = Math.max(1, epochs.perSlot() / 5);
    return (Math.floorDiv(newest, minute) - 1) * minute;
  }

  /**
   * The squares where many more are on foot than before, or whose crowd goes on walking away.
   *
   * @param earlier those of {@link #comparedWith}, on the same grid
   * @param lately those of {@link #pacedFrom}, or {@code earlier} again if they are not known
   */
  public List<LeavingCrowds.Crowd> since(Walkers earlier, Walkers lately) {
    List<LeavingCrowds.Crowd> crowds = new ArrayList<>();
    squares.forEach(
        (region, square) -> {
          double before = earlier.walking(region);
          double more = square.walking - before;
          boolean setOut = more > USUAL_SHARE * before + FEW;
          double inAll = people.get(region.longValue());
          double grown = inAll - earlier.people.get(region.longValue());
          // New walkers show that a fall has just begun. Any other must have lasted throughout.
          double pace =
              setOut
                  ? Math.min(pace(region, lately), pace(region, earlier))
                  : Math.max(pace(region, lately), lately.pace(region, earlier));
          double trend = grown < 0 && square.walking > FEW ? Math.min(0, pace) : 0;
          if (setOut || trend < -FEW) {
            crowds.add(
                new LeavingCrowds.InSquare(
                    region, setOut ? more + square.heldBack : 0, inAll, grown, trend));
          }
        });
    return crowds;
  }

  /**
   * The change in five minutes of a square's people who are not on foot. They get up minutes before
   * they are out of the square, so this shows the pace long before its count does.
   */
  private double pace(long region, Walkers before) {
    double change =
        people.get(region) - walking(region) - (before.people.get(region) - before.walking(region));
    return slots > before.slots ? change / (slots - before.slots) : 0;
  }

  private double walking(long region) {
    Square square = squares.get(region);
    return square == null ? 0 : square.walking;
  }
}
