package throng.proxy.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.model.Catalog;
import throng.model.Source;
import throng.model.SourceNames;
import throng.model.SourceRule;
import throng.model.SourceStatus;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sources.SourceStatuses;

/** How the sources stand, for their feeds, the operator and metrics. */
public final class SourceDirectory {
  private final LedgerClient ledger;
  private volatile Listing listing = new Listing(LedgerState.NOTHING, -1, Map.of());

  /** Every feed asks every proxy each second, so this is made once for each state of the ledger. */
  private record Listing(LedgerState state, long catalog, Map<String, SourceStatus> byName) {}

  public SourceDirectory(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** In the order of their names. */
  public List<SourceStatus> all() {
    return List.copyOf(byName().values());
  }

  /** A source that is not listed may still have limits, if it has ended. */
  public SourceStatus of(String name) {
    SourceStatus status = byName().get(name);
    return status == null
        ? SourceStatus.unjudged(
            ledger.catalog().source(name).orElseGet(() -> Source.named(name, null)))
        : status;
  }

  /** See {@link throng.client.wire.FeedProtocol.View#lostTables}. */
  public long lostTables(String name) {
    if (!of(name).brokenRules().contains(SourceRule.TABLE_LOST)) {
      return 0;
    }
    return ledger.now().sources().states().stream()
        .filter(state -> state.name().equals(name))
        .mapToLong(state -> state.marks().lostTables())
        .findAny()
        .orElse(0);
  }

  /** Takes the {@linkplain SourceNames#number number} of a source, which may not be listed yet. */
  public String nameOf(int number) {
    return byName().keySet().stream()
        .filter(name -> SourceNames.number(name) == number)
        .findFirst()
        .orElse("a new source");
  }

  @SuppressWarnings("ReferenceEquality") // A state is large, and never changes.
  private Map<String, SourceStatus> byName() {
    LedgerState state = ledger.now();
    Catalog catalog = ledger.catalog();
    Listing known = listing;
    if (known.state != state || known.catalog != catalog.version()) {
      Map<String, SourceStatus> byName = new TreeMap<>();
      catalog.sources().stream()
          .filter(source -> !source.endedIn(catalog))
          .forEach(source -> byName.put(source.name(), SourceStatus.unjudged(source)));
      SourceStatuses.of(state.sources(), state.lastEpoch(), catalog)
          .forEach(each -> byName.put(each.name(), each));
      known = new Listing(state, catalog.version(), byName);
      listing = known;
    }
    return known.byName;
  }
}
