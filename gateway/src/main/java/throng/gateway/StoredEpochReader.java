package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static throng.gateway.question.Footprint.PAGE_EPOCHS;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.PlaceRun;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.model.Place;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;

/**
 * Gives one question's stored epochs to its builder, in order and a page at a time. A named place
 * is read from its own counts in the epochs that have them, and like any area in the others.
 */
record StoredEpochReader(
    StorageReaders readers,
    AnswerBuilder builder,
    ReplicaReader.Timeouts timeouts,
    QuestionWorker worker) {
  /** For so many outline cells and vertices, a cover takes less time than waking a thread. */
  private static final int MAX_QUICK_COVER = 1000;

  CompletableFuture<Void> read(QuestionPlan plan) {
    CompletableFuture<Void> read = completedFuture(null);
    for (QuestionPlan.Part part : plan.parts()) {
      long end = Math.min(part.end(), plan.window().split());
      if (part.first() < end) {
        read = read.thenCompose(done -> read(part, end));
      }
    }
    return read;
  }

  /** The first use of an area works out its cover, which for a long outline is a worker's job. */
  static CompletableFuture<Void> cover(Area area, QuestionWorker worker) {
    return area.outlineCells() + area.vertices() <= MAX_QUICK_COVER
        ? completedFuture(null)
        : worker.run(area::partitions);
  }

  private CompletableFuture<Void> read(QuestionPlan.Part part, long end) {
    Place place = part.place();
    if (place == null) {
      return inPages(part.first(), end, (from, to) -> readCells(part.area(), from, to));
    }
    PlaceHours hours = readers.places().open(place);
    return inPages(part.first(), end, (from, to) -> readPlace(part.area(), hours, from, to))
        .thenCompose(
            done -> worker.run(() -> builder.addVisitors(part.area(), hours, part.first(), end)));
  }

  private CompletableFuture<Void> inPages(
      long from, long end, BiFunction<Long, Long, CompletableFuture<Void>> page) {
    if (from == end) {
      return completedFuture(null);
    }
    int span = readers.follower().frames().epochsPerSpan();
    long most = from + ReadProtocol.summariesAtOnce(readers.follower().frame(), PAGE_EPOCHS);
    long to = Math.min(end, most - Math.floorMod(most, span));
    return page.apply(from, to).thenCompose(done -> inPages(to, end, page));
  }

  private CompletableFuture<Void> readCells(Area area, long from, long to) {
    return cover(area, worker)
        .thenCompose(done -> readers.past().read(area, from, to, timeouts, worker))
        .thenCompose(spans -> worker.run(() -> spans.forEach(builder::add)));
  }

  private CompletableFuture<Void> readPlace(Area area, PlaceHours hours, long from, long to) {
    return readers
        .places()
        .read(hours, from, to, timeouts)
        .thenCompose(summaries -> worker.compute(() -> PlaceRun.split(hours, summaries)))
        .thenCompose(
            runs -> {
              CompletableFuture<Void> read = completedFuture(null);
              for (PlaceRun run : runs) {
                read = read.thenCompose(done -> readRun(area, hours, run));
              }
              return read;
            });
  }

  private CompletableFuture<Void> readRun(Area area, PlaceHours hours, PlaceRun run) {
    return run.counted()
        ? worker.run(() -> builder.add(readers.follower().frames(), area, hours, run.present()))
        : readCells(area, run.first(), run.end());
  }
}
