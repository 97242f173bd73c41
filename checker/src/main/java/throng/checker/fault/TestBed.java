package throng.checker.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.checker.evidence.Message;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.RunClock;
import throng.checker.link.Links;
import throng.checker.link.Tap;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.cluster.folder.ClusterSpec;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Role;
import throng.net.ReservedPorts;
import throng.net.Settings;

/**
 * A new cluster on this machine, in which every link of a node or a feed goes through a relay. The
 * nodes are the shipped ones: only their settings' {@code routes} and clocks differ.
 */
public final class TestBed implements Closeable {
  public static final String FEED = "feed";
  public static final String WESTERN_FEED = "western-feed";
  public static final String UNRULY_FEED = "unruly-feed";
  static final List<String> FEEDS = List.of(FEED, WESTERN_FEED, UNRULY_FEED);

  /** A run that loses a site has so many. */
  public static final int SITES = 3;

  private final Path folder;
  private final RunClock clock;
  private final OldHours oldHours;
  private final boolean clocksCanJump;
  private final LocalCluster cluster;
  private final Links links = new Links();
  private final FaultTimer timer;
  private final List<Node> spares = new ArrayList<>();
  private final List<Node> reserves = new ArrayList<>();
  private final List<Node> everyNode = new ArrayList<>();
  private final List<String> proxyOptions = new ArrayList<>();
  private Function<Node, Map<String, String>> proxyEnvironment = proxy -> Map.of();
  private final Map<String, String> taps = new HashMap<>();

  /** A paused node can't notice that this process has gone, and a mount would stay for ever. */
  private final Thread onInterrupt = new Thread(this::killAll);

  /**
   * Creates the cluster in a run's folder, and starts nothing.
   *
   * @param recorder gets each frame that a storage server receives, and its replies to proxies
   */
  public TestBed(
      Path folder,
      ClusterSpec spec,
      RunClock clock,
      OldHours oldHours,
      Schedule schedule,
      Consumer<Message> recorder)
      throws IOException {
    this.folder = folder;
    this.clock = clock;
    this.oldHours = oldHours;
    cluster = LocalCluster.create(folder.resolve("cluster"), spec);
    cluster.tether();
    cluster.launch(
        node ->
            node.role() == Role.PROXY
                ? new LaunchOptions(proxyOptions, List.of(), proxyEnvironment.apply(node))
                : LaunchOptions.USUAL);
    timer = new FaultTimer(spec.parameters(), clock);
    cluster.nodes().forEach(process -> everyNode.add(process.node()));
    // Routes are read at start, so those to nodes that may be added later are laid now.
    spares.add(spare(Role.PROXY, "new"));
    spares.add(spare(Role.STORAGE, "new"));
    for (int i = 1; schedule.uses(FaultKind.REMOVALS_IN_TURN) && i <= Placement.COPIES; i++) {
      reserves.add(inSite(spare(Role.STORAGE, "reserve-" + i), spec.site(i)));
    }
    clocksCanJump = schedule.uses(FaultKind.CLOCK_JUMP) && ClockJump.install(this);
    Tap tap =
        new Tap(
            links,
            cluster.folder()::node,
            clock,
            message -> {
              timer.accept(message);
              if (message.inbound() || message.callerRole() != Role.GATEWAY) {
                recorder.accept(message);
              }
            });
    for (Node node : everyNode) {
      if (node.role() == Role.STORAGE) {
        taps.put(node.host() + ":" + node.port(), tap.relay(node));
      }
    }
    for (NodeProcess process : cluster.nodes()) {
      wire(process);
    }
    for (String feed : FEEDS) {
      DiskDamage.copy(cluster.feedFolder(), feedFolder(feed));
      wire(feedFolder(feed), feed, true);
    }
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  private Node spare(Role role, String suffix) throws IOException {
    int port = ReservedPorts.reserve(Node.PORTS).first();
    Node spare =
        new Node(role + "-" + suffix, role, everyNode.get(0).host(), port, "", false, false);
    everyNode.add(spare);
    return spare;
  }

  static Node inSite(Node node, String site) {
    return new Node(
        node.name(), node.role(), node.host(), node.port(), site, node.voter(), node.draining());
  }

  public LocalCluster cluster() {
    return cluster;
  }

  /** Each feed has a folder, so that its links can be cut without touching the others'. */
  public Path feedFolder(String feed) {
    return folder.resolve(feed);
  }

  /** Sets how many reports of an epoch each proxy takes, from its next start. */
  public void limitReports(long reports) {
    proxyOptions.add("-Dthrong.proxy.maxReports=" + reports);
  }

  void setProxyEnvironment(Function<Node, Map<String, String>> environment) {
    proxyEnvironment = environment;
  }

  /** Kills every node, paused or not. */
  public void killAll() {
    try {
      for (NodeProcess process : cluster.nodes()) {
        process.kill();
        FullDisk.unmountIfMounted(process.data());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    killAll();
    Runtime.getRuntime().removeShutdownHook(onInterrupt);
    cluster.close();
    links.close();
  }

  Path scratch(String name) {
    return folder.resolve(name);
  }

  RunClock clock() {
    return clock;
  }

  OldHours oldHours() {
    return oldHours;
  }

  boolean clocksCanJump() {
    return clocksCanJump;
  }

  Links links() {
    return links;
  }

  FaultTimer timer() {
    return timer;
  }

  /** The nodes that can still be added. */
  List<Node> spares() {
    return spares;
  }

  /** The storage servers that can still be added for {@link FaultKind#REMOVALS_IN_TURN}. */
  List<Node> reserves() {
    return reserves;
  }

  /** Adds a spare to the cluster, and returns when it is ready. */
  void add(Node spare) throws IOException {
    new NodeAdmin(cluster.admin())
        .add(
            cluster.folder(),
            new NodeAdmin.Newcomer(
                spare.role(), spare.name(), spare.host(), spare.port(), spare.rack(), ""));
    wire(cluster.node(spare.name()));
    cluster.startNode(spare.name(), progress -> {});
  }

  /** The names of all nodes, present or not, that have one of some roles. */
  List<String> names(Role... roles) {
    return everyNode.stream()
        .filter(n -> List.of(roles).contains(n.role()))
        .map(Node::name)
        .toList();
  }

  /** The names of all nodes and feeds. */
  List<String> everyone() {
    List<String> names = new ArrayList<>(names(Role.values()));
    names.addAll(FEEDS);
    return names;
  }

  private void wire(NodeProcess process) throws IOException {
    wire(process.folder(), process.name(), process.node().role() == Role.PROXY);
  }

  /** Makes a node's clock wrong by so much from its next start. */
  void skew(NodeProcess process, long millis) throws IOException {
    process.editSettings(old -> with(old, old.routes(), clock.offsetMillis() + millis));
  }

  private void wire(Path home, String name, boolean callsProxies) throws IOException {
    Map<String, String> routes = new HashMap<>(taps);
    for (Node node : everyNode) {
      if (callsProxies && node.role() == Role.PROXY && !node.name().equals(name)) {
        for (int port : List.of(node.port(), node.ledgerPort())) {
          InetSocketAddress target = new InetSocketAddress(node.host(), port);
          routes.put(node.host() + ":" + port, links.relay(name, node.name(), target));
        }
      }
    }
    with(Settings.read(home), routes, clock.offsetMillis()).write(home);
  }

  static Settings with(Settings old, Map<String, String> routes, long offsetMillis) {
    return new Settings(
        old.name(), old.parameters(), old.catalog(), old.listen(), routes, offsetMillis);
  }
}
