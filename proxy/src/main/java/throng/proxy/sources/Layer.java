package throng.proxy.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.SourceNoise.Counted;

/**
 * Some phones by patch, as held back. All that it tells is a function of each patch's noisy count.
 * A draw is most of its cost, so each is made once.
 */
final class Layer {
  /** A patch's own count is not drawn if it would have less weight than this in a guess. */
  private static final double LEAST_TRUST = 0.01;

  private final Patches patches;
  private final Counted kind;
  private final int source;
  private final PatchSums exact;
  private final PatchSums drawn;
  private @Nullable PatchSums shown;

  /** Only {@link ExactSums} makes one. */
  Layer(Patches patches, Counted kind, int source, PatchSums exact) {
    this(patches, kind, source, exact, patches.empty());
  }

  private Layer(Patches patches, Counted kind, int source, PatchSums exact, PatchSums drawn) {
    this.patches = patches;
    this.kind = kind;
    this.source = source;
    this.exact = exact;
    this.drawn = drawn;
  }

  /** With so many more phones, and the same draws. */
  Layer plus(PatchSums more) {
    if (more.isEmpty()) {
      return this;
    }
    PatchSums both = exact.copy();
    more.forEach(both::addTo);
    return new Layer(patches, kind, source, both, drawn);
  }

  /** The patches whose counts reach the floor, whatever their parents' do. */
  List<PatchId> overFloor() {
    // Under k never do, so they need no draw.
    List<PatchId> some = exact.those(key -> patches.noise().mayShow(exact.of(key)));
    draw(some);
    some.removeIf(key -> noisy(key) < patches.noise().floor());
    return some;
  }

  /** The patches that have enough to show, if their parents have. */
  PatchSums shown() {
    if (shown == null) {
      PatchSums found = patches.empty();
      for (PatchId key : overFloor()) {
        if (key.equals(Patches.WHOLE) || found.has(key.parent())) {
          found.put(key, noisy(key));
        }
      }
      shown = found;
    }
    return shown;
  }

  /** Has the service area's count show though it is small, where it is known to stand for some. */
  void showWhole() {
    if (noisy(Patches.WHOLE) >= patches.noise().floor() / 2) {
      shown().put(Patches.WHOLE, noisy(Patches.WHOLE));
    }
  }

  /** Has a tile's count show though it is small, and gives it to each parent that did not show. */
  void show(List<PatchId> tiles) {
    PatchSums more = patches.empty();
    tiles.stream()
        .filter(key -> !shown().has(key))
        .forEach(key -> more.addUpwards(key, noisy(key)));
    more.forEach((key, phones) -> shown().put(key, Math.max(of(key), phones)));
  }

  double of(PatchId key) {
    return shown().of(key);
  }

  boolean isEmpty() {
    return shown().isEmpty();
  }

  /**
   * A patch's count, whether it shows or not. It may be negative. It has the same draw that kept
   * the patch from showing, so it is no second look.
   */
  double noisy(PatchId key) {
    if (!drawn.has(key)) {
      drawn.put(key, heldBack(patches.noise(), key));
    }
    return patches.noise().noisyIn(key.level(), exact.of(key), (int) drawn.of(key));
  }

  /** The same, or 0 if noise alone could make it. Phones are faint from half the floor. */
  double faint(PatchId key) {
    double phones = noisy(key);
    return phones >= patches.noise().faintFloor() ? phones : 0;
  }

  private double heldBack(SourceNoise noise, PatchId key) {
    return noise.heldBackIn(kind, source, key.level(), patches.ground(key));
  }

  /** Makes some patches' draws together, which is quicker. */
  void draw(List<PatchId> keys) {
    List<PatchId> left = keys.stream().filter(Predicate.not(drawn::has)).toList();
    double[] counts = patches.noise().forEach(left, 1, this::heldBack);
    for (int at = 0; at < counts.length; at++) {
      drawn.put(left.get(at), counts[at]);
    }
  }

  /**
   * Adds the patches in which the phones were too few to show, by sharing out what their parents
   * have beyond their other children. {@code present} says where people are.
   */
  PatchSums spread(PatchSums present) {
    return shareOut(present, false);
  }

  /** As {@link #spread}, even where noise could explain the rest, so that no area has too few. */
  PatchSums spreadAll(PatchSums present) {
    return shareOut(present, true);
  }

  private PatchSums shareOut(PatchSums present, boolean any) {
    PatchSums known = shown();
    PatchSums all = known.copy();
    if (all.isEmpty()) {
      return all;
    }
    PatchSums listed = known.ofChildren((key, phones) -> 1);
    PatchSums theirs = known.ofChildren((key, phones) -> phones);
    PatchSums beside = known.ofChildren((key, phones) -> present.of(key));
    PatchSums inBlank = present.ofChildren((key, phones) -> known.has(key) ? 0 : phones);
    double most = patches.noise().floor() + patches.noise().patchSd();
    for (PatchLevel level : List.of(PatchLevel.DISTRICT, PatchLevel.SQUARE, PatchLevel.TILE)) {
      List<PatchId> large = new ArrayList<>();
      for (PatchId key : present.at(level, each -> !known.has(each) && all.has(each.parent()))) {
        PatchId parent = key.parent();
        double rest = all.of(parent) - theirs.of(parent);
        if (any || !listed.has(parent) || patches.beyondNoise(rest, listed.of(parent))) {
          double people = Math.max(inBlank.of(parent), present.of(parent) - beside.of(parent));
          all.put(key, Math.max(0, Math.min(rest * present.of(key) / people, most)));
          if (trust(all.of(key)) > LEAST_TRUST) {
            large.add(key);
          }
        }
      }
      draw(large);
      for (PatchId key : large) {
        double guess = all.of(key);
        all.put(key, Math.max(0, guess + trust(guess) * (noisy(key) - guess)));
      }
    }
    return all;
  }

  /** The larger a guess is beside the noise, the more does the patch's own count correct it. */
  private double trust(double guess) {
    double sd = patches.noise().patchSd();
    return guess == 0 ? 0 : guess * guess / (guess * guess + sd * sd);
  }
}
