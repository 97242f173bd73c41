package throng.cluster.folder;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Quorum;
import throng.model.Role;

/** The shapes that a cluster may have. */
public final class TopologyRules {
  static final int MIN_PROXIES = 3;

  /** A home for each copy, and a substitute. */
  static final int MIN_STORAGE = Placement.COPIES + 1;

  public static final List<Role> NODE_ROLES = List.of(Role.GATEWAY, Role.PROXY, Role.STORAGE);

  private static final int FIRST_DEFAULT_PORT = 7400;
  private static final int DEFAULT_PORT_STEP = 10;
  private static final int MAX_VOTERS = 5;
  private static final Pattern NAME = Pattern.compile("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");

  private TopologyRules() {}

  /** Each role has its own, so that one machine can run a node of each. */
  public static int defaultPort(Role role) {
    return FIRST_DEFAULT_PORT + DEFAULT_PORT_STEP * NODE_ROLES.indexOf(role);
  }

  /**
   * The nodes, with five of the proxies voting in the ledger, or three if there are fewer. Voters
   * stay voters where they can, and new ones come from racks that have none. One that drains gives
   * up its vote if another can take it, so that it is still there to help the ledger through the
   * change.
   */
  public static List<Node> withVoters(List<Node> nodes) {
    return withVoters(nodes, Set.of());
  }

  /**
   * The nodes, with a proxy draining and its vote given to another, as if it were gone.
   *
   * @param silent the proxies that do not answer, which vote only if they must
   */
  public static List<Node> withoutVote(Node leaving, List<Node> nodes, Set<String> silent) {
    List<Node> rest = new ArrayList<>(nodes);
    rest.remove(leaving);
    List<Node> all = new ArrayList<>(withVoters(rest, silent));
    all.add(nodes.indexOf(leaving), with(leaving, false, true));
    return all;
  }

  /** As {@link #withVoters(List)}, but the silent proxies vote only if they must. */
  public static List<Node> withVoters(List<Node> nodes, Set<String> silent) {
    List<Node> others = new ArrayList<>(nodes);
    others.removeIf(node -> node.role() != Role.PROXY);
    // One that has given up its vote may be on its way out, so it gets one only if it must.
    Predicate<Node> leaves = node -> node.draining() && !node.voter();
    long able = others.stream().filter(leaves.negate()).count();
    int wanted = able >= MAX_VOTERS ? MAX_VOTERS : MIN_PROXIES;
    Set<Node> voters = new HashSet<>();
    while (voters.size() < wanted) {
      others.sort(
          Comparator.comparing((Node node) -> silent.contains(node.name()))
              .thenComparing(Node::draining)
              .thenComparing(node -> !node.voter())
              .thenComparingLong(
                  node ->
                      voters.stream().filter(voter -> voter.rack().equals(node.rack())).count()));
      voters.add(others.remove(0));
    }
    return nodes.stream().map(node -> with(node, voters.contains(node), node.draining())).toList();
  }

  /**
   * The nodes, with a proxy given the vote of one in a rack whose loss would stop the ledger, if
   * after that no rack's would. Otherwise they are as they were.
   */
  public static List<Node> withVoteFor(Node heir, List<Node> nodes) {
    Optional<Node> giver = voterInCrowdedRack(nodes);
    if (giver.isEmpty() || heir.role() != Role.PROXY || heir.voter() || heir.draining()) {
      return nodes;
    }
    List<Node> moved = new ArrayList<>(nodes);
    moved.set(nodes.indexOf(heir), with(heir, true, false));
    moved.set(nodes.indexOf(giver.get()), with(giver.get(), false, giver.get().draining()));
    return voterInCrowdedRack(moved).isEmpty() ? moved : nodes;
  }

  /** Why a proxy should have a vote that another has. */
  public static Optional<String> whyItShouldVote(Node heir, List<Node> nodes) {
    return voterInCrowdedRack(nodes)
        .filter(giver -> !withVoteFor(heir, nodes).equals(nodes))
        .map(
            giver ->
                "the loss of rack %s would stop the ledger; 'throng node resume %s' moves a vote from there"
                    .formatted(giver.rack(), heir.name()));
  }

  /** Why the loss of a storage server's site would stop a cluster whose ledger outlives any. */
  public static Optional<String> whySiteIsCrowded(Node server, List<Node> nodes) {
    List<Node> voters = relied(Role.PROXY, nodes);
    List<Node> servers = nodes.stream().filter(node -> node.role() == Role.STORAGE).toList();
    long elsewhere = servers.stream().filter(other -> !other.rack().equals(server.rack())).count();
    int needed = needed(Role.STORAGE, servers.size());
    if (server.role() != Role.STORAGE
        || elsewhere >= needed
        || voters.stream().anyMatch(voter -> voter.rack().isEmpty())
        || voters.stream().noneMatch(voter -> voter.rack().equals(server.rack()))
        || voterInCrowdedRack(nodes).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        "the loss of site %s would leave %d of %d storage servers, and %d are needed; add one in another site"
            .formatted(server.rack(), elsewhere, servers.size(), needed));
  }

  /** The last voter of a rack without which the others would be no majority. */
  private static Optional<Node> voterInCrowdedRack(List<Node> nodes) {
    List<Node> voters = nodes.stream().filter(Node::voter).toList();
    return Lists.reverse(voters).stream()
        .filter(voter -> !voter.rack().isEmpty())
        .filter(
            voter ->
                !Quorum.reached(
                    voters.stream().filter(other -> !other.rack().equals(voter.rack())).count(),
                    voters.size()))
        .findFirst();
  }

  public static Node with(Node node, boolean voter, boolean draining) {
    return new Node(
        node.name(), node.role(), node.host(), node.port(), node.rack(), voter, draining);
  }

  /** Why a cluster can't do with so few nodes of a role. */
  public static Optional<String> sizeProblem(Role role, int count) {
    return switch (role) {
      case PROXY -> tooFew(count, MIN_PROXIES, "proxies");
      case STORAGE -> tooFew(count, MIN_STORAGE, "storage servers");
      default -> tooFew(count, 1, "gateway");
    };
  }

  private static Optional<String> tooFew(int count, int fewest, String what) {
    return count >= fewest
        ? Optional.empty()
        : Optional.of("a cluster needs at least " + fewest + " " + what + ", not " + count);
  }

  /** How many of a role's nodes, or of the proxies that vote, the cluster needs to do its job. */
  public static int needed(Role role, int of) {
    return switch (role) {
      case PROXY -> Quorum.of(of);
      case STORAGE -> Math.max(Placement.COPIES, Quorum.of(of));
      default -> 1;
    };
  }

  /**
   * Why the cluster would stop with this node. Nodes that drain may be stopped at any time.
   *
   * @param ready the names of the nodes that do their job now
   */
  public static Optional<String> whyNeeded(Node leaving, List<Node> nodes, Set<String> ready) {
    Role role = leaving.role();
    List<Node> peers = relied(role, nodes);
    List<String> others = new ArrayList<>();
    List<String> absent = new ArrayList<>();
    for (Node peer : peers) {
      if (!peer.name().equals(leaving.name())) {
        (ready.contains(peer.name()) && !peer.draining() ? others : absent).add(peer.name());
      }
    }
    if (others.size() >= needed(role, peers.size())) {
      return Optional.empty();
    }
    return Optional.of(
        "the cluster would stop without %s: %s"
            .formatted(
                leaving.name(),
                absent.isEmpty()
                    ? "add another " + role + " first"
                    : "first start, resume or replace " + String.join(", ", absent)));
  }

  /**
   * Why a cluster that has enough of a role's nodes would not with a new one, until that runs. One
   * that has too few, if only for a moment, may add one unless it would then need more.
   *
   * @param running the names of the nodes that answer now
   */
  public static Optional<String> whyTooSoon(
      Node newcomer, List<Node> before, List<Node> after, Set<String> running) {
    Role role = newcomer.role();
    boolean needsMore =
        needed(role, relied(role, after).size()) > needed(role, relied(role, before).size());
    if (enoughRun(role, after, running) || !(needsMore || enoughRun(role, before, running))) {
      return Optional.empty();
    }
    List<String> absent =
        before.stream()
            .filter(node -> node.role() == role && !running.contains(node.name()))
            .map(Node::name)
            .toList();
    return Optional.of(
        "the cluster would stop until %s ran: first start or remove %s"
            .formatted(newcomer.name(), String.join(", ", absent)));
  }

  private static boolean enoughRun(Role role, List<Node> nodes, Set<String> running) {
    List<Node> peers = relied(role, nodes);
    return peers.stream().map(Node::name).filter(running::contains).count()
        >= needed(role, peers.size());
  }

  /** A role's nodes, or the proxies that vote. */
  private static List<Node> relied(Role role, List<Node> nodes) {
    return nodes.stream()
        .filter(n -> n.role() == role && (role != Role.PROXY || n.voter()))
        .toList();
  }

  /** Nodes on one machine fail together, so a node that names no rack has its host as one. */
  public static String rack(String given, String host) {
    return given.isEmpty() && !Addresses.loopback(host) ? Ascii.toLowerCase(host) : given;
  }

  /** Why a node can't join the others, whatever their names. */
  public static List<String> problems(Node node, List<Node> others) {
    List<String> problems = new ArrayList<>();
    nameProblem(node.name()).ifPresent(problems::add);
    int highest = LocalPorts.HIGHEST - Node.PORTS + 1;
    if (node.port() < 1 || node.port() > highest) {
      problems.add("a port must be from 1 to " + highest + ", not " + node.port());
    }
    String host = node.host();
    if (host.isEmpty()) {
      problems.add(node.name() + " has no host");
    } else if (InetAddresses.isInetAddress(host)
        ? InetAddresses.forString(host).isAnyLocalAddress()
        : !InternetDomainName.isValid(host) || host.contains("_")) {
      problems.add("'" + host + "' is not a host name or address at which others can reach a node");
    } else if (!others.isEmpty()
        && Addresses.loopback(host) != Addresses.loopback(others.get(0).host())) {
      problems.add(
          "%s on %s and %s on %s can't reach each other: all nodes are on loopback, or none"
              .formatted(node.name(), host, others.get(0).name(), others.get(0).host()));
    }
    others.stream()
        .filter(other -> !host.isEmpty() && other.host().equalsIgnoreCase(host))
        .filter(other -> Math.abs(node.port() - other.port()) < Node.PORTS)
        .findFirst()
        .ifPresent(
            other ->
                problems.add(
                    "%s's ports clash with %s's: a node takes %d in a row"
                        .formatted(node.name(), other.name(), Node.PORTS)));
    return problems;
  }

  /** Why a node or client can't be called this. The name is a folder's, and a certificate's. */
  public static Optional<String> nameProblem(String name) {
    return NAME.matcher(name).matches()
        ? Optional.empty()
        : Optional.of(
            "'" + name + "' can't be a name: use up to 63 lower-case letters, digits and hyphens");
  }

  /** Throws an {@link IllegalArgumentException} if there is a problem. */
  public static void refuse(Optional<String> problem) {
    refuse(problem.stream().toList());
  }

  public static void refuse(List<String> problems) {
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", problems));
    }
  }

  /** Certificates are revoked by name, so a name can't be given to another. */
  public static IllegalArgumentException nameTaken(String name) {
    return new IllegalArgumentException("the name " + name + " is taken, and none is used twice");
  }
}
