package throng.proxy.storage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;
import throng.protocol.PublishProtocol;
import throng.proxy.decisions.LedgerClient;

/** A proxy's calls to storage servers, and its memory of which have let it down. */
public final class StorageClient {
  private final NodeContext context;
  private final Loop loop;
  private final LedgerClient ledgerClient;
  private final StorageReach reach;
  private final Set<String> suspects = new HashSet<>();
  private final Multiset<String> awaited = HashMultiset.create();
  private Consumer<Node> onReturn = server -> {};

  public StorageClient(NodeContext context, LedgerClient ledgerClient) {
    this.context = context;
    this.ledgerClient = ledgerClient;
    loop = context.loop();
    reach = new StorageReach(context, ledgerClient);
  }

  /** Whether a server failed or was slow, and has not answered since. */
  public boolean suspect(Node server) {
    return suspects.contains(server.name());
  }

  /** Whether a server has yet to answer some {@link #call}. */
  public boolean isAwaited(Node server) {
    return awaited.contains(server.name());
  }

  /** The servers that have not answered this proxy in time for some seconds, if it may lead. */
  public List<String> unreachable() {
    return reach.unreachable();
  }

  /** Tells a listener when a suspect answers again. */
  public void onReturn(Consumer<Node> listener) {
    onReturn = listener;
  }

  public void slow(Node server) {
    suspects.add(server.name());
  }

  public <Q, R> CompletableFuture<R> call(Node server, RpcMethod<Q, R> method, Q request) {
    long askedAt = loop.elapsedMillis();
    awaited.add(server.name());
    return context
        .network()
        .call(server, method, request, PublishProtocol.CALL_MILLIS)
        .whenComplete(
            (response, failure) -> {
              awaited.remove(server.name());
              if (failure != null) {
                suspects.add(server.name());
                reach.failed(server);
                return;
              }
              reach.answered(server, askedAt);
              if (suspects.remove(server.name())) {
                onReturn.accept(server);
              }
            });
  }

  public CompletableFuture<Void> toMajority(RpcMethod<Signed, Empty> method, Signed signed) {
    return majority(server -> call(server, method, signed));
  }

  /**
   * Completes once enough servers to take a release have answered a call that needs no disk. It
   * waits behind whatever this proxy is sending them.
   */
  public CompletableFuture<Void> ping() {
    return majority(
        Placement.COPIES,
        server ->
            context
                .network()
                .call(server, PublishProtocol.CLOCK, Empty.VALUE, PublishProtocol.CALL_MILLIS));
  }

  /** Calls every server, and completes as soon as the call has succeeded on a majority. */
  public CompletableFuture<Void> majority(Function<Node, CompletableFuture<?>> call) {
    return majority(1, call);
  }

  private CompletableFuture<Void> majority(int fewest, Function<Node, CompletableFuture<?>> call) {
    List<Node> servers = ledgerClient.catalog().nodes(Role.STORAGE);
    CompletableFuture<Void> result = new CompletableFuture<>();
    Set<String> successes = new HashSet<>();
    Set<String> failures = new HashSet<>();
    for (Node server : servers) {
      loop.when(
          call.apply(server),
          response -> {
            successes.add(server.name());
            if (Quorum.reached(successes.size(), servers.size()) && successes.size() >= fewest) {
              result.complete(null);
            }
          },
          failure -> {
            failures.add(server.name());
            if (Quorum.blocked(failures.size(), servers.size())
                || servers.size() - failures.size() < fewest) {
              result.completeExceptionally(
                  new CallException(
                      CallException.Code.UNAVAILABLE,
                      "no majority of storage servers (%s: %s)"
                          .formatted(server.name(), failure.getMessage())));
            }
          });
    }
    return result;
  }
}
