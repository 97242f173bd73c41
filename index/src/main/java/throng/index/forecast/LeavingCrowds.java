package throng.index.forecast;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import throng.index.counts.Approximation;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;

/**
 * The crowds in and around an area that have just begun to walk. Their vectors say little of where
 * they will go: most have yet to get up, and the others follow the streets. So the range holds that
 * those inside leave, and that those within a walk all come.
 */
public final class LeavingCrowds {
  public static final LeavingCrowds NONE = new LeavingCrowds(List.of());

  /** At 1.4 m/s. */
  private static final double METRES_A_SLOT = 1.4 * Epochs.SLOT_MILLIS / 1000;

  /** A crowd that has walked for a quarter of an hour has scattered. */
  private static final double FURTHEST_METRES = Vectors.FAR * METRES_A_SLOT;

  /** For each who is seen to set out, so many more may within that time. */
  private static final double FOLLOWERS = 9;

  /**
   * A square in which many have set out on foot.
   *
   * @param people all who are in it
   * @param grown by how many those have risen meanwhile
   */
  public record Crowd(long region, double setOut, double people, double grown) {}

  /** Some squares' people, and their change in five minutes. */
  record Draining(double people, double trend) {}

  /** One of them, by the share of its square that is in the area, and how far away it is. */
  private record Near(Crowd crowd, double inside, double metres) {}

  private final List<Near> near;

  private LeavingCrowds(List<Near> near) {
    this.near = near;
  }

  /** Those of some crowds that are within a walk of an area. */
  public static LeavingCrowds around(Grid grid, Shape area, List<Crowd> crowds) {
    Rectangle around = area.envelope();
    List<Near> near = new ArrayList<>();
    for (Crowd crowd : crowds) {
      Box box = grid.servedBox(crowd.region);
      int tile = grid.tile(crowd.region);
      double east = Doubles.max(0, box.west() - around.east(), around.west() - box.east());
      double north = Doubles.max(0, box.south() - around.north(), around.south() - box.north());
      east /= grid.unitsPerMetreEast(tile);
      north /= grid.unitsPerMetreNorth(tile);
      double metres = Math.sqrt(east * east + north * north);
      if (metres < FURTHEST_METRES) {
        near.add(new Near(crowd, (double) Share.count(area.share(box)) / Share.WHOLE, metres));
      }
    }
    return new LeavingCrowds(near);
  }

  /** The ground on which a crowd can be within a walk of a rectangle, and a little more. */
  public static Rectangle ground(Grid grid, Rectangle around) {
    int tile = grid.nearestTile(around.west(), around.south());
    double east = 2 * FURTHEST_METRES * grid.unitsPerMetreEast(tile);
    double north = 2 * FURTHEST_METRES * grid.unitsPerMetreNorth(tile);
    return new Rectangle(
        Math.max(0, around.west() - east),
        Math.max(0, around.south() - north),
        Math.min(grid.extent().east(), around.east() + east),
        Math.min(grid.extent().north(), around.north() + north));
  }

  /** Whether their squares hold over a quarter of the area's people. */
  boolean areMuchOf(Vectors area) {
    double inside = near.stream().mapToDouble(each -> each.inside * each.crowd.people).sum();
    return area.ofAll(inside) > area.now() / 4;
  }

  /**
   * Whether people who sat beside the area have got up. Where walkers come to stay, as before a
   * match, the squares gain people, and not just walkers.
   */
  boolean arePassing() {
    return near.stream().anyMatch(each -> each.metres < METRES_A_SLOT / 2)
        && near.stream().mapToDouble(each -> each.crowd.setOut / 4 - each.crowd.grown).sum()
            > Walkers.FEW;
  }

  /** All the people of its squares that have lost some, if those are much of an area. */
  Draining drainingFrom(Vectors area) {
    double people = 0;
    double change = 0;
    for (Near each : areMuchOf(area) ? near : List.<Near>of()) {
      if (each.inside > 0 && each.crowd.grown < 0) {
        people += each.crowd.people;
        change += each.crowd.grown;
      }
    }
    long since = area.newest() - Walkers.comparedWith(area.epochs(), area.newest());
    return new Draining(people, change * area.epochs().perSlot() / since);
  }

  /** Widens a forecast of so many slots ahead. */
  Approximation widen(Approximation expected, Vectors vectors, double slots) {
    double inside = 0;
    double arrived = 0;
    double beside = 0;
    for (Near each : near) {
      double followers = FOLLOWERS * Math.min(1, slots / Vectors.FAR);
      double moving = Math.min(each.crowd.people, each.crowd.setOut * (1 + followers));
      inside += each.inside * moving;
      beside += each.metres < METRES_A_SLOT / 2 ? moving : 0;
      // It takes a slot to pass from the first of them to the last.
      arrived += moving * Doubles.constrainToRange(slots - each.metres / METRES_A_SLOT, 0, 1);
    }
    double gone = Math.min(vectors.now(), vectors.ofAll(inside) * Math.min(1, slots));
    // A few who stand beside a far larger crowd may all be a part of it.
    if (3 * vectors.now() < beside) {
      gone = Math.max(gone, vectors.now() * Math.min(1, slots / Vectors.FAR));
    }
    // An area that holds a third of them is where they come from.
    double come = arrived - (areMuchOf(vectors) ? 3 * vectors.now() : gone);
    return Approximation.between(
        gone > 0 ? Math.min(expected.low(), vectors.now() - gone) : expected.low(),
        expected.value(),
        come > 0 ? Math.max(expected.high(), vectors.now() + come) : expected.high());
  }
}
