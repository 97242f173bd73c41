package throng.proxy.sources;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import throng.client.wire.Account;
import throng.model.Completeness;
import throng.model.Completeness.State;
import throng.model.SourceRule;
import throng.proxy.sources.Judgement.Judged;
import throng.proxy.sources.Patches.Key;
import throng.proxy.sources.Shares.Share;
import throng.proxy.sources.SourceNoise.Kind;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews.Refusals;
import throng.proxy.wire.TileCounts;

/** Where an epoch may lack phones, and how many, by its sources. Every number is held back. */
public final class Shortfall {
  /** In place of a source's number, for a sum over all of them. */
  static final int ALL_SOURCES = 0;

  private static final Set<Key> EVERYWHERE = Set.of(Patches.WHOLE);

  /** Two such deviations are the 0.02 by which a coverage may be off. */
  private static final double MOST_SD = 0.01;

  private final EpochFacts facts;
  private final Patches patches;
  private final SourceMemory memory;

  /** The ground that each source serves which is not complete. */
  final List<Served> served = new ArrayList<>();

  final List<Loss> losses = new ArrayList<>();

  /** About how many phones have their reports refused, and are in no source's loss. */
  final Layer refused;

  /** The counted phones that have no position, by where they roughly are. */
  final Layer unplaced;

  /** Those that are not even roughly anywhere. */
  final long nowhere;

  record Served(Set<Key> ground, State state) {}

  public Shortfall(Judgement judgement) {
    facts = judgement.facts();
    patches = judgement.patches();
    memory = judgement.memory();
    List<Judged> all = judgement.judged();
    double phones = all.stream().mapToLong(each -> each.state().phones()).sum();
    Map<Key, Double> refusing = new HashMap<>();
    for (Judged each : all) {
      // Its loss is of the phones that it had. It may also refuse those of a town that is new to
      // it.
      Set<Key> lossy =
          Boolean.FALSE.equals(each.state().complete())
              ? addIncomplete(each, phones - each.state().phones())
              : Set.of();
      addRefused(each.subject(), lossy, refusing);
    }
    Set<Integer> known =
        all.stream().map(each -> each.subject().number()).collect(Collectors.toSet());
    boolean undeclaredRows =
        facts.counts().stream()
            .anyMatch(each -> !each.runs().isEmpty() && !known.contains(each.source()));
    if (undeclaredRows || reachedSd() > MOST_SD) {
      served.add(new Served(EVERYWHERE, State.UNKNOWN));
    }
    if (all.stream().allMatch(each -> each.state().fails(SourceRule.UNDECLARED))) {
      served.add(new Served(EVERYWHERE, State.UNDECLARED));
    } else {
      all.stream()
          .filter(each -> each.state().complete() == null)
          .forEach(each -> served.add(new Served(footprint(each), State.UNDECLARED)));
    }
    if (facts.shed()) {
      served.add(new Served(EVERYWHERE, State.SHORT));
    }
    refused = patches.hold(Kind.REFUSED, ALL_SOURCES, refusing);
    TileCounts rough = TileCounts.sum(facts.counts().stream().map(SourceCount::unplaced).toList());
    long noTile = rough.in(TileCounts.NO_TILE);
    Map<Key, Double> sums = patches.sum(rough);
    sums.merge(Patches.WHOLE, (double) -noTile, Double::sum);
    unplaced = patches.hold(Kind.UNPLACED, ALL_SOURCES, sums);
    nowhere = patches.noise().shown(Kind.UNPLACED, ALL_SOURCES, noTile);
  }

  /** What the next epoch starts from. */
  public SourceMemory memory() {
    return memory;
  }

  /** Whether it is the same everywhere, so that stating it takes no work. */
  public boolean uniform() {
    return everywhere() == State.UNKNOWN
        || (losses.stream().allMatch(Loss::isEmpty)
            && refused.isEmpty()
            && unplaced.isEmpty()
            && nowhere == 0
            && served.stream().allMatch(each -> each.state().compareTo(everywhere()) <= 0));
  }

  /**
   * What storage is told.
   *
   * @param tiles the counted phones of each tile
   * @param stored the epoch's total weight
   */
  public Completeness state(Map<Integer, Integer> tiles, long stored) {
    Completeness.Patch whole = new Completeness.Patch(0, 0, 0, everywhere());
    Completeness plain =
        new Completeness(facts.admitted(), reached(), whole, List.of(), List.of(), List.of());
    return uniform() ? plain : new CompletenessBuilder(this, patches, plain, tiles, stored).build();
  }

  private State everywhere() {
    return served.stream()
        .filter(each -> each.ground().contains(Patches.WHOLE))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }

  /**
   * The share of the admitted phones that the tables have again. Those that no recent epoch shed
   * are a fair sample, and so tell how many there are in all.
   */
  private int reached() {
    if (facts.leastAdmitted() == facts.admitted()) {
      return Completeness.WHOLE;
    }
    long phones = facts.counts().stream().mapToLong(SourceCount::phones).sum();
    long sample = facts.counts().stream().mapToLong(SourceCount::neverShed).sum();
    double admitted = (double) sample * facts.admitted() / Math.max(1, facts.leastAdmitted());
    return (int) Math.round(Completeness.WHOLE * Math.min(1, phones / Math.max(1, admitted)));
  }

  /** The deviation of the coverage that {@link #reached} gives, for being from a sample. */
  private double reachedSd() {
    double sampled = (double) facts.leastAdmitted() / Math.max(1, facts.admitted());
    long sample = facts.counts().stream().mapToLong(SourceCount::neverShed).sum();
    double coverage =
        (double) facts.admitted() * reached() / Completeness.WHOLE / Completeness.WHOLE;
    return coverage * Math.sqrt((1 - sampled) / Math.max(1, sample));
  }

  /** Gives the ground that the source serves. */
  private Set<Key> addIncomplete(Judged source, double others) {
    Optional<Loss> loss = Loss.of(source.subject(), source.state(), patches, others);
    loss.ifPresent(losses::add);
    Set<Key> ground = footprint(source);
    served.add(new Served(ground, loss.isPresent() ? State.SHORT : State.UNKNOWN));
    return ground;
  }

  private Set<Key> footprint(Judged source) {
    String area = source.subject().limits().area();
    if (area != null) {
      return DeclaredArea.footprint(area, patches);
    }
    Baseline baseline = source.state().baseline();
    if (baseline == null
        || baseline.shares() == null
        || baseline.phones() < NextState.MANY_PHONES) {
      return EVERYWHERE;
    }
    Set<Key> ground = patches.footprint(baseline.shares().on(patches, facts, Share::own));
    if (ground.isEmpty()) {
      return EVERYWHERE;
    }
    // Its phones may have gone elsewhere before they ran out.
    TileCounts strayed =
        source
            .subject()
            .count()
            .absent()
            .only(
                tile -> tile != TileCounts.NO_TILE && !patches.within(Patches.tile(tile), ground));
    return Sets.union(
        ground,
        patches.footprint(
            patches.hold(Kind.STRAYED, source.subject().number(), patches.sum(strayed)).shown()));
  }

  /** Turns rows into phones by the source's own ratio of the two. The sums are exact. */
  private void addRefused(Subject subject, Set<Key> except, Map<Key, Double> sums) {
    List<Refusals> parts = List.copyOf(subject.declared().refusals());
    double sent = parts.stream().mapToDouble(each -> each.received() - each.refused()).sum();
    long counted = subject.count().phones();
    double perRow = counted > 0 && sent > 0 ? counted / sent : 1.0 / facts.carryEpochs();
    for (Refusals part : parts) {
      for (Account.Tile rows : part.tiles()) {
        int tile = patches.grid().nearestTileTo(rows.longitude(), rows.latitude());
        if (!patches.within(Patches.tile(tile), except)) {
          patches.add(
              sums,
              tile,
              perRow * (rows.refused() + (double) rows.backlog() * facts.carryEpochs()));
        }
      }
    }
  }
}
