package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Random values of the stored formats, with numbers of every length. */
final class FormatSamples {
  static final int K = 20;

  private FormatSamples() {}

  static Block block(RandomGenerator random) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    random
        .ints(random.nextInt(30), 0, 1 + (number(random) >> 1))
        .sorted()
        .distinct()
        .forEach(key -> objects.add(key, K * (1 + number(random) / K / 2)));
    return new Block(epoch(random), random.nextInt(Partitions.COUNT), objects.build());
  }

  static Manifest manifest(RandomGenerator random) {
    Map<Integer, Digest> blocks = new HashMap<>();
    random.ints(random.nextInt(20), 16, 1100).forEach(each -> blocks.put(each, digest(random)));
    Completeness completeness =
        new Completeness(
            random.nextInt(10_001),
            random.nextInt(10_001),
            patch(0, random),
            patches(random),
            patches(random),
            patches(random));
    EpochTotals.V2 totals =
        EpochTotals.V2.of(
            new Rules(random.nextInt(2, 4), bounds(random), K, random.nextDouble(), number(random)),
            random.nextInt(3),
            number(random),
            number(random),
            random.nextBoolean()
                ? ManifestParts.NONE
                : ManifestParts.NONE
                    .with(ManifestPart.COMPLETENESS, completeness)
                    .with(
                        ManifestPart.NO_VELOCITY_PATCHES,
                        new NoVelocityPatches(
                            ImmutableSortedMap.of(
                                0, number(random), 1 + random.nextInt(1 << 20), number(random)),
                            number(random)))
                    .with(ManifestPart.POSITION_DOUBT, doubt(random))
                    .with(ManifestPart.ESTIMATOR, number(random))
                    .with(ManifestPart.CATALOG, new CatalogStamp(number(random), digest(random))));
    if (totals.completeness().isEmpty() && random.nextBoolean()) {
      totals = totals.stating(doubted(random));
    }
    Manifest manifest =
        Manifest.of(
            epoch(random),
            new ManifestId(epoch(random), digest(random)),
            blocks,
            totals,
            epoch(random));
    assertThat(manifest.blocks()).isEqualTo(blocks);
    assertThat(manifest.totals()).isEqualTo(totals);
    return manifest;
  }

  private static Completeness doubted(RandomGenerator random) {
    Completeness.Doubt doubt =
        new Completeness.Doubt(random.nextInt(1, 1 << 20), Completeness.State.FALLEN);
    Completeness.Patch tile =
        new Completeness.Patch(7, number(random), 0, 0, 0, Completeness.State.COMPLETE, doubt);
    return new Completeness(
        1, 1, patch(0, random), patches(random), patches(random), List.of(tile), true);
  }

  private static List<Completeness.Patch> patches(RandomGenerator random) {
    return random
        .ints(random.nextInt(4), 0, 50_000)
        .distinct()
        .mapToObj(id -> patch(id, random))
        .toList();
  }

  private static Completeness.Patch patch(int id, RandomGenerator random) {
    Completeness.State[] states = Completeness.State.values();
    return new Completeness.Patch(
        id, number(random), number(random), states[random.nextInt(states.length)]);
  }

  private static Bounds bounds(RandomGenerator random) {
    return new Bounds(-random.nextDouble(), 0, random.nextInt(180), random.nextDouble(85));
  }

  static Catalog catalog(RandomGenerator random) {
    Role role = Role.values()[random.nextInt(Role.values().length)];
    return new Catalog(
        number(random),
        List.of(new Node("n", role, "::1", number(random), "", true, random.nextBoolean())),
        List.of(new Place(1, "Gare \"Côté\" 港", "POLYGON EMPTY", Place.ALWAYS, Place.FOREVER)),
        List.of(new PartnerKey("p", PartnerKey.hashOf("key"), random.nextDouble(), 1, false)),
        List.of("feed-" + number(random)),
        List.of(new Gap(5, 6L + number(random), 3, digest(random))),
        List.of(new RuleChange(epoch(random), bounds(random), K, number(random), number(random))));
  }

  private static Digest digest(RandomGenerator random) {
    return new Digest(random.nextLong(), random.nextLong());
  }

  private static long epoch(RandomGenerator random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private static int number(RandomGenerator random) {
    return random.nextInt() >>> random.nextInt(1, Integer.SIZE);
  }

  private static PositionDoubt doubt(RandomGenerator random) {
    PositionDoubt.Square square =
        new PositionDoubt.Square(random.nextInt(1 << 20), random.nextInt(101), 400, 200);
    return new PositionDoubt(
        ImmutableSortedMap.of(1, square, 2 + random.nextInt(1 << 20), square),
        square,
        List.of(
            new PositionDoubt.Crowd(340, 5000, 200, -random.nextInt(5000)),
            new PositionDoubt.Crowd(681, 900, 400, 0)),
        50,
        200);
  }
}
