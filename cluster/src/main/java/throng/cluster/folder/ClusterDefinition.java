package throng.cluster.folder;

import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.Zoning;

/**
 * All that a new cluster's folder is written from.
 *
 * @param listen the address that a node binds, by its name, where that is not its host
 * @param clients the role of each feed and operator, by its name
 * @param places by name
 * @param flows see {@link ClusterSpec}
 */
public record ClusterDefinition(
    Parameters parameters,
    List<Node> nodes,
    Map<String, String> listen,
    Map<String, Role> clients,
    Map<String, PlaceDefinition> places,
    ZoneId timeZone,
    IdKind ids,
    Optional<Zoning> flows) {
  /** The clients that every cluster has, which commands use when given the cluster's folder. */
  public static final Map<String, Role> FIRST_CLIENTS =
      Map.of(FolderResolver.OPERATOR, Role.OPERATOR, FolderResolver.FEED, Role.FEED);

  /** The names in every cluster's folder, which no other client or node can have. */
  public static final List<String> RESERVED_NAMES =
      List.of(
          FolderResolver.OPERATOR,
          FolderResolver.FEED,
          ClusterFolder.AUTHORITY,
          ClusterFolder.NODES,
          ClusterFolder.REMOVED);

  List<String> operators() {
    return clients.keySet().stream().filter(name -> clients.get(name) == Role.OPERATOR).toList();
  }

  public static ClusterDefinition local(ClusterSpec spec, List<Node> nodes) {
    return new ClusterDefinition(
        spec.parameters(),
        nodes,
        Map.of(),
        FIRST_CLIENTS,
        spec.places(),
        spec.timeZone(),
        spec.ids(),
        spec.flows());
  }
}
