package throng.proxy.storage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.PublishProtocol;
import throng.proxy.decisions.LedgerClient;

/**
 * The storage servers that the leader can't reach in time. Such a server copies all from its peers
 * and is well itself, but is no help to a majority. After a failed or slow call it is asked until
 * it answers quickly.
 */
final class StorageReach {
  private static final long RECHECK_MILLIS = 500;
  private static final long LASTING_MILLIS = 5000;

  /** Publishing takes three round trips, which must leave time to count a report within 15 s. */
  private static final long MAX_ROUND_TRIP_MILLIS = 500;

  private final NodeContext context;
  private final LedgerClient ledgerClient;
  private final Map<String, Long> failingSince = new HashMap<>();
  private final Set<String> rechecking = new HashSet<>();

  StorageReach(NodeContext context, LedgerClient ledgerClient) {
    this.context = context;
    this.ledgerClient = ledgerClient;
  }

  void failed(Node server) {
    failingSince.putIfAbsent(server.name(), context.loop().elapsedMillis());
    if (rechecking.add(server.name())) {
      context.loop().schedule(RECHECK_MILLIS, () -> recheck(server.name()));
    }
  }

  void answered(Node server, long askedAt) {
    long allowed = context.settings().parameters().clock().timeoutMillis(MAX_ROUND_TRIP_MILLIS);
    if (context.loop().elapsedMillis() - askedAt > allowed) {
      failed(server);
    } else {
      failingSince.remove(server.name());
    }
  }

  List<String> unreachable() {
    long since = context.loop().elapsedMillis() - LASTING_MILLIS;
    return ledgerClient.catalog().nodes(Role.STORAGE).stream()
        .map(Node::name)
        .filter(name -> failingSince.getOrDefault(name, Long.MAX_VALUE) <= since)
        .toList();
  }

  private void recheck(String name) {
    Node server = ledgerClient.catalog().node(name).orElse(null);
    if (server == null || !failingSince.containsKey(name) || !ledgerClient.ledger().leading()) {
      failingSince.remove(name);
      rechecking.remove(name);
      return;
    }
    long askedAt = context.loop().elapsedMillis();
    context
        .network()
        .call(server, PublishProtocol.CLOCK, Empty.VALUE, PublishProtocol.CALL_MILLIS)
        .whenComplete(
            (time, failure) -> {
              rechecking.remove(name);
              if (failure == null) {
                answered(server, askedAt);
              } else {
                failed(server);
              }
            });
  }
}
