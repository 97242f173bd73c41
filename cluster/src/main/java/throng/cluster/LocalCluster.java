package throng.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClusterStatus;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterDefinition;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.LocalPorts;
import throng.cluster.partner.GatewayClient;
import throng.cluster.partner.GatewaySelector;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;

/** A cluster whose nodes are processes on this machine. They outlive this object and this JVM. */
public final class LocalCluster implements Closeable {
  private final ClusterFolder folder;
  private final AdminClient admin;
  private volatile Function<Node, LaunchOptions> launches = node -> LaunchOptions.USUAL;
  private volatile List<String> tether = List.of();

  private LocalCluster(ClusterFolder folder) throws IOException {
    this.folder = folder;
    this.admin = AdminClient.open(folder.path());
  }

  /** Writes a new cluster's folder, and starts nothing. */
  public static LocalCluster create(Path dir, ClusterSpec spec) throws IOException {
    int firstPort =
        spec.basePort() == ClusterSpec.ANY_PORT
            ? LocalPorts.claim(spec.ports(), List.of())
            : spec.basePort();
    List<Node> nodes = spec.nodes(firstPort);
    // Before anything is written, so that the user can simply try other ports.
    NodeStarter.checkPorts(nodes);
    return new LocalCluster(ClusterFolder.create(dir, ClusterDefinition.local(spec, nodes)));
  }

  public static LocalCluster open(Path dir) throws IOException {
    return new LocalCluster(ClusterFolder.open(dir));
  }

  public ClusterFolder folder() {
    return folder;
  }

  public AdminClient admin() {
    return admin;
  }

  public Parameters parameters() {
    return admin.parameters();
  }

  public Path feedFolder() {
    return FolderResolver.feed(folder.path());
  }

  public String partnerKey() throws IOException {
    return FolderResolver.partnerKey(folder.path());
  }

  /**
   * A new client of a gateway, a ready one if there is one, with the first partner key; keep it.
   */
  public GatewayClient partner() throws IOException {
    return GatewaySelector.partner(folder.path(), partnerKey());
  }

  /** Says how the JVMs of nodes that are started from now on differ from the usual. */
  public void launch(Function<Node, LaunchOptions> launches) {
    this.launches = launches;
  }

  /** Makes the nodes that are started from now on end when this JVM does, however it ends. */
  public void tether() {
    tether = List.of("-D" + NodeMain.TETHER + "=" + ProcessHandle.current().pid());
  }

  public List<NodeProcess> nodes() {
    try {
      List<NodeProcess> processes = new ArrayList<>();
      List<Node> nodes = folder.nodes();
      for (Node node : nodes) {
        int alike = (int) nodes.stream().filter(other -> other.role() == node.role()).count();
        Path home = folder.node(node.name());
        processes.add(
            new NodeProcess(
                node,
                home,
                () -> NodeJvm.detached(home, node.role(), alike, launches.apply(node), tether)));
      }
      return processes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<NodeProcess> nodes(Role role) {
    return nodes().stream().filter(process -> process.node().role() == role).toList();
  }

  public NodeProcess node(String name) {
    List<NodeProcess> nodes = nodes();
    return nodes.stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> AdminClient.noSuchNode(name, nodes.stream().map(NodeProcess::node).toList()));
  }

  /** Starts the nodes that do not run, and returns when all are ready. */
  public void start(Consumer<String> progress) throws IOException {
    new NodeStarter(this, progress).start(nodes());
  }

  /**
   * Starts one node, and returns when it is ready. While other nodes are down it may not be able to
   * become ready; then it is enough that it answers.
   */
  public void startNode(String name, Consumer<String> progress) throws IOException {
    new NodeStarter(this, progress).start(List.of(node(name)));
  }

  /**
   * After a start, waits a short while for what a user would take for granted: that emptied nodes
   * have refilled and, on the wall clock, that there is a recent epoch to count. Whatever then
   * keeps the cluster from being healthy is told to {@code progress}.
   */
  public void awaitCalm(Consumer<String> progress) throws IOException {
    new NodeStarter(this, progress).awaitCalm();
    status().troubles().forEach(trouble -> progress.accept("not healthy yet: " + trouble));
  }

  /** As {@link NodeAdmin#remove}; then stops the node, and moves its folder to removed/. */
  public void removeNode(String name, boolean force, Consumer<String> progress) throws IOException {
    new NodeAdmin(admin).remove(name, force, progress);
    stopIn(List.of(folder.node(name)));
    folder.setAside(name);
  }

  /** Runs a step. If the whole cluster is down and is this machine's, storage runs meanwhile. */
  public <T> T withStorage(ClusterFolder.Step<T> step) throws IOException {
    List<NodeProcess> servers = nodes(Role.STORAGE);
    if (servers.isEmpty()
        || !status().nodes().stream().allMatch(node -> node.state() == ClusterStatus.State.DOWN)) {
      return step.run();
    }
    try {
      new NodeStarter(this, line -> {}).startAlone(servers);
      return step.run();
    } finally {
      // The rest may have been started in the middle of a long restore.
      if (nodes(Role.PROXY).stream().noneMatch(NodeProcess::running)) {
        NodeProcess.stop(servers);
      }
    }
  }

  /** Stops every node. The data stays. */
  public void stop() throws IOException {
    NodeProcess.stop(nodes());
    stopRemoved();
  }

  /**
   * A node that was removed from an operator's folder runs on here, though the catalog lacks it.
   */
  public void stopRemoved() throws IOException {
    List<Path> current = nodes().stream().map(NodeProcess::folder).toList();
    stopIn(folder.members().stream().filter(home -> !current.contains(home)).toList());
  }

  /** Stops what runs from these folders, which the catalog need not name. */
  private static void stopIn(List<Path> homes) throws IOException {
    List<NodeProcess> removed = new ArrayList<>();
    for (Path home : homes) {
      if (Files.exists(home.resolve(NodeProcess.PID_FILE))) {
        // The folder alone finds the process, and its other files may be damaged.
        Node node = new Node(home.getFileName().toString(), Role.STORAGE, "", 0, "", false, true);
        removed.add(new NodeProcess(node, home, ProcessBuilder::new));
      }
    }
    NodeProcess.stop(removed);
  }

  /**
   * Stops these nodes, and fails if one runs on, since it was started from a copy of its folder.
   */
  public void stop(List<NodeProcess> nodes) throws IOException {
    NodeProcess.stop(nodes);
    List<String> running =
        admin.ask(nodes.stream().map(NodeProcess::node).toList()).stream()
            .filter(member -> member.answer() != null)
            .map(ClusterStatus.Member::name)
            .toList();
    if (!running.isEmpty()) {
      throw new IllegalArgumentException(
          "still running: %s. Only nodes that were started from %s can be stopped here"
              .formatted(String.join(", ", running), folder.path()));
    }
  }

  /** As {@link AdminClient#status}, but it knows which nodes have no process. */
  public ClusterStatus status() throws IOException {
    // A command that was given only the operator's folder could not update the others.
    ClusterFolder.remember(folder.path(), admin.knownCatalog());
    List<String> down =
        nodes().stream().filter(process -> !process.running()).map(NodeProcess::name).toList();
    List<ClusterStatus.Member> members = new ArrayList<>();
    for (ClusterStatus.Member member : admin.status().nodes()) {
      boolean gone =
          member.answer() == null
              && down.contains(member.name())
              && Addresses.loopback(member.node().host())
              && LocalPorts.refuses(member.node());
      members.add(
          gone
              ? new ClusterStatus.Member(member.node(), ClusterStatus.State.DOWN, null, List.of())
              : member);
    }
    return new ClusterStatus(members);
  }

  /** Closes this object's connections. The nodes run on. */
  @Override
  public void close() {
    admin.close();
  }
}
