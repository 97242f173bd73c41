package throng.gateway.read;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.question.QuestionWorker;
import throng.index.area.Area;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.model.Bounds;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;

/** The phones in the whole service area, which is counted once for each newest epoch. */
public final class PhoneTotals {
  private record Known(EpochSummary summary, CompletableFuture<Double> phones) {}

  private final ManifestFollower follower;
  private final HistoryReader past;
  private @Nullable Area serviceArea;
  private @Nullable Known last;

  PhoneTotals(ManifestFollower follower, HistoryReader past) {
    this.follower = follower;
    this.past = past;
    follower.onNewHistory(() -> last = null);
  }

  public CompletableFuture<Double> in(
      EpochSummary summary, ReplicaReader.Timeouts timeouts, QuestionWorker worker) {
    if (last == null || !last.summary.equals(summary) || last.phones.isCompletedExceptionally()) {
      long epoch = summary.epoch();
      Area area = serviceArea(follower.frames().of(summary.totals()));
      last =
          new Known(
              summary,
              worker
                  .offLoop()
                  .run(area::partitions)
                  .thenCompose(done -> past.read(area, epoch, epoch + 1, timeouts, worker))
                  .thenCompose(spans -> worker.compute(() -> phones(spans, summary))));
    }
    return last.phones;
  }

  private static double phones(List<SpanCounts> spans, EpochSummary summary) {
    return summary.totals().restWeight()
        + spans.stream().mapToDouble(span -> span.counts().get().count(summary.epoch())).sum();
  }

  private Area serviceArea(ReferenceFrame frame) {
    if (serviceArea == null || !serviceArea.isIn(frame)) {
      Bounds bounds = frame.rules().bounds();
      Envelope degrees = new Envelope(bounds.west(), bounds.east(), bounds.south(), bounds.north());
      serviceArea = Area.of(frame, Polygons.FACTORY.toGeometry(degrees), "area");
    }
    return serviceArea;
  }
}
