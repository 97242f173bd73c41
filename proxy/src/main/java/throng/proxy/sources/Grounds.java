package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.TileCounts;

/** Where an epoch's scan found the phones of each group of senders. The sums are exact. */
final class Grounds {
  private static final Ground NOWHERE = new Ground(0, TileCounts.NONE, TileCounts.NONE);

  final EpochFacts facts;
  final Patches patches;

  private final Map<Integer, Ground> byGroup;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final PatchSums present;
  private final Layer held;
  private final boolean burst;
  private final Map<String, Double> mostLeft = new HashMap<>();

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
    return mostLeft.computeIfAbsent(source, this::findMostLeft);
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

  private double findMostLeft(String source) {
    TileCounts lost = of(source, Group.REPLACED).missing();
    TileCounts stale = of(source, Group.REPLACED).standing();
    TileCounts silent = sum(Ground::standing, Group.REPLACED, Group.TAKEN, Group.QUIET);
    PatchSums left = patches.sum(TileCounts.sum(List.of(lost, stale)));
    return patches
        .hold(Counted.LEFT, Shortfall.ALL_SOURCES, left)
        .shown()
        .at(PatchLevel.TILE)
        .stream()
        .map(Patches.PatchId::id)
        .mapToDouble(
            tile -> {
              double gone = lost.in(tile) + stale.in(tile) / 10.0;
              return gone / Math.max(1, gone + facts.present().in(tile) - silent.in(tile));
            })
        .max()
        .orElse(0);
  }

  private TileCounts sum(Function<Ground, TileCounts> part, Group... groups) {
    return TileCounts.sum(
        indexes.keySet().stream()
            .flatMap(source -> Arrays.stream(groups).map(group -> part.apply(of(source, group))))
            .toList());
  }
}
