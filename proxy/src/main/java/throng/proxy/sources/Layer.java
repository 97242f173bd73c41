package throng.proxy.sources;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.proxy.sources.Patches.Key;

/**
 * Some phones by patch, as held back.
 *
 * @param shown the patches that have enough of them to show
 * @param faint the noisy count of any other patch, which may be negative; null if none was kept. It
 *     has the same draw that kept the patch from showing, so it is no second look.
 */
record Layer(Map<Key, Double> shown, @Nullable ToDoubleFunction<Key> faint) {
  static final Layer NONE = new Layer(Map.of(), null);

  double of(Key key) {
    return shown.getOrDefault(key, 0.0);
  }

  boolean isEmpty() {
    return shown.isEmpty();
  }

  /** With fewer phones in each patch, but never under none in one that shows. */
  Layer less(ToDoubleFunction<Key> fewer) {
    ToDoubleFunction<Key> noisy = faint;
    return new Layer(
        Map.copyOf(
            Maps.transformEntries(
                shown, (key, phones) -> Math.max(0, phones - fewer.applyAsDouble(key)))),
        noisy == null ? null : key -> noisy.applyAsDouble(key) - fewer.applyAsDouble(key));
  }
}
