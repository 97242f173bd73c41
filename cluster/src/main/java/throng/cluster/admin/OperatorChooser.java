package throng.cluster.admin;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.cluster.folder.FolderResolver;
import throng.model.Node;
import throng.model.Quorum;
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

  /**
   * Goes by most of the nodes that say either, since a removed one that still runs has not heard.
   * Once most of all agree, a silent one is not waited for.
   */
  private static boolean isRefused(Path folder) throws IOException {
    try (ClientEndpoint endpoint = ClientEndpoint.open(folder)) {
      List<Node> nodes =
          endpoint.settings().catalog().nodes().stream()
              .filter(node -> node.role() != Role.GATEWAY)
              .toList();
      AtomicInteger answers = new AtomicInteger();
      AtomicInteger refusals = new AtomicInteger();
      CompletableFuture<Void> settled = new CompletableFuture<>();
      BiConsumer<@Nullable NodeStatus, @Nullable Throwable> count =
          (answer, failure) -> {
            if (failure == null || isRefusal(failure)) {
              int alike = (failure == null ? answers : refusals).incrementAndGet();
              if (Quorum.reached(alike, nodes.size())) {
                settled.complete(null);
              }
            }
          };
      CompletableFuture<?>[] calls =
          nodes.stream()
              .map(
                  node ->
                      endpoint
                          .network()
                          .call(node, NodeStatus.METHOD, Empty.VALUE, TIMEOUT_MILLIS)
                          .whenComplete(count))
              .toArray(CompletableFuture<?>[]::new);
      CompletableFuture.anyOf(settled, CompletableFuture.allOf(calls))
          .handle((done, failed) -> true)
          .join();
      return refusals.get() > answers.get();
    }
  }

  private static boolean isRefusal(Throwable failure) {
    return String.valueOf(CallException.of(failure).getMessage()).contains(Link.REFUSED);
  }
}
