package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.GridPast;
import throng.gateway.answer.GridSums;
import throng.gateway.answer.Lessons;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SnapshotCache;
import throng.gateway.read.StorageReaders;
import throng.index.forecast.LeavingCrowds.Crowd;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.model.Epochs;
import throng.protocol.EpochSummary;

/** Reads the few earlier epochs that one heat map's forecast goes by, one after another. */
final class GridReader {
  private final StorageReaders readers;
  private final GridQuestion question;
  private final EpochSnapshot newest;
  private final QuestionWorker worker;
  private final Epochs epochs;

  /** Each cell's people, by epoch. */
  private final Map<Long, float[]> maps = new HashMap<>();

  GridReader(
      StorageReaders readers, GridQuestion question, EpochSnapshot newest, QuestionWorker worker) {
    this.readers = readers;
    this.question = question;
    this.newest = newest;
    this.worker = worker;
    epochs = newest.frame().epochs();
  }

  /** For the forecast of one epoch, from the first kind of precedent that has any data. */
  CompletableFuture<GridPast> read(
      List<Precedents> kinds, long then, CrowdReader crowds, CompletableFuture<Double> phones) {
    long now = newest.summary().epoch();
    CompletableFuture<List<Crowd>> near =
        question.cellOutline() > ForecastReader.MAX_OUTLINE_CELLS
            ? completedFuture(List.of())
            : crowds.near(question.view(), newest);
    return read(Today.fewestEpochs(epochs, now))
        .thenCompose(done -> read(kinds, now, then))
        .thenCombine(
            near.thenCombine(phones, (found, total) -> found),
            (precedents, found) ->
                new GridPast(Map.copyOf(maps), precedents, found, phones.join(), Map.of()));
  }

  /** Gives those of which it has read both epochs. */
  private CompletableFuture<Precedents> read(List<Precedents> kinds, long now, long then) {
    List<Long> needed = new ArrayList<>();
    for (long ago : kinds.get(0).timesRead()) {
      needed.add(epochs.at(epochs.startMillis(now) - ago));
      needed.add(epochs.at(epochs.startMillis(then) - ago));
    }
    return read(needed)
        .thenCompose(
            done -> {
              Precedents known =
                  kinds
                      .get(0)
                      .only(
                          each ->
                              maps.containsKey(each.matching(epochs, now))
                                  && maps.containsKey(each.matching(epochs, then)));
              return known.all().isEmpty() && kinds.size() > 1
                  ? read(kinds.subList(1, kinds.size()), now, then)
                  : completedFuture(known);
            });
  }

  private CompletableFuture<Void> read(List<Long> some) {
    CompletableFuture<Void> read = completedFuture(null);
    for (long epoch : some) {
      if (epoch >= readers.follower().range().oldest()) {
        read =
            read.thenCompose(done -> readers.past().summaries(epoch, epoch + 1))
                .thenCompose(found -> found.isEmpty() ? completedFuture(null) : read(found.get(0)));
      }
    }
    return read;
  }

  private boolean isRecent(EpochSummary summary) {
    return summary.epoch() >= newest.summary().epoch() - epochs.perSlot();
  }

  /** An epoch on another grid has other cells. */
  private CompletableFuture<Void> read(EpochSummary summary) {
    if (summary.gap()
        || !summary.totals().hasRulesOf(newest.summary().totals())
        || !(isRecent(summary) || Lessons.teaches(question.view(), summary))) {
      return completedFuture(null);
    }
    SnapshotCache snapshots = readers.snapshots();
    return snapshots
        .readOnce(summary, List.of())
        .thenCompose(
            source ->
                worker.compute(
                    () -> new GridSums(question.withoutRegions(), source, summary.epoch())))
        .thenCompose(
            sums ->
                sums.addAll(batch -> snapshots.readOnce(summary, batch), worker)
                    .thenCompose(done -> worker.compute(() -> GridPast.lessons(sums))))
        .thenAccept(lessons -> lessons.ifPresent(cells -> maps.put(summary.epoch(), cells)));
  }
}
