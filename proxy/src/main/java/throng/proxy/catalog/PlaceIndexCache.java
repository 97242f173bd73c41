package throng.proxy.catalog;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.sheets.SheetFolder;
import throng.protocol.sheets.SheetLibrary;
import throng.protocol.sheets.SheetProtocol;
import throng.protocol.sheets.SheetServer;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.places.PlaceIndex;

/**
 * Keeps a proxy's sheets of places, and the index of the newest places, which takes long to make.
 */
public final class PlaceIndexCache {
  /** For so long an operator may take to propose the sheets that it has sent. */
  private static final long UNNAMED_MILLIS = 24 * 3_600_000;

  private static final long RETRY_MILLIS = 1000;

  private record Entry(Catalog catalog, CompletableFuture<PlaceIndex> index) {}

  private final Loop loop;
  private final Parameters parameters;
  private final LedgerClient ledgerClient;
  private final SheetLibrary library;
  private final SheetServer server;
  private @Nullable Entry newest;
  private @Nullable String problem;

  PlaceIndexCache(NodeContext context, LedgerClient ledgerClient) {
    this.ledgerClient = ledgerClient;
    loop = context.loop();
    parameters = context.settings().parameters();
    SheetFolder folder = SheetFolder.in(context.data());
    library = new SheetLibrary(loop, context.network(), folder, Role.PROXY, Role.STORAGE);
    server =
        new SheetServer(
            loop,
            folder,
            ledgerClient::catalog,
            library,
            bytes -> {
              Catalog catalog = ledgerClient.catalog();
              long before = loop.wallMillis() - UNNAMED_MILLIS;
              return loop.offload(
                  () -> {
                    folder.write(bytes);
                    folder.prune(catalog, before);
                    return bytes.length;
                  });
            });
    server.serve(context.router(), SheetProtocol.READ_PROXYS);
  }

  public SheetLibrary library() {
    return library;
  }

  /** To be called several times a second. */
  public void poll() {
    server.poll();
  }

  /** Why the newest places can't be indexed, or are not all on this proxy's disk. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem).or(server::problem);
  }

  /**
   * It does not fail for want of a sheet, but waits until a node has that, or the places change.
   */
  CompletableFuture<PlaceIndex> get(Catalog catalog, long carryMillis) {
    if (newest == null || !newest.catalog.hasPlacesOf(catalog)) {
      problem = null;
      newest = new Entry(catalog, new CompletableFuture<>());
      load(newest);
    }
    return newest.index.thenApply(index -> index.withCarry(carryMillis));
  }

  private void load(Entry entry) {
    loop.when(
        library
            .places(entry.catalog)
            .thenCompose(
                places ->
                    loop.offload(
                        () ->
                            new PlaceIndex(
                                parameters.epochs(),
                                parameters.minCell(),
                                Parameters.DEFAULT_CARRY_MILLIS,
                                places))),
        index -> {
          problem = null;
          entry.index.complete(index);
        },
        failure -> {
          if (failure.code() == CallException.Code.UNAVAILABLE
              && entry.equals(newest)
              && entry.catalog.hasPlacesOf(ledgerClient.catalog())) {
            problem = failure.getMessage();
            loop.schedule(RETRY_MILLIS, () -> load(entry));
          } else {
            entry.index.completeExceptionally(failure);
          }
        });
  }
}
