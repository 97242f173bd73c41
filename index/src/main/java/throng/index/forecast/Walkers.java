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

  /** Takes the share of phones that were not shed. */
  public Walkers(ReferenceFrame frame, CloakedObjects objects, double admitted) {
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

  /** The squares where many more are on foot than in an earlier epoch on the same grid. */
  public List<LeavingCrowds.Crowd> since(Walkers earlier) {
    List<LeavingCrowds.Crowd> crowds = new ArrayList<>();
    squares.forEach(
        (region, square) -> {
          double before = earlier.squares.getOrDefault(region, new Square(0, 0)).walking;
          double more = square.walking - before;
          double chance = USUAL_SHARE * before + FEW;
          if (more > chance) {
            double inAll = people.get(region.longValue());
            crowds.add(
                new LeavingCrowds.Crowd(
                    region,
                    more + square.heldBack,
                    inAll,
                    inAll - earlier.people.get(region.longValue())));
          }
        });
    return crowds;
  }
}
