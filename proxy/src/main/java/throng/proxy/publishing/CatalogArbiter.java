package throng.proxy.publishing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Revocations;
import throng.net.Settings;
import throng.proxy.decisions.LedgerState;

/**
 * Says which catalog the ledger should have, given those that storage servers have shown. After a
 * restore or a recovery, two may have grown apart from one. The one that more servers hold goes on,
 * above both versions, with all that either has revoked. One that only adds to the ledger's is
 * taken, unless the ledger has since published epochs that it would alter.
 */
final class CatalogArbiter {
  private final Map<String, Catalog> shown = new TreeMap<>();
  private final Epochs epochs;
  private Revocations revocations;

  /** The last answer of {@link #wanted}, which takes long with many places, and its question. */
  private @Nullable Catalog wanted;

  private @Nullable Catalog asked;

  CatalogArbiter(Settings settings) {
    epochs = settings.parameters().epochs();
    revocations = Revocations.of(settings.catalog());
  }

  /** Notes a server's catalog, and returns whether it is news that rivals the ledger's. */
  boolean show(String server, Catalog catalog, Catalog ledgers) {
    Catalog shared = shown.values().stream().filter(catalog::equals).findFirst().orElse(catalog);
    if (catalog.equals(shown.put(server, shared))) {
      return false;
    }
    revocations = revocations.plus(catalog);
    wanted = null;
    return catalog.version() >= ledgers.version() && !catalog.follows(ledgers);
  }

  /** Whether any server has shown this version or a later one. */
  boolean hasShown(long version) {
    return shown.values().stream().anyMatch(catalog -> catalog.version() >= version);
  }

  /** The nodes of a catalog that another has revoked. */
  List<String> revokedNodesIn(Catalog catalog) {
    return revocations.nodesIn(catalog);
  }

  Catalog wanted(Catalog ledgers, LedgerState state) {
    // Epochs that the ledger took from storage, or may have lost, were not made by its catalog.
    long sealed = state.resumed() || state.recovered() ? Epochs.NONE : state.published();
    if (wanted == null || !ledgers.equals(asked)) {
      asked = ledgers;
      revocations = revocations.plus(ledgers);
      wanted = choose(ledgers, sealed);
    }
    return wanted;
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
            .filter(each -> !(each.follows(ledgers) && each.backdates(ledgers, epochs, sealed)))
            .max(Comparator.comparingLong(this::support).thenComparingLong(Catalog::version))
            .orElseThrow();
    Catalog merged = revocations.applyTo(best);
    long highest = rivals.stream().mapToLong(Catalog::version).max().orElseThrow();
    boolean standsAlone =
        merged.equals(best)
            && rivals.stream()
                .allMatch(each -> each.version() < best.version() || each.equals(best));
    return standsAlone ? best : merged.withVersion(highest + 1);
  }

  private long support(Catalog catalog) {
    return shown.values().stream().filter(catalog::follows).count();
  }
}
