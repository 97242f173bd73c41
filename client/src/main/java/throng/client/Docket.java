package throng.client;

import java.util.List;
import java.util.TreeMap;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;

/** How many of this feed's rows each recent epoch should count. Only the feed can know that. */
final class Docket {
  private final TreeMap<Long, Long> rows = new TreeMap<>();

  /** Enters a parcel that was made in time, or got a receipt all the same. */
  void enter(Pending parcel) {
    if (!parcel.due) {
      parcel.due = true;
      rows.merge(parcel.epoch, (long) parcel.size(), Long::sum);
    }
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** The newest published epoch is kept, since it tells the proxies this feed's size. */
  void forgetBefore(long published) {
    while (!rows.isEmpty() && (rows.firstKey() < published || rows.size() > Progress.MAX_DUE)) {
      rows.pollFirstEntry();
    }
  }

  List<Due> before(long epoch) {
    return rows.headMap(epoch).entrySet().stream()
        .map(each -> new Due(each.getKey(), each.getValue()))
        .toList();
  }
}
