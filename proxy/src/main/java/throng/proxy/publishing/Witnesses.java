package throng.proxy.publishing;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Quorum;
import throng.model.Role;
import throng.model.Rules;
import throng.proxy.storage.StorageHighWatermark;

/**
 * What storage servers have shown of their catalogs. A server that holds an epoch was given each
 * change before it, so it objects to a catalog that gives that epoch other places or rules.
 */
final class Witnesses {
  /**
   * @param published null if it has none, and so stands for the first version
   * @param held the newest epoch that it had when it first showed that
   * @param bare its newest manifest then, if it has no catalog to go with that
   */
  private record Witness(@Nullable Catalog published, long held, @Nullable Manifest bare) {}

  /** Earlier releases may have sealed by settings that they never published. */
  private static final int FIRST_PUBLISHED_RULES = 3;

  private final Map<String, Witness> byServer = new TreeMap<>();

  /** The servers that have lost their catalog, or have later settings than the first. */
  private final Set<String> lostCatalog = new HashSet<>();

  private final Parameters parameters;
  private final Catalog created;

  Witnesses(Parameters parameters, Catalog settings) {
    this.parameters = parameters;
    created = settings.asCreated();
  }

  /** These without the servers that have no catalog, as if those had all lost it. */
  Witnesses withCatalogs() {
    Witnesses others = new Witnesses(parameters, created);
    others.byServer.putAll(Maps.filterValues(byServer, witness -> witness.published != null));
    return others;
  }

  /** While any server may have lost its catalog, so may those that copied its epochs. */
  Witnesses likeliest() {
    return lostCatalog.isEmpty() ? this : withCatalogs();
  }

  /** The newest manifest of the servers that have no catalog. */
  Optional<Manifest> newestBare() {
    return byServer.values().stream()
        .map(Witness::bare)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Manifest::epoch));
  }

  /** Whether a server has epochs, and no sign that the catalog was ever changed. */
  boolean anyKnowsOnlyTheFirst() {
    return !lostCatalog.containsAll(
        servers(witness -> witness.published == null && witness.held != Epochs.NONE));
  }

  /** Notes a server's answer, and returns whether it is news. */
  boolean note(String server, StorageHighWatermark tip) {
    Catalog published =
        tip.catalog()
            .map(sent -> published().stream().filter(sent::equals).findFirst().orElse(sent))
            .orElse(null);
    Witness before = byServer.get(server);
    long held =
        tip.manifest()
            .filter(newest -> fits(newest, published))
            .map(Manifest::epoch)
            .orElse(Epochs.NONE);
    boolean news = tip.lostCatalog() ? lostCatalog.add(server) : lostCatalog.remove(server);
    if (before != null && Objects.equals(before.published, published) && before.held <= held) {
      return news;
    }
    Optional<Manifest> bare =
        tip.manifest().filter(newest -> published == null && isRecent(newest));
    byServer.put(server, new Witness(published, held, bare.orElse(null)));
    return true;
  }

  /** Whether an epoch can have been made under a catalog. */
  private boolean fits(Manifest manifest, @Nullable Catalog published) {
    return isRecent(manifest)
        ? statesRulesOf(manifest, Objects.requireNonNullElse(published, created), parameters)
        : published != null;
  }

  private boolean isRecent(Manifest manifest) {
    return manifest.rules(parameters).version() >= FIRST_PUBLISHED_RULES;
  }

  static boolean statesRulesOf(Manifest manifest, Catalog catalog, Parameters parameters) {
    Rules stated = manifest.rules(parameters);
    return catalog.rulesAt(parameters, manifest.epoch()).inVersion(stated.version()).equals(stated);
  }

  /** The catalog of each server that has one. */
  List<Catalog> published() {
    return byServer.values().stream().map(Witness::published).filter(Objects::nonNull).toList();
  }

  List<String> objectingTo(Catalog catalog) {
    return servers(witness -> objects(witness, catalog));
  }

  /** The servers that hold epochs, in groups that agree on their places and rules. */
  List<List<String>> sides() {
    return servers(witness -> witness.held != Epochs.NONE).stream()
        .collect(groupingBy(server -> objectingTo(catalogOf(server)), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .toList();
  }

  /** The servers that hold a catalog, or one that it came from, and have no objection to it. */
  List<String> backing(Catalog catalog) {
    return servers(
        witness ->
            (witness.published != null || witness.held != Epochs.NONE)
                && (witness.published == null || catalog.follows(witness.published))
                && !objects(witness, catalog));
  }

  /** Whether so many object to a catalog that most of another's servers never had it. */
  boolean refute(Catalog catalog, Catalog members) {
    return Quorum.blocked(objectingTo(catalog).size(), members.nodes(Role.STORAGE).size());
  }

  /** Whether a catalog is not refuted, and all that object to it hold ones that are. */
  boolean uphold(Catalog catalog, Catalog members) {
    return !refute(catalog, members)
        && objectingTo(catalog).stream().allMatch(server -> refute(catalogOf(server), members));
  }

  /** The catalog with the most backing among those that servers stand for, and that are upheld. */
  Optional<Catalog> upheld(Catalog members) {
    return byServer.keySet().stream()
        .map(this::catalogOf)
        .distinct()
        .filter(catalog -> uphold(catalog, members))
        .max(
            Comparator.<Catalog>comparingInt(catalog -> backing(catalog).size())
                .thenComparingLong(Catalog::version));
  }

  Catalog catalogOf(String server) {
    return catalogOf(Objects.requireNonNull(byServer.get(server)));
  }

  private Catalog catalogOf(Witness witness) {
    return Objects.requireNonNullElse(witness.published, created);
  }

  private boolean objects(Witness witness, Catalog catalog) {
    return catalog.backdates(catalogOf(witness), parameters.epochs(), witness.held);
  }

  private List<String> servers(Predicate<Witness> test) {
    return byServer.entrySet().stream()
        .filter(entry -> test.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
