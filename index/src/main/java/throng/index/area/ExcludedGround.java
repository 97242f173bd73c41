package throng.index.area;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.index.geometry.Rectangle;
import throng.model.Box;
import throng.model.Exclusion;
import throng.model.Grid;

/** A catalog's exclusions on one grid, through time. Threads may share it. */
public final class ExcludedGround {
  private static final int MAX_CACHED = 16;

  private final List<Widened> all;
  private final NavigableSet<Long> changes;

  /** By the slot of the change that they follow. */
  private final LoadingCache<Long, ExcludedCells> cells;

  /** An exclusion's regions, and the box around them on the grid. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Widened(Exclusion exclusion, long[] regions, Envelope around) {
    static Widened of(Grid grid, Exclusion exclusion) {
      long[] regions = ExcludedCells.regionsOf(grid, shapeOf(exclusion));
      Envelope around = new Envelope();
      for (long region : regions) {
        Box box = grid.servedBox(region);
        around.expandToInclude(new Envelope(box.west(), box.east(), box.south(), box.north()));
      }
      return new Widened(exclusion, regions, around);
    }
  }

  public ExcludedGround(Grid grid, List<Exclusion> exclusions) {
    List<Widened> widened = exclusions.stream().map(each -> Widened.of(grid, each)).toList();
    all = widened;
    changes = changesOf(widened.stream());
    cells =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED)
            .build(
                CacheLoader.from(
                    slot ->
                        new ExcludedCells(
                            grid,
                            widened.stream()
                                .filter(each -> each.exclusion.holdsIn(slot))
                                .flatMapToLong(each -> Arrays.stream(each.regions)))));
  }

  /** In degrees. Throws an {@link IllegalArgumentException} if it is not well-known text. */
  public static Geometry shapeOf(Exclusion exclusion) {
    try {
      return new WKTReader().read(exclusion.shape());
    } catch (ParseException e) {
      throw new IllegalArgumentException('"' + exclusion.name() + "\" is not well-known text", e);
    }
  }

  public ExcludedCells in(long slot) {
    return cells.getUnchecked(Objects.requireNonNullElse(changes.floor(slot), Long.MIN_VALUE));
  }

  /** The slots in which ground that meets a rectangle begins or ceases to be excluded. */
  public NavigableSet<Long> changesIn(Rectangle rectangle) {
    Envelope envelope = rectangle.toEnvelope();
    return changesOf(all.stream().filter(each -> each.around.intersects(envelope)));
  }

  private static NavigableSet<Long> changesOf(Stream<Widened> some) {
    return some.flatMap(each -> Stream.of(each.exclusion.fromSlot(), each.exclusion.untilSlot()))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
