package throng.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import throng.ledger.gate.MemberStatus;
import throng.ledger.log.MemberConfiguration;
import throng.ledger.ratis.MemberClient;
import throng.ledger.ratis.RatisSettings;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.ReservedPorts;
import throng.net.Settings;
import throng.net.tls.CertificateAuthority;
import throng.net.tls.Credentials;

/** Real members in this process, over TLS, with a {@link MemberRelay} on each directed link. */
public final class LedgerCluster implements AutoCloseable {
  /** Several elections: what has not happened in this time is being held back. */
  public static final Duration A_WHILE = Duration.ofSeconds(3);

  private static final int MAX_PROXIES = 6;
  private static final int PORTS_EACH = Node.PORTS + MAX_PROXIES;
  private static final String HOST = "127.0.0.1";

  /** Not the host in the certificates, as with a real route. */
  private static final String RELAY_HOST = "localhost";

  public final CertificateAuthority authority;
  private final Path home;
  private final ReservedPorts ports;
  private final List<Proxy> proxies = new ArrayList<>();
  private final Map<List<Integer>, MemberRelay> relays = new HashMap<>();
  private final List<String> committed = new ArrayList<>();

  /** Lays out the proxies, and starts none. */
  public LedgerCluster(Path home, int voters, int listeners) throws IOException {
    this.home = home;
    this.authority = CertificateAuthority.create(home.resolve("authority"));
    this.ports = ReservedPorts.reserve(MAX_PROXIES * PORTS_EACH);
    List<Node> nodes = new ArrayList<>();
    for (int i = 0; i < voters + listeners; i++) {
      nodes.add(node(i, i < voters));
    }
    for (Node node : nodes) {
      add(node, nodes);
    }
  }

  public static LedgerCluster running(Path home, int voters, int listeners) throws IOException {
    LedgerCluster cluster = new LedgerCluster(home, voters, listeners);
    cluster.start(cluster.all());
    cluster.commit("first");
    cluster.awaitAgreement();
    return cluster;
  }

  public static void eventually(ThrowingRunnable assertion) {
    Awaitility.await()
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(assertion);
  }

  public static void throughout(Duration time, Runnable assertion) throws InterruptedException {
    for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() - end < 0; ) {
      assertion.run();
      Thread.sleep(20);
    }
  }

  Node node(int index, boolean voter) {
    return new Node(
        "p" + index, Role.PROXY, HOST, ports.first() + index * PORTS_EACH, "", voter, false);
  }

  /** Lays out the next proxy, whose settings name these proxies for good. */
  Proxy add(Node node, List<Node> catalog) throws IOException {
    int from = proxies.size();
    Map<String, String> routes = new HashMap<>();
    for (int to = 0; to < MAX_PROXIES; to++) {
      int target = node(to, true).ledgerPort();
      int port = node.port() + Node.PORTS + to;
      relays.put(List.of(from, to), new MemberRelay(port, target));
      routes.put(HOST + ":" + target, RELAY_HOST + ":" + port);
    }
    Settings settings = settings(node.name(), catalog, routes);
    authority.issue(home.resolve(node.name()), node.name(), Role.PROXY, HOST);
    Proxy proxy = new Proxy(node, home.resolve(node.name()), settings);
    settings.write(proxy.home());
    proxies.add(proxy);
    return proxy;
  }

  private static Settings settings(String name, List<Node> nodes, Map<String, String> routes) {
    return new Settings(
        name,
        Parameters.defaults(new Bounds(9.62, 44.73, 10.38, 45.27), ClockSource.WALL),
        new Catalog(1, nodes, List.of(), List.of(), List.of()),
        "",
        routes,
        0);
  }

  public List<Proxy> all() {
    return List.copyOf(proxies);
  }

  public List<Proxy> up() {
    return proxies.stream().filter(Proxy::isUp).toList();
  }

  public List<Proxy> votersBut(Proxy... left) {
    return proxies.stream()
        .filter(proxy -> proxy.node.voter() && !Arrays.asList(left).contains(proxy))
        .toList();
  }

  public void start(List<Proxy> which) throws IOException {
    for (Proxy proxy : which) {
      proxy.start();
    }
  }

  /** Waits until exactly one of the members believes that it leads. */
  public Proxy leader() {
    List<Proxy> leaders = new ArrayList<>();
    eventually(
        () -> {
          leaders.clear();
          up().stream().filter(proxy -> proxy.ledger().leading()).forEach(leaders::add);
          assertThat(leaders).as("leaders of %s", proxies).hasSize(1);
        });
    return leaders.get(0);
  }

  /** Calls members as this proxy would. */
  public MemberClient peersOf(Proxy proxy) throws IOException {
    MemberClient peers =
        new MemberClient(Settings.read(proxy.home()), Credentials.load(proxy.home()));
    peers.learn(MemberConfiguration.of(proxies.stream().map(each -> each.node).toList()));
    return peers;
  }

  /** Asks a member directly, whichever links are cut. */
  public MemberStatus statusOf(Proxy proxy) {
    Settings direct = settings("observer", List.of(proxy.node), Map.of());
    List<MemberStatus> answers = new ArrayList<>();
    eventually(
        () -> {
          try (MemberClient peers = new MemberClient(direct, Credentials.load(proxy.home()))) {
            assertThat(answers.addAll(peers.askAll(0))).as("an answer from %s", proxy).isTrue();
          }
        });
    return answers.get(0);
  }

  /** Holds everything between two members. */
  public void cut(Proxy one, Proxy other) {
    relay(one, other).hold(true);
    relay(other, one).hold(true);
  }

  public void isolate(Proxy proxy) {
    proxies.forEach(other -> cut(proxy, other));
  }

  public void heal() {
    relays.values().forEach(relay -> relay.hold(false));
  }

  private MemberRelay relay(Proxy from, Proxy to) {
    return Objects.requireNonNull(relays.get(List.of(proxies.indexOf(from), proxies.indexOf(to))));
  }

  public void commit(String label) {
    commit(leader(), label, 0);
  }

  /** Appends until the ledger says that the entry is committed. */
  public void commit(Proxy through, String label, int padding) {
    byte[] entry = RecordingReplica.entry(label, padding);
    eventually(
        () ->
            assertThat(through.ledger().append(entry))
                .as("%s through %s", label, through)
                .succeedsWithin(Duration.ofMinutes(1)));
    committed.add(label);
  }

  /** Commits until every member that keeps up has purged what a member left behind now needs. */
  public void outgrowLog(Proxy leader, String label) {
    // A few more entries may be on their way to that member.
    long needed = statusOf(leader).last().index() + 8;
    int count = 0;
    do {
      commit(leader, label + " " + count++, RatisSettings.SEGMENT.getSizeInt());
    } while (leader.logStart() <= needed
        || up().stream()
            .filter(proxy -> proxy.replica().lines().contains(label + " 0"))
            .anyMatch(proxy -> proxy.logStart() <= needed));
  }

  /**
   * Waits until all running members are well, and have the same log with all that was committed.
   */
  public void awaitAgreement() {
    eventually(
        () -> {
          for (Proxy proxy : up()) {
            assertThat(proxy.problems()).as("%s", proxies).isEmpty();
            assertThat(proxy.replica().lines())
                .as("%s", proxies)
                .containsSubsequence(committed)
                .isEqualTo(up().get(0).replica().lines());
          }
        });
  }

  /** Stops expecting the entries so far, for a test that destroys every disk. */
  public void writeOff() {
    committed.clear();
  }

  @Override
  public void close() throws IOException {
    heal();
    proxies.forEach(Proxy::stop);
    for (MemberRelay relay : relays.values()) {
      relay.close();
    }
    ports.close();
  }
}
