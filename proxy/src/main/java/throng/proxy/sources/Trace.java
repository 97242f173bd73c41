package throng.proxy.sources;

import com.google.common.primitives.Doubles;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.wire.PlotCounts;

/**
 * Where a source's phones ran out during a {@link Loss}. Some of them only switched off.
 *
 * @param plots where within their tiles they were, exactly
 * @param fresh they are still about there
 */
record Trace(Layer absent, PlotCounts plots, boolean fresh) {
  /** A loss is uneven from this share of the contrast that it would have if it took whole towns. */
  private static final double UNEVEN = 0.25;

  /** An even loss spares so much by chance, or because a crowd had just left. */
  private static final double MOST_SPARED = 0.05;

  private static final double DEVIATIONS = 2.5;

  /**
   * Without those beyond the loss. Phones switch off evenly, but for patches in which clearly more
   * or fewer have switched on in their place.
   */
  Layer missing(Loss loss, Patches patches, ToDoubleFunction<PatchId> now) {
    Layer own = loss.own();
    double beyond = Math.max(0, absent.of(Patches.WHOLE) - loss.share() * own.of(Patches.WHOLE));
    double rate = beyond / Math.max(1, own.of(Patches.WHOLE));
    // The replaced phones of a patch are a sum of three noisy counts.
    double variance = 1 + 3 * Math.pow(patches.noise().patchSd(), 2);
    Map<PatchId, Double> off = new HashMap<>();
    Map<PatchLevel, Double> shifted = new EnumMap<>(PatchLevel.class);
    Map<PatchLevel, Double> peopled = new EnumMap<>(PatchLevel.class);
    Map<PatchLevel, Double> sums = new EnumMap<>(PatchLevel.class);
    absent
        .shown()
        .forEach(
            (key, phones) -> {
              double left = now.applyAsDouble(key);
              double fall = loss.everybody().getOrDefault(key, 0.0) - left;
              double replaced = left == 0 ? 0 : Doubles.constrainToRange(phones - fall, 0, phones);
              double more = key.equals(Patches.WHOLE) ? 0 : replaced - rate * own.of(key);
              double trust = more * more / (more * more + variance);
              double some = rate * own.of(key) + trust * more;
              off.put(key, some);
              sums.merge(key.level(), some, Double::sum);
              shifted.merge(key.level(), trust * more, Double::sum);
              peopled.merge(key.level(), left == 0 ? 0 : own.of(key), Double::sum);
            });
    // Another source's crowd may have come or gone, so this only moves them between patches.
    off.replaceAll(
        (key, some) -> {
          PatchLevel level = key.level();
          double spare =
              now.applyAsDouble(key) == 0 ? 0 : Math.max(0, -shifted.getOrDefault(level, 0.0));
          return some * Math.min(1, beyond / Math.max(1, sums.getOrDefault(level, 0.0)))
              + spare * own.of(key) / Math.max(1, peopled.getOrDefault(level, 0.0));
        });
    return absent.less(key -> off.getOrDefault(key, rate * own.of(key)));
  }

  /** Whether some patches have lost far more than their share, or some tiles under half of it. */
  static boolean isUneven(Layer missing, Loss loss, Patches patches) {
    Layer own = loss.own();
    double share = loss.share();
    double noise = DEVIATIONS * patches.noise().patchSd();
    Map<PatchLevel, Double> excess = new EnumMap<>(PatchLevel.class);
    missing
        .shown()
        .forEach(
            (key, phones) ->
                excess.merge(
                    key.level(), Math.max(0, phones - share * own.of(key) - noise), Double::sum));
    double spared =
        own.shown().keySet().stream()
            .filter(key -> key.level() == PatchLevel.TILE)
            .filter(key -> Math.max(0, missing.noisy(key)) + noise < share * own.of(key))
            .filter(key -> missing.noisy(key) < share * own.of(key) / 2)
            .mapToDouble(own::of)
            .sum();
    double contrast = share * own.of(Patches.WHOLE) * (1 - share);
    return contrast > 0
        && (spared > MOST_SPARED * own.of(Patches.WHOLE)
            || excess.values().stream().anyMatch(each -> each > UNEVEN * contrast));
  }
}
