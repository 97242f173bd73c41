package throng.proxy.sources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import throng.client.wire.Account;
import throng.client.wire.Rows;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/**
 * The phones whose reports are refused, beyond those that so many rows usually stand for. Such
 * phones report seldom, so nobody knows how many of them have run out yet.
 */
final class IdleRefusals {
  private final Patches patches;
  final Layer layer;

  IdleRefusals(Patches patches, List<Subject> sources) {
    this.patches = patches;
    PatchSums sums = patches.sum(TileCounts.NONE);
    for (Subject source : sources) {
      Map<Integer, Double> phones = declared(source);
      Map<Integer, Double> byRows = phones.isEmpty() ? Map.of() : byRows(source);
      phones.forEach(
          (tile, all) -> sums.add(tile, Math.max(0, all - byRows.getOrDefault(tile, 0.0))));
    }
    layer = patches.hold(Counted.IDLE_REFUSED, Shortfall.ALL_SOURCES, sums);
  }

  /** The ground that has too many of them. */
  Set<PatchId> excessive(PatchSums counted) {
    ToDoubleFunction<PatchId> present =
        patches.noisy(Counted.PRESENT, Shortfall.ALL_SOURCES, counted);
    return patches.footprint(layer.shown()).stream()
        .filter(key -> layer.of(key) > Subject.SLACK * present.applyAsDouble(key))
        .collect(Collectors.toSet());
  }

  private Map<Integer, Double> declared(Subject source) {
    Map<Integer, Double> phones = new HashMap<>();
    for (Declared each : source.declared().all()) {
      if (each.account().epoch() == source.facts().epoch()) {
        // Such runs see the same phones, and others see different ones.
        boolean same = each.run().origin().request() || each.account().scattered();
        for (Account.Crowd crowd : each.account().refusedPhones()) {
          phones.merge(
              tile(crowd.latitude(), crowd.longitude()),
              (double) crowd.phones(),
              same ? Math::max : Double::sum);
        }
      }
    }
    return phones;
  }

  /**
   * By the last carry's rows or, if that gives more, as if all its epochs had been like this one.
   */
  private Map<Integer, Double> byRows(Subject source) {
    double perRow = source.phonesPerRow();
    Map<Integer, Double> phones =
        sum(
            source.declared().refusals().stream().flatMap(each -> each.tiles().stream()).toList(),
            perRow);
    sum(
            source.declared().all().stream()
                .flatMap(each -> each.account().tiles().stream())
                .toList(),
            perRow * source.facts().carryEpochs())
        .forEach((tile, some) -> phones.merge(tile, some, Math::max));
    return phones;
  }

  private Map<Integer, Double> sum(List<Account.Tile> rows, double weight) {
    return rows.stream()
        .filter(each -> each.latitude() != Rows.NO_POSITION)
        .collect(
            Collectors.toMap(
                each -> tile(each.latitude(), each.longitude()),
                each -> weight * ((double) each.refused() + (double) each.backlog()),
                Double::sum,
                HashMap::new));
  }

  private int tile(int latitude, int longitude) {
    return patches.grid().nearestTileTo(longitude, latitude);
  }
}
