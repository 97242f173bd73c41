package throng.cluster.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;

/**
 * Reads the catalog from proxies until two give the same. An operator's settings may name a proxy
 * that has since been revoked, and what the operator learns goes into the settings of every folder.
 */
final class CatalogReader {
  /** For a change that one proxy has applied to reach a second. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final AdminClient admin;
  private final Map<Catalog, String> givenBy = new HashMap<>();
  private @Nullable Current agreed;
  private @Nullable IOException failure;

  private CatalogReader(AdminClient admin) {
    this.admin = admin;
  }

  static Current of(AdminClient admin, List<Member> proxies) throws IOException {
    List<Node> answering = newestFirst(proxies);
    if (answering.isEmpty()) {
      throw new IOException("no proxy answers; is the cluster up? " + proxies.get(0).describe());
    }
    CatalogReader reading = new CatalogReader(admin);
    Polling.until(
        TIMEOUT,
        () ->
            reading.ask(answering)
                || reading.givenBy.isEmpty()
                || reading.ask(newestFirst(admin.ask(reading.named()))));
    if (reading.agreed == null) {
      throw Objects.requireNonNullElseGet(
          reading.failure, () -> new IOException("no two proxies give the same catalog"));
    }
    return reading.agreed;
  }

  /** Returns whether two have agreed. */
  private boolean ask(List<Node> proxies) {
    for (Node proxy : proxies) {
      try {
        Current current = admin.call(proxy, AdminProtocol.READ, Empty.VALUE);
        if (!givenBy
            .computeIfAbsent(current.catalog(), first -> proxy.name())
            .equals(proxy.name())) {
          agreed = current;
          return true;
        }
      } catch (IOException e) {
        failure = Objects.requireNonNullElse(failure, e);
      }
    }
    return false;
  }

  /** The settings may name only one proxy that is left, whose catalog leads to the others. */
  private List<Node> named() {
    return givenBy.keySet().stream().flatMap(each -> each.nodes(Role.PROXY).stream()).toList();
  }

  private static List<Node> newestFirst(List<Member> proxies) {
    return proxies.stream()
        .filter(member -> member.answer() != null)
        .sorted(
            Comparator.comparingLong(AdminClient::version).thenComparing(Member::ready).reversed())
        .map(Member::node)
        .toList();
  }
}
