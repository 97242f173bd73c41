package throng.proxy.sources;

import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.proxy.sources.Patches.PatchId;

/**
 * Some phones by patch, as held back.
 *
 * @param shown the patches that have enough of them to show
 * @param faint the noisy count of any other patch, which may be negative; null if none was kept. It
 *     has the same draw that kept the patch from showing, so it is no second look.
 */
record Layer(Map<PatchId, Double> shown, @Nullable ToDoubleFunction<PatchId> faint) {
  static final Layer NONE = new Layer(Map.of(), null);

  double of(PatchId key) {
    return shown.getOrDefault(key, 0.0);
  }

  /** A patch's count, whether it shows or not. */
  double noisy(PatchId key) {
    return faint == null || shown.containsKey(key) ? of(key) : faint.applyAsDouble(key);
  }

  boolean isEmpty() {
    return shown.isEmpty();
  }
}
