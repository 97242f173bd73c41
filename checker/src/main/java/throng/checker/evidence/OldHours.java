package throng.checker.evidence;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import throng.city.City;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.model.Rules;
import throng.model.legacy.EpochCoverage;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/**
 * A made-up history from before a run, and so the truth about those hours whatever storage says.
 * Each hour has two epochs of random objects, which gives a server all the files of an hour. The
 * first hours are in version 1: by the seed, up to the middle of those that are asked about, or
 * only the very first. Half of the others are as release 0.4.0 wrote them.
 */
public final class OldHours {
  /** The oldest hours. A fork shares them, and the partner never asks about them. */
  private static final int SET_ASIDE = 8;

  public static final int FEWEST = SET_ASIDE + 2;

  private static final int OBJECTS = 400;
  private static final int MAX_GROUPS = 5;

  private final Parameters parameters;
  private final long firstHour;
  private final long endHour;
  private final long upgradeHour;
  private final long seed;
  private final NavigableMap<Long, StoredEpoch> epochs = new ConcurrentSkipListMap<>();

  /** The hours {@code [firstHour, endHour)}, counted from 1970. */
  public OldHours(Parameters parameters, long firstHour, long endHour, long seed) {
    this(
        parameters,
        firstHour,
        seed % 2 == 0 ? firstHour + 1 : (firstHour + SET_ASIDE + endHour) / 2,
        endHour,
        seed,
        0);
  }

  private OldHours(
      Parameters parameters,
      long firstHour,
      long upgradeHour,
      long endHour,
      long seed,
      int branch) {
    this.parameters = parameters;
    this.firstHour = firstHour;
    this.endHour = endHour;
    this.upgradeHour = upgradeHour;
    this.seed = seed;
    for (long hour = firstHour; hour < endHour; hour++) {
      int variant = hour < firstAsked() ? 0 : branch;
      SplittableRandom random = new SplittableRandom(List.of(seed, hour, variant).hashCode());
      // In every other hour, each branch has an epoch where the other has a gap.
      long second = firstEpoch(hour) + 1 + (endHour - hour + 1) % 2 * variant;
      for (long epoch : List.of(firstEpoch(hour), second)) {
        epochs.put(epoch, draw(epoch, random));
      }
    }
  }

  /** No history at all. */
  public static OldHours none(Parameters parameters) {
    return new OldHours(parameters, 0, 0, 0);
  }

  /** A history that starts as this one does and then differs, as one that a restore gave up. */
  public OldHours fork() {
    return new OldHours(parameters, firstHour, upgradeHour, endHour, seed, 1);
  }

  /** Other objects in the same epochs, and in some more hours. */
  public OldHours unrelated(int moreHours) {
    return new OldHours(parameters, firstHour, upgradeHour, endHour + moreHours, seed + 1, 0);
  }

  private StoredEpoch draw(long epoch, SplittableRandom random) {
    long upgrade = firstEpoch(upgradeHour);
    Rules rules = epoch < upgrade ? parameters.versionOneRules() : parameters.initialRules();
    Grid grid = parameters.grid(rules);
    int motions = parameters.motions().size();
    NavigableMap<Long, Integer> weights = new TreeMap<>();
    for (int i = 0; i < OBJECTS; i++) {
      long cell = grid.regionAt(0, random.nextInt(grid.columns()), random.nextInt(grid.rows()));
      weights.put(
          CloakedObjects.key(cell, random.nextInt(motions)),
          parameters.k() * (1 + random.nextInt(MAX_GROUPS)));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    int tiles =
        (int)
            weights.keySet().stream().map(key -> grid.tile(key >> Motions.BITS)).distinct().count();
    List<Block> blocks = Partitions.split(grid, epoch, objects.build());
    List<Integer> partitions = new ArrayList<>(Partitions.cells(grid));
    if (epoch < upgrade) {
      return new StoredEpoch(
          new EpochSummary(epoch, partitions, new EpochTotals.V1(null, 1, 1, List.of())), blocks);
    }
    PlaceBlock places = drawPlaces(epoch, random);
    partitions.add(places.partition());
    EpochTotals totals =
        epoch <= firstEpoch((upgradeHour + endHour) / 2)
            ? new EpochTotals.V2(rules, 0, 0, tiles, EpochCoverage.FULL)
            : EpochTotals.V2.of(rules, 0, 0, tiles, Completeness.COMPLETE);
    return new StoredEpoch(new EpochSummary(epoch, partitions, totals), blocks, List.of(places));
  }

  /** The city's places, as of proxies that remember nothing from before the hour. */
  private PlaceBlock drawPlaces(long epoch, SplittableRandom random) {
    long since =
        firstEpoch(Math.floorDiv(parameters.epochs().startMillis(epoch), Placement.SPAN_MILLIS));
    int most = parameters.k() * MAX_GROUPS;
    List<PlaceBlock.Entry> entries = new ArrayList<>();
    for (int place = 1; place <= City.HALVERN.places().size(); place++) {
      int visits = most * (int) (1 + epoch - since);
      entries.add(
          new PlaceBlock.Entry(
              place, 1, random.nextInt(parameters.k(), most), visits, ImmutableIntArray.of()));
    }
    return new PlaceBlock(epoch, Partitions.ofPlace(1), since, entries);
  }

  public boolean isEmpty() {
    return firstHour == endHour;
  }

  public long firstHour() {
    return firstHour;
  }

  /** The first hour that the partner asks about. Those before it may be lost. */
  public long firstAsked() {
    return firstHour + SET_ASIDE;
  }

  public long endHour() {
    return endHour;
  }

  public long firstEpoch(long hour) {
    return parameters.epochs().at(hour * Placement.SPAN_MILLIS);
  }

  /** Every epoch that is not a gap, oldest first. */
  public Collection<StoredEpoch> epochs() {
    return epochs.values();
  }

  /** The epochs of one hour that are not gaps. */
  public Collection<StoredEpoch> epochs(long hour) {
    return epochs.subMap(firstEpoch(hour), firstEpoch(hour + 1)).values();
  }

  /** The hours that may still be lost. The very first is kept, so that a loss leaves a hole. */
  public List<Long> losable() {
    return LongStream.range(firstHour + 1, firstAsked())
        .filter(hour -> !epochs(hour).isEmpty())
        .boxed()
        .toList();
  }

  /** Makes an hour a gap. */
  public void lose(long hour) {
    epochs(hour).clear();
  }
}
