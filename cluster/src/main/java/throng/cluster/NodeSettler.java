package throng.cluster;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.TopologyRules;
import throng.model.Node;
import throng.model.Role;

/** The changes of nodes that {@code status} finishes. */
final class NodeSettler {
  private final AdminClient admin;
  private final NodeAdmin nodes;

  NodeSettler(AdminClient admin) {
    this.admin = admin;
    nodes = new NodeAdmin(admin);
  }

  /**
   * Finishes what has to wait until all of a role's other nodes are ready: it removes those that a
   * restore brought back, and gives votes to proxies that were added while down.
   *
   * @return whether it tried a change
   */
  boolean settle(Consumer<String> progress) {
    long before = admin.liveCatalog().version();
    try {
      for (String name : admin.returnedNodes()) {
        if (isSpare(NodeAdmin.find(admin.liveCatalog(), name))) {
          progress.accept("removing " + name + ", which a restore had brought back");
          nodes.takeOut(name);
        }
      }
      List<Node> proxies = admin.liveCatalog().nodes(Role.PROXY);
      if (lacksVotes(proxies)
          && admin.returnedNodes().isEmpty()
          && admin.ask(proxies).stream().allMatch(Member::ready)) {
        nodes.chooseVoters();
      }
      return admin.liveCatalog().version() != before;
    } catch (IOException | IllegalArgumentException e) {
      progress.accept("a change of the nodes is unfinished: " + e.getMessage());
      return true;
    }
  }

  /** A server goes with no drain, so the others must hold their shares, and it must go alone. */
  private boolean isSpare(Node node) {
    List<Node> peers = admin.liveCatalog().nodes(node.role());
    List<Node> staying =
        peers.stream().filter(peer -> !admin.returnedNodes().contains(peer.name())).toList();
    boolean server = node.role() == Role.STORAGE;
    return TopologyRules.sizeProblem(node.role(), staying.size()).isEmpty()
        && (!server || staying.size() == peers.size() - 1)
        && admin.ask(staying).stream().allMatch(server ? Member::well : Member::ready);
  }

  private static boolean lacksVotes(List<Node> proxies) {
    return proxies.stream().noneMatch(Node::draining)
        && votes(TopologyRules.withVoters(proxies)) > votes(proxies);
  }

  private static long votes(List<Node> proxies) {
    return proxies.stream().filter(Node::voter).count();
  }
}
