package throng.proxy;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.VerdictListener;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.model.SourceStatus;
import throng.model.legacy.EpochCoverage;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Closed;
import throng.proxy.publishing.RollbackGuard;
import throng.proxy.shedding.Capacity;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Real proxies and feeds in a simulated world, with a record of every report and its verdict. */
public final class ProxyCluster {
  public static final int K = 4;
  public static final int STORAGE = 5;

  /**
   * From this seed up to twice it, standbys rest however few the phones. So they do with any seed
   * under {@code -Dresting=true}.
   */
  public static final long RESTING = 1_200_000;

  /** Three proxies start with a limit of about 1,000 phones. */
  private static final int UNPROVED_REPORTS = 700;

  static final Bounds BOUNDS = new Bounds(10, 45, 10.02, 45.01);
  public static final Place SQUARE =
      new Place(
          1,
          "Square",
          "POLYGON ((10.001 45.001, 10.003 45.001, 10.003 45.003, 10.001 45.003, 10.001 45.001))",
          Place.ALWAYS,
          Place.FOREVER);

  public final World world;
  public final boolean rests;
  public final Parameters parameters;
  public final ModelLedger ledger;
  public final FakeStorage archive = new FakeStorage(STORAGE);
  public final List<SimMachine<ProxyService>> proxies = new ArrayList<>();
  public final List<SimMachine<?>> storage = new ArrayList<>();
  public final List<Sent> sent = new ArrayList<>();

  private final Map<Feed, String> machines = new HashMap<>();
  private int readers;

  /** A report, and what its feed was told. */
  public static final class Sent {
    public final Report report;

    /** Its own, and then the one that its verdict names. */
    public long epoch;

    final long sentAt;
    public Verdict verdict;
    public long answeredAt;

    Sent(Report report, long epoch, long sentAt) {
      this.report = report;
      this.epoch = epoch;
      this.sentAt = sentAt;
    }

    @Override
    public String toString() {
      return "%s in %d after %d ms".formatted(verdict, epoch, answeredAt - sentAt);
    }
  }

  /** Plain k-anonymity, with each report in its own epoch alone. */
  public ProxyCluster(long seed, int proxyCount, long epochMillis, ClockSource clock) {
    this(seed, proxyCount, epochMillis, clock, 1 << 24);
  }

  public ProxyCluster(
      long seed, int proxyCount, long epochMillis, ClockSource clock, long maxHeldBytes) {
    this(
        seed,
        " ".repeat(proxyCount),
        small(epochMillis, clock).withCarry(0).withHoldback(0),
        maxHeldBytes,
        Long.MAX_VALUE);
  }

  /** Three plain proxies with 10 s epochs, whose upgrade from a version is not finished. */
  public static ProxyCluster ofVersion(int version, ClockSource clock) {
    Parameters parameters = small(10_000, clock).withCarry(0).withHoldback(0);
    return new ProxyCluster(
        1, "   ", parameters, 1 << 24, Long.MAX_VALUE, Long.MAX_VALUE, UNPROVED_REPORTS, version);
  }

  /** With the default carry, and a holdback in proportion to the small k. */
  public static ProxyCluster withDefaults(
      long seed, int proxyCount, long epochMillis, ClockSource clock) {
    return new ProxyCluster(
        seed,
        " ".repeat(proxyCount),
        small(epochMillis, clock).withHoldback(0.05),
        1 << 24,
        Long.MAX_VALUE);
  }

  /**
   * As {@link #withDefaults}, with 10 s epochs.
   *
   * @param racks a letter for each proxy's rack, or a space for none; storage is laid out alike
   * @param maxReports what each proxy takes of an epoch
   */
  public static ProxyCluster inRacks(long seed, String racks, long maxReports) {
    return new ProxyCluster(
        seed, racks, small(10_000, ClockSource.WALL).withHoldback(0.05), 1 << 26, maxReports);
  }

  /** As {@link #withDefaults}, with three proxies, 10 s epochs and another grace. */
  public static ProxyCluster withGrace(long seed, long graceMillis) {
    return ofThree(seed, BOUNDS, 10_000, graceMillis);
  }

  /** The same, with other epochs. */
  static ProxyCluster withEpochAndGrace(long epochMillis, long graceMillis) {
    return ofThree(1, BOUNDS, epochMillis, graceMillis);
  }

  /** As {@link #withDefaults}, with three proxies, 10 s epochs and another service area. */
  public static ProxyCluster within(long seed, Bounds bounds) {
    return ofThree(seed, bounds, 10_000, 1000);
  }

  /** Three proxies, with the k, holdback and grid that a real cluster has. */
  public static ProxyCluster lifeSize(long seed, Bounds bounds, long maxReports) {
    return lifeSize(seed, bounds, maxReports, 30_000);
  }

  /** The same, with another carry. */
  public static ProxyCluster lifeSize(long seed, Bounds bounds, long maxReports, long carryMillis) {
    Parameters parameters = Parameters.defaults(bounds, ClockSource.WALL).withCarry(carryMillis);
    return new ProxyCluster(seed, "   ", parameters, 1 << 26, maxReports);
  }

  /** Three proxies with a carry of five minutes, and so many epochs in it. */
  public static ProxyCluster withLongCarry(int epochs, long maxReports) {
    return withCarry(300_000, epochs, maxReports);
  }

  /** The same, with any carry. */
  public static ProxyCluster withCarry(long carry, int epochs, long maxReports) {
    Parameters parameters = small(carry / epochs, ClockSource.WALL).withCarry(carry);
    return new ProxyCluster(1, "   ", parameters.withHoldback(0.05), 1 << 26, maxReports);
  }

  /** As {@link #inRacks}, with the longest carry. */
  public static ProxyCluster withAnHoursCarry(
      String racks, long epochMillis, long maxReports, long maxBytes) {
    Parameters parameters =
        small(epochMillis, ClockSource.WALL).withCarry(Parameters.MAX_CARRY_MILLIS);
    return new ProxyCluster(1, racks, parameters.withHoldback(0.05), maxBytes, maxReports);
  }

  /** With 10 s epochs and some carry. */
  static ProxyCluster carrying(long seed, String racks, long carryMillis) {
    Parameters parameters = small(10_000, ClockSource.WALL).withCarry(carryMillis);
    return new ProxyCluster(seed, racks, parameters.withHoldback(0.05), 1 << 26, Long.MAX_VALUE);
  }

  /** Three proxies under the feed clock, with the longest carry. */
  static ProxyCluster replayingWithAnHoursCarry(long maxBytes) {
    Parameters parameters = small(10_000, ClockSource.FEED).withCarry(Parameters.MAX_CARRY_MILLIS);
    return new ProxyCluster(1, "   ", parameters.withHoldback(0.05), maxBytes, Long.MAX_VALUE);
  }

  private static ProxyCluster ofThree(
      long seed, Bounds bounds, long epochMillis, long graceMillis) {
    Parameters parameters =
        new Parameters(
            bounds,
            K,
            100,
            400,
            List.of(1.4),
            epochMillis,
            graceMillis,
            3_600_000,
            ClockSource.WALL);
    return new ProxyCluster(seed, "   ", parameters.withHoldback(0.05), 1 << 24, Long.MAX_VALUE);
  }

  /** As {@link #inRacks}, on three proxies whose memory is their only limit. */
  public static ProxyCluster withMemory(long seed, long bytes) {
    return new ProxyCluster(
        seed, "   ", small(10_000, ClockSource.WALL).withHoldback(0.05), bytes, Long.MAX_VALUE);
  }

  /** As {@link #inRacks}, with proxies whose cores are their only limit, however few the phones. */
  static ProxyCluster limitedByCores(long seed, String racks) {
    return new ProxyCluster(
        seed,
        racks,
        small(10_000, ClockSource.WALL).withHoldback(0.05),
        1 << 26,
        Long.MAX_VALUE,
        1,
        UNPROVED_REPORTS,
        Build.newestVersion());
  }

  /** The same, on three proxies with another grace, and a limit that their operator has set. */
  static ProxyCluster limitedByCores(long epochMillis, long graceMillis, long maxReports) {
    Parameters parameters =
        new Parameters(
            BOUNDS,
            K,
            100,
            400,
            List.of(1.4),
            epochMillis,
            graceMillis,
            3_600_000,
            ClockSource.WALL);
    return new ProxyCluster(
        1,
        "   ",
        parameters.withHoldback(0.05),
        1 << 26,
        maxReports,
        1,
        maxReports,
        Build.newestVersion());
  }

  /** As {@link #inRacks}, with proxies whose links are their only limit. */
  static ProxyCluster limitedByLinks(long seed, String racks) {
    return new ProxyCluster(
        seed,
        racks,
        small(10_000, ClockSource.WALL).withHoldback(0.05),
        1L << 32,
        Long.MAX_VALUE,
        100_000,
        100_000_000,
        Build.newestVersion());
  }

  private static Parameters small(long epochMillis, ClockSource clock) {
    return new Parameters(BOUNDS, K, 100, 400, List.of(1.4), epochMillis, 1000, 3_600_000, clock);
  }

  private ProxyCluster(
      long seed, String racks, Parameters parameters, long maxHeldBytes, long maxReports) {
    this(
        seed,
        racks,
        parameters,
        maxHeldBytes,
        maxReports,
        Long.MAX_VALUE,
        UNPROVED_REPORTS,
        Build.newestVersion());
  }

  private ProxyCluster(
      long seed,
      String racks,
      Parameters parameters,
      long maxHeldBytes,
      long maxReports,
      long fewReports,
      long unprovedReports,
      int version) {
    int proxyCount = racks.length();
    rests = (seed >= RESTING && seed < 2 * RESTING) || Boolean.getBoolean("resting");
    this.parameters = parameters;
    List<Node> nodes = new ArrayList<>();
    for (int i = 0; i < proxyCount + STORAGE; i++) {
      Role role = i < proxyCount ? Role.PROXY : Role.STORAGE;
      String rack = String.valueOf(racks.charAt(i % proxyCount)).strip();
      nodes.add(new Node(role + "-" + i, role, "host", 1000 + i, rack, i < proxyCount, false));
    }
    Catalog first =
        new Catalog(1, nodes, List.of(SQUARE), List.of(), List.of())
            .with(CatalogPart.CLUSTER_VERSION, version);
    world = new World(seed, parameters, first);
    ledger = new ModelLedger(world);
    for (Node node : nodes) {
      if (node.role() == Role.STORAGE) {
        storage.add(world.start(node, archive::serve));
      } else {
        proxies.add(
            world.start(
                node,
                context ->
                    new ProxyService(
                        context,
                        world.signingKey(),
                        new byte[16],
                        new Capacity(
                            // Scans get as much again as rows and tables.
                            2 * maxHeldBytes,
                            maxReports,
                            fewReports,
                            unprovedReports,
                            rests ? 0 : fewReports),
                        notesOf(context.data()),
                        replica -> ledger.join(node.name(), replica))));
      }
    }
    awaitReady();
  }

  /** The keyed hash that this cluster's feeds give a phone. */
  static long phone(String name) {
    return Hashing.sipHash24(0, 0).hashString(name, StandardCharsets.UTF_8).asLong();
  }

  public static EpochCoverage coverage(Manifest manifest) {
    return ((EpochTotals.V2) manifest.totals()).coverage();
  }

  /** A catalog with the cluster version that this began with, which no change may lower. */
  public Catalog ofItsVersion(Catalog catalog) {
    return catalog.with(
        CatalogPart.CLUSTER_VERSION, world.catalog().get(CatalogPart.CLUSTER_VERSION));
  }

  /** Has the leader decide a catalog, and gives it a second to spread. */
  public Catalog propose(Catalog next) {
    Network operator = world.client("operator-" + world.nowMillis(), Role.OPERATOR).network();
    Node proxy = world.machine(ledger.leader()).node();
    var decided =
        world.await(operator.call(proxy, AdminProtocol.PROPOSE, ofItsVersion(next), 5000));
    world.runFor(1000);
    return decided.catalog();
  }

  public void awaitReady() {
    world.runUntil(
        () -> proxies.stream().allMatch(each -> each.service().status().ready()), 20_000);
  }

  public boolean healthy() {
    return proxies.stream()
        .map(each -> each.service().status())
        .allMatch(status -> status.ready() && status.problems().isEmpty());
  }

  /** Gives the operator's word to a restored cluster, and returns the last closed epoch. */
  public long reopen(long fed) {
    Network operator = world.client("operator-" + world.nowMillis(), Role.OPERATOR).network();
    Node leader =
        proxies.stream()
            .filter(proxy -> proxy.service().status().leader())
            .findFirst()
            .orElseThrow()
            .node();
    return world.await(operator.call(leader, AdminProtocol.REOPEN, new Closed(fed), 5000)).epoch();
  }

  public Feed feed(String name) {
    return feed(name, this::answered);
  }

  /** A feed that, like a JSON request's, never says what it received. */
  public Feed mute(String name) {
    NodeContext context = world.client(name, Role.FEED).context();
    Feed feed =
        Feed.forRequest(
            (int) context.random().nextLong(),
            FeedSource.DEFAULT.originOfRequest(name, false),
            0,
            context.settings(),
            new byte[16],
            context.loop(),
            context.network(),
            this::answered);
    return started(feed, name);
  }

  public Feed feed(String name, VerdictListener listener) {
    return feed(name, FeedSource.DEFAULT, listener);
  }

  public Feed feed(String name, FeedSource source) {
    return feed(name, source, this::answered);
  }

  public Feed feed(String name, FeedSource source, VerdictListener listener) {
    NodeContext context = world.client(name, Role.FEED).context();
    Feed feed =
        new Feed(
            (int) context.random().nextLong(),
            source,
            context.settings(),
            new byte[16],
            context.loop(),
            context.network(),
            listener);
    return started(feed, name);
  }

  private Feed started(Feed feed, String name) {
    // A test's crowd stands on one point, which would otherwise be taken for a cell's.
    feed.setDefaultAccuracy(1);
    machines.put(feed, name);
    world.runFor(100);
    return feed;
  }

  /** Kills the machine that a feed runs on. */
  public void crash(Feed feed) {
    world.machine(machines.get(feed)).crash();
  }

  /** How the sources stood in the newest decided epoch. */
  public List<SourceStatus> sources() {
    Network operator = world.client("reader-" + ++readers, Role.OPERATOR).network();
    Node proxy = proxies.stream().filter(SimMachine::isUp).findFirst().orElseThrow().node();
    return world.await(operator.call(proxy, AdminProtocol.SOURCES, Empty.VALUE, 5000)).sources();
  }

  /** Sends a report from a busy corner or, now and then, from anywhere. */
  Sent sendFromAnywhere(Feed feed, int phone, long timeMillis) {
    double reach = world.random().nextInt(8) == 0 ? 0.0099 : 0.0025;
    double lat = BOUNDS.south() + world.random().nextDouble(reach);
    double lon = BOUNDS.west() + world.random().nextDouble(2 * reach);
    double speed = world.random().nextInt(2);
    return send(feed, new Report("p" + phone, timeMillis, lat, lon, speed, 90));
  }

  /** Sends a report from each of some phones that stand together. */
  public List<Sent> sendCrowd(Feed feed, int phones, long timeMillis) {
    return IntStream.range(0, phones)
        .mapToObj(phone -> send(feed, new Report("p" + phone, timeMillis, 45.0005, 10.0005, 0, 0)))
        .toList();
  }

  public Sent send(Feed feed, Report report) {
    Sent entry = new Sent(report, parameters.epochs().at(report.timeMillis()), world.nowMillis());
    sent.add(entry);
    feed.offer(sent.size() - 1, report);
    return entry;
  }

  /** Ends the feeds, and runs until every report has its verdict. */
  public void finish(Feed... feeds) {
    List<CompletableFuture<Void>> ends = List.of(feeds).stream().map(Feed::finish).toList();
    ends.forEach(world::await);
  }

  public Map<Verdict, Long> totals() {
    return sent.stream()
        .collect(Collectors.groupingBy(each -> each.verdict, Collectors.counting()));
  }

  private void answered(long tag, long epoch, Verdict verdict, long sentAt, long answeredAt) {
    Sent entry = sent.get((int) tag);
    if (entry.verdict != null) {
      throw new AssertionError("a second verdict");
    }
    if ((verdict == Verdict.COUNTED || verdict == Verdict.DUPLICATE)
        && !archive.onMajority(epoch)) {
      throw new AssertionError("P1: acknowledged before it was stored");
    }
    entry.epoch = epoch;
    entry.verdict = verdict;
    entry.answeredAt = world.nowMillis();
  }

  /** Outside the data folder, so that it stays when a disk is wiped or put back. */
  public static Path noteOf(Path data) {
    return data.resolveSibling("note");
  }

  public static RollbackGuard.Notes notesOf(Path data) {
    return new RollbackGuard.Notes(
        noteOf(data), data.resolveSibling("later"), List.of(data.resolveSibling("earlier")));
  }
}
