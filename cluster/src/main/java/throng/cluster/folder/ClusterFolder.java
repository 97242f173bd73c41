package throng.cluster.folder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import throng.index.zones.ZoneDatabase;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.FlowChange;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.tls.CertificateAuthority;
import throng.net.tls.PublisherFile;
import throng.protocol.sheets.SheetFolder;
import throng.proxy.catalog.CatalogValidator;
import throng.proxy.catalog.FlowValidator;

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
    throw FolderResolver.hasSettings(dir)
        ? new IllegalArgumentException(
            dir + " is one client's or node's folder, and this needs the whole cluster's")
        : FolderResolver.noCluster(dir);
  }

  /** Writes a new cluster. It is drafted aside, so a run that is cut short can be repeated. */
  public static ClusterFolder create(Path dir, ClusterDefinition definition) throws IOException {
    // Each key's secret, by the key's name.
    Map<String, String> secrets = new TreeMap<>(Map.of(OwnKeys.FIRST, OwnKeys.newSecret()));
    definition
        .operators()
        .forEach(name -> secrets.put(OwnKeys.ofOperator(name), OwnKeys.newSecret()));
    List<byte[]> sheets = new ArrayList<>();
    Catalog catalog = firstCatalog(definition, secrets, sheets);
    ClusterFolder folder = new ClusterFolder(DurableFiles.createFolders(dir));
    return folder.exclusively(() -> folder.fill(definition, catalog, secrets, sheets));
  }

  private ClusterFolder fill(
      ClusterDefinition definition,
      Catalog catalog,
      Map<String, String> secrets,
      List<byte[]> sheets)
      throws IOException {
    if (exists(path)) {
      throw new IllegalArgumentException(path + " already holds a cluster");
    }
    List<String> entries = new ArrayList<>(definition.clients().keySet());
    entries.addAll(List.of(AUTHORITY, FolderResolver.PARTNER_KEY, NODES));
    for (String entry : entries) {
      if (Files.exists(path.resolve(entry))) {
        throw new IllegalArgumentException(
            path.resolve(entry) + " is in the way of the new cluster; use an empty folder");
      }
    }
    Path draft = Files.createTempDirectory(path, ".draft");
    try {
      ClusterFolder drafted = new ClusterFolder(draft);
      drafted.writeAll(definition, catalog, secrets);
      drafted.writeSheets(definition, sheets);
      for (String entry : entries) {
        DurableFiles.move(draft.resolve(entry), path.resolve(entry));
      }
    } finally {
      MoreFiles.deleteRecursively(draft, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return this;
  }

  private void writeSheets(ClusterDefinition definition, List<byte[]> sheets) throws IOException {
    List<SheetFolder> keepers = new ArrayList<>();
    definition.operators().forEach(name -> keepers.add(SheetFolder.in(client(name))));
    for (Node node : definition.nodes()) {
      Path data = node(node.name()).resolve("data");
      if (node.role() != Role.GATEWAY) {
        keepers.add(node.role() == Role.PROXY ? SheetFolder.in(data) : new SheetFolder(data));
      }
    }

    for (SheetFolder keeper : keepers) {
      for (byte[] sheet : sheets) {
        keeper.write(sheet);
      }
    }
  }

  /** Adds the files of any places that it does not hold itself to {@code sheets}. */
  private static Catalog firstCatalog(
      ClusterDefinition definition, Map<String, String> secrets, List<byte[]> sheets) {
    List<Place> places = new ArrayList<>();
    definition
        .places()
        .forEach((name, place) -> places.add(place.toPlace(places.size() + 1, name, Place.ALWAYS)));
    List<PartnerKey> keys = new ArrayList<>();
    secrets.forEach(
        (name, secret) -> keys.add(OwnKeys.own(name, secret, definition.flows().isPresent())));
    Catalog catalog =
        new Catalog(Catalog.FIRST_VERSION, definition.nodes(), List.of(), keys, List.of())
            .with(CatalogPart.CLUSTER_VERSION, Build.newestVersion())
            .with(CatalogPart.TIME_ZONE, definition.timeZone().getId())
            .with(CatalogPart.IDS, definition.ids());
    catalog =
        catalog.with(
            CatalogPart.ZONE_CHANGES, ZoneDatabase.ofThisJava().updated(catalog, Place.ALWAYS));
    List<Integer> flowPlaces = Lists.transform(places, Place::id);
    catalog =
        catalog.with(
            CatalogPart.FLOWS,
            definition.flows().map(zones -> FlowChange.first(zones, flowPlaces)).stream().toList());
    definition.flows().ifPresent(FlowValidator::checkZoning);
    if (PlaceSheets.areNeeded(catalog, places)) {
      sheets.addAll(PlaceSheet.encode(places));
      catalog =
          catalog.with(CatalogPart.PLACE_SHEETS, PlaceSheets.NONE.plus(sheets, places.get(0)));
    } else {
      catalog = catalog.withPlaces(places);
    }
    CatalogValidator.check(definition.parameters(), catalog, places);
    CatalogValidator.checkNew(definition.parameters(), places);
    return catalog;
  }

  private void writeAll(ClusterDefinition definition, Catalog catalog, Map<String, String> secrets)
      throws IOException {
    CertificateAuthority authority =
        CertificateAuthority.create(
            path.resolve(AUTHORITY), IdKind.of(definition.parameters(), catalog));
    for (Node node : catalog.nodes()) {
      String listen = definition.listen().getOrDefault(node.name(), "");
      writeNode(authority, node, listen, definition.parameters(), catalog);
    }
    for (Map.Entry<String, Role> client : definition.clients().entrySet()) {
      writeClient(authority, client.getKey(), client.getValue(), definition.parameters(), catalog);
    }
    for (String name : definition.operators()) {
      FolderResolver.writePartnerKey(
          client(name), requireNonNull(secrets.get(OwnKeys.ofOperator(name))));
    }
    FolderResolver.writePartnerKey(path, requireNonNull(secrets.get(OwnKeys.FIRST)));
  }

  public void writeNode(
      CertificateAuthority authority,
      Node node,
      String listen,
      Parameters parameters,
      Catalog catalog)
      throws IOException {
    Path folder = DurableFiles.createFolders(node(node.name()));
    authority.issue(folder, node.name(), node.role(), node.host());
    new Settings(node.name(), parameters, catalog, listen, Map.of(), 0).write(folder);
  }

  public void writeClient(
      CertificateAuthority authority,
      String name,
      Role role,
      Parameters parameters,
      Catalog catalog)
      throws IOException {
    Path folder = DurableFiles.createFolders(client(name));
    authority.issue(folder, name, role, "");
    new Settings(name, parameters, FolderResolver.heldIn(folder, catalog), "", Map.of(), 0)
        .write(folder);
  }

  /** Updates the catalog in the settings of {@code dir}, or of every folder of its cluster. */
  public static void remember(Path dir, Catalog catalog) throws IOException {
    for (Path folder : exists(dir) ? open(dir).members() : List.of(dir)) {
      if (Files.isWritable(folder)) {
        try {
          FolderResolver.remember(folder, catalog);
        } catch (IllegalArgumentException damaged) {
          // Whatever runs from that folder says what is wrong; commands on the others must go on.
        }
      }
    }
  }

  /** Gives every folder the changes that were made with one operator's folder here as --dir. */
  public void catchUp() throws IOException {
    Catalog newest = Settings.read(FolderResolver.operator(path)).catalog();
    for (Settings other : FolderResolver.operators(path).values()) {
      if (other.catalog().follows(newest) && !newest.recordsMoreThan(other.catalog())) {
        newest = other.catalog();
      }
    }
    remember(path, newest);
  }

  public Path path() {
    return path;
  }

  public CertificateAuthority authority() throws IOException {
    if (!Files.isDirectory(path.resolve(AUTHORITY))) {
      throw new IllegalArgumentException(
          "this needs the cluster's authority; put it back at " + path.resolve(AUTHORITY));
    }
    return CertificateAuthority.open(path.resolve(AUTHORITY));
  }

  public Path node(String name) {
    return path.resolve(NODES).resolve(name);
  }

  public Path client(String name) {
    return path.resolve(name);
  }

  /** The nodes of the catalog that was last seen, of those whose folders are here. */
  public List<Node> nodes() throws IOException {
    return Settings.read(FolderResolver.operator(path)).catalog().nodes().stream()
        .filter(node -> FolderResolver.hasSettings(node(node.name())))
        .toList();
  }

  /** The folder of every client and node. */
  public List<Path> members() throws IOException {
    return Stream.concat(
            clients(path).stream(), MoreFiles.listFiles(path.resolve(NODES)).stream().sorted())
        .filter(FolderResolver::hasSettings)
        .toList();
  }

  /** The clients' folders in a cluster's folder, without any that is another cluster's. */
  static List<Path> clients(Path dir) throws IOException {
    Optional<PublicKey> own =
        Stream.concat(
                Stream.of(dir.resolve(FolderResolver.OPERATOR), dir.resolve(AUTHORITY)),
                MoreFiles.listFiles(dir.resolve(NODES)).stream().sorted())
            .flatMap(folder -> clusterOf(folder).stream())
            .findFirst();
    return MoreFiles.listFiles(dir).stream()
        .sorted()
        .filter(FolderResolver::hasSettings)
        .filter(folder -> own.flatMap(key -> clusterOf(folder).map(key::equals)).orElse(true))
        .toList();
  }

  /** The first publishing key names a cluster, since unlike the authority it outlasts rotations. */
  private static Optional<PublicKey> clusterOf(Path folder) {
    try {
      return Optional.of(PublisherFile.read(folder).first());
    } catch (IOException | IllegalArgumentException missingOrDamaged) {
      return Optional.empty();
    }
  }

  /** Moves a removed node's folder aside. Deleting its data is left to the operator. */
  public void setAside(String name) throws IOException {
    if (Files.exists(node(name))) {
      DurableFiles.move(
          node(name), DurableFiles.createFolders(path.resolve(REMOVED)).resolve(name));
    }
  }

  /**
   * Runs a step while no other command creates the cluster or starts its nodes. The file lock keeps
   * out other processes, and the monitor other threads.
   */
  public <T> T exclusively(Step<T> step) throws IOException {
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
