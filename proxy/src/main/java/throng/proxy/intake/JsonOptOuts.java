package throng.proxy.intake;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.Feed;
import throng.client.OptOutList;
import throng.client.OptOutNames;
import throng.client.PhoneHash;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.net.loop.Loop;

/**
 * The opt-outs for reports that are posted as JSON, and so pass through no feed of the operator's.
 * The catalog names the file, so a proxy that is added or restored without it takes no JSON.
 */
public final class JsonOptOuts {
  private static final Logger LOG = LoggerFactory.getLogger(JsonOptOuts.class);

  private static final long PATIENCE_MILLIS = 1000;
  private static final long RETRY_MILLIS = 50;

  private final Loop loop;
  private final PhoneHash hash;
  private final Supplier<Catalog> catalog;
  private String path = "";
  private Optional<OptOutList> list = Optional.empty();
  private boolean polling;

  JsonOptOuts(Loop loop, PhoneHash hash, Supplier<Catalog> catalog) {
    this.loop = loop;
    this.hash = hash;
    this.catalog = catalog;
    loop.repeat(OptOutList.POLL_MILLIS, this::poll);
  }

  /** Throws an {@link IllegalArgumentException} unless a text is an absolute path, or empty. */
  public static void checkPath(String path) {
    if (!path.isEmpty() && !Path.of(path).isAbsolute()) {
      throw new IllegalArgumentException(
          "json-opt-out must be an absolute path, since each proxy reads it on its own machine");
    }
  }

  /**
   * Gives a request's feed the list that is in force, and completes with whether that could be done
   * soon. A proxy that was paused or cut off may have an old list, or an old catalog that names
   * none.
   *
   * @param feed is connected, so the other proxies have just told it their catalog's version
   */
  CompletableFuture<Boolean> applyTo(Feed feed) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    apply(feed, loop.elapsedMillis() + PATIENCE_MILLIS, applied);
    return applied;
  }

  private void apply(Feed feed, long deadline, CompletableFuture<Boolean> applied) {
    Optional<OptOutNames> names = list().flatMap(OptOutList::current);
    if (catalog.get().version() >= feed.catalogVersion() && (names.isPresent() || list.isEmpty())) {
      names.ifPresent(feed::optOut);
      applied.complete(true);
    } else if (loop.elapsedMillis() >= deadline) {
      applied.complete(false);
    } else {
      loop.schedule(RETRY_MILLIS, () -> apply(feed, deadline, applied));
    }
  }

  Optional<String> problem() {
    return list().flatMap(OptOutList::problem);
  }

  private Optional<OptOutList> list() {
    String wanted = catalog.get().get(CatalogPart.JSON_OPT_OUT);
    if (!wanted.equals(path)) {
      list =
          wanted.isEmpty()
              ? Optional.empty()
              : Optional.of(new OptOutList(Path.of(wanted), hash, LOG::info, loop::wallMillis));
      path = wanted;
    }
    return list;
  }

  private void poll() {
    OptOutList current = list().orElse(null);
    if (current != null && !polling) {
      polling = true;
      loop.when(
          loop.offload(Executors.callable(current::poll, true)),
          done -> polling = false,
          failure -> polling = false);
    }
  }
}
