package throng.index.forecast;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
  public static final LeavingCrowds NONE = new LeavingCrowds(List.of(), List.of());

  /** At 1.4 m/s. */
  private static final double METRES_A_SLOT = 1.4 * Epochs.SLOT_MILLIS / 1000;

  /** A crowd that has walked for a quarter of an hour has scattered. */
  private static final double FURTHEST_METRES = Vectors.FAR * METRES_A_SLOT;

  /** For each who is seen to set out, so many more may within that time. */
  private static final double FOLLOWERS = 9;

  /** People who are leaving together. */
  public sealed interface Crowd {}

  /**
   * Those of a small named place.
   *
   * @param trend their change in five minutes at the present pace
   */
  public record InPlace(Shape outline, double people, double trend) implements Crowd {
    /** From the place's own counts. */
    public static InPlace of(Shape outline, Today today) {
      return new InPlace(outline, today.present().value(), today.trend());
    }
  }

  /**
   * A square in which many have set out on foot.
   *
   * @param setOut how many did so lately; 0 if they have long been doing so
   * @param people all who are in it
   * @param grown by how many those have risen meanwhile
   * @param trend their change in five minutes at the pace at which they get up, if they are
   *     leaving; otherwise 0
   */
  public record InSquare(long region, double setOut, double people, double grown, double trend)
      implements Crowd {}

  /** A crowd's people, and their change in five minutes. */
  record Draining(double people, double trend) {}

  /** One of them, by the share of its square that is in the area, and how far away it is. */
  private record Near(InSquare crowd, double inside, double metres) {}

  /** Those that have just set out. */
  private final List<Near> near;

  /** Those in the area that are leaving, whenever they began to. */
  private final List<Near> draining;

  /** The named places that are emptying, and cover over a quarter of the area. */
  private final List<Draining> places;

  private LeavingCrowds(List<Near> near, List<Draining> places) {
    this.places = places;
    this.near = near.stream().filter(each -> each.crowd.setOut > 0).toList();
    draining = near.stream().filter(each -> each.inside > 0 && each.crowd.trend < 0).toList();
  }

  /** Those of some crowds that are within a walk of an area. */
  public static LeavingCrowds around(Grid grid, Shape area, List<Crowd> crowds) {
    Rectangle around = area.envelope();
    List<Near> near = new ArrayList<>();
    for (InSquare crowd : Iterables.filter(crowds, InSquare.class)) {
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
    List<Draining> places = new ArrayList<>();
    for (InPlace place : Iterables.filter(crowds, InPlace.class)) {
      if (place.trend < 0 && place.outline.share(around.outerBox()) > Share.WHOLE / 4) {
        places.add(new Draining(place.people, place.trend));
      }
    }
    return new LeavingCrowds(near, places);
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
    return areMuchOf(near, area);
  }

  private static boolean areMuchOf(List<Near> some, Vectors area) {
    double inside = 0;
    for (Near each : some) {
      inside += each.inside * each.crowd.people;
    }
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

  /**
   * The larger crowd that an area's people are a part of, if it is leaving; the fastest of several.
   */
  Optional<Draining> drainingFrom(Vectors area) {
    double people = 0;
    double trend = 0;
    for (Near each : areMuchOf(draining, area) ? draining : List.<Near>of()) {
      people += each.crowd.people;
      trend += each.crowd.trend;
    }
    return Stream.concat(Stream.of(new Draining(people, trend)), places.stream())
        .filter(whole -> whole.people > area.now())
        .min(Comparator.comparingDouble(whole -> whole.trend / whole.people));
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
