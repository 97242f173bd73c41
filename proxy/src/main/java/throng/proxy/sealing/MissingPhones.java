package throng.proxy.sealing;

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
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.proxy.decisions.Certificates;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.DarkTile;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/**
 * The phones that a fault kept out of an epoch. A phone whose reports are too late is missing. One
 * that falls silent is missing if its last source is failing, and has switched off if not. That
 * needs tables which remember every phone. While they don't, coverage is unknown: nothing here
 * guesses. See {@code journal/coverage.md}.
 */
final class MissingPhones {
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
  private long unknownThrough;
  private final Map<Integer, Map<Integer, Integer>> beingReplaced = new TreeMap<>();
  private final Map<Integer, DarkTile> expiring = new TreeMap<>();
  private final Set<Integer> givenUp = new TreeSet<>();
  private final Set<Integer> revoked;

  /**
   * {@code reach} is the share that can be relied on, of a source that does not say what it sent.
   */
  MissingPhones(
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
    if (lacksForgottenPhones(this::awaited, SLACK) || lostManyStrangers(tallied.phones())) {
      unknownForACarry();
    }
    if (!known() && before.released() > before.unknownThrough()) {
      LOG.warn("coverage is unknown from epoch {}: the tables lack some phones", draft.epoch());
    }
    sources.forEach(this::miss);
    for (SourceCount count : tallied.sources()) {
      count.refused().forEach((tile, phones) -> byTile.merge(tile, (double) phones, Double::sum));
    }
  }

  /** What an epoch without reports hands on: only which sources have closed. */
  static CoverageMemory afterGap(EpochDraft draft, Collection<Inventory> inventories) {
    SourceEvidence evidence = new SourceEvidence(draft.epoch(), inventories);
    return LastMemory.of(draft).withClosed(evidence::closed);
  }

  /** Whether the proxies can tell who is missing. */
  boolean known() {
    return draft.epoch() > unknownThrough;
  }

  /** The sources whose silent phones are missing, rising. */
  ImmutableIntArray failing() {
    return failing.build();
  }

  /** By where they last were. */
  SortedMap<Integer, Double> byTile() {
    return byTile;
  }

  /** Whether the epoch may have missing phones, whether or not a table remembers them. */
  boolean anyMissing() {
    return !byTile.isEmpty() || !givenUp.isEmpty() || !before.dark().isEmpty();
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
  CoverageMemory before() {
    return before;
  }

  /**
   * What the next epoch needs, with the tiles as they were before this one.
   *
   * @param leavesAHole whether missing phones, by tile, are most of some place's. Their source has
   *     then not been replaced there, and goes on failing.
   */
  CoverageMemory memory(Predicate<Map<Integer, Integer>> leavesAHole) {
    Map<Integer, ?> kept = Map.copyOf(Maps.filterValues(beingReplaced, leavesAHole::test));
    List<Source> all =
        next.stream()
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
    boolean eased = draft.admitted() > draft.leastAdmitted() + SMALL_EASING;
    if (eased) {
      unknownThrough = Math.max(unknownThrough, draft.epoch());
    }
    return forgot || eased;
  }

  /** Whether some sources lack phones that were forgotten, and no new source has as many. */
  private boolean lacksForgottenPhones(Predicate<SourceHealth> which, double slack) {
    return sources.stream()
        .map(SourceHealth::before)
        .filter(Source::forgotten)
        .mapToLong(Source::forgottenIn)
        .distinct()
        .anyMatch(loss -> lacksPhonesSince(loss, which, slack));
  }

  /** A source is new to a loss of tables if it began later, even if a further loss has hit it. */
  private boolean lacksPhonesSince(long loss, Predicate<SourceHealth> which, double slack) {
    long had = 0;
    long lacking = 0;
    long ofNewSources = 0;
    for (SourceHealth each : sources) {
      Source source = each.before();
      if (!source.forgotten() || source.forgottenIn() > loss) {
        ofNewSources += each.phones();
      }
      long fewer = Math.max(0, source.phones() - atLeastK(each.phones()));
      if (source.forgottenIn() >= loss && which.test(each)) {
        had += source.phones();
        lacking += fewer;
      } else if (source.forgottenIn() == loss && each.closed()) {
        // A feed that is run again brings its own phones back, and nobody else's.
        ofNewSources -= fewer;
      }
    }
    return lacking - atLeastK(ofNewSources) >= Math.max(draft.rules().k(), slack * had);
  }

  /** A source whose phones were forgotten is waited for while it loses reports, or for an hour. */
  private boolean awaited(SourceHealth health) {
    long since = Math.min(health.before().heard(), health.before().forgottenIn());
    return health.losesReports()
        || (health.troubledSinceForgotten() && since > draft.epoch() - draft.missingEpochs());
  }

  /** Storage sees whether coverage is known, so that must not depend on a smaller number. */
  private long atLeastK(long phones) {
    return phones < draft.rules().k() ? 0 : phones;
  }

  private boolean lostManyStrangers(long allPhones) {
    double few = Math.max(draft.rules().k(), Math.min(FEW_PHONES, SLACK * allPhones));
    return sources.stream()
        .anyMatch(each -> each.lostStrangers() >= Math.max(few, SLACK * each.phones()));
  }

  private void unknownForACarry() {
    unknownThrough = Math.max(unknownThrough, draft.epoch() + draft.carryEpochs());
  }

  private void miss(SourceHealth health) {
    Source source = health.next(sources);
    if (source.forgotten()
        && health.dead()
        && health.phones() == 0
        && !lacksForgottenPhones(SourceHealth::dead, SLACK)) {
      // New sources have as many phones. That their number may fall again is no loss.
      return;
    }
    if (source.forgotten() && known()) {
      // Over a longer silence, the number of phones that are on may well have changed.
      boolean recent = source.heard() > source.forgottenIn() - draft.missingEpochs();
      if (health.dead()
          && health.troubledSinceForgotten()
          && lacksForgottenPhones(SourceHealth::dead, recent ? SLACK : 0.5)) {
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
    if (source.forgotten() || !(replaced || ended || source.phones() == 0)) {
      next.add(source);
    }
  }
}
