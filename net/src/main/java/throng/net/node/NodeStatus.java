package throng.net.node;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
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
 * @param notes what an operator should know, though the node is well. A node that has yet to be
 *     upgraded sends none.
 */
public record NodeStatus(
    boolean ready,
    boolean leader,
    long newest,
    long catalog,
    boolean drained,
    List<String> problems,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> notes) {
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
}
