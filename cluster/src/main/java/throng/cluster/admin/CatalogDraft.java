package throng.cluster.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import throng.cluster.folder.TopologyRules;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogParts;
import throng.model.Gap;
import throng.model.Node;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.RuleChange;

/** The next version of a catalog, with lists and parts that can be changed. */
public record CatalogDraft(
    long version,
    List<Node> nodes,
    List<Place> places,
    List<PartnerKey> keys,
    List<String> revoked,
    List<Gap> gaps,
    List<RuleChange> changes,
    AtomicReference<CatalogParts> parts) {
  public static CatalogDraft after(Catalog catalog) {
    return new CatalogDraft(
        catalog.version() + 1,
        new ArrayList<>(catalog.nodes()),
        new ArrayList<>(catalog.places()),
        new ArrayList<>(catalog.keys()),
        new ArrayList<>(catalog.revoked()),
        new ArrayList<>(catalog.gaps()),
        new ArrayList<>(catalog.changes()),
        new AtomicReference<>(catalog.parts()));
  }

  public <T> T get(CatalogPart<T> part) {
    return build().get(part);
  }

  public <T> void set(CatalogPart<T> part, T value) {
    parts.updateAndGet(all -> all.with(part, value));
  }

  /**
   * The ledger can't give a vote to a proxy that is down, so the votes then stay where they are.
   */
  public void chooseVoters(Set<String> silentListeners) {
    List<Node> chosen = TopologyRules.withVoters(nodes, silentListeners);
    if (chosen.stream().noneMatch(each -> each.voter() && silentListeners.contains(each.name()))) {
      Collections.copy(nodes, chosen);
    }
  }

  /**
   * Lists as revoked those of some keys that a restore gave up, since a later one may bring them
   * back. Their names stay free.
   */
  void revokeGivenUp(List<PartnerKey> some) {
    Set<String> listed = new HashSet<>(Lists.transform(keys, PartnerKey::hash));
    for (PartnerKey key : some) {
      if (listed.add(key.hash())) {
        keys.add(setAside(key, "before a restore"));
      }
    }
  }

  /** A key as revoked, under another name. */
  static PartnerKey setAside(PartnerKey key, String why) {
    return new PartnerKey(
        key.name() + " (" + why + ")",
        key.hash(),
        key.requestsPerSecond(),
        key.costPerSecond(),
        true,
        key.scope());
  }

  void revokeKeys(Predicate<PartnerKey> which) {
    keys.replaceAll(key -> which.test(key) ? key.asRevoked() : key);
  }

  /** From cluster version 8, every revoked key gives its room back. */
  Catalog build() {
    CatalogParts all = requireNonNull(parts.get());
    List<PartnerKey> kept =
        all.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8
            ? Lists.transform(keys, PartnerKey::withoutUnusedScope)
            : keys;
    return new Catalog(version, nodes, places, kept, revoked, gaps, changes, all);
  }
}
