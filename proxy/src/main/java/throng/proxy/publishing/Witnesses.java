package throng.proxy.publishing;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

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
import throng.net.Settings;
import throng.proxy.storage.StorageHighWatermark;

/**
 * What storage servers have shown of their catalogs. A server that holds an epoch was given each
 * change before it, so it objects to a catalog that gives that epoch other places or rules.
 */
final class Witnesses {
  /**
   * @param published null if it has none, and so stands for the first version
   * @param held the newest epoch that it had when it first showed that
   */
  private record Witness(@Nullable Catalog published, long held) {}

  private final Map<String, Witness> byServer = new TreeMap<>();

  /**
   * While any server has lost its catalog, so may those without one have that copied its epochs.
   */
  private final Set<String> lostCatalog = new HashSet<>();

  private final Parameters parameters;
  private final Catalog created;

  Witnesses(Settings settings) {
    parameters = settings.parameters();
    created = settings.catalog().asCreated();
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
    byServer.put(server, new Witness(published, held));
    return true;
  }

  /**
   * Whether an epoch can have been made under a catalog. Earlier releases may have sealed by
   * settings that they never published.
   */
  private boolean fits(Manifest manifest, @Nullable Catalog published) {
    Rules stated = manifest.rules(parameters);
    return stated.version() < 3
        ? published != null
        : Objects.requireNonNullElse(published, created)
            .rulesAt(parameters, manifest.epoch())
            .inVersion(stated.version())
            .equals(stated);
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
    return servers(witness -> held(witness) != Epochs.NONE).stream()
        .collect(groupingBy(server -> objectingTo(catalogOf(server)), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .toList();
  }

  /** The servers that hold a catalog, or one that it came from, and have no objection to it. */
  List<String> backing(Catalog catalog) {
    return servers(
        witness ->
            (witness.published != null || held(witness) != Epochs.NONE)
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
    return catalog.backdates(catalogOf(witness), parameters.epochs(), held(witness));
  }

  private long held(Witness witness) {
    return witness.published == null && !lostCatalog.isEmpty() ? Epochs.NONE : witness.held;
  }

  private List<String> servers(Predicate<Witness> test) {
    return byServer.entrySet().stream()
        .filter(entry -> test.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
