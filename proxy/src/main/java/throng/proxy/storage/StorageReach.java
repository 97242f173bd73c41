package throng.proxy.storage;

import com.google.common.collect.Lists;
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
 * The storage servers that a proxy which may lead can't reach in time. Such a server copies all
 * from its peers and is well itself, but is no help to this proxy's majority. Each is asked every
 * round, and every tick after a failed or slow call.
 */
final class StorageReach {
  private static final long TICK_MILLIS = 500;
  private static final int TICKS_A_ROUND = 6;
  private static final long LASTING_MILLIS = 4000;

  /** Publishing takes three round trips, which must leave time to count a report within 15 s. */
  private static final long MAX_ROUND_TRIP_MILLIS = 500;

  private final NodeContext context;
  private final LedgerClient ledgerClient;
  private final Map<String, Long> failingSince = new HashMap<>();
  private final Set<String> asking = new HashSet<>();
  private long ticks;

  StorageReach(NodeContext context, LedgerClient ledgerClient) {
    this.context = context;
    this.ledgerClient = ledgerClient;
    context.loop().repeat(TICK_MILLIS, this::tick);
  }

  void failed(Node server) {
    failingSince.putIfAbsent(server.name(), context.loop().elapsedMillis());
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

  private void tick() {
    List<Node> servers = ledgerClient.catalog().nodes(Role.STORAGE);
    boolean mayLead =
        ledgerClient.ledger().leading()
            || ledgerClient.catalog().node(context.self().name()).filter(Node::voter).isPresent();
    failingSince.keySet().retainAll(mayLead ? Lists.transform(servers, Node::name) : List.of());
    boolean all = mayLead && ++ticks % TICKS_A_ROUND == 0;
    for (Node server : servers) {
      if ((all || failingSince.containsKey(server.name())) && asking.add(server.name())) {
        ask(server);
      }
    }
  }

  private void ask(Node server) {
    long askedAt = context.loop().elapsedMillis();
    context
        .network()
        .call(server, PublishProtocol.CLOCK, Empty.VALUE, PublishProtocol.CALL_MILLIS)
        .whenComplete(
            (time, failure) -> {
              asking.remove(server.name());
              if (failure == null) {
                answered(server, askedAt);
              } else {
                failed(server);
              }
            });
  }
}
