package throng.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import throng.model.Catalog;
import throng.model.PartnerKey;
import throng.model.Role;
import throng.net.Authority;
import throng.net.Credentials;
import throng.net.DurableFiles;
import throng.net.Settings;

/** Issues, renews and revokes the certificates of a cluster's folder, while the cluster runs. */
public final class Certificates {
  /** A certificate, and the folder that holds it. */
  public record Issued(String name, Role role, Instant expiry, boolean revoked, Path folder) {}

  /**
   * What went with a certificate.
   *
   * @param keys the names of the partner keys that its holder had
   * @param unreached the nodes that did not answer
   */
  public record Revoked(List<String> keys, List<String> unreached) {}

  private final ClusterFolder folder;

  public Certificates(ClusterFolder folder) {
    this.folder = folder;
  }

  /** The certificates whose folders are here. */
  public List<Issued> list() throws IOException {
    List<Issued> issued = new ArrayList<>();
    for (Path member : folder.members()) {
      Credentials held = Credentials.load(member);
      boolean revoked = Folders.revoked(Settings.read(member));
      issued.add(new Issued(held.name(), held.role(), held.expiry(), revoked, member));
    }
    return issued;
  }

  /** Writes the folder of a new feed or operator. Nodes accept it at once. */
  public Path addClient(Operator operator, String name, Role role) throws IOException {
    if (role != Role.FEED && role != Role.OPERATOR) {
      throw new IllegalArgumentException("a client is a feed or an operator; use 'node add'");
    }
    Topology.refuse(Topology.nameProblem(name));
    Catalog catalog = operator.catalog();
    if (catalog.node(name).isPresent()
        || catalog.revoked().contains(name)
        || Blueprint.RESERVED_NAMES.contains(name)
        || Files.exists(folder.client(name))) {
      throw Topology.nameTaken(name);
    }
    Authority authority = folder.authority();
    if (role == Role.OPERATOR) {
      String secret = Keys.newSecret();
      new Keys(operator).add(Keys.own(Keys.ofOperator(name), secret));
      Folders.writePartnerKey(DurableFiles.createFolders(folder.client(name)), secret);
    }
    folder.writeClient(authority, name, role, operator.parameters(), operator.knownCatalog());
    return folder.client(name);
  }

  /**
   * Gives new keys and certificates to the named folders, or to all if none is named. A process
   * that runs from a folder uses them for its next connection.
   */
  public List<Issued> renew(List<String> names) throws IOException {
    Authority authority = folder.authority();
    List<Issued> live = list().stream().filter(issued -> !issued.revoked()).toList();
    for (String name : names) {
      if (live.stream().noneMatch(issued -> issued.name().equals(name))) {
        throw new IllegalArgumentException(
            folder.path() + " holds no certificate in use that is named '" + name + "'");
      }
    }
    List<Issued> renewed = new ArrayList<>();
    for (Issued old : live) {
      if (names.isEmpty() || names.contains(old.name())) {
        authority.renew(old.folder());
        Instant expiry = Credentials.load(old.folder()).expiry();
        renewed.add(new Issued(old.name(), old.role(), expiry, false, old.folder()));
      }
    }
    return renewed;
  }

  /** Cuts a feed or an operator off for good, with the partner key that its folder holds. */
  public static Revoked revoke(Path dir, String name) throws IOException {
    Topology.refuse(Topology.nameProblem(name));
    Predicate<PartnerKey> held = keysHeld(dir, name);
    Path other =
        Folders.operator(dir, settings -> !settings.name().equals(name))
            .orElse(Folders.operator(dir));
    try (Operator operator = Operator.open(dir, other)) {
      if (operator.name().equals(name)) {
        throw new IllegalArgumentException(name + " can't revoke itself; add another operator");
      }
      Catalog catalog =
          operator.change(
              current -> {
                if (current.catalog().node(name).isPresent()) {
                  throw new IllegalArgumentException(name + " is a node; use 'node remove'");
                }
                if (ClusterFolder.exists(dir) && !Folders.hasSettings(dir.resolve(name))) {
                  // A slip of the pen must not look like a revocation.
                  throw new IllegalArgumentException(
                      "%s holds no folder named %s. If it was moved away, give an operator's"
                              .formatted(dir, name)
                          + " folder as --dir");
                }
                CatalogDraft draft = CatalogDraft.after(current.catalog());
                if (!draft.revoked().contains(name)) {
                  draft.revoked().add(name);
                }
                draft.revokeKeys(held);
                return draft;
              });
      return new Revoked(
          catalog.keys().stream().filter(held).map(PartnerKey::name).toList(),
          operator.awaitSpread(catalog, Topology.NODE_ROLES));
    }
  }

  /** The key named after an operator, and the one in its folder, which may be another. */
  private static Predicate<PartnerKey> keysHeld(Path dir, String name) throws IOException {
    Path client = dir.resolve(name);
    String hash =
        Files.exists(client.resolve(Folders.PARTNER_KEY))
            ? PartnerKey.hashOf(Folders.partnerKey(client))
            : "";
    return key -> key.name().equals(Keys.ofOperator(name)) || key.hash().equals(hash);
  }
}
