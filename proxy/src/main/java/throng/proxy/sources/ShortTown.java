package throng.proxy.sources;

import java.util.Optional;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Grid;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/**
 * A patch that has had too few phones since a source's missing ones were given up. It goes by a
 * point in it, which outlasts a change of the service area. Its numbers are held back.
 *
 * @param source empty until one is known
 * @param least it is awaited until it has so many phones
 * @param lacking those that the tables knew it to lack; 0 if they could not tell
 * @param due it would have so many with those
 * @param kept it had so many without them
 * @param reachedMillis since then it has had the least; 0 if it has fewer
 */
public record ShortTown(
    String source,
    Kind kind,
    PatchLevel level,
    double longitude,
    double latitude,
    double least,
    double lacking,
    double due,
    double kept,
    long reachedMillis) {

  /** What is known of its phones. */
  public enum Kind {
    /** They may have switched off. It is {@code null}. */
    DOUBTED,
    /**
     * They are many and their run was killed, or it left next to nobody there. It is {@code false}.
     */
    LOST,
    /** They were there before an upgrade, and nobody knows who sent them. It is {@code null}. */
    INHERITED,
    /**
     * A replaced run's are running out, and it is not awaited yet. This only notes how many it
     * kept. From cluster version 8.
     */
    NOTED,
    /**
     * It lacks too small a share to be doubted itself. What it lacks of the least only adds to the
     * doubts beside it. From cluster version 8.
     */
    SLIGHT
  }

  /** Of a ledger that names no sources, and whose last epoch had so many phones. */
  static ShortTown everywhere(long phones) {
    double least = (1 - Completeness.MOST_MISSING) * (double) phones;
    return new ShortTown("", Kind.INHERITED, PatchLevel.WHOLE, 0, 0, least, 0, 0, 0, 0);
  }

  static ShortTown in(
      Grid grid,
      PatchLevel level,
      Box box,
      String source,
      Kind kind,
      double least,
      double lacking,
      double due,
      double kept) {
    double longitude = grid.longitude((box.west() + (double) box.east()) / 2);
    double latitude = grid.latitude((box.south() + (double) box.north()) / 2);
    return new ShortTown(source, kind, level, longitude, latitude, least, lacking, due, kept, 0);
  }

  /** Nothing if its ground is no longer served. */
  Optional<PatchId> patch(Patches patches) {
    Grid grid = patches.grid();
    if (level != PatchLevel.WHOLE && !grid.holds(units(longitude), units(latitude))) {
      return Optional.empty();
    }
    PatchId tile = patches.tile(grid.nearestTile(grid.x(longitude), grid.y(latitude)));
    return tile.andAbove().filter(each -> each.level() == level).findFirst();
  }

  ShortTown with(String source, long reachedMillis) {
    return new ShortTown(
        source, kind, level, longitude, latitude, least, lacking, due, kept, reachedMillis);
  }

  /** With no worse a kind than {@link Kind#DOUBTED}. */
  ShortTown asDoubted() {
    Kind next = kind == Kind.SLIGHT ? kind : Kind.DOUBTED;
    return new ShortTown(
        source, next, level, longitude, latitude, least, lacking, due, kept, reachedMillis);
  }

  /** Having lost more, so that it has only so many. */
  ShortTown keeping(double phones) {
    return new ShortTown(
        source, kind, level, longitude, latitude, least, lacking, due, Math.min(kept, phones), 0);
  }

  /** With the higher number of the two, and the longer wait. */
  ShortTown and(ShortTown other) {
    return least >= other.least ? keeping(least - (other.least - other.kept)) : other.and(this);
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }
}
