package throng.proxy.intake;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Sites;
import throng.ledger.Ledger;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.RestoreNotes;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.rpc.Router;
import throng.net.rpc.RpcMethod;
import throng.net.tls.Identity;
import throng.proxy.publishing.LedgerReconciler;
import throng.proxy.wire.ProxyProtocol;

/**
 * Refuses calls to a proxy that has just started. Until it has learned the newest catalog, it might
 * take reports from a revoked feed, or hand them to a revoked proxy.
 */
public final class CallAdmission implements Router {
  /** How long storage has to say who is revoked, before the ledger's word is taken instead. */
  private static final long STORAGE_MILLIS = 500;

  private static final String STARTING = "this proxy is starting";
  private static final List<RpcMethod<?, ?>> SIGNS_OF_LIFE =
      List.of(ProxyProtocol.HEARTBEAT, ProxyProtocol.PROBE);

  private final NodeContext outside;
  private final long startedAt;

  private List<String> shunned = List.of();
  private boolean enough = true;

  /** Null until the door is open. */
  private @Nullable LedgerReconciler reconciler;

  public CallAdmission(NodeContext outside) {
    this.outside = outside;
    startedAt = outside.loop().elapsedMillis();
  }

  /** The context for parts whose calls come through this door. */
  public NodeContext inside() {
    return new NodeContext(
        outside.settings(),
        outside.self(),
        outside.loop(),
        outside.network(),
        this,
        outside.data(),
        outside.publisherKeys(),
        outside.random(),
        outside.metrics(),
        outside.onCatalog());
  }

  /**
   * Takes a catalog, and gives the proxies that are to share the reports. One that was removed
   * before a restore is left out. If that leaves too few for two copies, all refuse reports.
   */
  public List<Node> adopt(Catalog catalog) {
    shunned = RestoreNotes.shunned(catalog);
    List<Node> all = catalog.nodes(Role.PROXY);
    List<Node> rest = all.stream().filter(proxy -> !shunned.contains(proxy.name())).toList();
    enough = shunned.isEmpty() || new Sites(rest).span(Lists.transform(rest, Node::name));
    return enough ? rest : all;
  }

  public boolean isOpen() {
    return reconciler != null;
  }

  /** Opens once this proxy has been told who is revoked: by storage, or else by the ledger. */
  public void poll(LedgerReconciler reconciler, Ledger ledger) {
    if (enough && isShunned() && ledger.leading()) {
      ledger.standAside();
    }
    boolean waited = outside.loop().elapsedMillis() - startedAt > STORAGE_MILLIS;
    if (!isOpen() && (reconciler.heardMajority() || (waited && ledger.problems().isEmpty()))) {
      // Behind any revocation that is on its way to the loop.
      outside.loop().execute(() -> this.reconciler = reconciler);
    }
  }

  @Override
  public <Q, R> void onCaller(
      RpcMethod<Q, R> method, BiFunction<Identity, Q, CompletableFuture<R>> handler) {
    outside
        .router()
        .onCaller(
            method,
            (caller, request) -> {
              admit(caller, method);
              return handler.apply(caller, request);
            });
  }

  /** Why no feed may come in now, by any route. */
  public Optional<String> closedToFeeds() {
    if (reconciler == null) {
      return Optional.of(STARTING);
    }
    if (reconciler.awaitsOperator()) {
      return Optional.of(LedgerReconciler.REOPEN);
    }
    if (!enough || isShunned()) {
      return Optional.of(Revocations.adviceFor(shunned.get(0)));
    }
    // With an old catalog it would vouch for revoked proxies.
    if (reconciler.catalogIsBehind()) {
      return Optional.of("this proxy's catalog is behind");
    }
    return reconciler.knowsRevocations()
        ? Optional.empty()
        : Optional.of(
            "this proxy hears neither the ledger nor storage, so can't tell who is revoked");
  }

  /** For a request that began before this proxy knew. Links for calls are closed instead. */
  public boolean isRevoked(String name) {
    return reconciler != null && reconciler.isRevoked(name);
  }

  private boolean isShunned() {
    return shunned.contains(outside.self().name());
  }

  private void admit(Identity caller, RpcMethod<?, ?> method) {
    if (!isOpen()) {
      throw refusal(STARTING);
    }
    if (shunned.contains(caller.name()) && !SIGNS_OF_LIFE.contains(method)) {
      throw refusal(Revocations.adviceFor(caller.name()));
    }
    Optional<String> closed =
        method.callers().contains(Role.FEED) ? closedToFeeds() : Optional.empty();
    if (closed.isPresent()) {
      throw refusal(closed.get());
    }
  }

  private static CallException refusal(String reason) {
    return new CallException(CallException.Code.UNAVAILABLE, reason);
  }
}
