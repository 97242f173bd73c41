package throng.checker.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Completeness;
import throng.model.Completeness.Doubt;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.model.Grid;

/** An area's {@code complete} and {@code coverage} in one epoch since version 5, tile by tile. */
final class PatchScan {
  private static final double MOST_MISSING = 0.02;
  private static final double MOST_DOUBTED = 0.01;
  private static final double MOST_LAPSED = 0.04;
  private static final double MOST_IF_SHORT = 0.9999;
  private static final double MOST_DOUBT = 0.025;

  /** Shares of tiles that add up to a whole patch may be short of it by rounding. */
  private static final double ALL = 1 - 1e-9;

  /** Three deviations of the default holdback. */
  private static final double NOISE = 45;

  private final Completeness stored;
  private final Grid grid;
  private final double holdback;
  private final Rest whole;
  private final Map<Integer, Rest> districts = new HashMap<>();
  private final Map<Integer, Rest> squares = new HashMap<>();
  private final Map<Integer, Rest> tiles = new HashMap<>();
  private final List<Rest> rests = new ArrayList<>();

  /** An area's share of missing phones, and its {@link ScanCoverage#doubt}. */
  private record Loss(double share, boolean mayBeTooHigh, double doubt) {}

  /** A patch less its listed children. */
  private static final class Rest {
    final Patch patch;
    final @Nullable Rest parent;
    int children;
    double present;
    double missing;
    double lapsed;
    double ground;
    double groundInArea;
    boolean met;

    Rest(Patch patch, @Nullable Rest parent) {
      this.patch = patch;
      this.parent = parent;
      present = patch.present();
      missing = patch.missing();
      lapsed = patch.lapsed();
    }

    double phones() {
      return present + missing;
    }

    double loss() {
      return missing / phones();
    }

    double share() {
      return groundInArea / ground;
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
    holdback = frame.rules().holdback();
    whole = new Rest(stored.whole(), null);
    stored.districts().forEach(patch -> list(patch, districts, whole));
    stored.squares().forEach(each -> list(each, squares, districts.get(grid.district(each.id()))));
    stored.tiles().forEach(patch -> list(patch, tiles, squares.get(square(patch.id()))));
    // Most epochs list nothing, and an hour of them is scanned for each cell of a density.
    for (int tile = 0; !rests.isEmpty() && tile < grid.tiles(); tile++) {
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
    parent.lapsed = Math.max(0, parent.lapsed - patch.lapsed());
    parent.children++;
    Rest rest = new Rest(patch, parent);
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
    boolean asWhole = holdsServiceArea || rests.isEmpty();
    List<Rest> met =
        Stream.concat(Stream.of(whole), rests.stream())
            .filter(rest -> asWhole || rest.met)
            .toList();
    State worst = met.stream().map(rest -> rest.patch.state()).reduce(State.COMPLETE, State::worse);
    if (worst == State.UNLOCATED) {
      worst = holdsServiceArea ? State.SHORT : State.UNKNOWN;
    }
    List<Rest> peopled = rests.stream().filter(rest -> rest.met && rest.phones() > 0).toList();
    worst = worst.worse(ofDoubts(met, peopled, asWhole));
    double kept = (double) stored.admitted() * stored.reached() / Math.pow(Completeness.WHOLE, 2);
    double lapsed = asWhole ? whole.patch.lapsed() : inArea(rest -> rest.lapsed);
    double others = asWhole ? whole.patch.present() + whole.patch.missing() : inArea(Rest::phones);
    if (worst == State.UNKNOWN || lapsed > MOST_LAPSED * (lapsed + others)) {
      return new ScanCoverage(false, Double.NaN, 0);
    }
    Loss loss = asWhole ? new Loss(loss(whole.patch), false, 0) : shared(peopled, met);
    if (worst == State.SHORT || kept < 1 || loss.share > MOST_MISSING || loss.mayBeTooHigh) {
      return new ScanCoverage(false, Math.min(MOST_IF_SHORT, kept * (1 - loss.share)), loss.doubt);
    }
    if (worst == State.FALLEN) {
      return ScanCoverage.FALLEN;
    }
    return new ScanCoverage(worst == State.UNDECLARED ? null : true, 1, 0);
  }

  /** A doubt is about all its patch's ground, and counts in full in any area that meets that. */
  private State ofDoubts(List<Rest> met, List<Rest> peopled, boolean asWhole) {
    List<Doubt> doubts =
        met.stream()
            .flatMap(rest -> Stream.iterate(rest, Objects::nonNull, each -> each.parent))
            .distinct()
            .map(rest -> rest.patch.doubt())
            .toList();
    long doubted = doubts.stream().mapToLong(Doubt::phones).sum();
    double missing = asWhole ? whole.patch.missing() : mostMissing(peopled);
    double phones = missing + (asWhole ? whole.patch.present() : surelyPresent(peopled));
    return doubted > MOST_DOUBTED * phones || doubted + missing > MOST_MISSING * phones
        ? doubts.stream().map(Doubt::state).reduce(State.COMPLETE, State::worse)
        : State.COMPLETE;
  }

  /** An area takes its share of each patch's missing phones. */
  private Loss shared(List<Rest> peopled, List<Rest> met) {
    double loss = loss(peopled, met);
    return new Loss(loss, stored.bounded() && mayBeTooHigh(peopled), doubt(peopled, loss));
  }

  private boolean mayBeTooHigh(List<Rest> peopled) {
    double missing = mostMissing(peopled);
    return missing > MOST_MISSING * (missing + surelyPresent(peopled));
  }

  /** The missing phones of an uneven patch that it cuts may all be inside it, and no others. */
  private double mostMissing(List<Rest> peopled) {
    return sum(peopled, rest -> rest.share() >= ALL || isUneven(rest) ? rest.missing : 0);
  }

  private static double surelyPresent(List<Rest> peopled) {
    return sum(peopled, rest -> rest.share() >= ALL ? rest.present : 0);
  }

  private boolean isUneven(Rest rest) {
    return rest.patch.spread() > 0 || rest.loss() > Math.max(MOST_MISSING, noise(rest));
  }

  private double inArea(ToDoubleFunction<Rest> phones) {
    return sum(rests, rest -> rest.met ? rest.share() * phones.applyAsDouble(rest) : 0);
  }

  private static double loss(Patch patch) {
    return (double) patch.missing() / Math.max(1, patch.present() + patch.missing());
  }

  private static double loss(List<Rest> peopled, List<Rest> met) {
    if (peopled.isEmpty()) {
      return met.stream()
          .filter(rest -> rest.patch.state() == State.SHORT)
          .mapToDouble(rest -> loss(rest.patch))
          .max()
          .orElse(0);
    }
    return sum(peopled, rest -> rest.share() * rest.missing)
        / sum(peopled, rest -> rest.share() * rest.phones());
  }

  private double doubt(List<Rest> peopled, double loss) {
    double low = peopled.stream().mapToDouble(rest -> rest.loss() + noise(rest)).min().orElse(0);
    double high = peopled.stream().mapToDouble(rest -> rest.loss() - noise(rest)).max().orElse(0);
    double variance = 0;
    for (Rest rest : peopled) {
      double mixed = Math.max(0, rest.loss() - low) * Math.max(0, high - rest.loss());
      double within = Math.pow(rest.patch.spread() / 100.0, 2);
      variance +=
          Math.pow(rest.phones(), 2)
              * rest.share()
              * (1 - rest.share())
              * (low >= high ? within : Math.pow(rest.loss() - loss, 2) + Math.max(mixed, within));
    }
    double phones = sum(peopled, rest -> rest.share() * rest.phones());
    return Math.sqrt(variance) / MOST_DOUBT / Math.max(ScanCoverage.FEWEST_PHONES, phones);
  }

  private double noise(Rest rest) {
    return NOISE * holdback * Math.sqrt(2 + 2 * rest.children) / rest.phones();
  }

  private static double sum(List<Rest> rests, ToDoubleFunction<Rest> term) {
    return rests.stream().mapToDouble(term).sum();
  }
}
