package throng.checker.fault;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import throng.checker.fault.LinkFaults.Cut;
import throng.checker.fault.Round.Blow;
import throng.cluster.NodeProcess;
import throng.cluster.admin.ClusterStatus;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;

/** Turns one round's blows into faults of particular nodes, as the cluster is now. */
final class FaultFactory {
  private static final List<Duration> SKEWS =
      List.of(Duration.ofSeconds(5), Duration.ofHours(1), Duration.ofDays(40));

  private static final List<FaultKind> OUTAGES =
      List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE);
  private static final int SHORT_FAULTS = 4;
  private static final long SHORT_HOLD_MILLIS = 1_500;

  private final TestBed testBed;
  private final LoadControl load;
  private final SplittableRandom random;
  private final Consumer<String> plan;
  private final Consumer<String> notes;
  private final List<Node> proxies = new ArrayList<>();
  private final List<Node> homes;
  private final List<Node> gateways;

  /**
   * Looks at who leads, and where the newest blocks go.
   *
   * @param plan is told of each fault as it is chosen
   * @param notes is told what the faults do later
   */
  FaultFactory(
      TestBed testBed,
      LoadControl load,
      SplittableRandom random,
      Consumer<String> plan,
      Consumer<String> notes)
      throws IOException {
    this.testBed = testBed;
    this.load = load;
    this.random = random;
    this.plan = plan;
    this.notes = notes;
    for (ClusterStatus.Member proxy : testBed.cluster().status().nodes(Role.PROXY)) {
      proxies.add(proxy.leader() ? 0 : proxies.size(), proxy.node());
    }
    Catalog catalog = testBed.cluster().admin().knownCatalog();
    Epochs epochs = testBed.cluster().parameters().epochs();
    Placement placement = new Placement(catalog, epochs);
    long span = placement.span(epochs.at(testBed.clock().now()));
    homes = placement.rank(anyPartition(), span);
    gateways = catalog.nodes(Role.GATEWAY);
  }

  private int anyPartition() {
    Parameters parameters = testBed.cluster().parameters();
    List<Integer> partitions = Partitions.cells(parameters.grid(parameters.initialRules()));
    return partitions.get(random.nextInt(partitions.size()));
  }

  static Path backup(TestBed testBed, NodeProcess node) {
    return testBed.scratch("old-disks").resolve(node.name());
  }

  /** The faults that make up a blow; none if it can't be done here. */
  List<Fault> of(Blow blow) throws IOException {
    if (blow.victim() == Victim.EVERYONE) {
      plan.accept(blow.kind() + " everyone");
      return List.of(ofEveryone(blow.kind()));
    }
    if (blow.victim() == Victim.PROXIES) {
      plan.accept(blow.kind() + " every proxy");
      return lostLedger(blow.kind());
    }
    if (blow.victim() == Victim.MOST_PROXIES) {
      return clockJump();
    }
    if (blow.victim() == Victim.SERVERS) {
      plan.accept(blow.kind() + " every storage server");
      return ofEveryServer(blow.kind());
    }
    if (blow.kind().inTurn()) {
      plan.accept(blow.kind().toString());
      return switch (blow.kind()) {
        case KILLS_IN_TURN -> killsInTurn();
        case REMOVALS_IN_TURN -> removalsInTurn();
        case ROLLING_RESTART -> List.of(new FaultsInTurn.Series(testBed, restarts(), 0, notes));
        default ->
            List.of(new FaultsInTurn.Series(testBed, shortFaults(), SHORT_HOLD_MILLIS, notes));
      };
    }
    Optional<Fault> ofLoad = FeedFaults.of(blow.kind(), testBed, load);
    if (ofLoad.isPresent()) {
      plan.accept(blow.kind().toString());
      return List.of(ofLoad.get());
    }
    if (blow.victim() == Victim.SITE) {
      return ofSite();
    }
    if (blow.victim() == Victim.TWO_PROXIES) {
      return ofTwoProxies(blow.kind());
    }
    if (blow.victim() == Victim.FEED || blow.victim() == Victim.MAIN_FEED) {
      String feed = blow.victim() == Victim.FEED ? TestBed.UNRULY_FEED : TestBed.FEED;
      plan.accept(blow.kind() + " " + feed);
      return List.of(ofLinks(blow.kind(), feed));
    }
    NodeProcess node = testBed.cluster().node(choose(blow.victim()).name());
    plan.accept(
        blow.kind() + " " + node.name() + (blow.victim() == Victim.LEADER ? " (leader)" : ""));
    return switch (blow.kind()) {
      case KILL -> List.of(new ProcessFaults.Kill(List.of(node)));
      case PAUSE -> List.of(new ProcessFaults.Pause(List.of(node)));
      case RESTART -> List.of(new ProcessFaults.Restart(node));
      case SLOW -> List.of(new ProcessFaults.Slow(node, testBed.clock()));
      case SLOW_LINK, SLOW_FOLLOWER -> List.of(LinkFaults.Slow.delay(testBed, node.name()));
      case THIN_FOLLOWER -> List.of(LinkFaults.Slow.thin(testBed, node.name()));
      case CLOCK -> List.of(wrongClock(node));
      case EMPTY_DISK, OLD_DISK, FLIPPED_BIT, TORN_WRITE -> List.of(damage(node, blow.kind()));
      case FULL_DISK ->
          FullDisk.permitted(testBed.scratch("mount-probe"))
              ? List.of(new FullDisk(testBed, node, notes))
              : skip("this user may not mount a file system");
      case FOREIGN_FILES, FORKED_DISK -> otherHistory(node, blow.kind());
      case NO_DESCRIPTORS -> List.of(new RunningFaults.NoDescriptors(List.of(node), notes));
      case DELETED_FOLDER -> List.of(new RunningFaults.DeletedFolder(testBed, node, notes));
      case REPLACE -> replacement(node);
      default -> List.of(ofLinks(blow.kind(), node.name()));
    };
  }

  private Node choose(Victim victim) {
    return switch (victim) {
      case LEADER -> proxies.get(0);
      case FOLLOWER -> proxies.get(random.nextInt(1, proxies.size()));
      case STORAGE -> homes.get(0);
      case OTHER_STORAGE -> homes.get(1);
      default -> gateways.get(random.nextInt(gateways.size()));
    };
  }

  private Fault ofEveryone(FaultKind kind) {
    return switch (kind) {
      case KILL -> new ProcessFaults.Kill(testBed.cluster().nodes());
      case PAUSE -> new ProcessFaults.Pause(testBed.cluster().nodes());
      case CUT_FROM_PROXIES ->
          new Cut(testBed.links(), testBed.names(Role.PROXY), testBed.everyone(), false);
      default -> {
        List<String> one = new ArrayList<>();
        List<String> other = new ArrayList<>();
        testBed.everyone().forEach(name -> (random.nextBoolean() ? one : other).add(name));
        plan.accept("one side is " + one);
        yield new Cut(testBed.links(), one, other, random.nextInt(3) > 0);
      }
    };
  }

  /** In a split, each feed reaches both sides, or only one of them. */
  private List<Fault> ofTwoProxies(FaultKind kind) {
    List<String> rest = new ArrayList<>(Lists.transform(proxies, Node::name));
    List<String> two =
        List.of(rest.remove(random.nextInt(rest.size())), rest.remove(random.nextInt(rest.size())));
    plan.accept(kind + " " + two);
    if (kind == FaultKind.KILL) {
      return List.of(new ProcessFaults.Kill(two.stream().map(testBed.cluster()::node).toList()));
    }
    List<Fault> cuts = new ArrayList<>(List.of(new Cut(testBed.links(), two, rest, true)));
    for (String feed : TestBed.FEEDS) {
      if (random.nextBoolean()) {
        List<String> lost = random.nextBoolean() ? two : rest;
        plan.accept(feed + " loses " + lost);
        cuts.add(new Cut(testBed.links(), List.of(feed), lost, true));
      }
    }
    return cuts;
  }

  private List<Fault> lostLedger(FaultKind kind) {
    List<NodeProcess> all = testBed.cluster().nodes(Role.PROXY);
    if (kind == FaultKind.OLD_DISK
        && !all.stream().allMatch(node -> Files.exists(backup(testBed, node)))) {
      return skip("the old disks are of other members");
    }
    return all.stream().map(node -> damage(node, kind)).toList();
  }

  private List<Fault> clockJump() {
    List<Node> jumping = new ArrayList<>(proxies);
    for (int spared = random.nextInt((proxies.size() + 1) / 2); spared > 0; spared--) {
      jumping.remove(random.nextInt(jumping.size()));
    }
    plan.accept(FaultKind.CLOCK_JUMP + " " + Lists.transform(jumping, Node::name));
    return testBed.clocksCanJump()
        ? List.of(new ClockJump(testBed, jumping))
        : skip("faketime is not installed");
  }

  private List<Fault> ofEveryServer(FaultKind kind) {
    if (kind == FaultKind.NO_DESCRIPTORS) {
      return List.of(new RunningFaults.NoDescriptors(testBed.cluster().nodes(Role.STORAGE), notes));
    }
    List<Long> losable = testBed.oldHours().losable();
    if (losable.isEmpty()) {
      return skip("no hour is left to lose");
    }
    long hour = losable.get(random.nextInt(losable.size()));
    boolean withManifests = random.nextBoolean();
    plan.accept(HourlyCounts.start(hour) + (withManifests ? ", with its manifests" : ""));
    return List.of(new LostHour(testBed, hour, withManifests, notes));
  }

  private List<Fault> killsInTurn() {
    List<Node> rest = new ArrayList<>(proxies);
    NodeProcess first = testBed.cluster().node(rest.remove(random.nextInt(rest.size())).name());
    NodeProcess second = testBed.cluster().node(rest.get(random.nextInt(rest.size())).name());
    return List.of(new FaultsInTurn.Kills(testBed, first, second, random.nextBoolean(), notes));
  }

  private Map<String, Fault> restarts() {
    Map<String, Fault> restarts = new LinkedHashMap<>();
    for (Node node : Iterables.concat(proxies, homes)) {
      restarts.put(
          "restart " + node.name(), new ProcessFaults.Restart(testBed.cluster().node(node.name())));
    }
    return restarts;
  }

  private Map<String, Fault> shortFaults() {
    Map<String, Fault> faults = new LinkedHashMap<>();
    int first = random.nextInt(proxies.size());
    for (int i = 0; i < SHORT_FAULTS; i++) {
      FaultKind kind = OUTAGES.get(random.nextInt(OUTAGES.size()));
      List<String> two =
          List.of(proxies.get((first + i) % proxies.size()).name(), homes.get(i).name());
      faults.put(kind + " " + two, outage(kind, two));
    }
    return faults;
  }

  private List<Fault> ofSite() {
    String site = proxies.get(random.nextBoolean() ? 0 : random.nextInt(proxies.size())).rack();
    List<String> lost =
        Stream.concat(proxies.stream(), homes.stream())
            .filter(node -> node.rack().equals(site))
            .map(Node::name)
            .toList();
    FaultKind kind = OUTAGES.get(random.nextInt(OUTAGES.size()));
    plan.accept(kind + " the site " + lost);
    return List.of(outage(kind, lost));
  }

  /** Nodes that are cut off still reach each other. */
  private Fault outage(FaultKind kind, List<String> names) {
    List<NodeProcess> nodes = names.stream().map(testBed.cluster()::node).toList();
    List<String> others =
        testBed.everyone().stream().filter(name -> !names.contains(name)).toList();
    return switch (kind) {
      case KILL -> new ProcessFaults.Kill(nodes);
      case PAUSE -> new ProcessFaults.Pause(nodes);
      default -> new Cut(testBed.links(), names, others, true);
    };
  }

  private List<Fault> removalsInTurn() {
    List<Node> reserves = List.copyOf(testBed.reserves());
    testBed.reserves().clear();
    return reserves.isEmpty()
        ? skip("it has struck already")
        : List.of(new FaultsInTurn.Removals(testBed, reserves, anyPartition(), notes));
  }

  private List<Fault> otherHistory(NodeProcess server, FaultKind kind) {
    Path disks =
        kind == FaultKind.FORKED_DISK ? Histories.forked(testBed) : Histories.foreign(testBed);
    Path disk = disks.resolve(server.name());
    if (!Files.exists(disk)) {
      return skip("it was added during the run");
    }
    String names = ForeignFiles.CHOICES.get(random.nextInt(ForeignFiles.CHOICES.size()));
    return List.of(
        kind == FaultKind.FORKED_DISK
            ? new DiskDamage(server, kind, disk, random, notes)
            : new ForeignFiles(server, disk, names, notes));
  }

  private Fault damage(NodeProcess node, FaultKind kind) {
    return new DiskDamage(node, kind, backup(testBed, node), random, notes);
  }

  private Fault ofLinks(FaultKind kind, String name) {
    List<String> victim = List.of(name);
    return switch (kind) {
      case ISOLATE -> new Cut(testBed.links(), victim, testBed.everyone(), true);
      case MUTE -> new Cut(testBed.links(), victim, testBed.everyone(), false);
      case DEAFEN -> new Cut(testBed.links(), testBed.everyone(), victim, false);
      case CUT_FROM_PROXIES -> new Cut(testBed.links(), victim, testBed.names(Role.PROXY), true);
      case CUT_FROM_STORAGE -> {
        int reached = testBed.names(Role.GATEWAY).contains(name) ? (homes.size() - 1) / 2 : 0;
        List<String> lost = homes.stream().skip(reached).map(Node::name).toList();
        yield new Cut(testBed.links(), victim, lost, true);
      }
      default -> new LinkFaults.Flap(testBed.links(), name);
    };
  }

  private Fault wrongClock(NodeProcess node) {
    long skew =
        SKEWS.get(random.nextInt(SKEWS.size())).toMillis() * (random.nextBoolean() ? 1 : -1);
    plan.accept("off by " + skew / 1000 + " s");
    return new ProcessFaults.WrongClock(testBed, node, skew);
  }

  private List<Fault> replacement(NodeProcess leaving) {
    for (Node spare : testBed.spares()) {
      if (spare.role() == leaving.node().role()) {
        testBed.spares().remove(spare);
        return List.of(
            new Replacement(testBed, TestBed.inSite(spare, leaving.node().rack()), leaving));
      }
    }
    return skip("one of its role has been replaced already");
  }

  private List<Fault> skip(String why) {
    plan.accept("skipped: " + why);
    return List.of();
  }
}
