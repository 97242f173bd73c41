package throng.proxy.coverage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.proxy.decisions.Certificates;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.DarkTile;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.sealing.EpochDraft;
import throng.proxy.sealing.TalliedEpoch;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/**
 * The phones that a fault kept out of an epoch. A phone whose reports are too late is missing. One
 * that falls silent is missing if its last source is failing, and has switched off if not. That
 * needs tables which remember every phone. While they don't, coverage is unknown: nothing here
 * guesses. See {@code journal/coverage.md}.
 */
public final class MissingPhones {
  private static final Logger LOG = LoggerFactory.getLogger(MissingPhones.class);

  /** The share of phones that may be unaccounted for. */
  private static final double SLACK = 0.01;

  /** That share of the smallest area whose coverage is promised. */
  private static final int FEW_PHONES = 80;

  /** If the admitted share rises by more, too many of the phones that it adds may be forgotten. */
  private static final int SMALL_EASING = Shedding.ALL / 50;

  private final EpochDraft draft;
  private final CoverageMemory before;
  private final List<SourceHealth> sources = new ArrayList<>();
  private final List<Source> next = new ArrayList<>();
  private final ImmutableIntArray.Builder failing = ImmutableIntArray.builder();
  private final SortedMap<Integer, Double> byTile = new TreeMap<>();
  private final Map<Integer, Double> shares = new TreeMap<>();
  private double nowhere;
  private long unknownThrough;
  private final Map<Integer, Map<Integer, Integer>> beingReplaced = new TreeMap<>();
  private final Map<Integer, DarkTile> expiring = new TreeMap<>();
  private final Set<Integer> givenUp = new TreeSet<>();
  private final Set<Integer> revoked;
  private final ForgottenPhones forgotten;

  /** The dead sources whose forgotten phones are nearly all back, through their next runs. */
  private final Set<Integer> runAgain = new TreeSet<>();

  /** The sources that keep out phones which no table has, with their {@link NextRuns#phonesDue}. */
  private final Map<Integer, Long> refusing = new TreeMap<>();

  /**
   * {@code reach} is the share that can be relied on, of a source that does not say what it sent.
   */
  public MissingPhones(
      EpochDraft draft,
      CoverageMemory before,
      Collection<Inventory> inventories,
      TalliedEpoch tallied,
      double reach) {
    this.draft = draft;
    this.before = before;
    unknownThrough = before.unknownThrough();
    revoked = Certificates.revoked(draft.catalog(), before.catalog());
    SourceEvidence evidence = new SourceEvidence(draft.epoch(), inventories);
    judge(before.sources(), tallied, evidence, reach);
    if (noteForgetting(tallied)) {
      judge(
          before.sources().stream()
              .map(each -> each.forgotten() ? each : each.asForgottenIn(draft.epoch()))
              .toList(),
          tallied,
          evidence,
          reach);
    }
    forgotten = new ForgottenPhones(sources, draft.rules().k());
    if (lostManyStrangers(tallied.phones()) || forgotten.lackedBy(this::awaited, SLACK)) {
      unknownForACarry();
    }
    if (!known() && before.released() > before.unknownThrough()) {
      LOG.warn("coverage is unknown from epoch {}: the tables lack some phones", draft.epoch());
    }
    sources.forEach(this::miss);
    for (SourceCount count : tallied.sources()) {
      count.refused().forEach((tile, phones) -> byTile.merge(tile, (double) phones, Double::sum));
      nowhere += (double) count.refusedNowhere();
    }
  }

  /** What an epoch without reports hands on: only which sources have closed. */
  public static CoverageMemory afterGap(EpochDraft draft, Collection<Inventory> inventories) {
    SourceEvidence evidence = new SourceEvidence(draft.epoch(), inventories);
    return LastMemory.of(draft).withClosed(evidence::closed);
  }

  /** Whether the proxies can tell who is missing. */
  boolean known() {
    return draft.epoch() > unknownThrough;
  }

  /** The sources whose silent phones are missing, rising. */
  public ImmutableIntArray failing() {
    return failing.build();
  }

  /** By where they last were. */
  SortedMap<Integer, Double> byTile() {
    return byTile;
  }

  /** Those that have no position. */
  double nowhere() {
    return nowhere;
  }

  /** For each failing source, the share of its silent phones that is missing. */
  Map<Integer, Double> shares() {
    return shares;
  }

  /** Whether the epoch may have missing phones, whether or not a table remembers them. */
  public boolean anyMissing() {
    return !byTile.isEmpty() || nowhere > 0 || !givenUp.isEmpty() || !before.dark().isEmpty();
  }

  /** The certificates of the sources whose forgotten phones are no longer waited for. */
  Set<Integer> givenUp() {
    return givenUp;
  }

  /** The certificates whose phones are not to be missed. */
  Set<Integer> revoked() {
    return revoked;
  }

  /** By tile, the missing phones of the sources whose hour is running out. */
  Map<Integer, DarkTile> expiring() {
    return expiring;
  }

  /** The memory that this epoch started from. */
  public CoverageMemory before() {
    return before;
  }

  /**
   * What the next epoch needs, with the tiles as they were before this one.
   *
   * @param leavesAHole whether missing phones, by tile, are most of some place's. Their source has
   *     then not been replaced there, and goes on failing.
   * @param crowdsAreBack whether no crowd has gone since coverage was last known. If one has, a
   *     next run that is a little smaller may lack a town.
   */
  public CoverageMemory memory(
      Predicate<Map<Integer, Integer>> leavesAHole, BooleanSupplier crowdsAreBack) {
    Set<Integer> over = runAgain.isEmpty() || crowdsAreBack.getAsBoolean() ? runAgain : Set.of();
    Map<Integer, ?> kept = Map.copyOf(Maps.filterValues(beingReplaced, leavesAHole::test));
    List<Source> all =
        next.stream()
            .filter(each -> !over.contains(each.id()))
            .map(
                each ->
                    kept.containsKey(each.id())
                        ? each.owing(SourceHealth.owedAtFirst(draft))
                        : each)
            .toList();
    return new CoverageMemory(
        draft.epoch(),
        all,
        unknownThrough,
        Certificates.Mark.of(draft.catalog()),
        before.crowds(),
        before.dark());
  }

  private void judge(
      List<Source> remembered, TalliedEpoch tallied, SourceEvidence evidence, double reach) {
    Map<Integer, Source> byId = Maps.uniqueIndex(remembered, Source::id);
    ListMultimap<Integer, SourceCount> counts =
        Multimaps.index(tallied.sources(), SourceCount::source);
    Set<Integer> ids = new TreeSet<>(byId.keySet());
    ids.addAll(counts.keySet());
    ids.addAll(evidence.sources());
    ids.addAll(evidence.refusing());
    sources.clear();
    for (int id : ids) {
      SourceCount count = SourceCount.sum(id, counts.get(id));
      // Any other has closed or been replaced, so its silent phones have switched off.
      if (byId.containsKey(id) || count.rows() + evidence.sent(id) + evidence.unnamed(id) > 0) {
        Source source =
            byId.getOrDefault(id, Source.of(id, draft.epoch(), draft.epoch(), 0, false));
        sources.add(new SourceHealth(draft, source, count, evidence, revoked, reach));
      }
    }
  }

  /** Makes coverage unknown if the tables lack phones that should be in them, and says so. */
  private boolean noteForgetting(TalliedEpoch tallied) {
    boolean tooOld = before.released() < draft.epoch() - draft.missingEpochs();
    boolean lost = tallied.lostTables();
    boolean forgot =
        sources.stream()
            .filter(each -> each.before().phones() > 0)
            .anyMatch(
                each ->
                    each.before().closed()
                        ? lost && draft.carriesFrom(each.before().heard())
                        : lost || (tooOld && each.troubled()));
    if (forgot && draft.carryEpochs() > 0) {
      unknownForACarry();
    }
    // A dead source's shed phones never come back, so for it small steps add up.
    boolean deadSource =
        sources.stream()
            .anyMatch(each -> each.dead() && each.longSilent() && isLarge(each, tallied));
    boolean eased = draft.admitted() > draft.leastAdmitted() + (deadSource ? 0 : SMALL_EASING);
    if (eased) {
      unknownThrough = Math.max(unknownThrough, draft.epoch());
    }
    return forgot || eased;
  }

  private static boolean isLarge(SourceHealth source, TalliedEpoch tallied) {
    return source.phones() >= Math.max(FEW_PHONES, SLACK * (double) tallied.phones());
  }

  /** A source whose phones were forgotten is waited for while it loses reports, or for an hour. */
  private boolean awaited(SourceHealth health) {
    long since = Math.min(health.before().heard(), health.before().forgottenIn());
    return health.losesReports()
        || (health.troubledSinceForgotten() && since > draft.epoch() - draft.missingEpochs());
  }

  private boolean lostManyStrangers(long allPhones) {
    double few = Math.max(draft.rules().k(), Math.min(FEW_PHONES, SLACK * allPhones));
    for (SourceHealth each : sources) {
      NextRuns.phonesDue(each, sources, draft, few)
          .ifPresent(due -> refusing.put(each.before().id(), due));
    }
    return !refusing.isEmpty()
        || sources.stream()
            .anyMatch(each -> each.lostStrangers() >= Math.max(few, SLACK * each.phones()));
  }

  private void unknownForACarry() {
    unknownThrough = Math.max(unknownThrough, draft.epoch() + draft.carryEpochs());
  }

  private void miss(SourceHealth health) {
    Source source = health.next(sources);
    boolean betweenBatches = !known() && health.dead() && health.before().followsClosedFeed();
    boolean keepsOut = betweenBatches || refusing.containsKey(source.id());
    if (keepsOut) {
      source = source.asFollowingClosedFeed(refusing.getOrDefault(source.id(), source.peak()));
    }
    if (source.forgotten() && health.dead() && !keepsOut) {
      boolean lacking = forgotten.lackedBy(SourceHealth::dead, SLACK);
      if (!lacking && health.phones() == 0) {
        // New sources have as many phones. That their number may fall again is no loss.
        return;
      }
      if (!known() && forgotten.hasNextRun(health)) {
        runAgain.add(source.id());
      }
    }
    if (source.forgotten() && known()) {
      // Over a longer silence, the number of phones that are on may well have changed.
      boolean recent = source.heard() > source.forgottenIn() - draft.missingEpochs();
      if (health.dead()
          && health.troubledSinceForgotten()
          && forgotten.lackedBy(SourceHealth::dead, recent ? SLACK : 0.5)) {
        givenUp.add(source.certificate());
      }
      source = source.asRememberedWith(health.phones());
    }
    SourceCount count = health.count();
    if (health.failing(source, sources)) {
      if (!draft.before().failing().contains(source.id())) {
        LOG.info(
            "source {} is failing from epoch {}: {}", source.id(), draft.epoch(), health.trouble());
      }
      failing.add(source.id());
      double share = health.missingShare();
      shares.put(source.id(), share);
      nowhere += share * (double) count.absentNowhere();
      count.absent().forEach((tile, phones) -> byTile.merge(tile, phones * share, Double::sum));
      if (count.expired() > 0) {
        Set<Integer> own = Set.of(source.certificate());
        count
            .absent()
            .forEach(
                (tile, phones) ->
                    expiring.merge(tile, new DarkTile(phones, Epochs.NONE, own), DarkTile::plus));
      }
      if (health.replaced(sources)) {
        beingReplaced.put(source.id(), count.absent());
      }
    }
    boolean replaced = health.dead() && source.owed() == 0;
    boolean ended = source.closed() && source.owed() == 0 && !draft.carriesFrom(source.heard());
    if (source.forgotten() || keepsOut || !(replaced || ended || source.phones() == 0)) {
      next.add(source);
    }
  }
}
