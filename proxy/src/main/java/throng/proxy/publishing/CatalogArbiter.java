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
import throng.model.Quorum;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.Settings;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Says which catalog the ledger should have, given those that storage servers have shown. After a
 * restore or a recovery, two may have grown apart from one. The one that more servers hold goes on,
 * above both versions, with all that either has revoked. One that only adds to the ledger's is
 * taken, unless it would alter epochs that the ledger has since published. A ledger that has
 * published none goes by the {@link Witnesses}, and takes no catalog while they leave it open.
 */
final class CatalogArbiter {
  /**
   * @param change the catalog to take in place of the ledger's
   * @param dispute why none can be chosen
   */
  record Ruling(Optional<Catalog> change, Optional<String> dispute) {}

  private record Question(Catalog ledgers, @Nullable Catalog decided, long sealed) {}

  private final Witnesses witnesses;
  private final Catalog settings;
  private final Epochs epochs;
  private Revocations revocations;

  /** The last ruling, which takes long with many places, and its question. */
  private @Nullable Ruling ruling;

  private @Nullable Question asked;

  CatalogArbiter(Settings settings) {
    epochs = settings.parameters().epochs();
    this.settings = settings.catalog();
    witnesses = new Witnesses(settings);
    revocations = Revocations.of(settings.catalog());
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
    Catalog best =
        rivals.stream()
            .filter(
                each -> each.equals(ledgers) || !altersClosedEpochs(each, ledgers, question.sealed))
            .max(Comparator.comparingLong(this::support).thenComparingLong(Catalog::version))
            .orElseThrow();
    Optional<Catalog> live =
        question.sealed == Epochs.NONE ? fitForStoredEpochs(best, question) : Optional.of(best);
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

  /** A catalog as it is if it is the one highest of the rivals, and else above them all. */
  private static Catalog above(Catalog catalog, List<Catalog> rivals) {
    long highest = rivals.stream().mapToLong(Catalog::version).max().orElseThrow();
    boolean standsAlone =
        catalog.version() == highest
            && rivals.stream().allMatch(each -> each.version() < highest || each.equals(catalog));
    return standsAlone ? catalog : catalog.withVersion(highest + 1);
  }

  private boolean altersClosedEpochs(Catalog rival, Catalog ledgers, long sealed) {
    // An earlier release may have sealed by its settings without recording them.
    boolean inUse =
        rival.equals(settings)
            && isMajority(Collections.frequency(witnesses.published(), rival), rival);
    return !inUse
        && rival.follows(ledgers)
        && (rival.backdates(ledgers, epochs, sealed) || witnesses.refute(rival, ledgers));
  }

  /**
   * The best catalog, if storage's epochs allow it. It may be from settings or a disk that a
   * restore gave up, and then the live one may have a lower version, or never have been published.
   */
  private Optional<Catalog> fitForStoredEpochs(Catalog best, Question question) {
    Catalog first = withLaterRules(best);
    Catalog decided = question.decided;
    int backers = witnesses.backing(first).size();
    boolean refuted = witnesses.refute(first, best);
    if ((decided != null && decided.withRulesOf(first).equals(decided))
        || witnesses.uphold(first, best)
        || (!refuted && isMajority(backers, best))) {
      return Optional.of(first);
    }
    return decided != null
        ? Optional.of(decided).filter(own -> refuted || witnesses.uphold(own, best))
        : witnesses.upheld(best).filter(other -> witnesses.backing(other).size() > backers);
  }

  /** A catalog, with the places and rules that a server's epochs need, if they only add to it. */
  private Catalog withLaterRules(Catalog best) {
    for (String server : witnesses.objectingTo(best)) {
      Catalog added = best.withRulesOf(witnesses.catalogOf(server));
      if (added.withVersion(best.version() + 1).follows(best) && !witnesses.refute(added, best)) {
        return added;
      }
    }
    return best;
  }

  private String dispute() {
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
