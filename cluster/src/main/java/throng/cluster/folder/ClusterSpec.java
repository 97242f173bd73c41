package throng.cluster.folder;

import com.google.common.collect.ImmutableMap;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.model.Bounds;
import throng.model.CatalogPart;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.model.Zoning;

/**
 * A cluster to be created on this machine.
 *
 * @param basePort the first of the ports in a row that its nodes take, or {@link #ANY_PORT}
 * @param places by name
 * @param sites among how many racks the proxies and storage servers are dealt out; 0 for none
 * @param flows the zones, if flows are on from the start. All the places are then flow places.
 */
public record ClusterSpec(
    Parameters parameters,
    int proxies,
    int storage,
    int gateways,
    int basePort,
    Map<String, PlaceDefinition> places,
    int sites,
    ZoneId timeZone,
    IdKind ids,
    Optional<Zoning> flows) {
  /** The service area of the simulated city. */
  public static final Bounds HALVERN = new Bounds(9.62, 44.73, 10.38, 45.27);

  public static final ZoneId UTC = ZoneId.of(CatalogPart.TIME_ZONE.absent());

  public static final int ANY_PORT = 0;
  public static final int MAX_NODES = 500;

  public ClusterSpec {
    places = ImmutableMap.copyOf(places);
    List<String> problems = new ArrayList<>();
    TopologyRules.sizeProblem(Role.PROXY, proxies).ifPresent(problems::add);
    TopologyRules.sizeProblem(Role.STORAGE, storage).ifPresent(problems::add);
    TopologyRules.sizeProblem(Role.GATEWAY, gateways).ifPresent(problems::add);
    long nodes = (long) proxies + storage + gateways;
    if (nodes > MAX_NODES) {
      problems.add("one machine runs at most " + MAX_NODES + " nodes, not " + nodes);
    } else if (basePort < 0 || basePort + nodes * Node.PORTS - 1 > LocalPorts.HIGHEST) {
      problems.add(
          "base-port %d does not leave the %d ports that the nodes need, up to %d"
              .formatted(basePort, nodes * Node.PORTS, LocalPorts.HIGHEST));
    }
    TopologyRules.refuse(problems);
  }

  /** The smallest cluster, on free ports. */
  public static ClusterSpec of(Parameters parameters) {
    return new ClusterSpec(
        parameters,
        TopologyRules.MIN_PROXIES,
        TopologyRules.MIN_STORAGE,
        1,
        ANY_PORT,
        Map.of(),
        0,
        UTC,
        IdKind.UNSTATED,
        Optional.empty());
  }

  public ClusterSpec withNodes(int proxies, int storage, int gateways) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withBasePort(int basePort) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withPlaces(Map<String, PlaceDefinition> places) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withSites(int sites) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withTimeZone(ZoneId timeZone) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withIds(IdKind ids) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  public ClusterSpec withFlows(Optional<Zoning> flows) {
    return new ClusterSpec(
        parameters, proxies, storage, gateways, basePort, places, sites, timeZone, ids, flows);
  }

  /** With flows on, between the default squares. */
  public ClusterSpec withFlows() {
    return withFlows(Optional.of(Zoning.ofTiles(parameters.bounds(), parameters.maxCell())));
  }

  /** The rack of the proxy or storage server with a number. */
  public String site(int number) {
    return sites == 0 ? "" : "site-" + ((number - 1) % sites + 1);
  }

  public int ports() {
    return (proxies + storage + gateways) * Node.PORTS;
  }

  /** The nodes. Gateways come first, so the partners' API is at the second port. */
  public List<Node> nodes(int firstPort) {
    List<Node> nodes = new ArrayList<>();
    ImmutableMap.of(Role.GATEWAY, gateways, Role.PROXY, proxies, Role.STORAGE, storage)
        .forEach(
            (role, count) -> {
              for (int i = 1; i <= count; i++) {
                int port = firstPort + nodes.size() * Node.PORTS;
                String rack = role == Role.GATEWAY ? "" : site(i);
                nodes.add(
                    new Node(role + "-" + i, role, Addresses.LOOPBACK, port, rack, false, false));
              }
            });
    return TopologyRules.withVoters(nodes);
  }
}
