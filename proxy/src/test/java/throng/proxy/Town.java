package throng.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.VerdictListener;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Role;
import throng.net.Network;
import throng.net.NodeContext;
import throng.protocol.Administration;
import throng.protocol.Administration.Closed;
import throng.testkit.Machine;
import throng.testkit.World;

/** Real proxies and feeds in a simulated world, with a record of every report and its verdict. */
final class Town {
  static final int K = 4;
  static final int MARGIN = 2;
  static final int STORAGE = 5;
  static final Bounds BOUNDS = new Bounds(10, 45, 10.02, 45.01);
  static final Place SQUARE =
      new Place(
          1,
          "Square",
          "POLYGON ((10.001 45.001, 10.003 45.001, 10.003 45.003, 10.001 45.003, 10.001 45.001))",
          Place.ALWAYS,
          Place.FOREVER);

  final World world;
  final Parameters parameters;
  final ModelLedger ledger;
  final Archive archive = new Archive(STORAGE);
  final List<Machine<ProxyService>> proxies = new ArrayList<>();
  final List<Machine<?>> storage = new ArrayList<>();
  final List<Sent> sent = new ArrayList<>();

  /** A report, and what its feed was told. */
  static final class Sent {
    final Report report;
    final long epoch;
    final long sentAt;
    Verdict verdict;
    long answeredAt;

    Sent(Report report, long epoch, long sentAt) {
      this.report = report;
      this.epoch = epoch;
      this.sentAt = sentAt;
    }
  }

  Town(long seed, int proxyCount, long epochMillis, ClockSource clock) {
    this(seed, proxyCount, epochMillis, clock, 1 << 24);
  }

  Town(long seed, int proxyCount, long epochMillis, ClockSource clock, long maxHeldBytes) {
    parameters =
        new Parameters(
            BOUNDS, K, MARGIN, 100, 400, List.of(1.4), epochMillis, 1000, 3_600_000, clock);
    List<Node> nodes = new ArrayList<>();
    for (int i = 0; i < proxyCount + STORAGE; i++) {
      Role role = i < proxyCount ? Role.PROXY : Role.STORAGE;
      nodes.add(new Node(role + "-" + i, role, "host", 1000 + i, "", i < proxyCount, false));
    }
    world =
        new World(seed, parameters, new Catalog(1, nodes, List.of(SQUARE), List.of(), List.of()));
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
                        maxHeldBytes,
                        replica -> ledger.join(node.name(), replica))));
      }
    }
    awaitReady();
  }

  void awaitReady() {
    world.runUntil(
        () -> proxies.stream().allMatch(each -> each.service().status().ready()), 20_000);
  }

  boolean healthy() {
    return proxies.stream()
        .map(each -> each.service().status())
        .allMatch(status -> status.ready() && status.problems().isEmpty());
  }

  /** Gives the operator's word to a restored cluster, and returns the last closed epoch. */
  long reopen(long fed) {
    Network operator = world.client("operator-" + world.nowMillis(), Role.OPERATOR).network();
    Node leader =
        proxies.stream()
            .filter(proxy -> proxy.service().status().leader())
            .findFirst()
            .orElseThrow()
            .node();
    return world.await(operator.call(leader, Administration.REOPEN, new Closed(fed), 5000)).epoch();
  }

  Feed feed(String name) {
    return feed(name, this::answered);
  }

  Feed feed(String name, VerdictListener listener) {
    NodeContext context = world.client(name, Role.FEED).context();
    Feed feed =
        new Feed(
            context.random().nextLong(),
            context.settings(),
            new byte[16],
            context.loop(),
            context.network(),
            listener);
    world.runFor(100);
    return feed;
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
  List<Sent> sendCrowd(Feed feed, int phones, long timeMillis) {
    return IntStream.range(0, phones)
        .mapToObj(phone -> send(feed, new Report("p" + phone, timeMillis, 45.0005, 10.0005, 0, 0)))
        .toList();
  }

  Sent send(Feed feed, Report report) {
    Sent entry = new Sent(report, parameters.epochs().at(report.timeMillis()), world.nowMillis());
    sent.add(entry);
    feed.offer(sent.size() - 1, report);
    return entry;
  }

  /** Ends the feeds, and runs until every report has its verdict. */
  void finish(Feed... feeds) {
    List<CompletableFuture<Void>> ends = List.of(feeds).stream().map(Feed::finish).toList();
    ends.forEach(world::await);
  }

  Map<Verdict, Long> totals() {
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
    entry.verdict = verdict;
    entry.answeredAt = world.nowMillis();
  }
}
