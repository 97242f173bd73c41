package throng.proxy.decisions;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import throng.ledger.Ledger;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;

/**
 * Joins the ledger to the proxy's loop: entries go in, and each new {@link LedgerState} comes out.
 */
public final class LedgerClient {
  /** A ledger on other disks needs longer than this for its start gate and its first election. */
  private static final long LEASE_MILLIS = 1000;

  private final Loop loop;
  private final Catalog initial;
  private final Epochs epochs;
  private final Ledger ledger;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private LedgerState ledgerState = LedgerState.NOTHING;

  /** When this proxy, as the leader, last began an append that was committed; by both clocks. */
  private long ledAtElapsed = Long.MIN_VALUE / 2;

  private long ledAtWall;
  private Catalog catalog;

  private record Waiter(Predicate<LedgerState> condition, CompletableFuture<LedgerState> met) {}

  public LedgerClient(
      NodeContext context, Function<Ledger.Replica, Ledger> opener, Runnable onChange) {
    loop = context.loop();
    initial = context.settings().catalog();
    epochs = context.settings().parameters().epochs();
    catalog = initial;
    ledger =
        opener.apply(
            new Ledger.Replica() {
              private volatile LedgerState applied = LedgerState.NOTHING;

              @Override
              public void apply(byte[] entry) {
                show(applied.apply(LedgerEntry.decode(entry), epochs));
              }

              @Override
              public byte[] snapshot() {
                return applied.encode();
              }

              @Override
              public void restore(byte[] snapshot) {
                show(LedgerState.decode(snapshot));
              }

              @Override
              public void recovered() {
                show(applied.afterDisaster());
              }

              private void show(LedgerState next) {
                applied = next;
                loop.execute(() -> changed(applied, onChange));
              }
            });
  }

  public Ledger ledger() {
    return ledger;
  }

  /** What this proxy has learned so far. It may be behind, but is never wrong. */
  public LedgerState now() {
    return ledgerState;
  }

  /** The ledger's catalog, or that of the settings while the ledger has yet to get so far. */
  public Catalog catalog() {
    return catalog;
  }

  /** Completes on the loop once the entry is committed. Failure leaves that open. */
  public CompletableFuture<Void> append(LedgerEntry entry) {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    boolean leading = ledger.leading();
    long elapsed = loop.elapsedMillis();
    long wall = loop.wallMillis();
    loop.when(
        ledger.append(entry.encode()),
        done -> {
          if (leading && ledger.leading() && elapsed > ledAtElapsed) {
            ledAtElapsed = elapsed;
            ledAtWall = wall;
          }
          committed.complete(null);
        },
        committed::completeExceptionally);
    return committed;
  }

  /**
   * Completes once it is sure that no other ledger has taken the place of the one that {@link #now}
   * then shows. A proxy that was paused or cut off may hold a history that the voters have lost. A
   * leader that has just committed knows; any other asks the voters.
   */
  public CompletableFuture<Void> confirmHistory() {
    // Elapsed time stands still while a machine is suspended.
    if (loop.elapsedMillis() - ledAtElapsed < LEASE_MILLIS
        && loop.wallMillis() - ledAtWall < LEASE_MILLIS) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> confirmed = new CompletableFuture<>();
    loop.when(ledger.confirm(), confirmed::complete, confirmed::completeExceptionally);
    return confirmed;
  }

  /** Completes once a condition holds, or the time is up. */
  public CompletableFuture<LedgerState> await(
      Predicate<LedgerState> condition, long timeoutMillis) {
    if (condition.test(ledgerState)) {
      return CompletableFuture.completedFuture(ledgerState);
    }
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    waiters.add(waiter);
    Loop.Timer timeout = loop.schedule(timeoutMillis, () -> wake(waiter));
    return waiter.met.whenComplete((value, failure) -> timeout.cancel());
  }

  private void changed(LedgerState next, Runnable onChange) {
    Catalog decided = next.catalog();
    if (!Objects.equals(decided, ledgerState.catalog())) {
      boolean unchanged =
          decided != null
              && Math.max(decided.version(), initial.version()) == Catalog.FIRST_VERSION;
      catalog = decided == null || unchanged || initial.follows(decided) ? initial : decided;
    }
    // The settings may have changes that a restore gave up.
    if (decided != null
        && catalog.version() > decided.version()
        && catalog.backdates(decided, epochs, next.sealedByItsCatalog())) {
      catalog = decided;
    }
    ledgerState = next;
    onChange.run();
    waiters.stream().filter(waiter -> waiter.condition.test(next)).toList().forEach(this::wake);
  }

  private void wake(Waiter waiter) {
    waiters.remove(waiter);
    waiter.met.complete(ledgerState);
  }
}
