package throng.cluster.admin;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.PublisherKeys;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.rpc.Empty;
import throng.protocol.BackupProtocol;
import throng.protocol.BackupProtocol.Tip;

/**
 * The newest signed manifest and catalog of each storage server that answers.
 *
 * @param catalog the one whose servers were asked
 * @param failure why some other server gave none, if any
 */
public record StorageHeads(Catalog catalog, Map<Node, Tip> tips, String failure) {
  private static final long CALL_MILLIS = 10_000;

  /** Asks the servers of a catalog, or of a newer one that they have. */
  public static StorageHeads ask(AdminClient admin, Catalog catalog) throws IOException {
    return ask(admin, catalog, tip -> false);
  }

  /** As {@link #ask(AdminClient, Catalog)}, but it also keeps some answers that may be forged. */
  public static StorageHeads ask(AdminClient admin, Catalog catalog, Predicate<Tip> unproven)
      throws IOException {
    Map<Node, CompletableFuture<Tip>> calls = new LinkedHashMap<>();
    String failure = "";
    for (Member server : admin.ask(catalog.nodes(Role.STORAGE))) {
      if (server.answer() == null) {
        failure = server.describe();
      } else {
        calls.put(
            server.node(),
            admin
                .endpoint()
                .network()
                .call(server.node(), BackupProtocol.TIP, Empty.VALUE, CALL_MILLIS));
      }
    }
    PublisherKeys keys = admin.endpoint().credentials().publisherKeys();
    Map<Node, Tip> tips = new LinkedHashMap<>();
    for (Map.Entry<Node, CompletableFuture<Tip>> call : calls.entrySet()) {
      try {
        Tip tip = AdminClient.await(call.getValue());
        if (present(tip.manifest(), tip.catalog()).allMatch(keys::accepts) || unproven.test(tip)) {
          tips.put(call.getKey(), tip);
        } else {
          failure = call.getKey().name() + " sent something that the proxies did not sign";
        }
      } catch (CallException e) {
        failure = call.getKey().name() + ": " + e.getMessage();
      }
    }
    StorageHeads answers = new StorageHeads(catalog, tips, failure);
    Catalog newest =
        newestCatalog(answers.all(Tip::catalog).filter(keys::accepts))
            .map(StorageHeads::catalogIn)
            .orElse(catalog);
    return newest.version() > catalog.version() ? ask(admin, newest, unproven) : answers;
  }

  /** Without the servers that can't yet tell whether their disks are old. */
  public StorageHeads caughtUp() {
    Map<Node, Tip> ready = new LinkedHashMap<>(tips);
    boolean fewer = ready.values().removeIf(tip -> !tip.caughtUp());
    return new StorageHeads(catalog, ready, fewer ? "some are still catching up" : failure);
  }

  public StorageHeads requireMajority() throws IOException {
    int servers = catalog.nodes(Role.STORAGE).size();
    if (tips.size() < TopologyRules.needed(Role.STORAGE, servers)) {
      throw new IOException(
          "only %d of %d storage servers can be used, and it takes most of them (%s)"
              .formatted(tips.size(), servers, failure));
    }
    return this;
  }

  public Optional<Signed> signedManifest() {
    return all(Tip::manifest).max(Comparator.comparingLong(signed -> manifestIn(signed).epoch()));
  }

  public Optional<Signed> signedCatalog() {
    return newestCatalog(all(Tip::catalog));
  }

  public List<String> holdersOf(Signed signed) {
    return Maps.filterValues(
            tips, tip -> present(tip.manifest(), tip.catalog()).anyMatch(signed::equals))
        .keySet()
        .stream()
        .map(Node::name)
        .toList();
  }

  public static Optional<Signed> newestCatalog(Stream<Signed> catalogs) {
    return catalogs.max(Comparator.comparingLong(signed -> catalogIn(signed).version()));
  }

  static Stream<Signed> present(@Nullable Signed one, @Nullable Signed other) {
    return Stream.concat(Stream.ofNullable(one), Stream.ofNullable(other));
  }

  public static Manifest manifestIn(Signed signed) {
    return Manifest.decode(signed.content());
  }

  public static Catalog catalogIn(Signed signed) {
    return Catalog.decode(signed.content());
  }

  private Stream<Signed> all(Function<Tip, @Nullable Signed> part) {
    return tips.values().stream().map(part).filter(Objects::nonNull);
  }
}
