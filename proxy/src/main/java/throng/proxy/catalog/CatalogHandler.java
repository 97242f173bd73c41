package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.OperatorChange;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Router;
import throng.net.tls.Identity;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;
import throng.protocol.sheets.SheetLibrary;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.TimelyChange;
import throng.proxy.publishing.CatalogPublisher;
import throng.proxy.publishing.LedgerReconciler;

/** Takes an operator's changes to the catalog. */
public final class CatalogHandler {
  private static final long APPLY_MILLIS = 2000;

  /** Proxies take reports a little ahead of time, so a place starts no sooner than this. */
  private static final int EPOCHS_OF_NOTICE = 3;

  private final NodeContext context;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final CatalogPublisher published;
  private final LedgerReconciler reconciler;
  private final SheetLibrary library;

  public CatalogHandler(
      NodeContext context,
      ClusterClock clock,
      LedgerClient ledgerClient,
      LedgerReconciler reconciler,
      CatalogPublisher published,
      SheetLibrary library) {
    this.library = library;
    this.published = published;
    this.reconciler = reconciler;
    this.context = context;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    parameters = context.settings().parameters();
  }

  public void serve(Router router) {
    router.answer(AdminProtocol.READ, empty -> current());
    router.onCaller(
        AdminProtocol.PROPOSE,
        (operator, next) ->
            propose(operator, next, old -> CatalogDiff.describe(parameters.epochs(), old, next)));
    router.onCaller(
        AdminProtocol.NOTE,
        (operator, note) ->
            propose(operator, current().catalog().withVersion(note.version()), old -> note.what()));
  }

  private Current current() {
    if (!ledgerClient.ledger().problems().isEmpty()) {
      throw unavailable(String.join("; ", ledgerClient.ledger().problems()));
    }
    if (!reconciler.hasNewestCatalog()) {
      throw unavailable(
          reconciler
              .dispute()
              .orElse("this proxy has yet to learn the newest catalog from storage"));
    }
    return new Current(ledgerClient.catalog(), slotAfter(EPOCHS_OF_NOTICE) + 1);
  }

  private CompletableFuture<Current> propose(
      Identity operator, Catalog next, Function<Catalog, String> what) {
    Catalog catalog = current().catalog();
    if (next.version() <= catalog.version()) {
      return CompletableFuture.completedFuture(current());
    }
    if (next.version() > catalog.version() + 1) {
      throw unavailable("this proxy's catalog is behind");
    }
    if (!published.allows(next)) {
      throw unavailable(
          "most storage servers have yet to take the last change of servers; start them");
    }
    requireNoVoterLeaves(catalog, next);
    if (changesRules(catalog, next)) {
      requireKnownPresent();
    }
    long slot = slotAfter(0);
    Parameters inForce =
        parameters.after(catalog.changeAt(parameters, ledgerClient.now().lastEpoch()));
    long time = context.loop().wallMillis();
    long expiredBefore = ledgerClient.now().expiredBefore();
    Supplier<Catalog> recorded =
        () ->
            AuditTrail.extend(
                catalog, next, OperatorChange.of(time, operator.name(), what.apply(catalog)));
    CompletableFuture<List<Place>> places =
        next.hasPlacesOf(catalog)
            ? CompletableFuture.completedFuture(List.of())
            : library.places(next);
    return places
        .thenCompose(
            all ->
                context
                    .loop()
                    .offload(
                        () -> allowed(inForce, catalog, next, all, slot, expiredBefore, recorded)))
        .thenCompose(ledgerClient::append)
        .thenCompose(done -> ledgerClient.await(now -> decided(next), APPLY_MILLIS))
        .thenApply(
            now -> {
              if (!decided(next)) {
                throw unavailable("this proxy's catalog is behind");
              }
              return current();
            });
  }

  /** A proxy that is taken out is cut off at once, so the ledger must have let its vote go. */
  private void requireNoVoterLeaves(Catalog catalog, Catalog next) {
    for (Node proxy : catalog.nodes(Role.PROXY)) {
      if (next.node(proxy.name()).isEmpty()) {
        if (ledgerClient.ledger().voters().contains(proxy.name())) {
          throw unavailable(
              "the ledger still needs the vote of %s; start the proxies that are down, and try again"
                  .formatted(proxy.name()));
        }
        if (!ledgerClient.ledger().leading()) {
          throw unavailable("only the leader can tell whether the ledger needs " + proxy.name());
        }
      }
    }
  }

  private static boolean changesRules(Catalog catalog, Catalog next) {
    return !catalog.withRulesOf(next).equals(catalog);
  }

  /** Places and rules change from a time on, and the ledger must know which epochs have closed. */
  private void requireKnownPresent() {
    if (!reconciler.caughtUp()) {
      throw unavailable(
          "it can't yet tell which epochs have closed: "
              + reconciler.problem().orElse("waiting for storage"));
    }
    if (reconciler.awaitsOperator()) {
      // A server that kept its disk may yet bring later epochs, made with places of their own.
      throw new CallException(
          CallException.Code.INVALID,
          "places and parameters can't be changed until 'throng reopen' has been run");
    }
  }

  private LedgerEntry allowed(
      Parameters inForce,
      Catalog catalog,
      Catalog next,
      List<Place> places,
      long slot,
      long expiredBefore,
      Supplier<Catalog> recorded) {
    try {
      RuleChangeValidator.check(parameters, catalog.changes(), next.changes(), slot);
      if (OldOutlines.areDropped(catalog, next)) {
        OldOutlines.check(catalog, next, parameters.epochs(), expiredBefore, slot);
      } else {
        CatalogValidator.checkChange(inForce, catalog, next, places, slot);
      }
      checkArgument(
          catalog.withRulesOf(next).withVersion(next.version()).follows(catalog),
          "an earlier 'throng set' can't be dropped");
      long latest = (slot + 1) * parameters.epochs().perSlot() - 1;
      Catalog whole = recorded.get();
      return changesRules(catalog, next)
          ? new TimelyChange(new Change(whole), latest)
          : new Change(whole);
    } catch (IllegalArgumentException e) {
      throw new CallException(CallException.Code.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private boolean decided(Catalog next) {
    return ledgerClient.catalog().version() >= next.version();
  }

  /** The slot that holds the epoch so many after this; before time starts, one before all. */
  private long slotAfter(int epochs) {
    long now = Math.max(clock.current(), ledgerClient.now().lastEpoch());
    return now == Epochs.NONE ? Place.ALWAYS - 1 : parameters.epochs().slot(now + epochs);
  }

  private static CallException unavailable(String why) {
    return new CallException(CallException.Code.UNAVAILABLE, why);
  }
}
