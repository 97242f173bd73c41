package throng.proxy.sources;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import throng.client.wire.Account;
import throng.client.wire.Rows;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.SourceRule;
import throng.proxy.sources.Judgement.Judged;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Shares.Share;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews.Refusals;
import throng.proxy.wire.TileCounts;

/** Where an epoch may lack phones, and how many, by its sources. Every number is held back. */
public final class Shortfall {
  /** In place of a source's number, for a sum over all of them. */
  static final int ALL_SOURCES = 0;

  private static final Set<PatchId> EVERYWHERE = Set.of(Patches.WHOLE);

  /** Three such deviations are the 0.02 by which a coverage may be off. */
  private static final double MOST_SD = 0.02 / 3;

  /** Of a fast train, in metres a second. */
  private static final double TOP_SPEED = 100;

  final EpochFacts facts;
  private final Patches patches;
  private final SourceMemory memory;

  /** The ground that each source serves which is not complete. */
  final List<Served> served = new ArrayList<>();

  final List<Loss> losses = new ArrayList<>();

  /**
   * About how many phones have no fix, have their reports refused or ran out in an interruption,
   * and are in no source's loss.
   */
  final Layer refused;

  /** The counted phones that have no position, by where they roughly are. */
  final Layer unplaced;

  /** Those that are not even roughly anywhere. */
  final long nowhere;

  /**
   * The phones that sources lack, beyond those, on ground that is excluded or that nobody can tell.
   */
  double unlocated;

  /** Those that all sources have, as if none were shed. */
  final double phones;

  final Refill refill;
  private final Lapses lapses;
  private final IdleRefusals idle;

  /** What storage is told, and what the next epoch starts from. */
  public record Statement(Completeness completeness, SourceMemory memory) {}

  record Served(Set<PatchId> ground, State state) {}

  public Shortfall(Judgement judgement) {
    facts = judgement.facts();
    patches = judgement.patches();
    memory = judgement.memory();
    List<Judged> all = judgement.judged();
    phones = all.stream().mapToLong(each -> each.state().phones()).sum();
    refill = new Refill(facts, patches);
    lapses = new Lapses(patches, all);
    // An incomplete source's loss is measured in phones already.
    idle =
        new IdleRefusals(
            patches,
            all.stream().filter(each -> !each.state().lacksPhones()).map(Judged::subject).toList());
    boolean onlySlight = all.stream().allMatch(Shortfall::slight);
    Predicate<Judged> counts = each -> onlySlight || !slight(each);
    double excluded = 0;
    PatchSums refusing = patches.sum(TileCounts.NONE);
    for (Judged each : all) {
      // Its loss is of the phones that it had. It may also refuse a town that is new to it.
      Set<PatchId> lossy =
          each.state().lacksPhones() && counts.test(each)
              ? addIncomplete(each, phones - each.state().phones())
              : Set.of();
      excluded += addRefused(each.subject(), lossy, refusing);
      addInterrupted(each, refusing);
    }
    // Only the service area's own count has the phones on excluded ground, or lacks them.
    long hidden = patches.noise().shown(Counted.EXCLUDED, ALL_SOURCES, Math.round(excluded));
    unlocated += (double) hidden > Subject.SLACK * phones ? (double) hidden : 0;
    Set<Integer> known =
        all.stream().map(each -> each.subject().number()).collect(Collectors.toSet());
    // A row that comes in the grace is tallied an epoch before its feed declares it.
    long rows =
        facts.counts().stream()
            .filter(each -> !known.contains(each.source()))
            .flatMap(each -> each.runs().values().stream())
            .mapToLong(SourceCount.Run::rows)
            .sum();
    boolean undeclaredRows =
        (onlySlight ? rows : patches.noise().shown(Counted.HEARD, ALL_SOURCES, rows)) > 0;
    if (undeclaredRows || refill.deviation() > MOST_SD) {
      served.add(new Served(EVERYWHERE, State.UNKNOWN));
    }
    if (all.stream().filter(counts).allMatch(each -> each.state().fails(SourceRule.UNDECLARED))) {
      served.add(new Served(EVERYWHERE, State.UNDECLARED));
    } else {
      all.stream()
          .filter(each -> each.state().listed() || counts.test(each))
          .filter(each -> each.state().fails(SourceRule.UNDECLARED))
          .forEach(each -> served.add(new Served(footprint(each), State.UNDECLARED)));
    }
    all.stream()
        .filter(counts)
        .filter(each -> each.state().fails(SourceRule.FALLEN))
        .forEach(each -> served.add(new Served(footprint(each), State.FALLEN)));
    addUnknown(NewGround.in(facts, patches));
    all.forEach(this::addFilling);
    if (facts.shed()) {
      served.add(new Served(EVERYWHERE, State.SHORT));
    }
    refused = patches.hold(Counted.REFUSED, ALL_SOURCES, refusing);
    TileCounts rough = TileCounts.sum(facts.counts().stream().map(SourceCount::unplaced).toList());
    long noTile = rough.in(TileCounts.NO_TILE);
    PatchSums sums = patches.sum(rough);
    sums.add(TileCounts.NO_TILE, (double) -noTile);
    unplaced = patches.hold(Counted.UNPLACED, ALL_SOURCES, sums);
    nowhere = patches.noise().shown(Counted.UNPLACED, ALL_SOURCES, noTile);
  }

  /** Whether it is the same everywhere, so that stating it takes no work. */
  public boolean uniform() {
    return everywhere() == State.UNKNOWN
        || (onlyLapses() && lapses.layer.isEmpty() && idle.layer.isEmpty());
  }

  private boolean onlyLapses() {
    return losses.stream().allMatch(Loss::isEmpty)
        && refused.isEmpty()
        && unplaced.isEmpty()
        && nowhere == 0
        && unlocated == 0
        && refill.reached() == Completeness.WHOLE
        && served.stream().allMatch(each -> each.state().compareTo(everywhere()) <= 0);
  }

  /**
   * States it for each patch.
   *
   * @param counted the phones that have a position, in parts
   * @param stored the epoch's total weight
   */
  public Statement state(List<PlotCounts> counted, long stored) {
    Completeness.Patch whole = new Completeness.Patch(0, 0, 0, everywhere());
    Completeness plain =
        new Completeness(
            facts.admitted(), refill.reached(), whole, List.of(), List.of(), List.of());
    if (uniform()) {
      return new Statement(plain, memory);
    }
    PatchSums present = patches.sum(TileCounts.sum(Lists.transform(counted, PlotCounts::byTile)));
    addUnknown(idle.excessive(present));
    Map<PatchId, Double> lapsing = lapses.excessive(present);
    // Some phones are always lapsed, so a healthy epoch ends here.
    if (lapsing.isEmpty() && onlyLapses()) {
      return new Statement(plain, memory);
    }
    return new Statement(
        new CompletenessBuilder(this, patches, plain, counted, present, stored)
            .build(lapsing.isEmpty() ? Layer.NONE : lapses.layer),
        lapses.blame(memory, lapsing));
  }

  /**
   * Whether a source is too small to make any area short. One that is in the catalog is still
   * waited for if it fails, unless it only pauses between rounds. One that the operator gave an
   * area always counts there.
   */
  private static boolean slight(Judged source) {
    SourceState state = source.state();
    boolean inRounds = state.marks().awaitedThrough() >= source.subject().facts().epoch();
    return (!state.listed() || !state.troubled() || inRounds)
        && source.subject().limits().area() == null
        && !state.marks().sizeable();
  }

  private void addUnknown(Set<PatchId> ground) {
    if (!ground.isEmpty()) {
      served.add(new Served(ground, State.UNKNOWN));
    }
  }

  private State everywhere() {
    return served.stream()
        .filter(each -> each.ground().contains(Patches.WHOLE))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }

  /** Gives the ground that the source serves. */
  private Set<PatchId> addIncomplete(Judged source, double others) {
    Optional<Loss> loss = Loss.of(source.subject(), source.state(), patches, others);
    State state = State.UNKNOWN;
    if (loss.isPresent() && (loss.get().isEmpty() || Loss.canBeLocated(source.state()))) {
      losses.add(loss.get());
      state = State.SHORT;
    } else if (loss.isPresent()) {
      unlocated += loss.get().share() * loss.get().own().of(Patches.WHOLE);
      state = State.UNLOCATED;
    }
    Set<PatchId> ground = footprint(source);
    served.add(new Served(ground, state));
    addReach(source, ground);
    if (source.subject().limits().area() == null) {
      // It also serves the ground that its phones have reached since.
      Set<PatchId> reached =
          patches.footprint(new SourceGround(source.subject()).elsewhere().shown());
      reached.removeIf(key -> patches.within(key, ground));
      if (!reached.isEmpty()) {
        served.add(new Served(reached, state));
      }
    }
    return ground;
  }

  /** Without a census, nobody knows where a new feed's phones are. */
  private void addFilling(Judged source) {
    Subject subject = source.subject();
    List<Part> parts = source.state().parts();
    if (facts.census() && NewGround.isFilling(subject, parts)) {
      addUnknown(new SourceGround(subject).gained());
    } else if (NewGround.newShare(subject, parts) > 0.5
        && (double) (source.state().phones() - subject.before().phones())
            > patches.noise().floor()) {
      served.add(new Served(EVERYWHERE, State.FALLEN));
    }
  }

  /**
   * Its phones may have gone on after the last census, and no table has said where they ran out.
   */
  private void addReach(Judged source, Set<PatchId> ground) {
    Baseline then = source.state().baseline();
    if (then == null
        || then.shares() == null
        || then.traced()
        || !facts.keepsTrends()
        || source.subject().limits().area() != null) {
      return;
    }
    long unseen =
        then.phones()
            - then.moved()
            - source.state().phones()
            - (then.lastSeen() == null ? 0 : then.lastSeen().phones());
    long millis = (then.epoch() - then.shares().epoch()) * facts.epochMillis();
    if (millis > 0 && (double) unseen > patches.noise().floor()) {
      served.add(
          new Served(
              patches.districtsNear(ground, TOP_SPEED * (double) millis / 1000), State.FALLEN));
    }
  }

  private Set<PatchId> footprint(Judged source) {
    String area = source.subject().limits().area();
    if (area != null) {
      return DeclaredArea.footprint(area, patches);
    }
    Baseline baseline = source.state().baseline();
    Shares reached = source.state().marks().reached();
    if (baseline == null
        && reached != null
        && source.state().listed()
        && reached.phones() >= NextState.MANY_PHONES) {
      return patches.footprint(reached.on(patches, facts, Share::own));
    }
    if (baseline == null
        || baseline.shares() == null
        || baseline.phones() < NextState.MANY_PHONES) {
      return EVERYWHERE;
    }
    Set<PatchId> ground = patches.footprint(baseline.shares().on(patches, facts, Share::own));
    if (ground.isEmpty()) {
      return EVERYWHERE;
    }
    // Its phones may have gone elsewhere before they ran out.
    if (!baseline.traced() && baseline.lastSeen() != null) {
      ground.addAll(patches.footprint(baseline.lastSeen().on(patches, facts, Share::own)));
    }
    TileCounts strayed =
        source
            .subject()
            .count()
            .absent()
            .byTile()
            .only(
                tile -> tile != TileCounts.NO_TILE && !patches.within(Patches.tile(tile), ground));
    return Sets.union(
        ground,
        patches.footprint(
            patches
                .hold(Counted.STRAYED, source.subject().number(), patches.sum(strayed))
                .shown()));
  }

  /** An interruption that costs its source too few phones to matter may cost one town many. */
  private void addInterrupted(Judged source, PatchSums sums) {
    Interruption open = source.state().interruption();
    if (open == null || source.state().lacksPhones() || !facts.keepsTrends()) {
      return;
    }
    // The tables may also have phones that went before it began.
    TileCounts absent = source.subject().count().absent().byTile();
    double share = Math.min(1, (double) open.ranOut() / (double) Math.max(1, absent.total()));
    for (int i = 0; i < absent.tiles().length; i++) {
      sums.add(absent.tiles()[i], share * absent.counts()[i]);
    }
  }

  /**
   * Turns rows into phones by the source's own ratio of the two. The sums are exact. Gives those on
   * excluded ground, which are in none of them.
   */
  private double addRefused(Subject subject, Set<PatchId> except, PatchSums sums) {
    sums.add(subject.count().fixless().only(tile -> !patches.within(Patches.tile(tile), except)));
    double excluded = 0;
    double perRow = subject.phonesPerRow() * facts.admittedShare();
    for (Refusals part : subject.declared().refusals()) {
      for (Account.Tile rows : part.tiles()) {
        double phones = perRow * (rows.refused() + (double) rows.backlog() * facts.carryEpochs());
        if (rows.latitude() == Rows.NO_POSITION) {
          excluded += phones;
          continue;
        }
        int tile = patches.grid().nearestTileTo(rows.longitude(), rows.latitude());
        if (!patches.within(Patches.tile(tile), except)) {
          sums.add(tile, phones);
        }
      }
    }
    return excluded;
  }
}
