package throng.checker.fault;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import throng.checker.fault.LinkFaults.Cut;
import throng.checker.fault.Round.Blow;
import throng.cluster.ClusterStatus;
import throng.cluster.NodeProcess;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;

/** Turns one round's blows into faults of particular nodes, as the cluster is now. */
final class Faults {
  private static final List<Duration> SKEWS =
      List.of(Duration.ofSeconds(5), Duration.ofHours(1), Duration.ofDays(40));

  private final Rig rig;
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
  Faults(Rig rig, SplittableRandom random, Consumer<String> plan, Consumer<String> notes)
      throws IOException {
    this.rig = rig;
    this.random = random;
    this.plan = plan;
    this.notes = notes;
    for (ClusterStatus.Member proxy : rig.cluster().status().nodes(Role.PROXY)) {
      proxies.add(proxy.leader() ? 0 : proxies.size(), proxy.node());
    }
    Catalog catalog = rig.cluster().operator().knownCatalog();
    Epochs epochs = rig.cluster().parameters().epochs();
    Placement placement = new Placement(catalog, epochs);
    long span = placement.span(epochs.at(rig.clock().now()));
    homes = placement.rank(random.nextInt(Partitions.COUNT), span);
    gateways = catalog.nodes(Role.GATEWAY);
  }

  static Path backup(Rig rig, NodeProcess node) {
    return rig.scratch("old-disks").resolve(node.name());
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
      return blow.kind() == Kind.KILLS_IN_TURN ? killsInTurn() : removalsInTurn();
    }
    if (blow.victim() == Victim.TWO_PROXIES) {
      return ofTwoProxies(blow.kind());
    }
    if (blow.victim() == Victim.FEED || blow.victim() == Victim.MAIN_FEED) {
      String feed = blow.victim() == Victim.FEED ? Rig.UNRULY_FEED : Rig.FEED;
      plan.accept(blow.kind() + " " + feed);
      return List.of(ofLinks(blow.kind(), feed));
    }
    NodeProcess node = rig.cluster().node(choose(blow.victim()).name());
    plan.accept(
        blow.kind() + " " + node.name() + (blow.victim() == Victim.LEADER ? " (leader)" : ""));
    return switch (blow.kind()) {
      case KILL -> List.of(new ProcessFaults.Kill(List.of(node)));
      case PAUSE -> List.of(new ProcessFaults.Pause(List.of(node)));
      case RESTART -> List.of(new ProcessFaults.Restart(node));
      case CLOCK -> List.of(wrongClock(node));
      case EMPTY_DISK, OLD_DISK, FLIPPED_BIT, TORN_WRITE -> List.of(damage(node, blow.kind()));
      case FULL_DISK ->
          FullDisk.permitted(rig.scratch("mount-probe"))
              ? List.of(new FullDisk(rig, node, notes))
              : skip("this user may not mount a file system");
      case FOREIGN_FILES, FORKED_DISK -> otherHistory(node, blow.kind());
      case NO_DESCRIPTORS -> List.of(new RunningFaults.NoDescriptors(List.of(node), notes));
      case DELETED_FOLDER -> List.of(new RunningFaults.DeletedFolder(rig, node, notes));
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

  private Fault ofEveryone(Kind kind) {
    return switch (kind) {
      case KILL -> new ProcessFaults.Kill(rig.cluster().nodes());
      case PAUSE -> new ProcessFaults.Pause(rig.cluster().nodes());
      case CUT_FROM_PROXIES -> new Cut(rig.links(), rig.names(Role.PROXY), rig.everyone(), false);
      default -> {
        List<String> one = new ArrayList<>();
        List<String> other = new ArrayList<>();
        rig.everyone().forEach(name -> (random.nextBoolean() ? one : other).add(name));
        plan.accept("one side is " + one);
        yield new Cut(rig.links(), one, other, random.nextInt(3) > 0);
      }
    };
  }

  /** In a split, each feed reaches both sides, or only one of them. */
  private List<Fault> ofTwoProxies(Kind kind) {
    List<String> rest = new ArrayList<>(Lists.transform(proxies, Node::name));
    List<String> two =
        List.of(rest.remove(random.nextInt(rest.size())), rest.remove(random.nextInt(rest.size())));
    plan.accept(kind + " " + two);
    if (kind == Kind.KILL) {
      return List.of(new ProcessFaults.Kill(two.stream().map(rig.cluster()::node).toList()));
    }
    List<Fault> cuts = new ArrayList<>(List.of(new Cut(rig.links(), two, rest, true)));
    for (String feed : List.of(Rig.FEED, Rig.UNRULY_FEED)) {
      if (random.nextBoolean()) {
        List<String> lost = random.nextBoolean() ? two : rest;
        plan.accept(feed + " loses " + lost);
        cuts.add(new Cut(rig.links(), List.of(feed), lost, true));
      }
    }
    return cuts;
  }

  private List<Fault> lostLedger(Kind kind) {
    List<NodeProcess> all = rig.cluster().nodes(Role.PROXY);
    if (kind == Kind.OLD_DISK && !all.stream().allMatch(node -> Files.exists(backup(rig, node)))) {
      return skip("the old disks are of other members");
    }
    return all.stream().map(node -> damage(node, kind)).toList();
  }

  private List<Fault> clockJump() {
    List<Node> jumping = new ArrayList<>(proxies);
    for (int spared = random.nextInt((proxies.size() + 1) / 2); spared > 0; spared--) {
      jumping.remove(random.nextInt(jumping.size()));
    }
    plan.accept(Kind.CLOCK_JUMP + " " + Lists.transform(jumping, Node::name));
    return rig.clocksCanJump()
        ? List.of(new ClockJump(rig, jumping))
        : skip("faketime is not installed");
  }

  private List<Fault> ofEveryServer(Kind kind) {
    if (kind == Kind.NO_DESCRIPTORS) {
      return List.of(new RunningFaults.NoDescriptors(rig.cluster().nodes(Role.STORAGE), notes));
    }
    List<Long> losable = rig.oldHours().losable();
    if (losable.isEmpty()) {
      return skip("no hour is left to lose");
    }
    long hour = losable.get(random.nextInt(losable.size()));
    boolean withManifests = random.nextBoolean();
    plan.accept(HourlyCounts.start(hour) + (withManifests ? ", with its manifests" : ""));
    return List.of(new LostHour(rig, hour, withManifests, notes));
  }

  private List<Fault> killsInTurn() {
    List<Node> rest = new ArrayList<>(proxies);
    NodeProcess first = rig.cluster().node(rest.remove(random.nextInt(rest.size())).name());
    NodeProcess second = rig.cluster().node(rest.get(random.nextInt(rest.size())).name());
    return List.of(new FaultsInTurn.Kills(rig, first, second, random.nextBoolean(), notes));
  }

  private List<Fault> removalsInTurn() {
    List<Node> reserves = List.copyOf(rig.reserves());
    rig.reserves().clear();
    return reserves.isEmpty()
        ? skip("it has struck already")
        : List.of(
            new FaultsInTurn.Removals(rig, reserves, random.nextInt(Partitions.COUNT), notes));
  }

  private List<Fault> otherHistory(NodeProcess server, Kind kind) {
    Path disks = kind == Kind.FORKED_DISK ? Histories.forked(rig) : Histories.foreign(rig);
    Path disk = disks.resolve(server.name());
    if (!Files.exists(disk)) {
      return skip("it was added during the run");
    }
    String names = ForeignFiles.CHOICES.get(random.nextInt(ForeignFiles.CHOICES.size()));
    return List.of(
        kind == Kind.FORKED_DISK
            ? new DiskDamage(server, kind, disk, random, notes)
            : new ForeignFiles(server, disk, names, notes));
  }

  private Fault damage(NodeProcess node, Kind kind) {
    return new DiskDamage(node, kind, backup(rig, node), random, notes);
  }

  private Fault ofLinks(Kind kind, String name) {
    List<String> victim = List.of(name);
    return switch (kind) {
      case ISOLATE -> new Cut(rig.links(), victim, rig.everyone(), true);
      case MUTE -> new Cut(rig.links(), victim, rig.everyone(), false);
      case DEAFEN -> new Cut(rig.links(), rig.everyone(), victim, false);
      case CUT_FROM_PROXIES -> new Cut(rig.links(), victim, rig.names(Role.PROXY), true);
      case CUT_FROM_STORAGE -> {
        int reached = rig.names(Role.GATEWAY).contains(name) ? (homes.size() - 1) / 2 : 0;
        List<String> lost = homes.stream().skip(reached).map(Node::name).toList();
        yield new Cut(rig.links(), victim, lost, true);
      }
      default -> new LinkFaults.Flap(rig.links(), name);
    };
  }

  private Fault wrongClock(NodeProcess node) {
    long skew =
        SKEWS.get(random.nextInt(SKEWS.size())).toMillis() * (random.nextBoolean() ? 1 : -1);
    plan.accept("off by " + skew / 1000 + " s");
    return new ProcessFaults.WrongClock(rig, node, skew);
  }

  private List<Fault> replacement(NodeProcess leaving) {
    for (Node spare : rig.spares()) {
      if (spare.role() == leaving.node().role()) {
        rig.spares().remove(spare);
        return List.of(new Replacement(rig, spare, leaving));
      }
    }
    return skip("one of its role has been replaced already");
  }

  private List<Fault> skip(String why) {
    plan.accept("skipped: " + why);
    return List.of();
  }
}
