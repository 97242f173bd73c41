package throng.gateway.read;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Quorum;

/**
 * Chooses the catalog by which a gateway follows a history. The highest may be from before a
 * restore, so it must fit the newest manifest's stamp. For a manifest of release 0.4.0 or before,
 * the servers tell: one that holds an epoch was given each change that came before it.
 */
final class CatalogChooser {
  /** If the server has sent no catalog, it stands for the first. */
  private record Witness(Catalog catalog, long newest) {}

  private record Fit(Catalog catalog, Optional<CatalogStamp> stamp, long slot) {}

  private final Map<String, Witness> witnesses = new HashMap<>();
  private final Catalog settings;

  /** What a server stands for to which no catalog has been published. */
  private final Catalog created;

  private final Epochs epochs;
  private @Nullable Fit lastFit;

  CatalogChooser(Catalog settings, Epochs epochs) {
    this.settings = settings;
    this.epochs = epochs;
    created = settings.asCreated();
  }

  /** Notes a server's newest epoch, and its catalog if it has sent one. */
  void note(Node server, @Nullable Catalog sent, long newest) {
    Witness before = witnesses.getOrDefault(server.name(), new Witness(created, newest));
    Catalog shown = sent == null ? before.catalog : sent;
    Catalog shared =
        witnesses.values().stream()
            .map(Witness::catalog)
            .filter(shown::equals)
            .findFirst()
            .orElse(shown);
    witnesses.put(server.name(), new Witness(shared, newest));
  }

  /** As {@link Manifest#fits}, which takes long with many places, but mostly once a slot. */
  boolean stillFits(Catalog catalog, Manifest manifest) {
    Fit fit = new Fit(catalog, manifest.stamp(), epochs.slot(manifest.epoch()));
    if (fit.equals(lastFit) || manifest.fits(catalog, epochs)) {
      lastFit = fit;
      return true;
    }
    return false;
  }

  /** Whether neither a manifest nor any server says which catalog is in force. */
  boolean hasOnlySettings(Manifest newest) {
    return newest.stamp().isEmpty()
        && witnesses.values().stream().allMatch(at -> at.catalog.equals(created));
  }

  void clear() {
    witnesses.clear();
  }

  /** Nothing while none fits, or too few servers have spoken to settle a dispute. */
  Optional<Catalog> choose(List<Node> servers, Manifest newest) {
    List<Witness> heard = new ArrayList<>();
    for (String name : Lists.transform(servers, Node::name)) {
      Optional.ofNullable(witnesses.get(name)).ifPresent(heard::add);
    }
    boolean settingsFit =
        newest.stamp().isPresent()
            ? fitsUnsigned(settings, newest)
            : !Quorum.blocked(
                heard.stream().filter(at -> alters(settings, at)).count(), servers.size());
    Set<Catalog> unfit =
        heard.stream()
            .map(Witness::catalog)
            .distinct()
            .filter(
                each ->
                    each.equals(created) ? !fitsUnsigned(each, newest) : !newest.fits(each, epochs))
            .collect(toSet());
    heard.removeIf(at -> unfit.contains(at.catalog));
    if (heard.isEmpty()) {
      return Optional.of(settings).filter(own -> settingsFit);
    }
    heard.sort(Comparator.comparingLong(at -> -at.catalog.version()));
    while (!heard.isEmpty()) {
      Catalog highest = heard.get(0).catalog;
      if (settingsFit && highest.version() <= settings.version()) {
        return Optional.of(settings);
      }
      long holders = heard.stream().filter(at -> at.catalog.equals(highest)).count();
      long against =
          heard.stream().filter(at -> !highest.follows(at.catalog) || alters(highest, at)).count();
      if (against == 0 || Quorum.reached(holders, servers.size())) {
        return Optional.of(highest);
      }
      if (against <= holders || !Quorum.blocked(against, servers.size())) {
        break;
      }
      heard.removeIf(at -> at.catalog.equals(highest));
    }
    return Optional.empty();
  }

  /** One that no proxy signed is not believed over a later version, which may revoke its keys. */
  private boolean fitsUnsigned(Catalog catalog, Manifest newest) {
    return catalog.version() >= newest.stamp().map(CatalogStamp::version).orElse(0L)
        && newest.fits(catalog, epochs);
  }

  private boolean alters(Catalog catalog, Witness witness) {
    return catalog.version() >= witness.catalog.version()
        && catalog.backdates(witness.catalog, epochs, witness.newest);
  }
}
