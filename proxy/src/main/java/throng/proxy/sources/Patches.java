package throng.proxy.sources;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/**
 * The fixed tree of patches that {@link throng.model.Completeness} is stated on, as far as one
 * epoch uses it. Each patch is numbered when it is first asked for, after its parent, so that
 * {@link PatchSums} are arrays however large the map is. It is for one thread.
 */
public final class Patches {
  static final PatchId WHOLE = new PatchId(PatchLevel.WHOLE, 0, null, 0);

  private static final double DEVIATIONS = 3;
  private static final int PAGE = 1024;

  private final Grid grid;
  private final SourceNoise noise;
  private final List<PatchId> all = new ArrayList<>(List.of(WHOLE));

  /** By level, and by id in pages. Tiles come in order, so a hash would only scatter them. */
  private final PatchId[][][] pages;

  /** The indexes of each level's. */
  private final Map<PatchLevel, BitSet> byLevel = new EnumMap<>(PatchLevel.class);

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
    pages = new PatchId[PatchLevel.values().length][grid.tiles() / PAGE + 1][];
    Stream.of(PatchLevel.values()).forEach(level -> byLevel.put(level, new BitSet()));
    indexes(PatchLevel.WHOLE).set(WHOLE.index);
  }

  Grid grid() {
    return grid;
  }

  SourceNoise noise() {
    return noise;
  }

  /** How many have been numbered. */
  int size() {
    return all.size();
  }

  BitSet indexes(PatchLevel level) {
    return Objects.requireNonNull(byLevel.get(level));
  }

  PatchId at(int index) {
    return all.get(index);
  }

  /** Phones that are in no tile are only in the whole. */
  PatchId tile(int tile) {
    return tile == TileCounts.NO_TILE ? WHOLE : patch(PatchLevel.TILE, tile);
  }

  @SuppressWarnings("EnumOrdinal") // It is only an index.
  PatchId patch(PatchLevel level, int id) {
    if (level == PatchLevel.WHOLE) {
      return WHOLE;
    }
    PatchId[][] ofLevel = pages[level.ordinal()];
    if (ofLevel[id / PAGE] == null) {
      ofLevel[id / PAGE] = new PatchId[PAGE];
    }
    PatchId[] page = ofLevel[id / PAGE];
    if (page[id % PAGE] == null) {
      PatchId parent = parent(level, id);
      page[id % PAGE] = new PatchId(level, id, parent, all.size());
      indexes(level).set(all.size());
      all.add(page[id % PAGE]);
    }
    return page[id % PAGE];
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

  /** Exact sums. A patch's includes its children's. */
  PatchSums sum(TileCounts counts) {
    PatchSums sums = empty();
    sums.add(counts);
    return sums;
  }

  /** Held back, each patch with a noise of its own. */
  Layer hold(Counted kind, int source, PatchSums exact) {
    return new Layer(this, kind, source, exact);
  }

  /** Gives each patch at least the phones of those of its children that have enough to show. */
  void raiseParents(PatchSums sums) {
    PatchSums least = empty();
    for (int at = size() - 1; at >= 0; at--) {
      PatchId key = at(at);
      if (least.has(key)) {
        sums.put(key, Math.max(sums.of(key), least.of(key)));
      }
      if (at > 0 && sums.of(key) >= noise.floor() / 2) {
        least.addTo(key.parent(), sums.of(key));
      }
    }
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
