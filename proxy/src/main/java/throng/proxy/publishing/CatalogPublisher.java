package throng.proxy.publishing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.model.Signed;
import throng.protocol.PublishProtocol;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageClient;

/**
 * Carries each version of the catalog to storage. Every proxy sends it.
 *
 * <p>A gateway believes a majority of the servers in the catalog that it has. So before a catalog
 * with other servers goes out, the newest manifest is put on a majority of those. And the servers
 * may not change again until then, so that a gateway's old majority meets the new one.
 */
public final class CatalogPublisher {
  private final LedgerClient ledgerClient;
  private final StorageClient storage;
  private final Function<byte[], CompletableFuture<Signed>> signer;
  private List<String> servers;
  private long version = Catalog.FIRST_VERSION;
  private @Nullable Signed sent;
  private boolean sending;

  CatalogPublisher(
      LedgerClient ledgerClient,
      StorageClient storage,
      Function<byte[], CompletableFuture<Signed>> signer) {
    this.ledgerClient = ledgerClient;
    this.storage = storage;
    this.signer = signer;
    servers = serversOf(ledgerClient.catalog());
    storage.onReturn(this::remind);
  }

  /** Whether this may follow the present catalog yet. */
  public boolean allows(Catalog next) {
    List<String> present = serversOf(ledgerClient.catalog());
    return present.equals(servers) || present.equals(serversOf(next));
  }

  /** Sends the catalog if that is due. */
  CompletableFuture<?> poll() {
    LedgerState now = ledgerClient.now();
    Catalog catalog = now.catalog();
    if (catalog == null || sending || catalog.version() <= version) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> ready = CompletableFuture.completedFuture(null);
    if (now.last() != null && !serversOf(catalog).equals(servers)) {
      if (!now.unpublished().isEmpty()) {
        return ready;
      }
      ready =
          signer
              .apply(now.last().encode())
              .thenCompose(manifest -> storage.toMajority(PublishProtocol.MANIFEST, manifest));
    }
    sending = true;
    return ready
        .thenCompose(done -> signer.apply(catalog.encode()))
        .thenCompose(
            signed -> {
              sent = signed;
              return storage.toMajority(PublishProtocol.CATALOG, signed);
            })
        .thenRun(
            () -> {
              version = catalog.version();
              servers = serversOf(catalog);
            })
        .whenComplete((done, failure) -> sending = false);
  }

  /** Gives one server the ledger's catalog, unless that is the first. */
  CompletableFuture<?> sendTo(Node server) {
    Catalog catalog = ledgerClient.now().catalog();
    return catalog == null || !catalog.wasChanged()
        ? CompletableFuture.completedFuture(null)
        : signer
            .apply(catalog.encode())
            .thenCompose(signed -> storage.call(server, PublishProtocol.CATALOG, signed));
  }

  /** Servers pass catalogs on, but those that have this one may since have died. */
  private void remind(Node server) {
    if (sent != null) {
      storage.call(server, PublishProtocol.CATALOG, sent);
    }
  }

  private static List<String> serversOf(Catalog catalog) {
    return catalog.nodes(Role.STORAGE).stream().map(Node::name).toList();
  }
}
