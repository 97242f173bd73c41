package throng.proxy.sources;

import static throng.model.Completeness.MOST_MISSING;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.client.wire.Account;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.SourceRule;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Sender.Group;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.ScanCounts.Ground;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/** Where an epoch lacks phones, and how many, over all its sources. Every number is held back. */
final class Shortfall {
  /** In place of a source's number, for a sum over all of them. */
  static final int ALL_SOURCES = 0;

  static final Set<PatchId> EVERYWHERE = Set.of(Patches.WHOLE);

  private static final int MOST_LAPSING = 128;

  /** Three such deviations are the 0.02 by which a coverage may be off. */
  private static final double MOST_SD = 0.02 / 3;

  final EpochFacts facts;
  final Patches patches;
  final Grounds grounds;
  final Refill refill;

  /** The ground that is not complete, whatever its numbers. */
  final List<Served> served = new ArrayList<>();

  /** The phones that are marked, or missing beyond the usual. */
  final Layer absent;

  /** Whether some sender lacks phones. Those may be crowded anywhere in their tile. */
  final boolean senderLacks;

  /** The counted phones that have no position, by where they roughly are. */
  final Layer unplaced;

  /** Those that are not even roughly anywhere. */
  final long nowhere;

  /**
   * The marked phones that are nowhere or on excluded ground, which only the whole service area
   * lacks.
   */
  final long hidden;

  /** The next epoch's {@link SourceMemory#lapsing}, once it has been stated. */
  final List<Long> lapsing = new ArrayList<>();

  private final List<SourceJudge> sources;
  private final ScanCounts counts;
  private final SourceNoise noise;
  private final long phones;

  /** The missing phones that are taken to have switched off. A tile may be excused them all. */
  private double excused;

  private final Set<Long> wereLapsing;

  record Served(Set<PatchId> ground, State state) {}

  Shortfall(Grounds grounds, List<SourceJudge> sources, ShortTowns towns, List<Long> lapsedBefore) {
    wereLapsing = Set.copyOf(lapsedBefore);
    facts = grounds.facts;
    patches = grounds.patches;
    this.grounds = grounds;
    this.sources = sources;
    counts = facts.counts();
    noise = patches.noise();
    phones = counts.senders().stream().mapToLong(SenderCount::phones).sum();
    refill = new Refill(facts, patches);

    PatchSums out = patches.empty();
    sources.forEach(each -> addMissing(each, out));
    towns.addLacking(out);
    senderLacks = noise.shown(Counted.ABSENT, ALL_SOURCES, Math.round(out.of(Patches.WHOLE))) > 0;
    long markedNowhere = counts.marked().in(TileCounts.NO_TILE);
    out.add(counts.marked());
    out.addTo(Patches.WHOLE, (double) -markedNowhere);
    Set<PatchId> guessed = addNameless(out);
    absent = patches.hold(Counted.ABSENT, ALL_SOURCES, out);
    if (!guessed.isEmpty()) {
      serve(Sets.intersection(patches.footprint(absent.shown()), guessed), State.UNKNOWN);
    }
    long excluded = noise.shown(Counted.EXCLUDED, ALL_SOURCES, counts.hidden() + markedNowhere);
    hidden = (double) excluded > Subject.SLACK * (double) phones ? excluded : 0;
    long noTile = counts.unplaced().in(TileCounts.NO_TILE);
    PatchSums rough = patches.sum(counts.unplaced());
    rough.addTo(Patches.WHOLE, (double) -noTile);
    unplaced = patches.hold(Counted.UNPLACED, ALL_SOURCES, rough);
    nowhere = noise.shown(Counted.UNPLACED, ALL_SOURCES, noTile);

    sources.forEach(
        each -> serve(each.state == State.COMPLETE ? Set.of() : each.area(patches), each.state));
    addLacking();
    addStrayMarks();
    addAway();
    addUndeclared();
    addUnknown();
    towns.serve(this);
    // The holdback hides a few phones, but never most of them.
    if (out.of(Patches.WHOLE) > (double) phones && absent.isEmpty()) {
      serve(EVERYWHERE, State.UNKNOWN);
    }
    // Too few to show may be just over 2% of an area, whose coverage must then allow for them.
    if (senderLacks && served.stream().anyMatch(each -> each.state() == State.SHORT)) {
      absent.showWhole();
    }
  }

  /** States it for each patch. */
  Completeness state() {
    Layer lapsed = everywhere() == State.UNKNOWN ? noLayer() : lapsed();
    if (lapsed.isEmpty() && lapsing.isEmpty()) {
      addLagging();
    }
    Completeness plain = Completeness.unlisted(facts.admitted(), refill.reached(), everywhere());
    if (everywhere() == State.UNKNOWN) {
      return plain;
    }
    boolean uniform =
        lapsed.isEmpty()
            && absent.isEmpty()
            && unplaced.isEmpty()
            && nowhere + hidden == 0
            && plain.reached() == Completeness.WHOLE
            && served.stream().allMatch(each -> each.state().compareTo(everywhere()) <= 0);
    return uniform ? plain : new CompletenessBuilder(this, plain, lapsed).build();
  }

  private Layer noLayer() {
    return patches.hold(Counted.LAPSED, ALL_SOURCES, patches.empty());
  }

  /** Adds a source's missing phones, less those that usually run out. */
  private void addMissing(SourceJudge source, PatchSums all) {
    List<SenderJudge> behind = source.those(SenderJudge::owesPhones);
    if (SourceJudge.sum(behind, SenderCount::missing) == 0) {
      return;
    }
    // A group's tiles may also have phones that their senders have vouched for since.
    PatchSums theirs = patches.empty();
    behind.stream()
        .filter(each -> SourceMemory.isDoubted(each.last))
        .collect(Collectors.groupingBy(each -> each.last.group()))
        .forEach((group, some) -> addAtMost(theirs, ground(source, group).missing(), some, some));
    addAtMost(
        theirs,
        counts.ranOut(),
        source.those(Shortfall::isNewlyBehind),
        sources.stream().flatMap(each -> each.those(Shortfall::isNewlyBehind).stream()).toList());
    double number = behind.stream().mapToDouble(each -> each.excused).sum() * facts.admittedShare();
    excused += number;
    double share =
        behind.stream()
            .mapToDouble(each -> each.excused / (double) Math.max(1, each.peak.phones()))
            .reduce(
                number / Math.max(1, (double) source.subject.count().phones() + number), Math::max);
    PatchSums beyond = patches.empty();
    theirs.forEach(
        (key, missing) -> {
          double usual = number == 0 ? 0 : share * (grounds.present().of(key) + missing);
          beyond.addTo(key, missing - Math.min(missing, Math.min(number, usual)));
        });
    // What is usual in a large patch must not hide a town's loss in it.
    patches.raiseParents(beyond);
    beyond.forEach(all::addTo);
  }

  private static boolean isNewlyBehind(SenderJudge sender) {
    return sender.owesPhones() && !SourceMemory.isDoubted(sender.last);
  }

  /**
   * Adds some senders' share of some tiles' phones, which are summed {@code among} more senders.
   */
  private void addAtMost(
      PatchSums sums, TileCounts tiles, List<SenderJudge> senders, List<SenderJudge> among) {
    double most = (double) SourceJudge.sum(among, SenderCount::missing);
    if (most > 0) {
      double weight = senders.stream().mapToDouble(SenderJudge::allMissing).sum() / most;
      patches.sum(tiles).forEach((key, some) -> sums.addTo(key, weight * Math.min(some, most)));
    }
  }

  /**
   * Rows that name no phone may be of phones that no table has. Each stands for as much of a phone
   * as a good row does. No feed sheds them.
   */
  private Set<PatchId> addNameless(PatchSums out) {
    double good =
        sources.stream()
            .mapToDouble(
                each ->
                    (double) each.subject.declared().all().sum(Account::received)
                        - (double) each.subject.declared().all().sum(Account::nameless))
            .sum();
    double perRow =
        Math.min(
            1, (double) phones / facts.admittedShare() / Math.max(1, good * facts.carryEpochs()));
    Set<PatchId> guessed = new HashSet<>();
    patches
        .sum(counts.nameless())
        .forEach(
            (key, rows) -> {
              double more = Math.max(0, rows * perRow * facts.admittedShare() - out.of(key));
              out.addTo(key, more);
              // They may as well be of phones that still stand, so that no coverage can be given.
              if (more > Subject.SLACK * (grounds.present().of(key) + out.of(key))) {
                guessed.add(key);
              }
            });
    patches.raiseParents(out);
    return guessed;
  }

  /** A source that lacks over a hundredth is short where it does, so no noise hides 2%. */
  private void addLacking() {
    Set<PatchId> ground =
        sources.stream().anyMatch(SourceJudge::lacks) ? clearGround(absent, excused) : Set.of();
    for (SourceJudge source : sources) {
      if (source.awaitsPhones()) {
        PatchSums left = patches.empty();
        source.those(SenderJudge::mayBeOff).stream()
            .map(each -> ground(source, each.last.group()))
            .distinct()
            .forEach(each -> left.add(TileCounts.sum(List.of(each.missing(), each.standing()))));
        if (source.senders.stream()
            .anyMatch(each -> each.mayBeOff() && !SourceMemory.isDoubted(each.last))) {
          left.add(counts.ranOut());
        }
        Set<PatchId> theirs =
            patches.footprint(patches.hold(Counted.LEFT, ALL_SOURCES, left).shown());
        serve(theirs.isEmpty() ? source.area(patches) : theirs, State.FALLEN);
        source.blame(SourceRule.FALLEN, Double.NaN);
      }
      if (source.lacks() && !ground.isEmpty()) {
        serve(ground, source.isGuessed() ? State.UNKNOWN : State.SHORT);
      } else if (source.lacks()) {
        // They are too few to show anywhere, so a number would be off if they are many.
        boolean unlocated =
            source.senders.stream()
                .allMatch(each -> !each.last.group().locates() && each.unexcused() == 0);
        Set<PatchId> own = overlap(watch(source), source.area(patches));
        SenderCount count = source.subject.count();
        boolean many =
            source.subject.over(
                Counted.FIXLESS, (double) count.marked(), MOST_MISSING, (double) count.phones());
        if (own.isEmpty() && source.sizeable()) {
          serve(
              unlocated && (many || source.beginsToLoseIdlePhones())
                  ? source.area(patches)
                  : Set.of(),
              State.UNKNOWN);
          own = patches.footprint(absent.shown());
        }
        serve(own, many || source.isGuessed() ? State.UNKNOWN : State.SHORT);
      }
    }
  }

  /** A guess at where a source lacks phones goes no further than its declared area. */
  private Set<PatchId> overlap(Set<PatchId> some, Set<PatchId> others) {
    return Set.copyOf(
        Sets.union(
            Sets.filter(some, key -> key.within(others)),
            Sets.filter(others, key -> key.within(some))));
  }

  /** Marks that come in the grace are tallied an epoch before their feed declares them. */
  private void addStrayMarks() {
    long known = sources.stream().mapToLong(each -> each.subject.count().marked()).sum();
    long all = counts.senders().stream().mapToLong(SenderCount::marked).sum();
    if (noise.shown(Counted.FIXLESS, ALL_SOURCES, all - known) > 0) {
      serve(patches.footprint(absent.shown()), State.UNKNOWN);
    }
  }

  /** Phones that barely show may do so only in a patch far larger than their ground. */
  private Set<PatchId> clearGround(Layer phones, double spared) {
    Set<PatchId> ground = patches.footprint(phones.shown(), spared);
    ground.removeIf(
        key -> key.level() != Patches.PatchLevel.TILE && phones.of(key) < 2 * noise.floor());
    return ground;
  }

  /** Where a source's phones are, from the next epoch on. */
  private Set<PatchId> watch(SourceJudge source) {
    source.watched = true;
    PatchSums theirs = patches.empty();
    for (Group group : List.of(Group.WATCHED, Group.QUIET)) {
      theirs.add(ground(source, group).standing());
      theirs.add(ground(source, group).missing());
    }
    return patches.footprint(patches.hold(Counted.PHONES, source.subject.number(), theirs).shown());
  }

  /** A silent sender's phones may still stand, but nobody knows whether they have moved. */
  private void addAway() {
    List<TileCounts> tiles = new ArrayList<>();
    for (SourceJudge source : sources) {
      source.those(each -> each.away).stream()
          .collect(Collectors.groupingBy(each -> each.last.group()))
          .forEach(
              (group, some) -> {
                long theirs = SourceJudge.sum(some, each -> each.phones() + each.missing());
                if (group != Group.RUNNING) {
                  tiles.add(ground(source, group).standing());
                  tiles.add(ground(source, group).missing());
                } else if (source.subject.over(Counted.AWAY, (double) theirs, 0, (double) phones)) {
                  serve(source.area(patches), State.SHORT);
                }
              });
    }
    PatchSums sums = patches.sum(TileCounts.sum(tiles));
    Layer away = patches.hold(Counted.AWAY, ALL_SOURCES, sums);
    serve(
        away.isEmpty() && 2 * sums.of(Patches.WHOLE) > (double) phones
            ? EVERYWHERE
            : clearGround(away, 0),
        State.SHORT);
  }

  private void addUndeclared() {
    boolean onlySlight = sources.stream().noneMatch(SourceJudge::sizeable);
    if (sources.stream()
        .filter(each -> onlySlight || each.sizeable())
        .allMatch(SourceJudge::undeclared)) {
      serve(EVERYWHERE, State.UNDECLARED);
      return;
    }
    for (SourceJudge source : sources.stream().filter(SourceJudge::undeclared).toList()) {
      long unlocated =
          SourceJudge.sum(source.those(each -> !each.last.group().locates()), SenderCount::phones);
      if (source.subject.limits().area() != null
          || source.subject.over(Counted.HEARD, (double) unlocated, 0, (double) phones)) {
        serve(source.area(patches), State.UNDECLARED);
      }
      serve(source.subject.limits().area() == null ? watch(source) : Set.of(), State.UNDECLARED);
    }
  }

  private void addUnknown() {
    Set<Integer> known = new HashSet<>();
    sources.forEach(source -> source.senders.forEach(each -> known.add(each.last.id())));
    // A row that comes in the grace is tallied an epoch before its feed declares it.
    long strangers =
        counts.senders().stream()
            .filter(each -> !known.contains(each.sender()))
            .mapToLong(SenderCount::newcomers)
            .sum();
    if (noise.shown(Counted.HEARD, ALL_SOURCES, strangers) > 0
        || 2 * strangers > phones
        || facts.stored() == 0
        || refill.deviation() > MOST_SD) {
      serve(EVERYWHERE, State.UNKNOWN);
    }
    serve(NewGround.in(facts, patches), State.UNKNOWN);
    if (facts.shed()) {
      serve(EVERYWHERE, State.SHORT);
    }
    if (counts.forgot()) {
      serve(EVERYWHERE, State.FALLEN);
      blame(SenderCount::newcomers, SourceRule.FLEETING, Double.NaN);
    }
  }

  /** The phones that are out between two of their reports, if they are too many anywhere. */
  private Layer lapsed() {
    PatchSums sums = patches.sum(counts.lapsed());
    Layer lapsed = patches.hold(Counted.LAPSED, ALL_SOURCES, sums);
    if (lapsed.isEmpty() && wereLapsing.isEmpty()) {
      return lapsed;
    }
    ToDoubleFunction<PatchId> others = key -> Math.max(0, grounds.held().noisy(key));
    Predicate<PatchId> tooMany =
        key -> Completeness.tooManyLapsed(lapsed.noisy(key), others.applyAsDouble(key));
    Set<PatchId> shown = Set.copyOf(lapsed.shown().those(tooMany));
    // A number near the holdback would show only now and then, so a town's is followed below that.
    Set<PatchId> towns =
        IntStream.of(counts.lapsed().tiles())
            .filter(tile -> tile != TileCounts.NO_TILE)
            .mapToObj(patches::tile)
            .filter(key -> noise.mayShow(sums.of(key)))
            .filter(key -> wereLapsing.contains(patches.ground(key)) || key.within(shown))
            .filter(key -> lapsed.noisy(key) >= noise.floor() / 2 && tooMany.test(key))
            .collect(Collectors.toSet());
    Set<PatchId> found = Sets.union(shown, towns);
    if (found.isEmpty()) {
      return noLayer();
    }
    serve(
        towns.stream().filter(key -> !key.within(shown)).collect(Collectors.toSet()),
        State.UNKNOWN);
    towns.stream()
        .sorted(Comparator.<PatchId>comparingDouble(lapsed::noisy).thenComparingInt(PatchId::id))
        .limit(MOST_LAPSING)
        .forEach(key -> lapsing.add(patches.ground(key)));
    double worst =
        found.stream()
            .mapToDouble(key -> lapsed.noisy(key) / (lapsed.noisy(key) + others.applyAsDouble(key)))
            .max()
            .orElseThrow();
    blame(SenderCount::lapsed, SourceRule.LAPSED, worst);
    return lapsed;
  }

  /** A source's own sum shows fewer lapsed phones than a tile's can, but not where they are. */
  private void addLagging() {
    for (SourceJudge source : sources) {
      if (source.lapsesByLagging() && !source.lacks()) {
        serve(source.area(patches), State.UNKNOWN);
        source.blame(SourceRule.DELAYED, Double.NaN);
      }
    }
  }

  /** Has the source with the most of some phones say that it breaks a rule. */
  private void blame(ToLongFunction<SenderCount> some, SourceRule rule, double share) {
    if (!sources.isEmpty()) {
      Collections.max(
              sources, Comparator.comparingLong(each -> some.applyAsLong(each.subject.count())))
          .blame(rule, share);
    }
  }

  void serve(Set<PatchId> ground, State state) {
    if (!ground.isEmpty()) {
      served.add(new Served(ground, state));
    }
  }

  private Ground ground(SourceJudge source, Group group) {
    return grounds.of(source.name(), group);
  }

  private State everywhere() {
    return served.stream()
        .filter(each -> each.ground().contains(Patches.WHOLE))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }
}
