package throng.cluster;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.ClusterStatus.Member;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.Authority;

/** Adds nodes to a running cluster, moves their work away, and removes them. */
public final class Membership {
  /** A storage server may have months of history to hand over. */
  private static final Duration TIME_TO_DRAIN = Duration.ofDays(1);

  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(30);

  /** Proxies are not ready during an election. */
  private static final Duration TIME_TO_BE_READY = Duration.ofSeconds(5);

  /**
   * A node to be added.
   *
   * @param name null for the role and the next number
   * @param port null for free ports on this machine
   * @param listen the address that it binds, or empty for its host
   */
  public record Newcomer(
      Role role,
      @Nullable String name,
      String host,
      @Nullable Integer port,
      String rack,
      String listen) {}

  private final Operator operator;

  public Membership(Operator operator) {
    this.operator = operator;
  }

  /** Enters a node in the catalog and writes its folder. The caller starts it. */
  public Node add(ClusterFolder folder, Newcomer newcomer) throws IOException {
    Authority authority = folder.authority();
    Catalog before = operator.catalog();
    Node node = describe(newcomer, before);
    Catalog catalog =
        operator.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              if (current.catalog().node(node.name()).isPresent()
                  || draft.revoked().contains(node.name())
                  || Folders.hasSettings(folder.client(node.name()))) {
                throw Topology.nameTaken(node.name());
              }
              Topology.refuse(Topology.problems(node, draft.nodes()));
              draft.nodes().add(node);
              draft.chooseVoters();
              return draft;
            });
    folder.writeNode(authority, node, newcomer.listen(), operator.parameters(), catalog);
    return find(catalog, node.name());
  }

  private static Node describe(Newcomer newcomer, Catalog catalog) throws IOException {
    Role role = newcomer.role();
    if (!Topology.NODE_ROLES.contains(role)) {
      throw new IllegalArgumentException("a node's role is proxy, storage or gateway, not " + role);
    }
    String name = newcomer.name() == null ? nextName(role, catalog) : newcomer.name();
    boolean local = Addresses.loopback(newcomer.host());
    int port;
    if (newcomer.port() != null) {
      port = newcomer.port();
    } else if (local) {
      port = LocalPorts.claim(Node.PORTS, catalog.nodes());
    } else {
      port = Topology.defaultPort(role);
    }
    String rack = Topology.rack(newcomer.rack(), newcomer.host());
    Node node = new Node(name, role, newcomer.host(), port, rack, false, false);
    Topology.refuse(Topology.problems(node, catalog.nodes()));
    if (local) {
      Startup.checkPorts(List.of(node));
    }
    return node;
  }

  private static String nextName(Role role, Catalog catalog) {
    String prefix = role + "-";
    int last =
        Stream.concat(catalog.nodes().stream().map(Node::name), catalog.revoked().stream())
            .filter(name -> name.startsWith(prefix))
            .mapToInt(
                name ->
                    Objects.requireNonNullElse(Ints.tryParse(name.substring(prefix.length())), 0))
            .max()
            .orElse(0);
    return prefix + (last + 1);
  }

  /** Moves a node's work to others, and returns when it is safe to stop. */
  public void drain(String name, Consumer<String> progress) throws IOException {
    Catalog before = operator.catalog();
    Node node = find(before, name);
    if (operator.ask(node).answer() == null) {
      throw new IOException(name + " does not answer, so it can't drain; start it or remove it");
    }
    Set<String> ready = readyBeside(node, before.nodes(node.role()));
    Catalog catalog =
        operator.change(
            current -> {
              Topology.refuse(Topology.whyNeeded(node, current.catalog().nodes(), ready));
              return withDraining(current.catalog(), name, true);
            });
    operator.awaitSpread(catalog, Topology.NODE_ROLES);
    Node draining = find(catalog, name);
    Consumer<String> news = Progress.throttled(progress);
    boolean drained =
        Polling.until(
            TIME_TO_DRAIN,
            () -> {
              if (!Polling.until(TIME_TO_ANSWER, () -> operator.ask(draining).answer() != null)) {
                throw new IOException(name + " stopped answering before it had drained");
              }
              Member member = operator.ask(draining);
              news.accept(member.describe());
              return member.state() == ClusterStatus.State.DRAINED;
            });
    if (!drained) {
      throw new IOException("still not drained: " + operator.ask(draining).describe());
    }
  }

  /** The names of the peers that are ready. If they are too few, it asks again for a while. */
  private Set<String> readyBeside(Node leaving, List<Node> peers) throws IOException {
    Set<String> ready = new HashSet<>();
    Polling.until(
        TIME_TO_BE_READY,
        () -> {
          ready.clear();
          operator.ask(peers).stream().filter(Member::ready).forEach(m -> ready.add(m.name()));
          return Topology.whyNeeded(leaving, peers, ready).isEmpty();
        });
    return ready;
  }

  /** Gives work to a drained node again. */
  public void resume(String name) throws IOException {
    Catalog catalog = operator.change(current -> withDraining(current.catalog(), name, false));
    operator.awaitSpread(catalog, Topology.NODE_ROLES);
  }

  private static CatalogDraft withDraining(Catalog catalog, String name, boolean draining) {
    Node node = find(catalog, name);
    CatalogDraft draft = CatalogDraft.after(catalog);
    draft.nodes().set(draft.nodes().indexOf(node), Topology.with(node, node.voter(), draining));
    draft.chooseVoters();
    return draft;
  }

  /**
   * Drains a node if it answers, takes it out of the catalog and revokes its certificate. The
   * caller stops it.
   *
   * @param force remove a dead node even while others of its role are silent too, and a storage
   *     server even while others lack what it may hold
   */
  public void remove(String name, boolean force, Consumer<String> progress) throws IOException {
    Catalog before = operator.catalog();
    Node node = find(before, name);
    checkSize(before, node);
    if (operator.ask(node).answer() != null) {
      drain(name, progress);
    } else if (!force) {
      for (Member other : operator.ask(before.nodes(node.role()))) {
        if (other.answer() == null && !other.name().equals(name) && node.role() != Role.GATEWAY) {
          throw new IllegalArgumentException(
              "%s does not answer either, so %s may hold what no other node has. Start one of them,"
                      .formatted(other.name(), name)
                  + " or use --force if this one is gone for good");
        }
      }
    }
    if (node.role() == Role.STORAGE && !force) {
      requireOthersWhole(name, progress);
    }
    Catalog catalog =
        operator.change(
            current -> {
              Node leaving = find(current.catalog(), name);
              checkSize(current.catalog(), leaving);
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              draft.nodes().remove(leaving);
              draft.revoked().add(name);
              draft.chooseVoters();
              return draft;
            });
    operator.awaitSpread(catalog, Topology.NODE_ROLES);
  }

  private void requireOthersWhole(String leaving, Consumer<String> progress) throws IOException {
    for (Member other : Refill.await(operator, operator.catalog(), progress)) {
      if (!other.name().equals(leaving)) {
        throw new IllegalArgumentException(
            "%s may hold what no other node has, since %s\nUse --force if it is gone for good"
                .formatted(leaving, other.describe()));
      }
    }
  }

  /** Returns once the storage servers that answer hold their shares, or have stopped getting on. */
  public void awaitCopies(Consumer<String> progress) throws IOException {
    Refill.await(operator, operator.catalog(), progress);
  }

  private static void checkSize(Catalog catalog, Node leaving) {
    Topology.refuse(
        Topology.sizeProblem(leaving.role(), catalog.nodes(leaving.role()).size() - 1)
            .map(problem -> problem + ", so add one before removing " + leaving.name()));
  }

  private static Node find(Catalog catalog, String name) {
    return catalog.node(name).orElseThrow(() -> Operator.noSuchNode(name, catalog.nodes()));
  }
}
