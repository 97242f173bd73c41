package throng.proxy.sources;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/**
 * One of the fullest tiles. They tell a town that a successor lacks from one whose phones come and
 * go. Once tables are lost, only they tell a successor from another town's feed.
 *
 * @param ground its {@linkplain throng.model.Grid#globalTile number in any service area}
 * @param phones as held back
 */
public record Crowd(long ground, long phones) {
  private static final int MOST = 128;

  static List<Crowd> in(TileCounts present, Patches patches) {
    return IntStream.range(0, present.tiles().length)
        .filter(at -> present.tiles()[at] != TileCounts.NO_TILE)
        .boxed()
        .collect(Comparators.greatest(MOST, Comparator.comparingInt(at -> present.counts()[at])))
        .stream()
        .map(at -> of(present.tiles()[at], present.counts()[at], patches))
        .filter(each -> (double) each.phones >= patches.noise().floor())
        .toList();
  }

  /** The phones of those that have no crowd now. */
  static long gone(List<Crowd> earlier, TileCounts present, Patches patches) {
    Set<Long> grounds = earlier.stream().map(Crowd::ground).collect(Collectors.toSet());
    Set<Long> left =
        IntStream.of(present.tiles())
            .filter(
                tile ->
                    tile != TileCounts.NO_TILE && grounds.contains(patches.grid().globalTile(tile)))
            .mapToObj(tile -> of(tile, present.in(tile), patches))
            .filter(each -> (double) each.phones >= patches.noise().floor())
            .map(Crowd::ground)
            .collect(Collectors.toSet());
    return earlier.stream()
        .filter(each -> !left.contains(each.ground))
        .mapToLong(Crowd::phones)
        .sum();
  }

  private static Crowd of(int tile, int phones, Patches patches) {
    long ground = patches.grid().globalTile(tile);
    double noisy =
        patches
            .noise()
            .noisyIn(
                Counted.PRESENT, Shortfall.ALL_SOURCES, Patches.PatchLevel.TILE, ground, phones);
    return new Crowd(ground, patches.noise().mayShow(phones) ? Math.round(noisy) : 0);
  }
}
