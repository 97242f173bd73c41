package throng.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.CatalogDraft;
import throng.cluster.admin.ClusterStatus;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.Polling;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.admin.RepairWaiter;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.LocalPorts;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.node.NodeStatus;
import throng.net.tls.CertificateAuthority;

/** Adds nodes to a running cluster, moves their work away, and removes them. */
public final class NodeAdmin {
  /** A storage server may have months of history to hand over. */
  private static final Duration TIME_TO_DRAIN = Duration.ofDays(1);

  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(30);

  /** A replay that publishes no epoch for so long is taken to have stopped. */
  private static final Duration TIME_TO_CLOSE = Duration.ofSeconds(10);

  private static final String AWAITS_FEED =
      ". It holds open epochs, which only a feed can close: run the feed to its end, or use 'node remove --force'";

  /** In a node's folder until the command that adds it has ended. */
  private static final String UNFINISHED = "being-added";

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
      String listen) {
    boolean describes(Node node) {
      return (name == null || name.equals(node.name()))
          && host.equals(node.host())
          && (port == null || port == node.port())
          && TopologyRules.rack(rack, host).equals(node.rack());
    }
  }

  /** What is left to do for a node once its folder is written. */
  public interface Launch {
    void launch(Node node) throws IOException;
  }

  private final AdminClient admin;

  public NodeAdmin(AdminClient admin) {
    this.admin = admin;
  }

  /** Adds a node, which the caller starts. */
  public Node add(ClusterFolder folder, Newcomer newcomer) throws IOException {
    return add(folder, newcomer, node -> {});
  }

  /** Enters a node in the catalog, writes its folder and launches it; or finishes such a run. */
  public Node add(ClusterFolder folder, Newcomer newcomer, Launch last) throws IOException {
    Node node = enter(folder, newcomer);
    last.launch(node);
    Files.deleteIfExists(folder.node(node.name()).resolve(UNFINISHED));
    DurableFiles.sync(folder.node(node.name()));
    return node;
  }

  private Node enter(ClusterFolder folder, Newcomer newcomer) throws IOException {
    CertificateAuthority authority = folder.authority();
    Catalog before = admin.catalog();
    for (Node entered : before.nodes(newcomer.role())) {
      Path home = folder.node(entered.name());
      if (newcomer.describes(entered)
          && FolderResolver.hasSettings(home)
          && Files.exists(home.resolve(UNFINISHED))) {
        return entered;
      }
      if (newcomer.describes(entered)
          && !FolderResolver.hasSettings(home)
          && admin.ask(entered).answer() == null) {
        markUnfinished(home);
        folder.writeNode(authority, entered, newcomer.listen(), admin.parameters(), before);
        return entered;
      }
    }
    Node node = describe(newcomer, before);
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              if (current.catalog().node(node.name()).isPresent()
                  || draft.revoked().contains(node.name())
                  || FolderResolver.hasSettings(folder.client(node.name()))) {
                throw TopologyRules.nameTaken(node.name());
              }
              TopologyRules.refuse(TopologyRules.problems(node, draft.nodes()));
              draft.nodes().add(node);
              draft.chooseVoters(silentListeners(current.catalog()));
              Set<String> running = answering(current.catalog().nodes(node.role()));
              TopologyRules.refuse(
                  TopologyRules.whyTooSoon(
                      node, current.catalog().nodes(), draft.nodes(), running));
              return draft;
            });
    markUnfinished(folder.node(node.name()));
    folder.writeNode(authority, node, newcomer.listen(), admin.parameters(), catalog);
    return find(catalog, node.name());
  }

  private static void markUnfinished(Path home) throws IOException {
    DurableFiles.write(DurableFiles.createFolders(home).resolve(UNFINISHED), new byte[0]);
  }

  private Set<String> silent(List<Node> nodes) {
    return Sets.difference(
        ImmutableSet.copyOf(Lists.transform(nodes, Node::name)), answering(nodes));
  }

  private Set<String> answering(List<Node> nodes) {
    return admin.ask(nodes).stream()
        .filter(member -> member.answer() != null)
        .map(Member::name)
        .collect(Collectors.toSet());
  }

  private static Node describe(Newcomer newcomer, Catalog catalog) throws IOException {
    Role role = newcomer.role();
    if (!TopologyRules.NODE_ROLES.contains(role)) {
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
      port = TopologyRules.defaultPort(role);
    }
    String rack = TopologyRules.rack(newcomer.rack(), newcomer.host());
    Node node = new Node(name, role, newcomer.host(), port, rack, false, false);
    TopologyRules.refuse(TopologyRules.problems(node, catalog.nodes()));
    if (local) {
      NodeStarter.checkPorts(List.of(node));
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
    drain(name, false, progress);
  }

  /** With {@code force}, it does not wait for a replay that has stopped. */
  private void drain(String name, boolean force, Consumer<String> progress) throws IOException {
    Catalog before = admin.catalog();
    Node node = find(before, name);
    if (admin.ask(node).answer() == null) {
      throw new IOException(name + " does not answer, so it can't drain; start it or remove it");
    }
    Set<String> ready = readyBeside(node, before.nodes(node.role()));
    Catalog catalog =
        admin.change(
            current -> {
              TopologyRules.refuse(TopologyRules.whyNeeded(node, current.catalog().nodes(), ready));
              return withDraining(current.catalog(), name, true);
            });
    admin.awaitSpread(catalog, TopologyRules.NODE_ROLES);
    Node draining = find(catalog, name);
    Consumer<String> news = ProgressThrottle.throttled(progress);
    boolean needsFeed = node.role() == Role.PROXY && admin.parameters().clock() == ClockSource.FEED;
    AtomicLong newest = new AtomicLong(Epochs.NONE);
    Stopwatch sinceNewest = Stopwatch.createStarted();
    boolean drained =
        Polling.until(
            TIME_TO_DRAIN,
            () -> {
              if (!Polling.until(TIME_TO_ANSWER, () -> admin.ask(draining).answer() != null)) {
                throw new IOException(name + " stopped answering before it had drained");
              }
              Member member = admin.ask(draining);
              NodeStatus answer = member.answer();
              if (answer != null && newest.getAndSet(answer.newest()) != answer.newest()) {
                sinceNewest.reset().start();
              }
              boolean stopped = needsFeed && sinceNewest.elapsed().compareTo(TIME_TO_CLOSE) > 0;
              news.accept(member.describe() + (stopped ? AWAITS_FEED : ""));
              return member.state() == ClusterStatus.State.DRAINED || (stopped && force);
            });
    if (!drained) {
      throw new IOException("still not drained: " + admin.ask(draining).describe());
    }
  }

  /** The names of the peers that are ready. If they are too few, it asks again for a while. */
  private Set<String> readyBeside(Node leaving, List<Node> peers) throws IOException {
    Set<String> ready = new HashSet<>();
    Polling.until(
        TIME_TO_BE_READY,
        () -> {
          ready.clear();
          admin.ask(peers).stream().filter(Member::ready).forEach(m -> ready.add(m.name()));
          return TopologyRules.whyNeeded(leaving, peers, ready).isEmpty();
        });
    return ready;
  }

  /** Gives work to a drained node again, and to a proxy a vote if another rack has too many. */
  public void resume(String name) throws IOException {
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = withDraining(current.catalog(), name, false);
              Node node =
                  draft
                      .nodes()
                      .get(current.catalog().nodes().indexOf(find(current.catalog(), name)));
              if (admin.ask(node).answer() != null) {
                Collections.copy(draft.nodes(), TopologyRules.withVoteFor(node, draft.nodes()));
              }
              return draft;
            });
    admin.awaitSpread(catalog, TopologyRules.NODE_ROLES);
  }

  private CatalogDraft withDraining(Catalog catalog, String name, boolean draining) {
    Node node = find(catalog, name);
    CatalogDraft draft = CatalogDraft.after(catalog);
    draft
        .nodes()
        .set(draft.nodes().indexOf(node), TopologyRules.with(node, node.voter(), draining));
    draft.chooseVoters(silentListeners(catalog));
    return draft;
  }

  private Set<String> silentListeners(Catalog catalog) {
    return silent(catalog.nodes(Role.PROXY).stream().filter(proxy -> !proxy.voter()).toList());
  }

  /**
   * Drains a node if it answers, takes it out of the catalog and revokes its certificate; or
   * finishes such a run. The caller stops it.
   *
   * @param force remove a node even while others of its role are silent, and a storage server even
   *     while others lack what it may hold; don't drain one that is not ready; and don't wait for a
   *     replay that has stopped
   */
  public void remove(String name, boolean force, Consumer<String> progress) throws IOException {
    Catalog before = admin.catalog();
    if (before.node(name).isEmpty() && before.revoked().contains(name)) {
      admin.awaitSpread(before, TopologyRules.NODE_ROLES);
      return;
    }
    Node node = find(before, name);
    checkSize(before, node);
    if (node.role() == Role.PROXY) {
      // Only to refuse before anything is changed.
      withoutVote(before, name);
    }
    if (!force && node.role() != Role.GATEWAY) {
      requirePeersUp(node, before);
    }
    if (admin.ask(node).answer() != null) {
      drainToRemove(node, force, progress);
    }
    if (node.role() == Role.STORAGE && !force) {
      requireOthersWhole(name, progress);
    }
    takeOut(name);
  }

  void takeOut(String name) throws IOException {
    Catalog catalog;
    do {
      catalog = admin.change(current -> stepOut(current.catalog(), name));
    } while (catalog.node(name).isPresent());
    admin.awaitSpread(catalog, TopologyRules.NODE_ROLES);
  }

  private void requirePeersUp(Node leaving, Catalog catalog) throws IOException {
    List<Node> peers =
        catalog.nodes(leaving.role()).stream().filter(peer -> !peer.equals(leaving)).toList();
    Set<String> down = new TreeSet<>(silent(peers));
    Polling.until(
        TIME_TO_BE_READY,
        () -> {
          down.retainAll(silent(peers));
          return down.isEmpty();
        });
    if (!down.isEmpty()) {
      throw new IllegalArgumentException(
          "%s does not answer, so the cluster may need %s. Start what is down, or use --force"
              .formatted(String.join(", ", down), leaving.name()));
    }
  }

  /** One whose disk has failed answers, but can't drain. It may learn that only as it tries. */
  private void drainToRemove(Node node, boolean force, Consumer<String> progress)
      throws IOException {
    try {
      if (!force || admin.ask(node).ready()) {
        drain(node.name(), force, progress);
      }
    } catch (IOException e) {
      if (admin.ask(node).ready()) {
        throw e;
      }
      if (!force) {
        throw new IOException(e.getMessage() + "\nUse --force to remove it without draining", e);
      }
    }
  }

  /**
   * A proxy first gives up its vote. The ledger's leader refuses the second step until the ledger
   * has followed the first.
   */
  private CatalogDraft stepOut(Catalog catalog, String name) {
    CatalogDraft draft = CatalogDraft.after(catalog);
    if (catalog.revoked().contains(name)) {
      // The step was decided, and another change came before its answer.
      return draft;
    }
    Node leaving = find(catalog, name);
    checkSize(catalog, leaving);
    if (leaving.role() == Role.PROXY) {
      Collections.copy(draft.nodes(), withoutVote(catalog, name));
    }
    if (leaving.role() != Role.PROXY || draft.nodes().equals(catalog.nodes())) {
      draft.nodes().remove(leaving);
      draft.revoked().add(name);
    }
    return draft;
  }

  private List<Node> withoutVote(Catalog catalog, String name) {
    Set<String> silent = silent(catalog.nodes(Role.PROXY));
    List<Node> nodes = TopologyRules.withoutVote(find(catalog, name), catalog.nodes(), silent);
    for (Node node : nodes) {
      boolean unfit = silent.contains(node.name()) || node.draining();
      if (unfit && node.voter() && !find(catalog, node.name()).voter()) {
        throw new IllegalArgumentException(
            "%s would have to take the vote of %s; first start, resume or remove it"
                .formatted(node.name(), name));
      }
    }
    return nodes;
  }

  private void requireOthersWhole(String leaving, Consumer<String> progress) throws IOException {
    for (Member other : RepairWaiter.await(admin, admin.catalog(), progress)) {
      if (!other.name().equals(leaving)) {
        throw new IllegalArgumentException(
            "%s may hold what no other node has, since %s\nUse --force if it is gone for good"
                .formatted(leaving, other.describe()));
      }
    }
  }

  /** Returns once the storage servers that answer hold their shares, or have stopped getting on. */
  public void awaitCopies(Consumer<String> progress) throws IOException {
    RepairWaiter.await(admin, admin.catalog(), progress);
  }

  /** As {@link NodeSettler#settle}. */
  public boolean settle(Consumer<String> progress) {
    return new NodeSettler(admin).settle(progress);
  }

  void chooseVoters() throws IOException {
    admin.change(
        current -> {
          CatalogDraft draft = CatalogDraft.after(current.catalog());
          draft.chooseVoters(silentListeners(current.catalog()));
          return draft;
        });
  }

  private static void checkSize(Catalog catalog, Node leaving) {
    TopologyRules.refuse(
        TopologyRules.sizeProblem(leaving.role(), catalog.nodes(leaving.role()).size() - 1)
            .map(problem -> problem + ", so add one before removing " + leaving.name()));
  }

  static Node find(Catalog catalog, String name) {
    return catalog.node(name).orElseThrow(() -> AdminClient.noSuchNode(name, catalog.nodes()));
  }
}
