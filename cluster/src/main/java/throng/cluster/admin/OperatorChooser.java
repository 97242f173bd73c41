package throng.cluster.admin;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import throng.cluster.folder.FolderResolver;
import throng.model.Role;
import throng.net.CallException;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;
import throng.net.rpc.Link;

/**
 * Chooses the operator that a command acts as. One that was revoked from a folder elsewhere does
 * not know it, and can't be told. So if there is a choice, the nodes are asked.
 */
final class OperatorChooser {
  private static final long TIMEOUT_MILLIS = 8000;

  private OperatorChooser() {}

  /** The first acceptable operator that the nodes don't refuse, or else the first at all. */
  static Path in(Path dir, Predicate<Settings> acceptable) throws IOException {
    Path first = FolderResolver.operator(dir, acceptable).orElse(FolderResolver.operator(dir));
    Set<Path> folders = new LinkedHashSet<>(Set.of(first));
    folders.addAll(Maps.filterValues(FolderResolver.operators(dir), acceptable::test).keySet());
    if (folders.size() > 1) {
      for (Path folder : folders) {
        if (!isRefused(folder)) {
          return folder;
        }
      }
    }
    return first;
  }

  /** Goes by the first node that says either, so that a silent one costs no time. */
  private static boolean isRefused(Path folder) throws IOException {
    try (ClientEndpoint endpoint = ClientEndpoint.open(folder)) {
      CompletableFuture<Boolean> refused = new CompletableFuture<>();
      CompletableFuture<?>[] calls =
          endpoint.settings().catalog().nodes().stream()
              .filter(node -> node.role() != Role.GATEWAY)
              .map(
                  node ->
                      endpoint.network().call(node, NodeStatus.METHOD, Empty.VALUE, TIMEOUT_MILLIS))
              .map(
                  call ->
                      call.handle(
                          (answer, failure) ->
                              failure == null
                                  ? refused.complete(false)
                                  : isRefusal(failure) && refused.complete(true)))
              .toArray(CompletableFuture<?>[]::new);
      CompletableFuture.anyOf(refused, CompletableFuture.allOf(calls)).join();
      return refused.getNow(false);
    }
  }

  private static boolean isRefusal(Throwable failure) {
    return String.valueOf(CallException.of(failure).getMessage()).contains(Link.REFUSED);
  }
}
