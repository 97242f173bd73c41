package throng.gateway.read;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Quorum;

/** Some manifests of the one history that a gateway follows, and who has left it. */
final class Lineage {
  private static final int MAX_LATEST = 32;

  /**
   * A server that has missed manifests fetches them well within this, unless all have lost them.
   */
  private static final long UNSURE_MILLIS = 5000;

  /** Over 92 days. */
  private static final int MAX_SPANS = 4096;

  private final Placement spans;
  private final NavigableMap<Long, ManifestId> latest = new TreeMap<>();

  /** By span, the last that has left {@link #latest}. A server that is far behind has these. */
  private final NavigableMap<Long, ManifestId> earlier = new TreeMap<>();

  private final Set<Node> disowning = new HashSet<>();

  /** Since when each server has been ahead of this history, and unable to tie it to its own. */
  private final Map<Node, Long> unsureSince = new HashMap<>();

  /** What each server has shown while there is no history to follow. */
  private final Map<Node, ManifestId> heads = new HashMap<>();

  Lineage(Placement spans) {
    this.spans = spans;
  }

  ManifestId newest() {
    return latest.isEmpty() ? ManifestId.NONE : latest.lastEntry().getValue();
  }

  List<ManifestId> latest() {
    return List.copyOf(latest.values());
  }

  /** The oldest manifest that vouches for an epoch, since the most servers have that one. */
  ManifestId anchorFor(long epoch) {
    for (ManifestId old : earlier.tailMap(spans.span(epoch)).values()) {
      if (old.epoch() >= epoch) {
        return old;
      }
    }
    Map.Entry<Long, ManifestId> anchor = latest.ceilingEntry(epoch);
    return anchor == null ? newest() : anchor.getValue();
  }

  /** Takes a manifest that is known to descend from the newest. */
  void add(Manifest manifest) {
    latest.put(manifest.previous(), manifest.parent());
    latest.put(manifest.epoch(), manifest.id());
    while (latest.size() > MAX_LATEST) {
      ManifestId oldest = latest.pollFirstEntry().getValue();
      earlier.put(spans.span(oldest.epoch()), oldest);
    }
    while (earlier.size() > MAX_SPANS) {
      earlier.pollFirstEntry();
    }
  }

  /**
   * Whether a server's newest manifest may be followed. The first takes a majority's answers, of
   * which no more show another: a server that ran through a restore, cut off, has a signed one too.
   */
  boolean mayFollow(Node server, ManifestId head, List<Node> servers) {
    if (!latest.isEmpty()) {
      return true;
    }
    heads.put(server, head);
    Multiset<ManifestId> shown =
        ImmutableMultiset.copyOf(Maps.filterKeys(heads, servers::contains).values());
    int backing = Math.max(shown.count(head), shown.count(ManifestId.NONE));
    return Quorum.reached(shown.size(), servers.size())
        && shown.entrySet().stream().allMatch(other -> other.getCount() <= backing);
  }

  /** Notes whether a server is unsure of this history, and says whether that has lasted. */
  boolean staysUnsure(Node server, boolean unsure, long nowMillis) {
    if (!unsure) {
      unsureSince.remove(server);
      return false;
    }
    return nowMillis - unsureSince.computeIfAbsent(server, first -> nowMillis) >= UNSURE_MILLIS;
  }

  /** Notes whether a server contradicts this history, or has lost what it showed of it. */
  void note(Node server, boolean disowns) {
    if (disowns) {
      disowning.add(server);
    } else {
      disowning.remove(server);
    }
  }

  /** Whether most servers disown this history, or all that ever showed its newest manifest do. */
  boolean isAbandoned(List<Node> servers, Predicate<Node> showedNewest) {
    List<Node> witnesses = servers.stream().filter(showedNewest).toList();
    return Quorum.reached(servers.stream().filter(disowning::contains).count(), servers.size())
        || (!witnesses.isEmpty() && disowning.containsAll(witnesses));
  }
}
