package throng.proxy.sources;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.wire.TileCounts;

/**
 * The fixed tree of patches that {@link throng.model.Completeness} is stated on. They are numbered
 * from the whole down, by level and id, so no order of them depends on where any phone is. It is
 * for one thread.
 */
public final class Patches {
  static final PatchId WHOLE = new PatchId(PatchLevel.WHOLE, 0, null, 0);

  private static final double DEVIATIONS = 3;

  /** Most of a large map is empty, so what is kept by a patch's number is kept in pages. */
  static final int PAGE = 256;

  private final Grid grid;
  private final SourceNoise noise;
  private final PatchId[][] pages;

  /** From the finest up. */
  public enum PatchLevel {
    TILE,
    SQUARE,
    DISTRICT,
    WHOLE
  }

  /** A patch. A square goes by its south-west tile. */
  static final class PatchId {
    final int index;
    private final PatchLevel level;
    private final int id;
    private final @Nullable PatchId parent;

    private PatchId(PatchLevel level, int id, @Nullable PatchId parent, int index) {
      this.level = level;
      this.id = id;
      this.parent = parent;
      this.index = index;
    }

    PatchLevel level() {
      return level;
    }

    int id() {
      return id;
    }

    /** That of the whole is itself. */
    PatchId parent() {
      return parent == null ? this : parent;
    }

    /** It, and then each that holds it. */
    Stream<PatchId> andAbove() {
      return Stream.iterate(this, Objects::nonNull, each -> each.parent);
    }

    /** Whether it lies in one of some others. */
    boolean within(Set<PatchId> others) {
      return others.contains(this) || (parent != null && parent.within(others));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof PatchId patch && index == patch.index;
    }

    @Override
    public int hashCode() {
      return index;
    }
  }

  public Patches(Grid grid, SourceNoise noise) {
    this.grid = grid;
    this.noise = noise;
    pages = new PatchId[pages()][];
  }

  Grid grid() {
    return grid;
  }

  SourceNoise noise() {
    return noise;
  }

  /** How many pages their numbers fill. */
  int pages() {
    return end(PatchLevel.TILE) / PAGE + 1;
  }

  /** The number of a level's patch with id 0. */
  int first(PatchLevel level) {
    return switch (level) {
      case WHOLE -> 0;
      case DISTRICT -> 1;
      case SQUARE -> 1 + grid.districts();
      case TILE -> 1 + grid.districts() + grid.tiles();
    };
  }

  /** The first number after a level's. */
  int end(PatchLevel level) {
    return switch (level) {
      case WHOLE -> 1;
      case DISTRICT -> first(PatchLevel.SQUARE);
      case SQUARE, TILE -> first(level) + grid.tiles();
    };
  }

  /** One that has been asked for. */
  PatchId at(int index) {
    return index == WHOLE.index ? WHOLE : pages[index / PAGE][index % PAGE];
  }

  /** Phones that are in no tile are only in the whole. */
  PatchId tile(int tile) {
    return tile == TileCounts.NO_TILE ? WHOLE : patch(PatchLevel.TILE, tile);
  }

  PatchId patch(PatchLevel level, int id) {
    if (level == PatchLevel.WHOLE) {
      return WHOLE;
    }
    int index = first(level) + id;
    if (pages[index / PAGE] == null) {
      pages[index / PAGE] = new PatchId[PAGE];
    }
    PatchId[] page = pages[index / PAGE];
    if (page[index % PAGE] == null) {
      page[index % PAGE] = new PatchId(level, id, parent(level, id), index);
    }
    return page[index % PAGE];
  }

  private PatchId parent(PatchLevel level, int id) {
    return switch (level) {
      case TILE -> patch(PatchLevel.SQUARE, Grid.tileOfPatch(grid.quarterPatch(id)));
      case SQUARE -> patch(PatchLevel.DISTRICT, grid.district(id));
      case DISTRICT, WHOLE -> WHOLE;
    };
  }

  /** All that it has, whether they have phones or not. */
  List<PatchId> children(PatchId key) {
    return switch (key.level) {
      case WHOLE ->
          IntStream.range(0, grid.districts())
              .mapToObj(id -> patch(PatchLevel.DISTRICT, id))
              .toList();
      case DISTRICT -> tilesIn(box(key)).map(PatchId::parent).distinct().toList();
      case SQUARE -> tilesIn(box(key)).toList();
      case TILE -> List.of();
    };
  }

  private Stream<PatchId> tilesIn(Box box) {
    return IntStream.rangeClosed(grid.tileRowAt(box.south()), grid.tileRowAt(box.north() - 1))
        .flatMap(
            row ->
                IntStream.rangeClosed(
                    grid.tileInRow(row, box.west()), grid.tileInRow(row, box.east() - 1)))
        .mapToObj(this::tile);
  }

  Box box(PatchId key) {
    return switch (key.level) {
      case TILE -> grid.servedTileBox(key.id);
      case SQUARE -> grid.patchBox(grid.quarterPatch(key.id));
      case DISTRICT -> grid.districtBox(key.id);
      case WHOLE -> grid.extent();
    };
  }

  /** Names a patch in any service area. */
  long ground(PatchId key) {
    return switch (key.level) {
      case TILE, SQUARE -> grid.globalTile(key.id);
      case DISTRICT -> grid.globalDistrict(key.id);
      case WHOLE -> 0;
    };
  }

  PatchSums empty() {
    return new PatchSums(this);
  }

  /**
   * The ground that some held-back phones are on: each tile that shows, and each larger patch that
   * has more of them than its smaller ones account for.
   */
  Set<PatchId> footprint(PatchSums shown) {
    return footprint(shown, 0);
  }

  /** The same, where each smaller patch may have been spared so many more than its share. */
  Set<PatchId> footprint(PatchSums shown, double spared) {
    Set<PatchId> found = new HashSet<>();
    // The phones that it has within each patch, as a sum of so many noisy counts.
    PatchSums phones = empty();
    PatchSums terms = empty();
    shown.forEachUpwards(
        (key, own) -> {
          double rest = own - phones.of(key) - spared * terms.of(key);
          boolean covers = key.level == PatchLevel.TILE || beyondNoise(rest, terms.of(key));
          if (covers) {
            found.add(key);
          }
          phones.addTo(key.parent(), covers ? own : phones.of(key));
          terms.addTo(key.parent(), covers ? 1 : terms.of(key));
        });
    return found;
  }

  /** Whether a count less so many others stands for phones. */
  boolean beyondNoise(double difference, double others) {
    return difference > noise.floor()
        && difference > DEVIATIONS * noise.patchSd() * Math.sqrt(1 + others);
  }
}
