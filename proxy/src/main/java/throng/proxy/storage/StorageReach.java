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
  private static final long ROUND_MILLIS = 3000;
  private static final long LASTING_MILLIS = 4000;

  /** Publishing takes three round trips, which must leave time to count a report within 15 s. */
  private static final long MAX_ROUND_TRIP_MILLIS = 500;

  private final NodeContext context;
  private final LedgerClient ledgerClient;
  private final Map<String, Long> failingSince = new HashMap<>();
  private final Set<String> asking = new HashSet<>();

  StorageReach(NodeContext context, LedgerClient ledgerClient) {
    this.context = context;
    this.ledgerClient = ledgerClient;
    context.loop().repeatInStep(ROUND_MILLIS, this::round);
    context.loop().repeatInStep(TICK_MILLIS, this::askAgain);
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

  private List<Node> watched() {
    boolean mayLead =
        ledgerClient.ledger().leading()
            || ledgerClient.catalog().node(context.self().name()).filter(Node::voter).isPresent();
    return mayLead ? ledgerClient.catalog().nodes(Role.STORAGE) : List.of();
  }

  private void round() {
    watched().forEach(this::ask);
  }

  private void askAgain() {
    if (!failingSince.isEmpty()) {
      List<Node> servers = watched();
      failingSince.keySet().retainAll(Lists.transform(servers, Node::name));
      servers.stream().filter(server -> failingSince.containsKey(server.name())).forEach(this::ask);
    }
  }

  private void ask(Node server) {
    if (!asking.add(server.name())) {
      return;
    }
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
