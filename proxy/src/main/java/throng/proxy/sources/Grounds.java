package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.TileCounts;

/** Where an epoch's scan found the phones of each group of senders. The sums are exact. */
final class Grounds {
  private static final Ground NOWHERE = new Ground(0, TileCounts.NONE, TileCounts.NONE);

  /** A stadium or airport may lie across so many. */
  private static final int TILES_OF_TOWN = 4;

  final EpochFacts facts;
  final Patches patches;

  private final Map<Integer, Ground> byGroup;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final PatchSums present;
  private final Layer held;
  private final boolean burst;
  private final Map<String, List<Left>> left = new HashMap<>();

  /** The phones that replaced senders have left behind in a tile, and their share of its own. */
  private record Left(double phones, double share) {}

  /** Takes the memory that the scan's terms were made from. */
  Grounds(SourceMemory memory, EpochFacts facts, Patches patches) {
    this.facts = facts;
    this.patches = patches;
    byGroup = Maps.uniqueIndex(facts.counts().grounds(), Ground::group);
    memory.states().forEach(each -> indexes.put(each.name(), indexes.size()));
    present = patches.sum(facts.present());
    held = patches.hold(Counted.PRESENT, Shortfall.ALL_SOURCES, present);
    burst = findBurst();
  }

  /** Of the source that is so far down the memory's list. */
  @SuppressWarnings("EnumOrdinal") // The number is only ever read beside the same list.
  static int number(int source, Group group) {
    return source * Group.values().length + group.ordinal();
  }

  Ground of(String source, Group group) {
    Integer index = indexes.get(source);
    return index == null ? NOWHERE : byGroup.getOrDefault(number(index, group), NOWHERE);
  }

  /** The counted phones that have a position. */
  PatchSums present() {
    return present;
  }

  /** The same, as held back. */
  Layer held() {
    return held;
  }

  /** Whether many of some tile's phones ran out in this epoch. */
  boolean burst() {
    return burst;
  }

  /** The greatest share of any tile's phones that a source's replaced senders have left behind. */
  double mostLeft(String source) {
    return left(source).mapToDouble(Left::share).max().orElse(0);
  }

  /** How many they have left in one town, of which that is over some share. */
  double leftInATown(String source, double share) {
    return left(source)
        .filter(each -> each.share > share)
        .sorted(Comparator.comparingDouble(each -> -each.phones))
        .limit(TILES_OF_TOWN)
        .mapToDouble(Left::phones)
        .sum();
  }

  private Stream<Left> left(String source) {
    return left.computeIfAbsent(source, this::findLeft).stream();
  }

  private boolean findBurst() {
    if (facts.carryMillis() <= EpochFacts.WATCH_MILLIS) {
      return false;
    }
    PatchSums sums = patches.sum(facts.counts().ranOut());
    sums.add(sum(Ground::missing, Group.FORMER));
    PatchSums ranOut = patches.hold(Counted.RAN_OUT, Shortfall.ALL_SOURCES, sums).shown();
    return ranOut.any(key -> ranOut.of(key) > MOST_MISSING * present.of(key));
  }

  private List<Left> findLeft(String source) {
    TileCounts lost = of(source, Group.REPLACED).missing();
    TileCounts stale = of(source, Group.REPLACED).standing();
    TileCounts silent = sum(Ground::standing, Group.REPLACED, Group.TAKEN, Group.QUIET);
    PatchSums sums = patches.sum(TileCounts.sum(List.of(lost, stale)));
    Layer shown = patches.hold(Counted.LEFT, Shortfall.ALL_SOURCES, sums);
    return shown.shown().at(PatchLevel.TILE).stream()
        .map(
            key -> {
              int tile = key.id();
              double gone = lost.in(tile) + stale.in(tile) / 10.0;
              double others = facts.present().in(tile) - silent.in(tile);
              return new Left(shown.of(key), gone / Math.max(1, gone + others));
            })
        .toList();
  }

  private TileCounts sum(Function<Ground, TileCounts> part, Group... groups) {
    return TileCounts.sum(
        indexes.keySet().stream()
            .flatMap(source -> Arrays.stream(groups).map(group -> part.apply(of(source, group))))
            .toList());
  }
}
