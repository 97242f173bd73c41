package throng.proxy.publishing;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Quorum;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Says which catalog the ledger should have, given those that storage servers have shown. After a
 * restore or a recovery, two may have grown apart from one. The one that more servers hold goes on,
 * above both versions, with all that either has revoked. One that only adds to the ledger's is
 * taken, unless it would alter epochs that the ledger has since published. A ledger that has
 * published none goes by the {@link Witnesses} and the {@link StoredPlaces}, and takes no catalog
 * while they leave it open.
 */
final class CatalogArbiter {
  /**
   * @param change the catalog to take in place of the ledger's
   * @param dispute why none can be chosen
   */
  record Ruling(Optional<Catalog> change, Optional<String> dispute) {}

  private record Question(Catalog ledgers, @Nullable Catalog decided, long sealed) {}

  private final NodeContext context;
  private final Witnesses witnesses;
  private final Catalog settings;
  private final Epochs epochs;
  private Revocations revocations;

  /** The last ruling, which takes long with many places, and its question. */
  private @Nullable Ruling ruling;

  private @Nullable Question asked;

  /** The epoch that the last ruling rests on, if no catalog vouches for it. */
  private @Nullable StoredPlaces evidence;

  CatalogArbiter(NodeContext context) {
    this.context = context;
    epochs = context.settings().parameters().epochs();
    settings = context.settings().catalog();
    witnesses = new Witnesses(context.settings().parameters(), settings);
    revocations = Revocations.of(settings);
  }

  /** Notes a server's answer, and returns whether it has news that rivals the ledger's catalog. */
  boolean show(String server, StorageHighWatermark tip, Catalog ledgers) {
    if (!witnesses.note(server, tip)) {
      return false;
    }
    tip.catalog().ifPresent(catalog -> revocations = revocations.plus(catalog));
    ruling = null;
    return tip.catalog()
        .filter(catalog -> catalog.version() >= ledgers.version() && !catalog.follows(ledgers))
        .isPresent();
  }

  /** Names the nodes of a catalog that another has revoked. */
  List<String> warnings(Catalog catalog) {
    return revocations.nodesIn(catalog).stream()
        .map("%1$s was revoked before a restore; run 'throng node remove %1$s' again"::formatted)
        .toList();
  }

  Ruling rule(Catalog ledgers, LedgerState state) {
    Question question = new Question(ledgers, state.catalog(), state.sealedByItsCatalog());
    if (ruling == null || asked == null || !stillHolds(ruling, asked, question)) {
      revocations = revocations.plus(ledgers);
      ruling = rule(question);
    }
    asked = question;
    return ruling;
  }

  /** Reads the blocks that the last ruling rests on, and returns whether to wait for them. */
  boolean awaitsBlocks(Catalog members) {
    return evidence != null && evidence.poll(members);
  }

  /** Further epochs only rule out changes, so they matter only to a ruling that asks for one. */
  private static boolean stillHolds(Ruling ruling, Question old, Question now) {
    boolean settled =
        old.sealed != Epochs.NONE && old.sealed < now.sealed && ruling.change.isEmpty();
    return old.ledgers.equals(now.ledgers)
        && Objects.equals(old.decided, now.decided)
        && (old.sealed == now.sealed || settled);
  }

  private Ruling rule(Question question) {
    Catalog ledgers = question.ledgers;
    List<Catalog> rivals = new ArrayList<>(List.of(ledgers));
    // A version below the ledger's is no rival, so a choice that has been made stands.
    for (Catalog catalog : witnesses.published()) {
      if (catalog.version() >= ledgers.version() && !rivals.contains(catalog)) {
        rivals.add(catalog);
      }
    }
    Optional<Catalog> live = live(rivals, question);
    if (live.isEmpty()) {
      return new Ruling(Optional.empty(), Optional.of(dispute()));
    }
    if (settings.version() > ledgers.version() && !rivals.contains(settings)) {
      // They were given up, and other nodes that have them must take this for the later.
      rivals.add(settings);
    }
    return new Ruling(
        live.map(each -> above(revocations.applyTo(each), rivals))
            .filter(each -> each.version() > ledgers.version()),
        Optional.empty());
  }

  /**
   * Servers with epochs and no catalog stand for the first, unless they have lost a later one. If
   * that makes a difference, or no server has a catalog, their newest epoch has the last word.
   */
  private Optional<Catalog> live(List<Catalog> rivals, Question question) {
    StoredPlaces before = evidence;
    evidence = null;
    Optional<Catalog> likeliest = choose(witnesses.likeliest(), rivals, question);
    Manifest newest = witnesses.newestBare().orElse(null);
    if (question.sealed != Epochs.NONE || newest == null) {
      return likeliest;
    }
    Optional<Catalog> ifUnchanged = choose(witnesses, rivals, question);
    Optional<Catalog> ifLost = choose(witnesses.withCatalogs(), rivals, question);
    boolean same = ifUnchanged.equals(ifLost);
    if (same && (question.decided != null || !witnesses.published().isEmpty())) {
      return likeliest;
    }
    StoredPlaces stored =
        before != null && before.isOf(newest)
            ? before
            : new StoredPlaces(context, newest, () -> ruling = null);
    evidence = stored;
    if (stored.rulesOut(ifUnchanged.orElseGet(settings::asCreated))) {
      return ifLost.filter(each -> !stored.rulesOut(each));
    }
    if (same || ifLost.filter(stored::rulesOut).isPresent()) {
      return ifUnchanged;
    }
    return likeliest.filter(each -> question.decided != null || !witnesses.anyKnowsOnlyTheFirst());
  }

  private Optional<Catalog> choose(Witnesses heard, List<Catalog> rivals, Question question) {
    Catalog best =
        rivals.stream()
            .filter(each -> each.equals(question.ledgers) || !altersEpochs(heard, each, question))
            .max(Comparator.comparingLong(this::support).thenComparingLong(Catalog::version))
            .orElseThrow();
    return question.sealed == Epochs.NONE
        ? fitForStoredEpochs(heard, best, question)
        : Optional.of(best);
  }

  /** A catalog as it is if it is the one highest of the rivals, and else above them all. */
  private static Catalog above(Catalog catalog, List<Catalog> rivals) {
    long highest = rivals.stream().mapToLong(Catalog::version).max().orElseThrow();
    boolean standsAlone =
        catalog.version() == highest
            && rivals.stream().allMatch(each -> each.version() < highest || each.equals(catalog));
    return standsAlone ? catalog : catalog.withVersion(highest + 1);
  }

  private boolean altersEpochs(Witnesses heard, Catalog rival, Question question) {
    Catalog ledgers = question.ledgers;
    // An earlier release may have sealed by its settings without recording them.
    boolean inUse =
        rival.equals(settings)
            && isMajority(Collections.frequency(witnesses.published(), rival), rival);
    return !inUse
        && rival.follows(ledgers)
        && (rival.backdates(ledgers, epochs, question.sealed) || heard.refute(rival, ledgers));
  }

  /**
   * The best catalog, if storage's epochs allow it. It may be from settings or a disk that a
   * restore gave up, and then the live one may have a lower version, or never have been published.
   */
  private static Optional<Catalog> fitForStoredEpochs(
      Witnesses heard, Catalog best, Question question) {
    Catalog first = withLaterRules(heard, best);
    Catalog decided = question.decided;
    int backers = heard.backing(first).size();
    boolean refuted = heard.refute(first, best);
    if ((decided != null && decided.withRulesOf(first).equals(decided))
        || heard.uphold(first, best)
        || (!refuted && isMajority(backers, best))) {
      return Optional.of(first);
    }
    return decided != null
        ? Optional.of(decided).filter(own -> refuted || heard.uphold(own, best))
        : heard.upheld(best).filter(other -> heard.backing(other).size() > backers);
  }

  /** A catalog, with the places and rules that a server's epochs need, if they only add to it. */
  private static Catalog withLaterRules(Witnesses heard, Catalog best) {
    for (String server : heard.objectingTo(best)) {
      Catalog added = best.withRulesOf(heard.catalogOf(server));
      if (added.withVersion(best.version() + 1).follows(best) && !heard.refute(added, best)) {
        return added;
      }
    }
    return best;
  }

  private String dispute() {
    if (evidence != null && witnesses.published().isEmpty()) {
      return "it can't tell which places and parameters the stored epochs have, since no storage"
          + " server that answers has a catalog. Start those that are down, or restore a backup. Or"
          + " restart every proxy and storage server with the settings.json that was in force when"
          + " the newest of those epochs closed";
    }
    return ("it can't tell which places and parameters the stored epochs have, since these servers"
            + " disagree: %s. Start the storage servers that are down. If that is not enough, stop"
            + " each one whose disk is from before a restore, move its data/ away, and start it")
        .formatted(
            witnesses.sides().stream()
                .map(side -> String.join(", ", side))
                .collect(joining(" against ")));
  }

  private static boolean isMajority(int count, Catalog members) {
    return Quorum.reached(count, members.nodes(Role.STORAGE).size());
  }

  private long support(Catalog catalog) {
    return witnesses.published().stream().filter(catalog::follows).count();
  }
}
