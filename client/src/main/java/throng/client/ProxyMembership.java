package throng.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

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
   */
  Optional<ProxyMembership> agreed(Collection<View> views, boolean allTried) {
    Comparator<Map.Entry<ProxyMembership, Long>> byVoices = Map.Entry.comparingByValue();
    return views.stream()
        .flatMap(view -> supportedBy(view).stream())
        .collect(groupingBy(membership -> membership, counting()))
        .entrySet()
        .stream()
        .max(byVoices.thenComparingLong(voices -> voices.getKey().version))
        .filter(voices -> voices.getValue() >= FEWEST_VOICES)
        .filter(voices -> allTried || Quorum.reached(voices.getValue(), proxies.size()))
        .map(Map.Entry::getKey);
  }

  /** The list in a view, if it is newer than this. */
  Optional<ProxyMembership> newer(View view) {
    return Optional.of(new ProxyMembership(view.catalog(), view.proxies()))
        .filter(membership -> membership.version > version);
  }

  /** A proxy that is behind supports this list if it knows the same proxies. */
  private Optional<ProxyMembership> supportedBy(View view) {
    return newer(view)
        .or(
            () ->
                Optional.of(this)
                    .filter(membership -> names(proxies).equals(names(view.proxies()))));
  }

  private static Set<String> names(List<Node> nodes) {
    return nodes.stream().map(Node::name).collect(toSet());
  }
}
