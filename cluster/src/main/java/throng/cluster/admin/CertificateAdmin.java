package throng.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.ClusterDefinition;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.LastEpochFile;
import throng.cluster.folder.OwnKeys;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.Source;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.tls.CertificateAuthority;
import throng.net.tls.Credentials;
import throng.protocol.AdminProtocol;

/** Issues, renews and revokes the certificates of a cluster's folder, while the cluster runs. */
public final class CertificateAdmin {
  /**
   * A proxy that does not answer may be cut off, and still take feeds. By this time it has noticed
   * that it has no ledger, and its lease has run out.
   */
  private static final Duration UNTIL_CLOSED =
      Duration.ofMillis(AdminProtocol.REVOCATION_LEASE_MILLIS).plusSeconds(5);

  private static final int CONNECT_MILLIS = 2000;

  /** A certificate, and the folder that holds it. */
  public record Issued(String name, Role role, Instant expiry, boolean revoked, Path folder) {}

  /**
   * What went with a certificate.
   *
   * @param keys the names of the partner keys that its holder had
   * @param sources the names of those that last used it, and so end
   * @param unreached the nodes that did not answer
   */
  public record Revoked(List<String> keys, List<String> sources, List<String> unreached) {}

  private final ClusterFolder folder;

  public CertificateAdmin(ClusterFolder folder) {
    this.folder = folder;
  }

  /** The certificates whose folders are here. */
  public List<Issued> list() throws IOException {
    List<Issued> issued = new ArrayList<>();
    for (Path member : folder.members()) {
      Credentials held = Credentials.load(member);
      boolean revoked = FolderResolver.revoked(Settings.read(member));
      issued.add(new Issued(held.name(), held.role(), held.expiry(), revoked, member));
    }
    return issued;
  }

  /**
   * Writes the folder of a new client. Nodes accept it at once. A run that was cut short is
   * finished by the next.
   */
  public Path addClient(AdminClient admin, String name, Role role) throws IOException {
    if (TopologyRules.NODE_ROLES.contains(role)) {
      throw new IllegalArgumentException(
          "a client is a feed, an operator or a monitor; use 'node add'");
    }
    TopologyRules.refuse(TopologyRules.nameProblem(name));
    Catalog catalog = admin.catalog();
    // A rotation cuts off the operators whose folders are elsewhere, and they are added again.
    boolean rotated = !admin.endpoint().credentials().publisherKeys().retired().isEmpty();
    // It has the run's role and secret. A missing folder is no sign, since folders are moved away.
    Path note = folder.path().resolve(".adding-" + name);
    List<String> begun = Files.exists(note) ? Files.readAllLines(note) : List.of();
    boolean resumes = begun.size() == 2 && begun.get(0).equals(role.name());
    String secret = resumes ? begun.get(1) : OwnKeys.newSecret();
    PartnerKey key = OwnKeys.own(OwnKeys.ofOperator(name), secret);
    Optional<PartnerKey> namesake =
        catalog.keys().stream().filter(each -> each.name().equals(key.name())).findFirst();
    boolean hasKey =
        namesake.filter(each -> each.hash().equals(key.hash()) && !each.revoked()).isPresent();
    if ((namesake.isPresent() && !hasKey && role == Role.OPERATOR && !rotated)
        || catalog.node(name).isPresent()
        || catalog.revoked().contains(name)
        || ClusterDefinition.RESERVED_NAMES.contains(name)
        || (Files.exists(folder.client(name)) && !resumes)) {
      throw TopologyRules.nameTaken(name);
    }
    CertificateAuthority authority = folder.authority();
    admin.note("issued a certificate to the " + role + " " + name);
    DurableFiles.writeSecret(note, (role.name() + "\n" + secret + "\n").getBytes(UTF_8));
    if (role == Role.OPERATOR) {
      if (!hasKey) {
        new KeyAdmin(admin).add(key, rotated);
      }
      FolderResolver.writePartnerKey(DurableFiles.createFolders(folder.client(name)), secret);
    }
    folder.writeClient(authority, name, role, admin.parameters(), admin.knownCatalog());
    Files.delete(note);
    DurableFiles.sync(folder.path());
    if (role == Role.OPERATOR) {
      // The wait may fail, so the secret is saved first.
      admin.awaitSpread(admin.liveCatalog(), List.of(Role.GATEWAY));
    }
    return folder.client(name);
  }

  /**
   * Gives new keys and certificates to the named folders, or to all if none is named. A process
   * that runs from a folder uses them for its next connection.
   */
  public List<Issued> renew(List<String> names) throws IOException {
    CertificateAuthority authority = folder.authority();
    List<Issued> live = list().stream().filter(issued -> !issued.revoked()).toList();
    for (String name : names) {
      inUse(name);
    }
    List<Issued> renewed = new ArrayList<>();
    for (Issued old : live) {
      if (names.isEmpty() || names.contains(old.name())) {
        authority.renew(old.folder());
        Instant expiry = Credentials.load(old.folder()).expiry();
        renewed.add(new Issued(old.name(), old.role(), expiry, false, old.folder()));
      }
    }
    // Certificates that have run out are renewed too, so the cluster may not be reached.
    AuditAdmin.recordLater(
        folder.path(),
        names.isEmpty()
            ? "renewed all certificates"
            : "renewed the certificates of " + String.join(", ", names));
    return renewed;
  }

  /**
   * Gives a stopped cluster a new authority and shared keys, in every folder that is not revoked.
   *
   * @param after no stored epoch is later; null for the present
   */
  public List<Issued> rotate(@Nullable Instant after) throws IOException {
    List<Issued> live;
    Catalog catalog;
    Parameters parameters;
    long lastEpoch;
    folder.catchUp();
    try (AdminClient admin = AdminClient.open(folder.path())) {
      parameters = admin.parameters();
      boolean replay = parameters.clock() == ClockSource.FEED;
      if (after == null && replay) {
        throw new IllegalArgumentException(
            "under the feed clock, give --after: the time of the latest report that was ever fed");
      }
      long now = replay ? Long.MIN_VALUE : admin.endpoint().loop().wallMillis();
      lastEpoch =
          admin.parameters().epochs().at(after == null ? now : Math.max(now, after.toEpochMilli()));
      catalog = admin.knownCatalog();
      live =
          list().stream()
              .filter(each -> !each.revoked() && !catalog.revoked().contains(each.name()))
              .toList();
      for (ClusterStatus.Member node : admin.ask(catalog.nodes())) {
        if (node.answer() != null) {
          throw new IllegalArgumentException(node.name() + " still runs; stop every node first");
        }
        if (takesConnections(node.node())) {
          throw new IllegalArgumentException(
              "%s gives no status, but something still listens at %s; stop every node first"
                  .formatted(node.name(), Addresses.of(node.node())));
        }
        if (live.stream().noneMatch(each -> each.name().equals(node.name()))) {
          throw new IllegalArgumentException(
              "this needs every node's folder; put one back at " + folder.node(node.name()));
        }
      }
    }
    for (Path operator : FolderResolver.operators(folder.path()).keySet()) {
      lastEpoch = Math.max(lastEpoch, LastEpochFile.read(operator));
    }
    List<Path> folders = live.stream().map(Issued::folder).toList();
    folder
        .authority()
        .rotate(
            folders,
            lastEpoch,
            catalog.version(),
            catalog.get(CatalogPart.CLUSTER_VERSION),
            IdKind.of(parameters, catalog));
    AuditAdmin.recordLater(
        folder.path(), "replaced the authority, the phone key and the signing key");
    return list().stream().filter(each -> folders.contains(each.folder())).toList();
  }

  /** A node that is paused, or whose certificate has expired, gives no other sign of life. */
  private static boolean takesConnections(Node node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      return true;
    } catch (IOException stopped) {
      return false;
    }
  }

  /** Cuts a client off for good, with the partner key that its folder holds. */
  public static Revoked revoke(Path dir, String name) throws IOException {
    TopologyRules.refuse(TopologyRules.nameProblem(name));
    Predicate<PartnerKey> held = keysHeld(dir, name);
    try (AdminClient admin = AdminClient.open(dir, settings -> !settings.name().equals(name))) {
      if (admin.name().equals(name)) {
        throw new IllegalArgumentException(name + " can't revoke itself; add another operator");
      }
      Catalog catalog =
          admin.change(
              current -> {
                if (current.catalog().node(name).isPresent()) {
                  throw new IllegalArgumentException(name + " is a node; use 'node remove'");
                }
                if (ClusterFolder.exists(dir) && !FolderResolver.hasSettings(dir.resolve(name))) {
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
      List<String> unreached = awaitCutOff(admin, catalog);
      List<String> ended =
          catalog.sources().stream()
              .filter(source -> name.equals(source.certificate()))
              .map(Source::name)
              .toList();
      return new Revoked(
          catalog.keys().stream().filter(held).map(PartnerKey::name).toList(), ended, unreached);
    }
  }

  /**
   * Cuts off every certificate of a name that is older than the one in this folder.
   *
   * @return the nodes that did not answer
   */
  public List<String> revokeOld(AdminClient admin, String name) throws IOException {
    long second = inUse(name).expiry().getEpochSecond();
    Catalog catalog =
        admin.change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              Revocations old = new Revocations(Set.of(), Set.of(), Map.of(name, second));
              draft.set(CatalogPart.SUPERSEDED, old.plus(current.catalog()).superseded());
              return draft;
            });
    return awaitCutOff(admin, catalog);
  }

  /** The certificate of a name that this folder holds. */
  public Issued inUse(String name) throws IOException {
    return list().stream()
        .filter(issued -> !issued.revoked() && issued.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    folder.path() + " holds no certificate in use that is named '" + name + "'"));
  }

  private static List<String> awaitCutOff(AdminClient admin, Catalog catalog) throws IOException {
    List<String> unreached = admin.awaitSpread(catalog, TopologyRules.NODE_ROLES);
    if (catalog.nodes(Role.PROXY).stream().anyMatch(proxy -> unreached.contains(proxy.name()))) {
      Uninterruptibles.sleepUninterruptibly(UNTIL_CLOSED);
    }
    return unreached;
  }

  /** The key named after an operator, and the one in its folder, which may be another. */
  private static Predicate<PartnerKey> keysHeld(Path dir, String name) throws IOException {
    Path client = dir.resolve(name);
    String hash =
        Files.exists(client.resolve(FolderResolver.PARTNER_KEY))
            ? PartnerKey.hashOf(FolderResolver.partnerKey(client))
            : "";
    return key -> key.name().equals(OwnKeys.ofOperator(name)) || key.hash().equals(hash);
  }
}
