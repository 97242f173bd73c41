package throng.storage.repair;

import java.util.List;
import java.util.Set;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Placement;
import throng.protocol.ReplicaReader;

/** Where copies belong, by one catalog and one list of absent servers. */
public record ReplicaAssignment(Catalog catalog, Set<String> absent, ReplicaReader replicas) {
  /** The first servers in rank that are not absent: the homes, or their substitutes. */
  List<Node> keepers(int partition, long span) {
    return replicas.placement().best(partition, span, Placement.COPIES, absent);
  }
}
