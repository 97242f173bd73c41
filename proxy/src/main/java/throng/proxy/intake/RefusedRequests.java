package throng.proxy.intake;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import java.util.function.IntConsumer;
import throng.client.FeedSource;
import throng.model.Source;
import throng.model.SourceNames;

/** Charges each JSON request that is turned away to the source that it is for. */
final class RefusedRequests {
  private final IntConsumer turnedAway;

  /** By certificate, the sources that its bodies have named, the latest last. */
  private final SetMultimap<String, Integer> named = LinkedHashMultimap.create();

  RefusedRequests(IntConsumer turnedAway) {
    this.turnedAway = turnedAway;
  }

  /** Notes the source of a body that has been read. */
  void heard(String certificate, FeedSource source) {
    Set<Integer> sources = named.get(certificate);
    int number = number(certificate, source);
    sources.remove(number);
    sources.add(number);
    if (sources.size() > Source.MAX_SOURCES) {
      sources.remove(sources.iterator().next());
    }
  }

  void charge(String certificate, FeedSource source) {
    turnedAway.accept(number(certificate, source));
  }

  /** A body that was never read may be for any source that its client sends for. */
  void chargeUnread(String certificate) {
    if (named.containsKey(certificate)) {
      named.get(certificate).forEach(turnedAway::accept);
    } else {
      charge(certificate, FeedSource.DEFAULT);
    }
  }

  private static int number(String certificate, FeedSource source) {
    return SourceNames.number(source.origin(certificate).source());
  }
}
