package throng.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import throng.client.wire.FeedProtocol.View;
import throng.model.Node;
import throng.model.Quorum;

/**
 * Who the proxies are, in one version of the catalog.
 *
 * <p>A feed's list may name a proxy that has since been revoked, and whoever has that proxy's
 * folder can answer in its name and sign catalogs. So a feed takes no list on one proxy's word, not
 * even the one in its settings.
 */
record ProxyMembership(long version, List<Node> proxies) {
  private static final int FEWEST_VOICES = 2;

  /**
   * The list that most of the views give, this or a newer one, if that is settled.
   *
   * @param views one from each proxy that answers
   * @param allTried whether the others have failed, so that waiting would add no voice
   * @param waited whether the others have had their time to disagree
   */
  Optional<ProxyMembership> agreed(Collection<View> views, boolean allTried, boolean waited) {
    Map<ProxyMembership, Long> voices =
        views.stream()
            .flatMap(view -> supportedBy(view).stream())
            .collect(groupingBy(membership -> membership, counting()));
    Comparator<Map.Entry<ProxyMembership, Long>> byVoices = Map.Entry.comparingByValue();
    return voices.entrySet().stream()
        .max(byVoices.thenComparingLong(each -> each.getKey().version))
        .filter(
            most -> {
              long against = most.getKey().against(voices);
              return most.getValue() >= FEWEST_VOICES
                  && most.getValue() > against
                  && (allTried
                      || (waited
                          && Quorum.reached(most.getValue(), proxies.size())
                          && against == 0));
            })
        .map(Map.Entry::getKey);
  }

  /** The most voices that a list of other proxies has. */
  private long against(Map<ProxyMembership, Long> voices) {
    return Maps.filterKeys(voices, other -> !names(other.proxies).equals(names(proxies)))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  /** The list in a view, if it is newer than this. */
  Optional<ProxyMembership> newer(View view) {
    return Optional.of(new ProxyMembership(view.catalog(), view.proxies())).filter(this::precedes);
  }

  /**
   * A catalog may still list a proxy that was removed before a restore, and the others leave that
   * one out. So within one version, a list can shrink.
   */
  private boolean precedes(ProxyMembership other) {
    return other.version == version
        ? other.proxies.size() < proxies.size() && names().containsAll(other.names())
        : other.version > version;
  }

  /** A proxy that is behind supports this list if it knows the same proxies. */
  private Optional<ProxyMembership> supportedBy(View view) {
    return newer(view)
        .or(
            () ->
                Optional.of(this)
                    .filter(membership -> names(proxies).equals(names(view.proxies()))));
  }

  Set<String> names() {
    return names(proxies);
  }

  private static Set<String> names(List<Node> nodes) {
    return nodes.stream().map(Node::name).collect(toSet());
  }
}
