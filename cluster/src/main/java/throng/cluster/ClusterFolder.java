package throng.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.Role;
import throng.net.Authority;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.proxy.CatalogRules;

/**
 * The folder that {@code up} and {@code init} write.
 *
 * <pre>
 * authority/     the keys that issue certificates
 * operator/      the first operator; other clients lie beside it, by name
 * feed/          the first feed
 * nodes/NAME/    a node's settings and credentials; once it has run, its data/ and log
 * partner.key    the first partner key
 * </pre>
 */
public final class ClusterFolder {
  static final String AUTHORITY = "authority";
  static final String NODES = "nodes";
  static final String REMOVED = "removed";

  /** Of the catalog that a cluster is created with, which is in its settings alone. */
  static final long FIRST_VERSION = 1;

  private final Path path;

  private ClusterFolder(Path path) throws IOException {
    this.path = path.toRealPath();
  }

  public static boolean exists(Path dir) {
    return Files.isDirectory(dir.resolve(NODES));
  }

  public static ClusterFolder open(Path dir) throws IOException {
    if (exists(dir)) {
      return new ClusterFolder(dir);
    }
    throw Folders.hasSettings(dir)
        ? new IllegalArgumentException(
            dir + " is one client's or node's folder, and this needs the whole cluster's")
        : Folders.noCluster(dir);
  }

  /** Writes a new cluster. It is drafted aside, so a run that is cut short can be repeated. */
  public static ClusterFolder create(Path dir, Blueprint blueprint) throws IOException {
    // Each key's secret, by the key's name.
    Map<String, String> secrets = new TreeMap<>(Map.of(Keys.FIRST, Keys.newSecret()));
    blueprint.operators().forEach(name -> secrets.put(Keys.ofOperator(name), Keys.newSecret()));
    Catalog catalog = firstCatalog(blueprint, secrets);
    ClusterFolder folder = new ClusterFolder(DurableFiles.createFolders(dir));
    return folder.exclusively(() -> folder.fill(blueprint, catalog, secrets));
  }

  private ClusterFolder fill(Blueprint blueprint, Catalog catalog, Map<String, String> secrets)
      throws IOException {
    if (exists(path)) {
      throw new IllegalArgumentException(path + " already holds a cluster");
    }
    List<String> entries = new ArrayList<>(blueprint.clients().keySet());
    entries.addAll(List.of(AUTHORITY, Folders.PARTNER_KEY, NODES));
    for (String entry : entries) {
      if (Files.exists(path.resolve(entry))) {
        throw new IllegalArgumentException(
            path.resolve(entry) + " is in the way of the new cluster; use an empty folder");
      }
    }
    Path draft = Files.createTempDirectory(path, ".draft");
    try {
      new ClusterFolder(draft).writeAll(blueprint, catalog, secrets);
      for (String entry : entries) {
        DurableFiles.move(draft.resolve(entry), path.resolve(entry));
      }
    } finally {
      MoreFiles.deleteRecursively(draft, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return this;
  }

  private static Catalog firstCatalog(Blueprint blueprint, Map<String, String> secrets) {
    List<Place> places = new ArrayList<>();
    blueprint
        .places()
        .forEach(
            (name, shape) ->
                places.add(new Place(places.size() + 1, name, shape, Place.ALWAYS, Place.FOREVER)));
    List<PartnerKey> keys = new ArrayList<>();
    secrets.forEach((name, secret) -> keys.add(Keys.own(name, secret)));
    Catalog catalog = new Catalog(FIRST_VERSION, blueprint.nodes(), places, keys, List.of());
    CatalogRules.check(blueprint.parameters(), catalog);
    return catalog;
  }

  private void writeAll(Blueprint blueprint, Catalog catalog, Map<String, String> secrets)
      throws IOException {
    Authority authority = Authority.create(path.resolve(AUTHORITY));
    for (Node node : catalog.nodes()) {
      String listen = blueprint.listen().getOrDefault(node.name(), "");
      writeNode(authority, node, listen, blueprint.parameters(), catalog);
    }
    for (Map.Entry<String, Role> client : blueprint.clients().entrySet()) {
      writeClient(authority, client.getKey(), client.getValue(), blueprint.parameters(), catalog);
    }
    for (String name : blueprint.operators()) {
      Folders.writePartnerKey(client(name), requireNonNull(secrets.get(Keys.ofOperator(name))));
    }
    Folders.writePartnerKey(path, requireNonNull(secrets.get(Keys.FIRST)));
  }

  void writeNode(
      Authority authority, Node node, String listen, Parameters parameters, Catalog catalog)
      throws IOException {
    Path folder = DurableFiles.createFolders(node(node.name()));
    authority.issue(folder, node.name(), node.role(), node.host());
    new Settings(node.name(), parameters, catalog, listen, Map.of(), 0).write(folder);
  }

  void writeClient(
      Authority authority, String name, Role role, Parameters parameters, Catalog catalog)
      throws IOException {
    Path folder = DurableFiles.createFolders(client(name));
    authority.issue(folder, name, role, "");
    new Settings(name, parameters, catalog, "", Map.of(), 0).write(folder);
  }

  /** Updates the catalog in the settings of {@code dir}, or of every folder of its cluster. */
  static void remember(Path dir, Catalog catalog) throws IOException {
    for (Path folder : exists(dir) ? open(dir).members() : List.of(dir)) {
      if (Files.isWritable(folder)) {
        try {
          Folders.remember(folder, catalog);
        } catch (IllegalArgumentException damaged) {
          // Whatever runs from that folder says what is wrong; commands on the others must go on.
        }
      }
    }
  }

  public Path path() {
    return path;
  }

  Authority authority() throws IOException {
    if (!Files.isDirectory(path.resolve(AUTHORITY))) {
      throw new IllegalArgumentException(
          "this needs the cluster's authority; put it back at " + path.resolve(AUTHORITY));
    }
    return Authority.open(path.resolve(AUTHORITY));
  }

  public Path node(String name) {
    return path.resolve(NODES).resolve(name);
  }

  public Path client(String name) {
    return path.resolve(name);
  }

  /** The nodes of the catalog that was last seen, of those whose folders are here. */
  List<Node> nodes() throws IOException {
    return Settings.read(Folders.operator(path)).catalog().nodes().stream()
        .filter(node -> Folders.hasSettings(node(node.name())))
        .toList();
  }

  /** The folder of every client and node. */
  List<Path> members() throws IOException {
    return Stream.concat(
            MoreFiles.listFiles(path).stream().sorted(),
            MoreFiles.listFiles(path.resolve(NODES)).stream().sorted())
        .filter(Folders::hasSettings)
        .toList();
  }

  /** Moves a removed node's folder aside. Deleting its data is left to the operator. */
  void setAside(String name) throws IOException {
    if (Files.exists(node(name))) {
      DurableFiles.move(
          node(name), DurableFiles.createFolders(path.resolve(REMOVED)).resolve(name));
    }
  }

  /**
   * Runs a step while no other command creates the cluster or starts its nodes. The file lock keeps
   * out other processes, and the monitor other threads.
   */
  <T> T exclusively(Step<T> step) throws IOException {
    synchronized (ClusterFolder.class) {
      try (FileChannel file =
          FileChannel.open(
              path.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        file.lock();
        return step.run();
      }
    }
  }

  /** Work on a cluster. */
  public interface Step<T> {
    T run() throws IOException;
  }
}
