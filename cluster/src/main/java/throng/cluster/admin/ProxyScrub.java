package throng.cluster.admin;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.InventoryProtocol;

/** Has every proxy that answers read its ledger's files back, and measure its links. */
public final class ProxyScrub {
  private static final long CALL_MILLIS = 60_000;

  private ProxyScrub() {}

  /**
   * Stops at the first damage, and describes it. That proxy leaves the ledger until it is refilled,
   * and a second must not leave meanwhile.
   */
  public static Optional<String> run(AdminClient admin) throws IOException {
    for (ClusterStatus.Member proxy : admin.status().nodes(Role.PROXY)) {
      List<String> found = proxy.answer() == null ? List.of() : damage(admin, proxy.node());
      if (!found.isEmpty()) {
        return Optional.of(
            "%s's ledger must be refilled, since %s; scrub again once every proxy is ready"
                .formatted(proxy.node().name(), found.get(0)));
      }
    }
    return Optional.empty();
  }

  /** Returns once the proxies' statuses rest on no older measure of a link. */
  public static void measureLinks(AdminClient admin) throws IOException {
    Network network = admin.endpoint().network();
    List<CompletableFuture<Empty>> calls =
        admin.liveCatalog().nodes(Role.PROXY).stream()
            .map(
                proxy ->
                    network.call(proxy, InventoryProtocol.MEASURE_LINKS, Empty.VALUE, CALL_MILLIS))
            .toList();
    for (CompletableFuture<Empty> call : calls) {
      // A proxy of 0.5.0 lacks the call, and one that is down is named by its status.
      AdminClient.await(call.exceptionally(failure -> Empty.VALUE));
    }
  }

  private static List<String> damage(AdminClient admin, Node proxy) throws IOException {
    Network network = admin.endpoint().network();
    try {
      return AdminClient.await(
              network.call(proxy, InventoryProtocol.SCRUB_LEDGER, Empty.VALUE, CALL_MILLIS))
          .found();
    } catch (CallException e) {
      if (e.code() == CallException.Code.INVALID) {
        // A proxy of 0.5.0 lacks the call, and checks its files when it is upgraded.
        return List.of();
      }
      throw new IOException("not every ledger file was read back: " + e.getMessage(), e);
    }
  }
}
