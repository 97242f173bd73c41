package throng.proxy.intake;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.client.Feed;
import throng.client.Report;
import throng.net.loop.Loop;
import throng.proxy.intake.JsonReportParser.Body;
import throng.proxy.intake.JsonReportParser.Row;

/**
 * Marks the phones of JSON requests that were read and then refused. So they alone are missing if
 * the client gives up, and nobody is if it sends them again, to whichever proxy.
 */
final class RefusedReports {
  /** A proxy that refuses for lack of room must not spend much on that. */
  private static final int MAX_REPORTS = 2 * JsonReportParser.MAX_REPORTS;

  /** A request's feed takes as much memory as so many reports. */
  private static final int FEED_REPORTS = 1000;

  private final Loop loop;
  private int underWay;

  RefusedReports(Loop loop) {
    this.loop = loop;
  }

  /** Whether marks would tell of all that a body stands for, and there is room for them. */
  boolean canMark(Body body) {
    List<Row> rows = body.rows();
    Long received = body.declaration().received();
    return !rows.isEmpty()
        && (received == null || received == rows.size())
        && underWay + FEED_REPORTS + rows.size() <= MAX_REPORTS;
  }

  /**
   * Sends a body's marks through a new feed.
   *
   * @param ready says whether a feed may send
   * @param onUnmarked runs if some report gets no mark
   */
  void mark(
      Body body,
      Supplier<Feed> feeds,
      Function<Feed, CompletableFuture<Boolean>> ready,
      Runnable onUnmarked) {
    int cost = FEED_REPORTS + body.rows().size();
    underWay += cost;
    Feed feed = feeds.get();
    loop.when(
        ready
            .apply(feed)
            .thenApply(may -> may && markAll(feed, body.rows()))
            .exceptionally(failure -> false)
            .thenCompose(
                marked -> {
                  if (!marked) {
                    onUnmarked.run();
                  }
                  return feed.finish();
                }),
        done -> underWay -= cost,
        failure -> underWay -= cost);
  }

  private static boolean markAll(Feed feed, List<Row> rows) {
    boolean all = true;
    for (Row row : rows) {
      Report report = row.report();
      long phone = feed.phone(report.phone());
      if (phone == Feed.NO_PHONE) {
        all = false;
      } else {
        feed.mark(phone, report.timeMillis(), report.lat(), report.lon(), report.accuracy());
      }
    }
    return all;
  }
}
