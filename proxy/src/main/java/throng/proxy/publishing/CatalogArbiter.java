package throng.proxy.publishing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Quorum;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.Settings;
import throng.proxy.decisions.LedgerState;

/**
 * Says which catalog the ledger should have, given those that storage servers have shown. After a
 * restore or a recovery, two may have grown apart from one. The one that more servers hold goes on,
 * above both versions, with all that either has revoked. One that only adds to the ledger's is
 * taken, unless it would alter epochs that the ledger has since published, or that too many servers
 * hold. A server that brings the ledger later epochs brings their places and rules too.
 */
final class CatalogArbiter {
  private final Map<String, Catalog> shown = new TreeMap<>();

  /** The newest epoch that each server had when it first showed its catalog. */
  private final Map<String, Long> heldWith = new HashMap<>();

  private final Catalog settings;
  private final Epochs epochs;
  private Revocations revocations;

  /** The last answer of {@link #wanted}, which takes long with many places, and its question. */
  private @Nullable Catalog wanted;

  private @Nullable Catalog asked;

  CatalogArbiter(Settings settings) {
    epochs = settings.parameters().epochs();
    this.settings = settings.catalog();
    revocations = Revocations.of(settings.catalog());
  }

  /** Notes a server's catalog, and returns whether it is news that rivals the ledger's. */
  boolean show(String server, Catalog catalog, long newest, Catalog ledgers) {
    Catalog shared = shown.values().stream().filter(catalog::equals).findFirst().orElse(catalog);
    if (catalog.equals(shown.put(server, shared))) {
      return false;
    }
    heldWith.put(server, newest);
    revocations = revocations.plus(catalog);
    wanted = null;
    return catalog.version() >= ledgers.version() && !catalog.follows(ledgers);
  }

  /** The nodes of a catalog that another has revoked. */
  List<String> revokedNodesIn(Catalog catalog) {
    return revocations.nodesIn(catalog);
  }

  Catalog wanted(Catalog ledgers, LedgerState state) {
    if (wanted == null || !ledgers.equals(asked)) {
      asked = ledgers;
      revocations = revocations.plus(ledgers);
      Optional<Catalog> live = state.catalog() == null ? inPlaceOfSettings() : Optional.empty();
      wanted = live.orElseGet(() -> choose(ledgers, state.sealedByItsCatalog()));
    }
    return wanted;
  }

  /** An empty ledger begins with its settings, unless those alone would alter stored epochs. */
  private Optional<Catalog> inPlaceOfSettings() {
    if (shown.values().stream().anyMatch(each -> each.version() >= settings.version())
        || !isRefuted(settings, settings)) {
      return Optional.empty();
    }
    return shown.values().stream()
        .max(Comparator.comparingLong(this::support).thenComparingLong(Catalog::version))
        .map(live -> revocations.applyTo(live).withVersion(settings.version() + 1));
  }

  /** A version below the ledger's never wins, so a choice that has been made stands. */
  private Catalog choose(Catalog ledgers, long sealed) {
    List<Catalog> rivals = new ArrayList<>(List.of(ledgers));
    for (Catalog catalog : shown.values()) {
      if (catalog.version() >= ledgers.version() && !rivals.contains(catalog)) {
        rivals.add(catalog);
      }
    }
    Catalog best =
        rivals.stream()
            .filter(each -> each.equals(ledgers) || !altersClosedEpochs(each, ledgers, sealed))
            .max(Comparator.comparingLong(this::support).thenComparingLong(Catalog::version))
            .orElseThrow();
    Catalog merged = revocations.applyTo(sealed == Epochs.NONE ? withLaterRules(best) : best);
    if (settings.version() > ledgers.version() && !rivals.contains(settings)) {
      // They were given up, and other nodes that have them must take this for the later.
      rivals.add(settings);
    }
    long highest = rivals.stream().mapToLong(Catalog::version).max().orElseThrow();
    boolean standsAlone =
        merged.equals(best)
            && rivals.stream()
                .allMatch(each -> each.version() < best.version() || each.equals(best));
    return standsAlone ? best : merged.withVersion(highest + 1);
  }

  private boolean altersClosedEpochs(Catalog rival, Catalog ledgers, long sealed) {
    // An earlier release may have sealed by its settings without recording them.
    boolean inUse =
        rival.equals(settings)
            && Quorum.reached(Collections.frequency(shown.values(), rival), servers(rival));
    return !inUse
        && rival.follows(ledgers)
        && (rival.backdates(ledgers, epochs, sealed) || isRefuted(rival, ledgers));
  }

  /**
   * Whether so many servers hold epochs without a rival's changes to them that most never had it.
   */
  private boolean isRefuted(Catalog rival, Catalog ledgers) {
    long against =
        shown.keySet().stream().filter(server -> alters(rival, catalogOf(server), server)).count();
    return Quorum.blocked(against, servers(ledgers));
  }

  /** A catalog, with the places and rules that a server's epochs need, if they only add to it. */
  private Catalog withLaterRules(Catalog best) {
    for (String server : shown.keySet()) {
      Catalog added = best.withRulesOf(catalogOf(server));
      if (alters(added, best, server)
          && added.withVersion(best.version() + 1).follows(best)
          && !isRefuted(added, best)) {
        return added;
      }
    }
    return best;
  }

  private boolean alters(Catalog one, Catalog other, String server) {
    return one.backdates(other, epochs, heldWith.getOrDefault(server, Epochs.NONE));
  }

  private Catalog catalogOf(String server) {
    return Objects.requireNonNull(shown.get(server));
  }

  private static int servers(Catalog catalog) {
    return catalog.nodes(Role.STORAGE).size();
  }

  private long support(Catalog catalog) {
    return shown.values().stream().filter(catalog::follows).count();
  }
}
