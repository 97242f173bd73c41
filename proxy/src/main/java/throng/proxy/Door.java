package throng.proxy;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.model.Role;
import throng.net.CallException;
import throng.net.Method;
import throng.net.NodeContext;
import throng.net.Router;

/**
 * Refuses calls to a proxy that has just started. Until it has learned the newest catalog, it might
 * take reports from a revoked feed, or hand them to a revoked proxy.
 */
final class Door implements Router {
  private final NodeContext outside;
  private boolean open;
  private Supplier<Optional<String>> refusalOfFeeds = Optional::empty;

  Door(NodeContext outside) {
    this.outside = outside;
  }

  /** The context for parts whose calls come through this door. */
  NodeContext inside() {
    return new NodeContext(
        outside.settings(),
        outside.self(),
        outside.loop(),
        outside.network(),
        this,
        outside.data(),
        outside.publisherKey(),
        outside.random(),
        outside.metrics(),
        outside.onCatalog());
  }

  /** Keeps feeds out, even once it is open, whenever this gives a reason. */
  void refuseFeedsWhile(Supplier<Optional<String>> reason) {
    refusalOfFeeds = reason;
  }

  boolean isOpen() {
    return open;
  }

  void open() {
    if (!open) {
      // Behind any revocation that is on its way to the loop.
      outside.loop().execute(() -> open = true);
    }
  }

  @Override
  public <Q, R> void on(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    outside
        .router()
        .on(
            method,
            request -> {
              if (!open) {
                throw new CallException(CallException.Code.UNAVAILABLE, "this proxy is starting");
              }
              Optional<String> refusal =
                  method.callers().contains(Role.FEED) ? refusalOfFeeds.get() : Optional.empty();
              if (refusal.isPresent()) {
                throw new CallException(CallException.Code.UNAVAILABLE, refusal.get());
              }
              return handler.apply(request);
            });
  }
}
