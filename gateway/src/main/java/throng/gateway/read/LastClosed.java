package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import throng.gateway.question.Problem;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.ReadProtocol;

/**
 * Keeps a gateway from predicting epochs that have closed, and that storage has lost. On the wall
 * clock the newest epoch's age shows that. On the feed clock only the proxies can tell, and they
 * tell each server in turn, so it asks the servers once before its first prediction.
 */
final class LastClosed {
  private static final long WAIT_MILLIS = 10_000;
  private static final long ROUND_MILLIS = 250;

  private final NodeContext context;
  private final ManifestFollower follower;
  private CompletableFuture<Void> asking = completedFuture(null);
  private boolean confirmed;

  LastClosed(NodeContext context, ManifestFollower follower) {
    this.context = context;
    this.follower = follower;
  }

  boolean isKnown() {
    return confirmed || context.settings().parameters().clock() == ClockSource.WALL;
  }

  /** Completes once it is known, or fails after a while. */
  CompletableFuture<Void> learn() {
    if (asking.isDone()) {
      asking = new CompletableFuture<>();
      ask(context.loop().elapsedMillis() + WAIT_MILLIS);
    }
    return asking;
  }

  private void ask(long deadline) {
    if (confirmed) {
      return;
    }
    if (context.loop().elapsedMillis() >= deadline) {
      asking.completeExceptionally(
          Problem.unavailable(
              "storage has not heard from the proxies since it started, so it may lack epochs that"
                  + " have closed; nothing is predicted until it has"));
      return;
    }
    for (Node server : follower.catalog().nodes(Role.STORAGE)) {
      context
          .loop()
          .when(
              context.network().call(server, ReadProtocol.LAST_CLOSED, Empty.VALUE, WAIT_MILLIS),
              closed -> take(closed.epoch()),
              failure -> {});
    }
    context.loop().schedule(ROUND_MILLIS, () -> ask(deadline));
  }

  private void take(long epoch) {
    if (epoch <= follower.range().newest()) {
      confirmed = true;
      asking.complete(null);
    }
  }
}
