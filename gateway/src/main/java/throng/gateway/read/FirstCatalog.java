package throng.gateway.read;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Quorum;

/**
 * Chooses the catalog with which a gateway begins to follow a history. The highest may be from
 * before a restore, and the gateway has read no epoch to tell by. The servers have: one that holds
 * an epoch was given each change that came before it.
 */
final class FirstCatalog {
  private record Witness(Catalog catalog, long newest) {}

  private final Map<String, Witness> witnesses = new HashMap<>();
  private final Catalog settings;

  /** What a server stands for to which no catalog has been published. */
  private final Catalog created;

  private final Epochs epochs;

  FirstCatalog(Catalog settings, Epochs epochs) {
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

  void clear() {
    witnesses.clear();
  }

  /** Nothing while too few servers have spoken to settle a dispute. */
  Optional<Catalog> choose(List<Node> servers) {
    List<Witness> heard = new ArrayList<>();
    for (String name : Lists.transform(servers, Node::name)) {
      Optional.ofNullable(witnesses.get(name)).ifPresent(heard::add);
    }
    boolean settingsFit =
        !Quorum.blocked(heard.stream().filter(at -> alters(settings, at)).count(), servers.size());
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

  private boolean alters(Catalog catalog, Witness witness) {
    return catalog.version() >= witness.catalog.version()
        && catalog.backdates(witness.catalog, epochs, witness.newest);
  }
}
