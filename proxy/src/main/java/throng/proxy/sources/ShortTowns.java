package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;
import static throng.proxy.sources.Shortfall.ALL_SOURCES;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.SourceRule;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.ShortTown.Kind;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/**
 * Missing phones pass for switched off only where their patch has its number again. The {@link
 * Census} has that number, since it does not fall by phones that nobody vouches for. Any other
 * patch is awaited as a {@link ShortTown}. See {@code journal/short-towns.md}.
 */
final class ShortTowns {
  /** However long a feed was away, a patch that lacks this share has been left behind. */
  private static final double DESERTED = 0.9;

  /** More are awaited in the patches that hold them. */
  private static final int MOST = Completeness.MAX_TILES;

  private final EpochFacts facts;
  private final Patches patches;
  private final Grounds grounds;
  private final List<SourceJudge> sources;
  private final Map<String, SourceJudge> byName;
  private final @Nullable Census census;
  private final Census.Numbers had;
  private Map<Key, ShortTown> towns = new LinkedHashMap<>();

  private record Key(String source, Kind kind, PatchId patch) {}

  /**
   * A sender's phones that have not come back are being taken for switched off.
   *
   * @param group where the tables have summed them; null if the tables were lost
   * @param killed its run ended with no word, and another has taken its place
   * @param replaced another sender has taken its place
   * @param allowed the share of any patch's phones that may have switched off meanwhile
   */
  record WriteOff(@Nullable Group group, boolean killed, boolean replaced, double allowed) {
    WriteOff and(WriteOff other) {
      return new WriteOff(
          group,
          killed || other.killed,
          replaced || other.replaced,
          Math.max(allowed, other.allowed));
    }
  }

  ShortTowns(SourceMemory memory, Grounds grounds, List<SourceJudge> sources) {
    facts = grounds.facts;
    patches = grounds.patches;
    this.grounds = grounds;
    this.sources = sources;
    byName = Maps.uniqueIndex(sources, SourceJudge::name);
    Census last = memory.census();
    census = last != null && last.isOf(patches.grid()) ? last : null;
    had = census == null ? Census.Numbers.NONE : census.numbers();
    memory.townsIn(facts).forEach(this::keep);
    for (SourceJudge source : sources) {
      source.writeOffs().forEach(each -> find(source, each));
    }
    for (PatchLevel level : List.of(PatchLevel.TILE, PatchLevel.SQUARE, PatchLevel.DISTRICT)) {
      if (towns.size() > MOST) {
        mergeUp(level);
      }
    }
  }

  /** The next epoch's {@link SourceMemory#towns}. */
  List<ShortTown> awaited() {
    return List.copyOf(towns.values());
  }

  private void keep(ShortTown town) {
    String name = town.source().isEmpty() ? fullestSource() : town.source();
    SourceJudge source = byName.get(name);
    if (!name.isEmpty() && (source == null || !source.subject.before().listed())) {
      return;
    }
    double drift =
        town.kind() == Kind.DOUBTED ? Fall.drift(facts.millisSince(facts.previous())) : 0;
    ShortTown next = town.with(name, town.least() - drift * town.due());
    // The phones of before an upgrade must run out before they can be missed.
    boolean early =
        town.kind() == Kind.INHERITED
            && source != null
            && facts.countOf(source.subject.number()).phones() > 0;
    town.patch(patches)
        .filter(patch -> early || isShort(patch, next))
        .ifPresent(patch -> towns.put(new Key(name, town.kind(), patch), next));
  }

  private String fullestSource() {
    return sources.stream()
        .filter(each -> each.subject.before().listed())
        .max(Comparator.comparingLong(each -> each.subject.heldPhones()))
        .map(SourceJudge::name)
        .orElse("");
  }

  private boolean isShort(PatchId patch, ShortTown town) {
    return now(patch) < town.least() && 2 * town.least() >= patches.noise().floor();
  }

  /** A patch's phones, as held back, and as if none had been shed. */
  private double now(PatchId patch) {
    return nowWith(patch, 0) / facts.admittedShare();
  }

  private double nowWith(PatchId patch, double more) {
    if (patch.equals(Patches.WHOLE)) {
      return (double) (facts.stored() + patches.noise().phones(Counted.ABSENT, ALL_SOURCES, more));
    }
    double exact = grounds.present().of(patch) + more;
    return patches.noise().mayShow(exact)
        ? Math.max(0, patches.noisy(Counted.PRESENT, ALL_SOURCES, patch, exact))
        : 0;
  }

  private void find(SourceJudge source, WriteOff writeOff) {
    Group group = writeOff.group();
    double allowed = writeOff.allowed();
    Map<PatchId, Double> dents;
    boolean alone = true;
    if (group != null) {
      dents = missed(source, group);
    } else if (census != null) {
      allowed = MOST_MISSING + Fall.drift(facts.endMillis() - census.millis());
      alone = sources.stream().flatMap(each -> each.senders.stream()).noneMatch(SenderJudge::isOut);
      // Without the tables, only the total tells a town that is lacking from one that has moved.
      double inAll = had.of(Patches.WHOLE, 0) - now(Patches.WHOLE);
      boolean deserts = alone && writeOff.replaced();
      dents = fewer(source);
      dents.replaceAll(
          (key, dent) -> deserts && isDeserted(key, dent) ? dent : Math.min(dent, inAll));
    } else {
      return;
    }
    for (PatchId patch : where(dents, Math.min(DESERTED, allowed))) {
      double dent = dents.getOrDefault(patch, 0.0);
      double due = now(patch) + dent;
      boolean lost =
          (writeOff.killed() && group != null)
              || (writeOff.replaced() && alone && isDeserted(patch, dent));
      double slack = Math.max(patches.noise().floor() / 3, Math.min(Fall.LARGE, allowed) * due);
      Kind kind = lost ? Kind.LOST : Kind.DOUBTED;
      double known = group == null || group == Group.FORMER ? 0 : dent;
      towns.merge(
          new Key(source.name(), kind, patch),
          town(source.name(), kind, patch, due - Math.min(slack, dent / 2), known, due),
          (one, other) -> one.least() >= other.least() ? one : other);
    }
  }

  private boolean isDeserted(PatchId patch, double dent) {
    return dent > DESERTED * (dent + now(patch));
  }

  /** By how many of a group's missing phones each patch is short. */
  private Map<PatchId, Double> missed(SourceJudge source, Group group) {
    PatchSums sums = patches.sum(grounds.of(source.name(), group).missing());
    Map<PatchId, Double> dents = new HashMap<>();
    if (group != Group.FORMER) {
      patches
          .hold(Counted.ABSENT, ALL_SOURCES, sums)
          .shown()
          .forEach((key, missing) -> dents.put(key, dent(key, unshed(missing))));
      return dents;
    }
    // The tables have only those that ran out in this epoch, which must be more than a night's.
    ToDoubleFunction<PatchId> noisy = patches.noisy(Counted.RAN_OUT, ALL_SOURCES, sums);
    double epochs = Math.max(1, (double) SenderCount.LATELY_MILLIS / (double) facts.epochMillis());
    sums.forEach(
        (key, exact) -> {
          double ranOut = patches.noise().mayShow(exact) ? unshed(noisy.applyAsDouble(key)) : 0;
          if (ranOut > Fall.drift(facts.epochMillis()) * had.of(key, Double.MAX_VALUE)) {
            dents.put(key, dent(key, epochs * ranOut));
          }
        });
    return dents;
  }

  private double dent(PatchId patch, double missing) {
    return Math.min(missing, had.of(patch, Double.MAX_VALUE) - now(patch));
  }

  private double unshed(double phones) {
    return phones * Shedding.ALL / Math.max(1, facts.leastAdmitted());
  }

  /** By how many each patch of a source's area is short, for whatever cause. */
  private Map<PatchId, Double> fewer(SourceJudge source) {
    Set<PatchId> area = source.area(patches);
    Map<PatchId, Double> dents = new HashMap<>();
    had.forEach(
        (key, phones) -> {
          double dent = phones - now(key);
          if (patches.beyondNoise(dent, 1) && patches.within(key, area)) {
            dents.put(key, dent);
          }
        });
    return dents;
  }

  /** The smallest patches that account for some dents, and lack over a share of their phones. */
  private List<PatchId> where(Map<PatchId, Double> dents, double allowed) {
    Map<PatchId, Double> clear = new HashMap<>();
    dents.forEach(
        (key, dent) -> {
          if (patches.beyondNoise(dent, 1)) {
            patches.upFrom(key).forEach(each -> clear.putIfAbsent(each, 0.0));
            clear.put(key, dent);
          }
        });
    return patches.footprint(clear).stream()
        .filter(
            key ->
                clear.getOrDefault(key, 0.0) > allowed * (now(key) + clear.getOrDefault(key, 0.0)))
        .sorted(Comparator.comparing(PatchId::level).thenComparingInt(PatchId::id))
        .toList();
  }

  private ShortTown town(
      String source, Kind kind, PatchId patch, double least, double lacking, double due) {
    return ShortTown.in(
        patches.grid(), patch, patches.box(patch), source, kind, least, lacking, due);
  }

  /** Awaits those of a level in their parents, which must gain as many phones. */
  private void mergeUp(PatchLevel level) {
    Map<Key, Double> gains = new LinkedHashMap<>();
    towns.forEach(
        (key, town) -> {
          PatchId patch = key.patch.level() == level ? patches.parent(key.patch) : key.patch;
          double gain = Math.max(0, town.least() - now(key.patch));
          gains.merge(new Key(key.source, key.kind, patch), gain, Double::sum);
        });
    towns = new LinkedHashMap<>();
    gains.forEach(
        (key, gain) -> {
          double due = now(key.patch) + gain;
          towns.put(key, town(key.source, key.kind, key.patch, due, 0, due));
        });
  }

  /** Adds the phones that the tables have given up, beside those that are {@code out} anyway. */
  void addLacking(PatchSums out) {
    towns.forEach(
        (key, town) -> {
          double left = (town.due() - now(key.patch)) * facts.admittedShare() - out.of(key.patch);
          double lacking = Math.min(town.lacking() * facts.admittedShare(), left);
          if (key.kind == Kind.LOST && lacking > 0) {
            patches.upFrom(key.patch).forEach(each -> out.addTo(each, lacking));
          }
        });
  }

  /** Says what holds in each, and in the ground that has shrunk as some sender fell. */
  void serve(Shortfall shortfall) {
    Map<State, Set<PatchId>> byState =
        Maps.filterEntries(towns, each -> isShort(each.getKey().patch, each.getValue()))
            .entrySet()
            .stream()
            .collect(
                Collectors.groupingBy(
                    each -> blame(each.getValue()),
                    Collectors.mapping(each -> each.getKey().patch, Collectors.toSet())));
    byState.forEach((state, ground) -> shortfall.serve(ground, state));
    for (SourceJudge source : sources) {
      List<SenderJudge> fallen = source.fallenSenders();
      List<PatchId> ground = fallen.isEmpty() ? List.of() : where(fewer(source), MOST_MISSING);
      if (!ground.isEmpty()) {
        shortfall.serve(Set.copyOf(ground), State.FALLEN);
        fallen.forEach(source::blameFall);
      }
    }
  }

  private State blame(ShortTown town) {
    SourceJudge source = byName.get(town.source());
    if (source != null) {
      source.blame(town.kind() == Kind.LOST ? SourceRule.SILENT : SourceRule.FALLEN, Double.NaN);
    }
    if (town.kind() != Kind.LOST) {
      return State.FALLEN;
    }
    return town.lacking() > 0 ? State.SHORT : State.UNKNOWN;
  }

  /**
   * Each patch's number follows its phones, but not down by those that are missing. It falls no
   * faster than in a night while a loss may be under way that the tables don't keep.
   */
  @Nullable Census nextCensus() {
    if (facts.shed() || anySender(each -> each.blind() && !each.forgotten())) {
      return census;
    }
    Census.Builder next = new Census.Builder();
    double floor = patches.noise().floor();
    PatchSums missing = patches.sum(unvouched());
    grounds
        .present()
        .forEach(
            (key, exact) -> {
              double phones = now(key);
              if (phones >= floor) {
                next.add(key, phones);
              }
            });
    missing.forEach(
        (key, some) -> {
          double phones = Math.min(had.of(key, Double.MAX_VALUE), nowWith(key, some));
          if (phones >= floor) {
            next.add(key, phones);
          }
        });
    if (anySender(SenderJudge::slowsCensus)) {
      double kept = StrictMath.exp(-Fall.drift(facts.millisSince(facts.previous())));
      had.forEach(
          (key, phones) -> {
            if (kept * phones >= floor) {
              next.add(key, kept * phones);
            }
          });
    }
    return next.build(patches.grid(), facts.endMillis());
  }

  private TileCounts unvouched() {
    return TileCounts.sum(
        sources.stream()
            .flatMap(
                source ->
                    source.those(SenderJudge::holdsCensus).stream()
                        .map(
                            each ->
                                SourceMemory.isDoubted(each.last)
                                    ? grounds.of(source.name(), each.last.group()).missing()
                                    : facts.counts().ranOut()))
            .distinct()
            .toList());
  }

  private boolean anySender(Predicate<SenderJudge> test) {
    return sources.stream().map(each -> each.senders).flatMap(Collection::stream).anyMatch(test);
  }
}
