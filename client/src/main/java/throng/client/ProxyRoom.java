package throng.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Node;

/**
 * How many rows a reader of a partitioned log may have put into the open epoch by now. It earns
 * them evenly for as long as it holds each part, so the readers' rows fit the proxies however the
 * parts change hands.
 */
final class ProxyRoom {
  /** Phones fall unevenly on the proxies, and a reader looks only between its batches. */
  private static final double USED = 0.95;

  volatile Inflow inflow = new Inflow(0, 0);

  private long epoch = Epochs.NONE;
  private double earned;
  private volatile double rows = Double.POSITIVE_INFINITY;

  /** Any thread may ask. */
  double rows() {
    return rows;
  }

  /** The rows a second that come to the held parts, and to all. */
  record Inflow(double held, double all) {
    /**
     * The held parts get the room that their new rows need, and some of what is spare. A backlog is
     * likeliest in a busy part, but may be in any.
     */
    double shareOf(double roomASecond, double shareOfParts) {
      double spare = 1 - all / roomASecond;
      if (all == 0 || roomASecond == 0) {
        return shareOfParts;
      } else if (spare < 0) {
        return Math.max(shareOfParts, held / roomASecond + spare);
      }
      return held / roomASecond + spare * (shareOfParts + held / all) / 2;
    }
  }

  /** Notes that a share of the parts was held for so long. The room is that of a whole epoch. */
  void earn(long open, double shareOfParts, long millis, long epochMillis, double room) {
    double share = inflow.shareOf(USED * room * 1000 / epochMillis, shareOfParts);
    earned = share * millis / epochMillis + (open == epoch ? earned : 0);
    epoch = open;
    rows = Double.isInfinite(room) ? room : USED * earned * room;
  }

  /** How many reports of an epoch the feed's source can send before the fullest proxy sheds. */
  static double of(Shards shards, Function<Node, Optional<View>> views) {
    Multiset<Node> held = HashMultiset.create();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      List<Node> up =
          shards.preference(shard).stream().filter(each -> views.apply(each).isPresent()).toList();
      up.stream().findFirst().ifPresent(held::add);
      up.stream()
          .skip(1)
          .filter(each -> shards.sites().apart(up.get(0).name(), each.name()))
          .findFirst()
          .ifPresent(held::add);
    }
    double least = Double.POSITIVE_INFINITY;
    for (Node proxy : held.elementSet()) {
      Long room = views.apply(proxy).orElseThrow().room();
      if (room != null) {
        least = Math.min(least, (double) room * Shards.COUNT / held.count(proxy));
      }
    }
    return least;
  }
}
