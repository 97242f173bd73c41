package throng.model;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that some catalogs revoke. A restore or a recovery can make two catalogs of which neither
 * came from the other, so their versions say nothing of what is revoked: these only add up.
 *
 * @param names of certificates
 * @param keys the hashes of partners' keys
 * @param superseded as {@link CatalogPart#SUPERSEDED}
 * @param clusterVersion the highest, which shuts out the releases that don't know it
 */
public record Revocations(
    Set<String> names, Set<String> keys, Map<String, Long> superseded, int clusterVersion) {
  public Revocations(Set<String> names, Set<String> keys, Map<String, Long> superseded) {
    this(names, keys, superseded, 0);
  }

  public Revocations(Set<String> names, Set<String> keys) {
    this(names, keys, Map.of());
  }

  public static Revocations of(Catalog catalog) {
    return new Revocations(Set.of(), Set.of()).plus(catalog);
  }

  public Revocations plus(Catalog catalog) {
    List<String> hashes =
        catalog.keys().stream().filter(PartnerKey::revoked).map(PartnerKey::hash).toList();
    return new Revocations(
        ImmutableSet.<String>builder().addAll(names).addAll(catalog.revoked()).build(),
        ImmutableSet.<String>builder().addAll(keys).addAll(hashes).build(),
        supersededWith(catalog),
        clusterVersionWith(catalog));
  }

  private int clusterVersionWith(Catalog catalog) {
    return Math.max(clusterVersion, catalog.get(CatalogPart.CLUSTER_VERSION));
  }

  private Map<String, Long> supersededWith(Catalog catalog) {
    Map<String, Long> all = new TreeMap<>(catalog.get(CatalogPart.SUPERSEDED));
    superseded.forEach((name, second) -> all.merge(name, second, Math::max));
    return ImmutableMap.copyOf(all);
  }

  /** Whether a certificate is revoked, by its name or as an old one. */
  public boolean revokes(String name, Instant expiry) {
    return names.contains(name)
        || expiry.getEpochSecond() < superseded.getOrDefault(name, Long.MIN_VALUE);
  }

  /** The catalog with these in force, at the same version. Its {@link #nodesIn nodes} stay. */
  public Catalog applyTo(Catalog catalog) {
    Stream<String> others = names.stream().filter(name -> catalog.node(name).isEmpty());
    return new Catalog(
        catalog.version(),
        catalog.nodes(),
        catalog.places(),
        catalog.keys().stream()
            .map(key -> keys.contains(key.hash()) ? key.asRevoked() : key)
            .toList(),
        Stream.concat(catalog.revoked().stream(), others).distinct().toList(),
        catalog.gaps(),
        catalog.changes(),
        catalog
            .parts()
            .with(CatalogPart.SUPERSEDED, supersededWith(catalog))
            .with(CatalogPart.CLUSTER_VERSION, clusterVersionWith(catalog)));
  }

  /** As {@link #applyTo}, but revoked nodes go too, if cutting them off at once is safe. */
  public Catalog applyWithNodesTo(Catalog catalog) {
    List<Node> staying =
        catalog.nodes().stream()
            .filter(node -> !names.contains(node.name()) || !isSpare(node, catalog))
            .toList();
    return applyTo(
        new Catalog(
            catalog.version(),
            staying,
            catalog.places(),
            catalog.keys(),
            catalog.revoked(),
            catalog.gaps(),
            catalog.changes(),
            catalog.parts()));
  }

  /**
   * The ledger must first let a proxy go, and majorities of storage overlap only if one server goes
   * at a time.
   */
  private boolean isSpare(Node node, Catalog catalog) {
    List<Node> peers = catalog.nodes(node.role());
    long left = peers.stream().filter(peer -> !names.contains(peer.name())).count();
    return switch (node.role()) {
      case GATEWAY -> left > 0;
      case STORAGE -> left > Placement.COPIES && left == peers.size() - 1;
      default -> false;
    };
  }

  /** Whether {@link #applyTo} changes a catalog. */
  public boolean addTo(Catalog catalog) {
    return !applyTo(catalog).equals(catalog);
  }

  /** The revoked names that a catalog has as nodes. */
  public List<String> nodesIn(Catalog catalog) {
    return catalog.nodes().stream().map(Node::name).filter(names::contains).toList();
  }

  /** What to tell the operator of one of {@link #nodesIn}. */
  public static String adviceFor(String node) {
    return "%1$s was revoked before a restore; run 'throng node remove %1$s' again".formatted(node);
  }

  /** Whether a catalog lets in none of these. */
  public boolean areKeptBy(Catalog catalog) {
    return catalog.revoked().containsAll(names)
        && catalog.get(CatalogPart.CLUSTER_VERSION) >= clusterVersion
        && supersededWith(catalog).equals(catalog.get(CatalogPart.SUPERSEDED))
        && catalog.keys().stream().allMatch(key -> key.revoked() || !keys.contains(key.hash()));
  }
}
