package throng.checker.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.client.Feed;
import throng.client.FeedSource;

/** Sends reports through the feed library. */
public final class FeedReportSender implements ReportSender {
  /** In metres. It still takes a network's cells. */
  private static final double STRICT_MAX_ERROR = 300;

  private final Feed feed;
  private final long[] ids;

  /** Connects with a feed's folder, and fills in the keyed hashes of its phones. */
  public FeedReportSender(
      Path folder, FeedSpec lane, long[] hashes, Optional<Path> optOuts, Listener listener)
      throws IOException {
    feed =
        Feed.connect(
            folder,
            source(lane),
            (tag, epoch, verdict, sent, answered) -> listener.hear(tag, epoch, verdict));
    if (lane.isStrict()) {
      feed.setMaxError(STRICT_MAX_ERROR);
    }
    if (optOuts.isPresent()) {
      feed.optOut(optOuts.get(), note -> {});
    }
    ids = hashes;
    IntStream.range(lane.firstPhone(), lane.endPhone())
        .forEach(phone -> ids[phone] = feed.phone(FeedSpec.PHONE_PREFIX + phone));
  }

  private static FeedSource source(FeedSpec lane) {
    FeedSource source = FeedSource.named(lane.source());
    return lane.parts() == 0 ? source : source.part(lane.part(), lane.parts());
  }

  @Override
  public void send(long tag, ReportSheet sheet, int phone) {
    feed.sendAt(
        tag,
        ids[phone],
        sheet.timeMillis(phone),
        sheet.latitude(phone),
        sheet.longitude(phone),
        sheet.speed(phone),
        sheet.heading(phone),
        sheet.accuracy(phone));
  }

  @Override
  public void close() {
    feed.close();
  }
}
