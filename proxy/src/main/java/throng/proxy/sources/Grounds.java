package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.TileCounts;

/** Where an epoch's scan found the phones of each group of senders. The sums are exact. */
final class Grounds {
  private static final Ground NOWHERE = new Ground(0, TileCounts.NONE, TileCounts.NONE);

  private final EpochFacts facts;
  private final Patches patches;
  private final Map<Integer, Ground> byGroup;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Supplier<PatchSums> present;
  private final Supplier<Long> crowdsGone;
  private final boolean burst;
  private final Map<String, Double> mostLeft = new HashMap<>();
  private final Map<Long, Crowd> crowds;
  private final Map<Integer, Double> dents = new HashMap<>();

  /** Takes the memory that the scan's terms were made from. */
  Grounds(SourceMemory memory, EpochFacts facts, Patches patches) {
    this.facts = facts;
    this.patches = patches;
    byGroup = Maps.uniqueIndex(facts.counts().grounds(), Ground::group);
    memory.states().forEach(each -> indexes.put(each.name(), indexes.size()));
    present = Suppliers.memoize(() -> patches.sum(facts.present().byTile()));
    crowdsGone =
        Suppliers.memoize(() -> Crowd.gone(memory.crowds(), facts.present().byTile(), patches));
    burst = findBurst();
    crowds = Maps.uniqueIndex(memory.crowds(), Crowd::ground);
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
    return present.get();
  }

  /** The phones of the crowds that were there before tables were lost, and are not now. */
  long crowdsGone() {
    return crowdsGone.get();
  }

  /** Whether many of some tile's phones ran out in this epoch. */
  boolean burst() {
    return burst;
  }

  /** The greatest share of any tile's phones that a source's replaced senders have left behind. */
  double mostLeft(String source) {
    return mostLeft.computeIfAbsent(source, this::findMostLeft);
  }

  /** The greatest share of any crowd that a group's senders miss, and that nobody has made up. */
  double deepestDent(String source, Group group) {
    Integer index = indexes.get(source);
    return index == null
        ? 0
        : dents.computeIfAbsent(number(index, group), unused -> findDent(of(source, group)));
  }

  private double findDent(Ground ground) {
    PatchSums lost = patches.sum(ground.missing());
    double deepest = 0;
    for (Map.Entry<PatchId, Double> each :
        patches.hold(Counted.ABSENT, Shortfall.ALL_SOURCES, lost).shown().entrySet()) {
      PatchId key = each.getKey();
      Crowd crowd = key.level() == PatchLevel.TILE ? crowds.get(patches.ground(key)) : null;
      if (crowd != null) {
        double now =
            patches.noisy(Counted.PRESENT, Shortfall.ALL_SOURCES, present()).applyAsDouble(key);
        double fewer = Math.min(each.getValue(), (double) crowd.phones() - now);
        deepest =
            patches.beyondNoise(fewer, 1)
                ? Math.max(deepest, fewer / (double) crowd.phones())
                : deepest;
      }
    }
    return deepest;
  }

  private boolean findBurst() {
    TileCounts ranOut = facts.counts().ranOut();
    return facts.carryMillis() > EpochFacts.WATCH_MILLIS
        && patches
            .hold(Counted.RAN_OUT, Shortfall.ALL_SOURCES, patches.sum(ranOut))
            .shown()
            .entrySet()
            .stream()
            .anyMatch(each -> each.getValue() > MOST_MISSING * present().of(each.getKey()));
  }

  private double findMostLeft(String source) {
    TileCounts lost = of(source, Group.REPLACED).missing();
    TileCounts stale = of(source, Group.REPLACED).standing();
    TileCounts silent = sum(Ground::standing, Group.REPLACED, Group.TAKEN, Group.QUIET);
    PatchSums left = patches.sum(TileCounts.sum(List.of(lost, stale)));
    return patches.hold(Counted.LEFT, Shortfall.ALL_SOURCES, left).shown().keySet().stream()
        .filter(key -> key.level() == PatchLevel.TILE)
        .map(Patches.PatchId::id)
        .mapToDouble(
            tile -> {
              double gone = lost.in(tile) + stale.in(tile) / 10.0;
              return gone / Math.max(1, gone + facts.present().byTile().in(tile) - silent.in(tile));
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
