package throng.cluster.admin;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.ClusterStatus.Member;
import throng.model.Node;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;

/**
 * Reads the catalog that most proxies give, and at least two. An operator's settings may name
 * proxies that have since been revoked, and what the operator learns goes into the settings of
 * every folder.
 */
final class CatalogReader {
  /** For a change that one proxy has applied to reach the others. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final int FEWEST_VOICES = 2;

  private final AdminClient admin;

  /** Each proxy's last answer, by the name in its certificate, so that it has one voice. */
  private final Map<String, Current> answers = new LinkedHashMap<>();

  private @Nullable IOException failure;

  private CatalogReader(AdminClient admin) {
    this.admin = admin;
  }

  static CatalogReader of(AdminClient admin, List<Member> proxies) throws IOException {
    List<Node> answering = newestFirst(proxies);
    if (answering.isEmpty()) {
      throw new IOException("no proxy answers; is the cluster up? " + proxies.get(0).describe());
    }
    CatalogReader reading = new CatalogReader(admin);
    Polling.until(
        TIMEOUT,
        () ->
            reading.ask(answering)
                || reading.answers.isEmpty()
                || reading.ask(newestFirst(admin.ask(reading.named()))));
    return reading;
  }

  /** A proxy's name and answer, if no other gave one. */
  Optional<Map.Entry<String, Current>> onlyAnswer() {
    return answers.size() == 1 ? answers.entrySet().stream().findFirst() : Optional.empty();
  }

  /** Returns whether enough have answered, and all alike. */
  private boolean ask(List<Node> proxies) {
    for (Node proxy : proxies) {
      try {
        answers.put(proxy.name(), admin.call(proxy, AdminProtocol.READ, Empty.VALUE));
      } catch (IOException e) {
        failure = Objects.requireNonNullElse(failure, e);
      }
    }
    return answers.size() >= FEWEST_VOICES && sides().size() == 1;
  }

  Current mostGiven() throws IOException {
    List<List<Current>> sides = sides();
    if (sides.isEmpty() || sides.get(0).size() < FEWEST_VOICES) {
      throw Objects.requireNonNullElseGet(
          failure, () -> new IOException("no two proxies give the same catalog"));
    }
    if (sides.size() > 1 && sides.get(1).size() == sides.get(0).size()) {
      throw new IOException(
          "as many proxies give one catalog as another; start those that are down, or copy the"
              + " newest settings.json into this folder");
    }
    return sides.get(0).get(0);
  }

  /** The answers in groups with the same catalog, the largest first. */
  private List<List<Current>> sides() {
    return answers.values().stream().collect(groupingBy(Current::catalog)).values().stream()
        .sorted(Comparator.comparingInt(side -> -side.size()))
        .toList();
  }

  /** The settings may name only one proxy that is left, whose catalog leads to the others. */
  private List<Node> named() {
    return answers.values().stream()
        .flatMap(each -> each.catalog().nodes(Role.PROXY).stream())
        .distinct()
        .toList();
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
