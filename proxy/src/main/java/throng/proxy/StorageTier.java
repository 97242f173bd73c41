package throng.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.Method;
import throng.net.NodeContext;
import throng.protocol.Publishing;

/** A proxy's calls to storage servers, and its memory of which have let it down. */
final class StorageTier {
  private final NodeContext context;
  private final Loop loop;
  private final Decisions decisions;
  private final Set<String> suspects = new HashSet<>();
  private Consumer<Node> onReturn = server -> {};

  StorageTier(NodeContext context, Decisions decisions) {
    this.context = context;
    this.decisions = decisions;
    loop = context.loop();
  }

  /** Whether a server failed or was slow, and has not answered since. */
  boolean suspect(Node server) {
    return suspects.contains(server.name());
  }

  /** Tells a listener when a suspect answers again. */
  void onReturn(Consumer<Node> listener) {
    onReturn = listener;
  }

  void slow(Node server) {
    suspects.add(server.name());
  }

  <Q, R> CompletableFuture<R> call(Node server, Method<Q, R> method, Q request) {
    return context
        .network()
        .call(server, method, request, Publishing.CALL_MILLIS)
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                suspects.add(server.name());
              } else if (suspects.remove(server.name())) {
                onReturn.accept(server);
              }
            });
  }

  CompletableFuture<Void> toMajority(Method<Signed, Empty> method, Signed signed) {
    return majority(server -> call(server, method, signed));
  }

  /** Calls every server, and completes as soon as the call has succeeded on a majority. */
  CompletableFuture<Void> majority(Function<Node, CompletableFuture<?>> call) {
    List<Node> servers = decisions.catalog().nodes(Role.STORAGE);
    CompletableFuture<Void> result = new CompletableFuture<>();
    Set<String> successes = new HashSet<>();
    Set<String> failures = new HashSet<>();
    for (Node server : servers) {
      loop.when(
          call.apply(server),
          response -> {
            successes.add(server.name());
            if (Quorum.reached(successes.size(), servers.size())) {
              result.complete(null);
            }
          },
          failure -> {
            failures.add(server.name());
            if (Quorum.blocked(failures.size(), servers.size())) {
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
