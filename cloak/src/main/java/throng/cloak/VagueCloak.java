package throng.cloak;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.NoVelocityPatches;
import throng.model.VaguePhones;

/** Holds back an epoch's exact counts of {@link VaguePhones}, and states them in its totals. */
public final class VagueCloak {
  private VagueCloak() {}

  /** Nothing is stated if both are blank, as they are when there are under k phones in all. */
  public static EpochTotals.V2 state(
      EpochTotals.V2 totals, VaguePhones exact, Holdback holdback, long epoch) {
    SmoothNoise noise = holdback.noise(Holdback.Stream.VAGUE_PHONES, VaguePhones.HOLDBACK, epoch);
    int k = totals.rules().k();
    int withoutPosition = shown(exact.withoutPosition() - noise.draw(0), k, noise);
    int withoutVelocity = shown(exact.withoutVelocity() - noise.draw(1), k, noise);
    return withoutPosition == 0 && withoutVelocity == 0
        ? totals
        : totals.with(
            ManifestPart.VAGUE_PHONES,
            new VaguePhones(exact.phones(), withoutPosition, withoutVelocity));
  }

  /** Adds {@link ManifestPart#IN_BLANK_TILES}, from the exact number. */
  public static EpochTotals.V2 stateBlankTiles(
      EpochTotals.V2 totals, int exact, Holdback holdback, long epoch) {
    SmoothNoise noise = holdback.noise(Holdback.Stream.BLANK_TILES, VaguePhones.HOLDBACK, epoch);
    return totals.with(
        ManifestPart.IN_BLANK_TILES, shown(exact - noise.draw(0), totals.rules().k(), noise));
  }

  /**
   * Adds the {@link NoVelocityPatches} to totals that {@link #state} gave. One phone changes a
   * patch's number by one at most, and by far less if it has a velocity and most others do.
   *
   * @param withoutVelocity the exact phones with no velocity, by tile
   * @param phones all that have a position, by tile
   */
  public static EpochTotals.V2 statePatches(
      EpochTotals.V2 totals,
      Map<Integer, Integer> withoutVelocity,
      IntUnaryOperator phones,
      Grid grid,
      Holdback holdback,
      long epoch) {
    SmoothNoise noise = holdback.noise(Holdback.Stream.VAGUE_PHONES, VaguePhones.HOLDBACK, epoch);
    int k = totals.rules().k();
    double allowed = VaguePhones.of(totals).mostWithoutVelocity();
    Map<Integer, Integer> ofTiles = new HashMap<>();
    withoutVelocity.forEach(
        (tile, count) -> {
          int surplus = count - (int) (allowed * phones.applyAsInt(tile));
          if (surplus > 0) {
            ofTiles.put(Grid.tilePatch(tile), surplus);
          }
        });
    Map<Integer, Integer> listed = new HashMap<>();
    list(ofTiles, k, noise, listed);
    Map<Integer, Integer> ofSquares = new HashMap<>();
    ofTiles.forEach(
        (patch, surplus) ->
            ofSquares.merge(
                grid.quarterPatch(Grid.tileOfPatch(patch)),
                surplus - listed.getOrDefault(patch, 0),
                Integer::sum));
    int unlisted = list(ofSquares, k, noise, listed);
    return listed.isEmpty()
        ? totals
        : totals.with(
            ManifestPart.NO_VELOCITY_PATCHES,
            new NoVelocityPatches(ImmutableSortedMap.copyOf(listed), unlisted));
  }

  /** Lists the patches that show the most, and gives the sum of what the others show. */
  private static int list(
      Map<Integer, Integer> exact, int k, SmoothNoise noise, Map<Integer, Integer> listed) {
    List<Map.Entry<Integer, Integer>> shown =
        exact.entrySet().stream()
            .filter(patch -> patch.getValue() >= k)
            .map(
                patch ->
                    Map.entry(
                        patch.getKey(),
                        shown(patch.getValue() - noise.draw(patch.getKey(), 1), k, noise)))
            .filter(patch -> patch.getValue() > 0)
            .sorted(
                Map.Entry.<Integer, Integer>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .toList();
    int room = NoVelocityPatches.MAX_OF_A_SIZE;
    shown.stream().limit(room).forEach(patch -> listed.put(patch.getKey(), patch.getValue()));
    return shown.stream().skip(room).mapToInt(Map.Entry::getValue).sum();
  }

  static int shown(int left, int k, SmoothNoise noise) {
    return left < k ? 0 : left + (int) Math.round(noise.spec().mean());
  }
}
