package throng.cluster.admin;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException;
import throng.net.rpc.Network;
import throng.protocol.InventoryProtocol;
import throng.protocol.InventoryProtocol.Scrub;

/** Has every storage server that answers read all of its files back, side by side. */
public final class StorageScrub {
  private static final long CALL_MILLIS = 60_000;

  private StorageScrub() {}

  /**
   * Blocks until all have. The status then names the other servers, and any damage that is left.
   */
  public static void run(AdminClient admin) throws IOException {
    Network network = admin.endpoint().network();
    Scrub scrub = new Scrub(ThreadLocalRandom.current().nextLong());
    List<CompletableFuture<Void>> scrubs =
        admin.status().nodes(Role.STORAGE).stream()
            .filter(member -> member.answer() != null)
            .map(member -> finish(network, member.node(), scrub))
            .toList();
    try {
      AdminClient.await(CompletableFuture.allOf(scrubs.toArray(CompletableFuture[]::new)));
    } catch (CallException e) {
      throw new IOException("not every file was read back: " + e.getMessage(), e);
    }
  }

  private static CompletableFuture<Void> finish(Network network, Node server, Scrub scrub) {
    return network
        .call(server, InventoryProtocol.SCRUB, scrub, CALL_MILLIS)
        .thenCompose(
            unread ->
                unread.files() == 0
                    ? CompletableFuture.completedFuture(null)
                    : finish(network, server, scrub));
  }
}
