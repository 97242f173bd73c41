package throng.checker.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.client.Feed;

/** Sends reports through the feed library. */
public final class FeedReportSender implements ReportSender {
  private final Feed feed;
  private final long[] ids;

  /** Connects with a feed's folder, and adds the keyed hashes of the lane's phones to a list. */
  public FeedReportSender(Path folder, FeedSpec lane, List<long[]> hashes, Listener listener)
      throws IOException {
    feed =
        Feed.connect(
            folder,
            (tag, epoch, verdict, sent, answered) -> listener.hear((int) tag, epoch, verdict));
    ids =
        IntStream.range(lane.firstPhone(), lane.endPhone())
            .mapToLong(phone -> feed.phone(FeedSpec.PHONE_PREFIX + phone))
            .toArray();
    hashes.add(ids);
  }

  @Override
  public void send(ReportSheet sheet, long epoch, int phone) {
    feed.send(
        phone,
        ids[phone - sheet.lane().firstPhone()],
        epoch,
        sheet.latitude(phone),
        sheet.longitude(phone),
        sheet.speed(phone),
        sheet.heading(phone));
  }

  @Override
  public void close() {
    feed.close();
  }
}
