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
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/**
 * Where an epoch's scan found the phones of each group of senders. Sources that are judged side by
 * side may ask what their senders have left or gained.
 */
final class Grounds {
  private static final Ground NOWHERE = new Ground(0, TileCounts.NONE, TileCounts.NONE);

  final EpochFacts facts;
  final Patches patches;

  private final Map<Integer, Ground> byGroup;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final List<Gain> gains;
  private final long gained;
  private final ExactSums present;
  private final Layer held;
  private final boolean burst;
  private final Map<String, Left> left = new HashMap<>();

  /** The phones that a source's replaced senders have left behind, as held back. */
  private record Left(PatchSums phones, boolean emptied) {}

  /** The phones that a source's senders have just taken from other senders. */
  private record Gain(String source, long bornMillis, long phones) {}

  /** Takes the memory that the scan's terms were made from. */
  Grounds(SourceMemory memory, EpochFacts facts, Patches patches) {
    this.facts = facts;
    this.patches = patches;
    byGroup = Maps.uniqueIndex(facts.counts().grounds(), Ground::group);
    memory.states().forEach(each -> indexes.put(each.name(), indexes.size()));
    gains = memory.states().stream().map(this::gainOf).toList();
    gained = facts.counts().senders().stream().mapToLong(SenderCount::gained).sum();
    present = new ExactSums(patches, facts.present());
    held = present.hold(Counted.PRESENT, Shortfall.ALL_SOURCES);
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
  ExactSums present() {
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

  /** Whether a source's replaced senders have left most of some tile's phones behind. */
  synchronized boolean emptied(String source) {
    return left.computeIfAbsent(source, this::findLeft).emptied;
  }

  /** How many they have left in the tiles of whose phones that is over some share. */
  synchronized double leftInTowns(String source, double share) {
    PatchSums phones = left.computeIfAbsent(source, this::findLeft).phones;
    return phones.at(PatchLevel.TILE).stream()
        .filter(key -> phones.of(key) > share * (phones.of(key) + held.noisy(key)))
        .mapToDouble(phones::of)
        .sum();
  }

  /** The phones that have just gone to a source's own senders, or to sources born after a time. */
  long gainedByHeirs(String source, long sinceMillis) {
    return gained
        - gains.stream()
            .filter(each -> each.bornMillis <= sinceMillis && !each.source.equals(source))
            .mapToLong(Gain::phones)
            .sum();
  }

  private Gain gainOf(SourceState source) {
    long phones =
        source.senders().stream().mapToLong(each -> facts.countOf(each.id()).gained()).sum();
    return new Gain(source.name(), source.marks().bornMillis(), phones);
  }

  private boolean findBurst() {
    if (facts.carryMillis() <= EpochFacts.WATCH_MILLIS) {
      return false;
    }
    PatchSums ranOut =
        new ExactSums(patches, facts.counts().ranOut(), sum(Ground::missing, Group.FORMER))
            .hold(Counted.RAN_OUT, Shortfall.ALL_SOURCES)
            .shown();
    return ranOut.any(key -> ranOut.of(key) > MOST_MISSING * held.noisy(key));
  }

  private Left findLeft(String source) {
    TileCounts lost = of(source, Group.REPLACED).missing();
    TileCounts stale = of(source, Group.REPLACED).standing();
    TileCounts silent = sum(Ground::standing, Group.REPLACED, Group.TAKEN, Group.QUIET);
    PatchSums phones =
        new ExactSums(patches, lost, stale).hold(Counted.LEFT, Shortfall.ALL_SOURCES).shown();
    ExactSums surplus = new ExactSums(patches, lost, silent);
    surplus.add(new ExactSums(patches, stale).map(some -> some / 10));
    surplus.add(present.map(some -> -some));
    Layer overOthers = surplus.hold(Counted.LEFT_OVER_OTHERS, Shortfall.ALL_SOURCES);
    return new Left(
        phones, phones.at(PatchLevel.TILE).stream().anyMatch(key -> overOthers.noisy(key) > 0));
  }

  private TileCounts sum(Function<Ground, TileCounts> part, Group... groups) {
    return TileCounts.sum(
        indexes.keySet().stream()
            .flatMap(source -> Arrays.stream(groups).map(group -> part.apply(of(source, group))))
            .toList());
  }
}
