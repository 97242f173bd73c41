package throng.net.node;

import java.util.List;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * How a node is doing.
 *
 * @param ready whether it does its job now
 * @param leader whether it leads the ledger
 * @param newest the newest published epoch that it knows, or {@link throng.model.Epochs#NONE}
 * @param catalog the version of its catalog
 * @param drained whether it is draining and nothing depends on it any more
 * @param problems what is wrong, in words for an operator
 * @param notes what an operator should know, though the node is well
 * @param release the one that it runs
 * @param newestVersion the highest cluster version that its release knows
 * @param clusterVersion the one that it writes by
 * @param percentFull how near a proxy is to the nearest of its limits of memory; otherwise 0
 */
public record NodeStatus(
    boolean ready,
    boolean leader,
    long newest,
    long catalog,
    boolean drained,
    List<String> problems,
    List<String> notes,
    String release,
    int newestVersion,
    int clusterVersion,
    int percentFull) {
  /** How the problem of a certificate that is about to expire begins. */
  public static final String RENEWAL = "its certificate must be renewed by ";

  /** How it begins if the certificate is a caller's. */
  public static final String CLIENT_RENEWAL = "a client's certificate must be renewed by ";

  /** Every node answers this. */
  public static final RpcMethod<Empty, NodeStatus> METHOD =
      RpcMethod.of(1, "status", Empty.class, NodeStatus.class, Role.OPERATOR);

  public NodeStatus(
      boolean ready,
      boolean leader,
      long newest,
      long catalog,
      boolean drained,
      List<String> problems) {
    this(ready, leader, newest, catalog, drained, problems, List.of());
  }

  /** A role's own word. The node's server then fills in the cluster's version. */
  public NodeStatus(
      boolean ready,
      boolean leader,
      long newest,
      long catalog,
      boolean drained,
      List<String> problems,
      List<String> notes) {
    this(
        ready,
        leader,
        newest,
        catalog,
        drained,
        problems,
        notes,
        Build.RELEASE,
        Build.newestVersion(),
        CatalogPart.CLUSTER_VERSION.absent(),
        0);
  }

  public NodeStatus withPercentFull(int percent) {
    return new NodeStatus(
        ready,
        leader,
        newest,
        catalog,
        drained,
        problems,
        notes,
        release,
        newestVersion,
        clusterVersion,
        percent);
  }
}
