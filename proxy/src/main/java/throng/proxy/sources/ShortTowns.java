package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;
import static throng.proxy.sources.Shortfall.ALL_SOURCES;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.Exclusion;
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

  /** A surge is known as one within about so long. */
  private static final double GAINS_MILLIS = 60_000;

  /** More are awaited in the patches that hold them. */
  private static final int MOST = Completeness.MAX_TILES;

  private final EpochFacts facts;
  private final Patches patches;
  private final Grounds grounds;
  private final ShortGround shortGround;
  private final List<SourceJudge> sources;
  private final Map<String, SourceJudge> byName;
  private final @Nullable Census census;
  private final Supplier<PatchSums> had;
  private final Supplier<Layer> withMarked;

  /** The ground that is excluded now, by the slot since which it is. */
  private final Supplier<Map<Long, Set<PatchId>>> excluded = Suppliers.memoize(this::findExcluded);

  private final Map<Key, ShortTown> towns = new LinkedHashMap<>();

  private record Key(String source, Kind kind, PatchId patch) {}

  /**
   * A sender's phones that have not come back are being taken for switched off.
   *
   * @param group where the tables have summed them; null if the tables were lost
   * @param killed its run ended with no word, and another has taken its place
   * @param replaced another sender has taken its place
   * @param surgeGone they may be those of a surge, which are expected to go
   * @param allowed the share of any patch's phones that may have switched off meanwhile
   */
  record WriteOff(
      @Nullable Group group, boolean killed, boolean replaced, boolean surgeGone, double allowed) {
    WriteOff and(WriteOff other) {
      return new WriteOff(
          group,
          killed || other.killed,
          replaced || other.replaced,
          surgeGone && other.surgeGone,
          Math.max(allowed, other.allowed));
    }
  }

  ShortTowns(SourceMemory memory, Grounds grounds, List<SourceJudge> sources) {
    facts = grounds.facts;
    patches = grounds.patches;
    this.grounds = grounds;
    shortGround = new ShortGround(grounds, this::now);
    this.sources = sources;
    byName = Maps.uniqueIndex(sources, SourceJudge::name);
    Census last = memory.census();
    Census valid = last != null && last.isOf(patches.grid()) ? last : null;
    census = valid;
    had = Suppliers.memoize(() -> valid == null ? patches.empty() : valid.numbers(patches));
    withMarked =
        Suppliers.memoize(
            () -> new ExactSums(patches, facts.counts().marked()).holdWith(grounds.held()));
    memory.townsIn(facts).forEach(this::keep);
    for (SourceJudge source : sources) {
      source.writeOffs().forEach(each -> find(source, each));
      note(source);
    }
    if (towns.size() > MOST) {
      towns.entrySet().removeIf(each -> !isShort(each.getKey().patch, each.getValue()));
    }
    // Slight ones go first, so that they make no doubt spread.
    mergeUp(kind -> kind == Kind.SLIGHT);
    mergeUp(any -> true);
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
    if (town.kind() == Kind.NOTED) {
      town.patch(patches).ifPresent(patch -> await(patch, town));
      return;
    }
    // The phones of before an upgrade must run out before they can be missed.
    boolean early =
        town.kind() == Kind.INHERITED
            && source != null
            && facts.countOf(source.subject.number()).phones() > 0;
    town.patch(patches)
        .filter(patch -> !hasEmptied(patch, town) && !isExcluded(patch, town))
        .ifPresent(
            patch -> {
              long since = town.reachedMillis() > 0 ? town.reachedMillis() : facts.endMillis();
              boolean reached =
                  now(patch) >= town.least() || 2 * town.least() < patches.noise().floor();
              ShortTown next = town.with(name, reached ? since : 0);
              if (early || facts.shed() || isShort(patch, next)) {
                await(patch, next);
              } else if (town.kind() != Kind.INHERITED
                  && facts.endMillis() < since + EpochFacts.WATCH_MILLIS) {
                // Those that made up its number may only be passing through.
                await(patch, next.asDoubted());
              }
            });
  }

  private Map<Long, Set<PatchId>> findExcluded() {
    long slot = facts.parameters().epochs().slot(facts.epoch());
    return facts.catalog().get(CatalogPart.EXCLUSIONS).stream()
        .filter(each -> each.holdsIn(slot))
        .collect(
            Collectors.toMap(
                Exclusion::fromSlot,
                each -> DeclaredArea.footprint(each.shape(), patches),
                Sets::union));
  }

  /** Its phones are in no patch any more, so it can't have its number again. */
  private boolean isExcluded(PatchId patch, ShortTown town) {
    long last = facts.parameters().epochs().slot(facts.previous());
    return excluded.get().entrySet().stream()
        .anyMatch(
            each ->
                (town.kind() == Kind.INHERITED || each.getKey() > last)
                    && patch.within(each.getValue()));
  }

  /**
   * Notes how many phones a town has from other runs when a replaced one's begin to run out. Its
   * train may have left by the time that those are given up.
   */
  private void note(SourceJudge source) {
    boolean handsOver =
        !source.those(each -> each.replaced() && !each.forgotten()).isEmpty()
            && facts.carryMillis() <= EpochFacts.WATCH_MILLIS
            && facts.inVersion(Build.VERSION_8)
            && !facts.shed();
    if (!handsOver) {
      towns.keySet().removeIf(key -> key.kind == Kind.NOTED && key.source.equals(source.name()));
      return;
    }
    ExactSums stale = new ExactSums(patches, grounds.of(source.name(), Group.REPLACED).standing());
    Layer others = stale.map(phones -> -phones).holdWith(grounds.held());
    missed(source, Group.REPLACED)
        .forEach(
            (patch, dent) -> {
              double kept = others.faint(patch);
              towns.putIfAbsent(
                  new Key(source.name(), Kind.NOTED, patch),
                  town(source.name(), Kind.NOTED, patch, 0, 0, kept + dent, kept));
            });
  }

  private void await(PatchId patch, ShortTown town) {
    towns.merge(new Key(town.source(), town.kind(), patch), town, ShortTown::and);
  }

  /** Whether those that it kept have left it, or switched off, until too few remain to show. */
  private boolean hasEmptied(PatchId patch, ShortTown town) {
    if (census == null || facts.shed() || isDeserted(town)) {
      return false;
    }
    double left =
        Math.max(had.get().of(patch), nowIn(withMarked.get(), patch, facts.counts().marked()));
    return left < patches.noise().floor() && patches.beyondNoise(town.kept() - left, 1);
  }

  private static boolean isDeserted(ShortTown town) {
    return town.kept() <= (1 - DESERTED) * town.due();
  }

  private String fullestSource() {
    return sources.stream()
        .filter(each -> each.subject.before().listed())
        .max(Comparator.comparingLong(each -> each.subject.heldPhones()))
        .map(SourceJudge::name)
        .orElse("");
  }

  /** One that has the least may still be filling, unless it has all that are due. */
  private boolean isShort(PatchId patch, ShortTown town) {
    if (town.kind() == Kind.NOTED) {
      return false;
    }
    return town.reachedMillis() == 0
        || (facts.endMillis() < town.reachedMillis() + facts.watchMillis()
            && now(patch) < (1 - MOST_MISSING) * town.due() - patches.noise().floor() / 3);
  }

  /** A patch's phones, as held back, and as if none had been shed. */
  private double now(PatchId patch) {
    return nowIn(grounds.held(), patch, TileCounts.NONE) / facts.admittedShare();
  }

  /** Takes a layer of the counted phones and so many more. */
  private double nowIn(Layer phones, PatchId patch, TileCounts more) {
    if (patch.equals(Patches.WHOLE)) {
      long others = patches.noise().phones(Counted.ABSENT, ALL_SOURCES, (double) more.total());
      return (double) (facts.stored() + others);
    }
    return phones.faint(patch);
  }

  /** A patch that is not in the census may have had any number. */
  private double mostHad(PatchId patch) {
    return had.get().has(patch) ? had.get().of(patch) : Double.MAX_VALUE;
  }

  private void find(SourceJudge source, WriteOff writeOff) {
    Group group = writeOff.group();
    double allowed = writeOff.allowed();
    PatchSums dents;
    boolean alone = true;
    if (group != null) {
      dents = missed(source, group);
    } else if (census != null) {
      allowed = MOST_MISSING + Fall.drift(facts.endMillis() - census.millis());
      alone = sources.stream().flatMap(each -> each.senders.stream()).noneMatch(SenderJudge::isOut);
      // Without the tables, nothing tells phones that are lacking from phones that have moved.
      dents = fewer(source);
      if (alone && !writeOff.replaced()) {
        // The same runs went on and drop nothing anew, so the total says how many are lacking.
        double inAll = had.get().of(Patches.WHOLE) - now(Patches.WHOLE);
        dents.forEach(
            (key, dent) ->
                dents.put(
                    key, dent > Fall.LARGE * had.get().of(key) ? dent : Math.min(dent, inAll)));
      }
    } else {
      return;
    }
    if (writeOff.surgeGone()) {
      PatchSums calm = beforeSurge();
      dents.forEach((key, dent) -> dents.put(key, Math.min(dent, calm.of(key) - now(key))));
      allowed = Math.max(allowed, Fall.LARGE);
    }
    towns.replaceAll(
        (key, town) ->
            key.kind != Kind.NOTED && patches.beyondNoise(dents.of(key.patch), 1)
                ? town.keeping(key.kind == Kind.LOST ? now(key.patch) : kept(source, key.patch))
                : town);
    List<PatchId> ground = shortGround.where(dents, Math.min(DESERTED, allowed));
    shortGround
        .slight(dents, ground)
        .forEach(
            (patch, beyond) -> {
              double kept = now(patch);
              double due = kept + dents.of(patch);
              await(patch, town(source.name(), Kind.SLIGHT, patch, kept + beyond, 0, due, kept));
            });
    double inTowns = ground.stream().mapToDouble(dents::of).sum();
    boolean ofSource = inTowns > Subject.SLACK * (double) source.subject.heldPhones();
    for (PatchId patch : ground) {
      double dent = dents.of(patch);
      ShortTown noted = towns.get(new Key(source.name(), Kind.NOTED, patch));
      if (noted != null && hasEmptied(patch, noted)) {
        continue;
      }
      double kept = kept(source, patch);
      double due = now(patch) + dent;
      boolean many = ofSource || dent > Fall.drift(EpochFacts.WATCH_MILLIS) * due;
      boolean lost =
          (writeOff.killed() && group != null && many)
              || (writeOff.replaced() && alone && dent > DESERTED * (dent + kept));
      double slack = Math.max(patches.noise().floor() / 3, Math.min(Fall.LARGE, allowed) * due);
      Kind kind = lost ? Kind.LOST : Kind.DOUBTED;
      double known = group == null || group == Group.FORMER ? 0 : dent;
      await(
          patch,
          town(source.name(), kind, patch, due - Math.min(slack, dent / 2), known, due, kept));
    }
  }

  /** A patch's phones but for those that a source is giving up, though its train may have left. */
  private double kept(SourceJudge source, PatchId patch) {
    ShortTown noted = towns.get(new Key(source.name(), Kind.NOTED, patch));
    return Math.max(now(patch), noted == null ? 0 : noted.kept());
  }

  /**
   * Each patch's number less its gains, and less all that were too thin to place within its
   * parents. Those don't explain a far greater fall than its parent's.
   */
  private PatchSums beforeSurge() {
    PatchSums gains = gains();
    PatchSums placed = gains.ofChildren((key, phones) -> phones);
    PatchSums calm = patches.empty();
    had.get()
        .forEach(
            (key, phones) -> {
              double thin =
                  key.andAbove()
                      .skip(1)
                      .mapToDouble(each -> Math.max(0, gains.of(each) - placed.of(each)))
                      .sum();
              double own = phones - gains.of(key);
              double withParent = now(key.parent()) / Math.max(1, had.get().of(key.parent()));
              double least = Math.min(own, (1 - Fall.LARGE) * withParent * phones);
              calm.put(key, Math.max(own - thin, least));
            });
    return calm;
  }

  private PatchSums gains() {
    return census == null ? patches.empty() : census.gained(patches);
  }

  /** By how many of a group's missing phones each patch is short. */
  private PatchSums missed(SourceJudge source, Group group) {
    ExactSums sums = new ExactSums(patches, grounds.of(source.name(), group).missing());
    PatchSums dents = patches.empty();
    if (group != Group.FORMER) {
      sums.hold(Counted.ABSENT, ALL_SOURCES)
          .shown()
          .forEach((key, missing) -> dents.put(key, dent(key, unshed(missing))));
      return dents;
    }
    // The tables have only those that ran out in this epoch, which must be more than a night's.
    Layer held = sums.hold(Counted.RAN_OUT, ALL_SOURCES);
    double epochs = Math.max(1, (double) SenderCount.LATELY_MILLIS / (double) facts.epochMillis());
    fewer(source)
        .forEach(
            (key, fewer) -> {
              double ranOut = held.noisy(key) >= facts.rules().k() ? unshed(held.noisy(key)) : 0;
              if (ranOut > Fall.drift(facts.epochMillis()) * mostHad(key)) {
                dents.put(key, Math.min(fewer, epochs * ranOut));
              }
            });
    return dents;
  }

  private double dent(PatchId patch, double missing) {
    return Math.min(missing, mostHad(patch) - now(patch));
  }

  private double unshed(double phones) {
    return phones * Shedding.ALL / Math.max(1, facts.leastAdmitted());
  }

  /** By how many each patch of a source's area is short, for whatever cause. */
  private PatchSums fewer(SourceJudge source) {
    Set<PatchId> area = source.area(patches);
    PatchSums dents = patches.empty();
    had.get()
        .forEach(
            (key, phones) -> {
              double dent = phones - now(key);
              if (patches.beyondNoise(dent, 1) && key.within(area)) {
                dents.put(key, dent);
              }
            });
    return dents;
  }

  private ShortTown town(
      String source,
      Kind kind,
      PatchId patch,
      double least,
      double lacking,
      double due,
      double kept) {
    return ShortTown.in(
        patches.grid(), patch.level(), patches.box(patch), source, kind, least, lacking, due, kept);
  }

  private void mergeUp(Predicate<Kind> kinds) {
    for (PatchLevel level : List.of(PatchLevel.TILE, PatchLevel.SQUARE, PatchLevel.DISTRICT)) {
      if (towns.size() > MOST) {
        mergeUp(level, Maps.filterKeys(towns, key -> kinds.test(key.kind)));
      }
    }
  }

  /** Awaits those of a level in their parents, which must gain as many phones. */
  private void mergeUp(PatchLevel level, Map<Key, ShortTown> some) {
    Map<Key, Double> gains = new LinkedHashMap<>();
    Map<Key, Double> beyondCensus = new HashMap<>();
    some.forEach(
        (key, town) -> {
          PatchId patch = key.patch.level() == level ? key.patch.parent() : key.patch;
          double gain = Math.max(0, town.least() - now(key.patch));
          Key merged = new Key(key.source, key.kind, patch);
          gains.merge(merged, gain, Double::sum);
          beyondCensus.merge(
              merged, Math.max(0, town.least() - had.get().of(key.patch)), Double::sum);
        });
    some.clear();
    gains.forEach(
        (key, gain) -> {
          // Under shedding, those that lack phones by chance are beside others that have as many
          // more.
          double most =
              mostHad(key.patch) + beyondCensus.getOrDefault(key, 0.0) - patches.noise().floor();
          double due = Math.min(now(key.patch) + gain, facts.shed() ? most : Double.MAX_VALUE);
          towns.put(key, town(key.source, key.kind, key.patch, due, 0, due, now(key.patch)));
        });
  }

  /** Adds the phones that the tables have given up, beside those that are {@code out} anyway. */
  void addLacking(ExactSums out) {
    double share = facts.admittedShare();
    towns.forEach(
        (key, town) -> {
          if (key.kind == Kind.LOST) {
            out.fill(key.patch, (town.due() - now(key.patch)) * share, town.lacking() * share);
          }
        });
  }

  /** Says what holds in each, and in the ground that has shrunk as some sender fell. */
  void serve(Shortfall shortfall) {
    towns.forEach(
        (key, town) -> {
          if (!isShort(key.patch, town)) {
            return;
          }
          if (key.kind == Kind.SLIGHT) {
            shortfall.doubt(Set.of(key.patch), State.COMPLETE, any -> town.least() - town.kept());
          } else {
            SourceJudge source = byName.get(town.source());
            // One that lacks so few was found by its thin ground, which may be any of its source's.
            boolean thin = town.kept() > (1 - MOST_MISSING) * town.due();
            Set<PatchId> ground = Set.of(key.patch);
            shortfall.doubt(
                thin && source != null ? source.own(ground, patches) : ground,
                blame(town),
                // Nobody hears of those who enter a deserted one.
                any -> isDeserted(town) ? 0 : Math.max(town.lacking(), town.due() - town.kept()));
          }
        });
    for (SourceJudge source : sources) {
      List<SenderJudge> fallen = source.fallenSenders();
      PatchSums dents = fallen.isEmpty() ? patches.empty() : fewer(source);
      List<PatchId> ground = shortGround.where(dents, MOST_MISSING);
      if (!ground.isEmpty()) {
        shortfall.doubt(Set.copyOf(ground), State.FALLEN, dents::of);
        fallen.forEach(source::blameFall);
      }
      PatchSums slight = shortGround.slight(dents, ground);
      shortfall.doubt(Set.copyOf(slight.those(any -> true)), State.COMPLETE, slight::of);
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
    PatchSums next = patches.empty();
    TileCounts unvouched = unvouched();
    Layer due = new ExactSums(patches, unvouched).holdWith(grounds.held());
    boolean none = unvouched.total() == 0;
    for (PatchId key : Iterables.concat(due.overFloor(), had.get().those(any -> true))) {
      if (!next.has(key)) {
        double with = none ? 0 : nowIn(due, key, unvouched);
        next.put(key, Math.max(now(key), Math.min(mostHad(key), with)));
      }
    }
    if (anySender(SenderJudge::slowsCensus)) {
      double kept = StrictMath.exp(-Fall.drift(facts.millisSince(facts.previous())));
      had.get().forEach((key, phones) -> raise(next, key, kept * phones));
    }
    return Census.of(next, nextGains(next), patches, facts.endMillis());
  }

  /** They add up during a surge, and else fade. Another town's feed is no surge. */
  private PatchSums nextGains(PatchSums next) {
    PatchSums gains = patches.empty();
    boolean surge = anySender(each -> each.peak.surge() && !each.forgotten());
    if (surge || !anySender(SenderJudge::fills)) {
      PatchSums last = gains();
      double left = surge ? 1 : StrictMath.exp(-facts.millisSince(facts.previous()) / GAINS_MILLIS);
      next.forEach(
          (key, phones) -> gains.put(key, left * last.of(key) + phones - had.get().of(key)));
    }
    return gains;
  }

  private static void raise(PatchSums sums, PatchId key, double least) {
    sums.put(key, Math.max(sums.of(key), least));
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
