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
import java.util.stream.Stream;
import throng.client.wire.Account;
import throng.client.wire.Parcel;
import throng.model.Build;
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

  /**
   * @param phones how many it concerns in each of its patches, as held back; 0 if nobody can tell
   */
  record Served(Set<PatchId> ground, State state, double phones) {}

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

    ExactSums out = new ExactSums(patches);
    long newlyMissing =
        sources.stream()
            .mapToLong(
                each -> SourceJudge.sum(each.those(Shortfall::isNewlyBehind), SenderCount::missing))
            .sum();
    sources.forEach(each -> addMissing(each, newlyMissing, out));
    towns.addLacking(out);
    senderLacks = noise.shown(Counted.ABSENT, ALL_SOURCES, Math.round(out.total())) > 0;
    out.add(ExactSums.placed(patches, counts.marked()));
    ExactSums nameless = namelessBeyond(out);
    out.add(nameless);
    absent = out.raised(Counted.ABSENT, ALL_SOURCES).hold(Counted.ABSENT, ALL_SOURCES);
    if (counts.nameless().total() > 0) {
      addGuessed(nameless);
    }
    long markedNowhere = ExactSums.nowhere(counts.marked());
    long excluded = noise.shown(Counted.EXCLUDED, ALL_SOURCES, counts.hidden() + markedNowhere);
    hidden = (double) excluded > Subject.SLACK * (double) phones ? excluded : 0;
    unplaced = ExactSums.placed(patches, counts.unplaced()).hold(Counted.UNPLACED, ALL_SOURCES);
    nowhere = noise.shown(Counted.UNPLACED, ALL_SOURCES, ExactSums.nowhere(counts.unplaced()));
    sources.forEach(
        each -> serve(each.state == State.COMPLETE ? Set.of() : each.area(patches), each.state));
    addLacking();
    addStrayMarks();
    addAway();
    addUndeclared();
    addUnknown();
    towns.serve(this);
    // The holdback hides a few phones, but never most of them.
    if (out.total() > (double) phones && absent.isEmpty()) {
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
    if (lapsed.isEmpty()) {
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
    return new ExactSums(patches).hold(Counted.LAPSED, ALL_SOURCES);
  }

  /**
   * Adds a source's missing phones, less those that usually run out.
   *
   * @param newlyMissing those of all sources' senders that have only just fallen behind
   */
  private void addMissing(SourceJudge source, long newlyMissing, ExactSums all) {
    List<SenderJudge> behind = source.those(SenderJudge::owesPhones);
    if (SourceJudge.sum(behind, SenderCount::missing) == 0) {
      return;
    }
    // A group's tiles may also have phones that their senders have vouched for since.
    ExactSums theirs = new ExactSums(patches);
    behind.stream()
        .filter(each -> SourceMemory.isDoubted(each.last))
        .collect(Collectors.groupingBy(each -> each.last.group()))
        .forEach(
            (group, some) ->
                addAtMost(
                    theirs,
                    ground(source, group).missing(),
                    some,
                    (double) SourceJudge.sum(some, SenderCount::missing)));
    addAtMost(
        theirs, counts.ranOut(), source.those(Shortfall::isNewlyBehind), (double) newlyMissing);
    double number = behind.stream().mapToDouble(each -> each.excused).sum() * facts.admittedShare();
    excused += number;
    double share =
        behind.stream()
            .mapToDouble(each -> each.excused / (double) Math.max(1, each.peak.phones()))
            .reduce(
                number / Math.max(1, (double) source.subject.count().phones() + number), Math::max);
    ExactSums beyond =
        theirs.with(
            grounds.present(),
            (missing, present) ->
                Math.max(0, missing - Math.min(number, share * (present + missing))));
    // What is usual in a large patch must not hide a town's loss in it.
    all.add(beyond.raised(Counted.ABSENT, source.subject.number()));
  }

  private static boolean isNewlyBehind(SenderJudge sender) {
    return sender.owesPhones() && !SourceMemory.isDoubted(sender.last);
  }

  /**
   * Adds some senders' share of some tiles' phones, which are of senders that miss {@code most} in
   * all.
   */
  private void addAtMost(ExactSums sums, TileCounts tiles, List<SenderJudge> senders, double most) {
    if (most > 0) {
      double weight = senders.stream().mapToDouble(SenderJudge::allMissing).sum() / most;
      sums.add(new ExactSums(patches, tiles).map(some -> weight * Math.min(some, most)));
    }
  }

  /**
   * Rows that name no phone may be of phones that no table has. Each stands for as much of a phone
   * as a good row does. No feed sheds them.
   */
  private ExactSums namelessBeyond(ExactSums out) {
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
    return new ExactSums(patches, counts.nameless())
        .with(out, (rows, known) -> Math.max(0, rows * perRow * facts.admittedShare() - known));
  }

  /** Those rows may as well be of phones that still stand, so that no coverage can be given. */
  private void addGuessed(ExactSums nameless) {
    Layer held = nameless.raised(Counted.NAMELESS, ALL_SOURCES).hold(Counted.NAMELESS, ALL_SOURCES);
    Set<PatchId> ground = patches.footprint(absent.shown());
    ground.removeIf(
        key ->
            key.andAbove().anyMatch(each -> held.faint(each) == 0)
                || held.noisy(key) <= Subject.SLACK * (grounds.held().noisy(key) + absent.of(key)));
    doubt(ground, State.UNKNOWN, held::noisy);
  }

  /** A source that lacks over a hundredth is short where it does, so no noise hides 2%. */
  private void addLacking() {
    Set<PatchId> ground =
        sources.stream().anyMatch(SourceJudge::lacks) ? clearGround(absent, excused) : Set.of();
    for (SourceJudge source : sources) {
      if (source.awaitsPhones()) {
        ExactSums left = new ExactSums(patches);
        source.those(SenderJudge::mayBeOff).stream()
            .map(each -> ground(source, each.last.group()))
            .distinct()
            .forEach(each -> left.add(new ExactSums(patches, each.missing(), each.standing())));
        if (source.senders.stream()
            .anyMatch(each -> each.mayBeOff() && !SourceMemory.isDoubted(each.last))) {
          left.add(new ExactSums(patches, counts.ranOut()));
        }
        Layer held = left.hold(Counted.LEFT, ALL_SOURCES);
        Set<PatchId> theirs = patches.footprint(held.shown());
        doubt(theirs.isEmpty() ? source.area(patches) : theirs, State.FALLEN, held::of);
        source.blame(SourceRule.FALLEN, Double.NaN);
      }
      Set<PatchId> clear = source.lacks() ? source.own(ground, patches) : Set.of();
      if (!clear.isEmpty()) {
        serve(clear, source.isGuessed() ? State.UNKNOWN : State.SHORT);
      } else if (source.lacks()) {
        // They are too few to show anywhere, so a number would be off if they are many.
        boolean unlocated =
            source.senders.stream()
                .allMatch(each -> !each.last.group().locates() && each.unexcused() == 0);
        Set<PatchId> own = source.own(watch(source), patches);
        double bad = (double) new Causes(source.subject).ofBadRows();
        boolean many =
            source.subject.over(
                Counted.FIXLESS, bad, MOST_MISSING, (double) source.subject.count().phones());
        if (own.isEmpty() && source.sizeable()) {
          serve(
              unlocated && (many || source.beginsToLoseIdlePhones())
                  ? source.area(patches)
                  : Set.of(),
              State.UNKNOWN);
          own = source.own(patches.footprint(absent.shown()), patches);
        }
        serve(own, many || source.isGuessed() ? State.UNKNOWN : State.SHORT);
      }
    }
  }

  /** Marks that come in the grace are tallied an epoch before their feed declares them. */
  private void addStrayMarks() {
    long known = sources.stream().mapToLong(each -> each.subject.count().marked()).sum();
    long all = counts.senders().stream().mapToLong(SenderCount::marked).sum();
    if (noise.shown(Counted.FIXLESS, ALL_SOURCES, all - known) == 0) {
      return;
    }
    Set<Long> undeclared = new HashSet<>(counts.runs().keySet());
    sources.forEach(
        source ->
            source
                .subject
                .declared()
                .all()
                .all()
                .forEach(each -> undeclared.remove(each.run().feed())));
    Set<Integer> theirs = undeclared.stream().map(Parcel::source).collect(Collectors.toSet());
    List<SourceJudge> owners =
        sources.stream().filter(each -> theirs.contains(each.subject.number())).toList();
    Set<PatchId> ground = patches.footprint(absent.shown());
    if (owners.isEmpty() || owners.size() < theirs.size()) {
      serve(ground, State.UNKNOWN);
    }
    owners.forEach(each -> serve(each.own(ground, patches), State.UNKNOWN));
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
    ExactSums theirs = new ExactSums(patches);
    for (Group group : List.of(Group.WATCHED, Group.QUIET)) {
      Ground each = ground(source, group);
      theirs.add(new ExactSums(patches, each.standing(), each.missing()));
    }
    return patches.footprint(theirs.hold(Counted.PHONES, source.subject.number()).shown());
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
    ExactSums sums = new ExactSums(patches, TileCounts.sum(tiles));
    Layer away = sums.hold(Counted.AWAY, ALL_SOURCES);
    serve(
        away.isEmpty() && 2 * sums.total() > (double) phones ? EVERYWHERE : clearGround(away, 0),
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
    Layer lapsed = new ExactSums(patches, counts.lapsed()).hold(Counted.LAPSED, ALL_SOURCES);
    if (lapsed.isEmpty() && wereLapsing.isEmpty()) {
      return lapsed;
    }
    ToDoubleFunction<PatchId> others = key -> Math.max(0, grounds.held().noisy(key));
    Predicate<PatchId> tooMany =
        key -> Completeness.tooManyLapsed(lapsed.noisy(key), others.applyAsDouble(key));
    Set<PatchId> shown = Set.copyOf(lapsed.shown().those(tooMany));
    // A number near the holdback would show only now and then, so a town's is followed below that.
    List<PatchId> peopled =
        Stream.of(grounds.held(), lapsed)
            .flatMap(each -> each.shown().at(Patches.PatchLevel.TILE).stream())
            .filter(key -> wereLapsing.contains(patches.ground(key)) || key.within(shown))
            .distinct()
            .toList();
    lapsed.draw(peopled);
    List<PatchId> towns =
        peopled.stream().filter(key -> lapsed.faint(key) > 0 && tooMany.test(key)).toList();
    Set<PatchId> found = Sets.union(shown, Set.copyOf(towns));
    if (found.isEmpty()) {
      return noLayer();
    }
    lapsed.show(towns.stream().filter(key -> !key.within(shown)).toList());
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
      served.add(new Served(ground, state, 0));
    }
  }

  /** Serves a state that concerns only so many phones in each patch. */
  void doubt(Set<PatchId> ground, State state, ToDoubleFunction<PatchId> phones) {
    boolean sized = facts.inVersion(Build.VERSION_8);
    for (PatchId key : ground) {
      double some = sized ? Math.max(0, phones.applyAsDouble(key)) : 0;
      served.add(new Served(Set.of(key), state, some));
    }
  }

  private Ground ground(SourceJudge source, Group group) {
    return grounds.of(source.name(), group);
  }

  private State everywhere() {
    return served.stream()
        .filter(each -> each.phones() == 0 && each.ground().contains(Patches.WHOLE))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }
}
