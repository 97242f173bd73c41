package throng.proxy.sealing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.model.Node;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Freeze;
import throng.proxy.wire.ProxyProtocol.Inventory;

/** One freeze of every proxy, and their inventories as they come in. */
final class RollCall {
  private final Map<String, CompletableFuture<Inventory>> calls = new LinkedHashMap<>();
  private final Map<String, CompletableFuture<?>> awaited = new LinkedHashMap<>();

  RollCall(PeerClient peers, Freeze freeze) {
    for (Node proxy : peers.all()) {
      CompletableFuture<Inventory> call = peers.work(proxy.name(), ProxyProtocol.FREEZE, freeze);
      calls.put(proxy.name(), call);
      awaited.put(proxy.name(), peers.whileUp(proxy, call).exceptionally(failure -> null));
    }
  }

  /** For each proxy, the end of the wait for it: it has answered, or has fallen silent. */
  Map<String, CompletableFuture<?>> awaited() {
    return awaited;
  }

  CompletableFuture<?> ended() {
    return CompletableFuture.allOf(awaited.values().toArray(CompletableFuture[]::new));
  }

  /** Those that have come so far. */
  Map<String, Inventory> inventories() {
    Map<String, Inventory> inventories = new LinkedHashMap<>();
    calls.forEach(
        (proxy, call) -> {
          if (call.isDone() && !call.isCompletedExceptionally()) {
            inventories.put(proxy, call.join());
          }
        });
    return inventories;
  }

  /** A proxy's inventory, which may be yet to come, unless the call has failed. */
  Optional<CompletableFuture<Inventory>> answerOf(String proxy) {
    return Optional.ofNullable(calls.get(proxy)).filter(call -> !call.isCompletedExceptionally());
  }
}
