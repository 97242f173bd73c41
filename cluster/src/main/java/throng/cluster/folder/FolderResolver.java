package throng.cluster.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** Finds what a command needs from its {@code --dir}: a cluster's folder, or one client's. */
public final class FolderResolver {
  static final String OPERATOR = "operator";
  static final String FEED = "feed";
  public static final String PARTNER_KEY = "partner.key";

  private FolderResolver() {}

  /** The operator that a command acts as. In a cluster's folder, one that is not revoked. */
  public static Path operator(Path dir) throws IOException {
    Optional<Path> usable = operator(dir, folder -> true);
    return usable.isPresent() ? usable.get() : client(dir, OPERATOR);
  }

  /** The first of the operators in {@code dir} that is not revoked, and is acceptable. */
  public static Optional<Path> operator(Path dir, Predicate<Settings> acceptable)
      throws IOException {
    List<Path> folders = new ArrayList<>(List.of(hasSettings(dir) ? dir : dir.resolve(OPERATOR)));
    if (ClusterFolder.exists(dir)) {
      folders.addAll(ClusterFolder.clients(dir));
    }
    for (Path folder : folders) {
      if (hasSettings(folder)) {
        Settings settings = Settings.read(folder);
        if (!revoked(settings)
            && acceptable.test(settings)
            && (folder.equals(folders.get(0))
                || Credentials.load(folder).role() == Role.OPERATOR)) {
          return Optional.of(folder);
        }
      }
    }
    return Optional.empty();
  }

  /** The settings of each operator's folder in {@code dir} that can be read, and is not revoked. */
  public static Map<Path, Settings> operators(Path dir) throws IOException {
    Map<Path, Settings> found = new TreeMap<>();
    for (Path folder : ClusterFolder.exists(dir) ? ClusterFolder.clients(dir) : List.of(dir)) {
      try {
        if (hasSettings(folder) && Credentials.load(folder).role() == Role.OPERATOR) {
          found.put(folder, Settings.read(folder));
        }
      } catch (IOException | IllegalArgumentException damaged) {
        // A command that is given that folder says what is wrong; those on the others must go on.
      }
    }
    Set<String> revoked =
        found.values().stream()
            .flatMap(each -> each.catalog().revoked().stream())
            .collect(Collectors.toSet());
    found.values().removeIf(each -> revoked.contains(each.name()));
    return found;
  }

  public static boolean revoked(Settings settings) {
    return settings.catalog().revoked().contains(settings.name());
  }

  public static Path feed(Path dir) {
    return client(dir, FEED);
  }

  private static Path client(Path dir, String name) {
    if (hasSettings(dir)) {
      return dir;
    }
    if (hasSettings(dir.resolve(name))) {
      return dir.resolve(name);
    }
    throw noCluster(dir);
  }

  static IllegalArgumentException noCluster(Path dir) {
    return new IllegalArgumentException(
        dir + " holds no cluster; create one with 'throng up' or 'throng init'");
  }

  /** The partner key that is kept in a cluster's or an operator's folder. */
  public static String partnerKey(Path dir) throws IOException {
    Path file = dir.resolve(PARTNER_KEY);
    if (!Files.exists(file)) {
      throw new IllegalArgumentException(dir + " holds no " + PARTNER_KEY + "; give --key");
    }
    return Files.readString(file).strip();
  }

  public static void writePartnerKey(Path dir, String secret) throws IOException {
    DurableFiles.writeSecret(dir.resolve(PARTNER_KEY), (secret + "\n").getBytes(UTF_8));
  }

  public static boolean hasSettings(Path folder) {
    return Files.isRegularFile(folder.resolve(Settings.FILE));
  }

  /** The folder of a node, given that or its cluster's. */
  public static Path node(Path dir, String name) throws IOException {
    Path folder = ClusterFolder.exists(dir) ? ClusterFolder.open(dir).node(name) : dir;
    if (!node(folder).name().equals(name)) {
      throw new IllegalArgumentException(folder + " is not " + name + "'s folder");
    }
    return folder;
  }

  /** The node that a folder is for. */
  public static Node node(Path folder) throws IOException {
    if (!hasSettings(folder)) {
      throw new IllegalArgumentException(
          folder + " is not a node's folder; those lie under nodes/ in the cluster's");
    }
    Settings settings = Settings.read(folder);
    return settings
        .catalog()
        .node(settings.name())
        .orElseThrow(() -> new IllegalArgumentException(settings.name() + " is not a node"));
  }

  public static synchronized void editSettings(Path folder, UnaryOperator<Settings> edit)
      throws IOException {
    edit.apply(Settings.read(folder)).write(folder);
  }

  /**
   * Brings a folder's list of nodes up to date, so that it can find the cluster as it is now. An
   * operator's keeps a catalog with privacy records that it has yet to hand on.
   */
  public static synchronized void remember(Path folder, Catalog catalog) throws IOException {
    Settings held = Settings.read(folder);
    if (held.catalog().version() >= catalog.version()) {
      return;
    }
    boolean hasMore =
        (held.catalog().protectsMoreThan(catalog)
                || !Revocations.of(held.catalog()).nodesIn(catalog).isEmpty())
            && !catalog.revoked().contains(held.name());
    if (!hasMore || operators(folder).isEmpty()) {
      // A node's certificate is not read, since it may be damaged.
      boolean node = held.catalog().node(held.name()).isPresent() || revoked(held);
      Settings.replaceCatalog(folder, node ? catalog : heldIn(folder, catalog));
    }
  }

  /**
   * What a folder's settings hold of a catalog. A feed may stay on an old release, so it gets only
   * what it needs, and not the version.
   */
  static Catalog heldIn(Path folder, Catalog catalog) throws IOException {
    if (Credentials.load(folder).role() != Role.FEED) {
      return catalog;
    }
    return new Catalog(
            catalog.version(),
            catalog.nodes(),
            List.of(),
            List.of(),
            catalog.revoked(),
            List.of(),
            catalog.changes())
        .with(CatalogPart.SUPERSEDED, catalog.get(CatalogPart.SUPERSEDED));
  }
}
