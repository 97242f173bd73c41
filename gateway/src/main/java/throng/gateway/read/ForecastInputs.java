package throng.gateway.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.index.prediction.Forecast;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;

/**
 * Reads what a {@link Forecast} needs of the past. It never fails, and never waits long, since an
 * exact answer is waiting too. It gives all or nothing, so that a slow server can take a forecast
 * away but can't change it.
 */
public final class ForecastInputs {
  static final long WAIT_MILLIS = 500;

  private static final ReplicaReader.Timeouts TIMEOUTS =
      new ReplicaReader.Timeouts(100, WAIT_MILLIS);

  private final Loop loop;
  private final ManifestFollower follower;
  private final HistoryReader past;

  ForecastInputs(Loop loop, ManifestFollower follower, HistoryReader past) {
    this.loop = loop;
    this.follower = follower;
    this.past = past;
  }

  /** The stretches for an open window whose area has worked out its partitions, or nothing. */
  public CompletableFuture<Optional<List<SpanCounts>>> read(
      QuestionPlan plan, QuestionWorker worker) {
    long trendStart = plan.window().newest() - Forecast.trendEpochs(plan.epochs());
    List<CompletableFuture<List<SpanCounts>>> reads = new ArrayList<>();
    reads.add(read(plan, trendStart, trendStart + 1, worker));
    for (int back : Forecast.DAYS_BACK) {
      long ago = back * Forecast.dayEpochs(plan.epochs());
      reads.add(read(plan, trendStart - ago, plan.window().end() - ago, worker));
    }
    CompletableFuture<Optional<List<SpanCounts>>> all =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
            .thenApply(
                done -> Optional.of(reads.stream().flatMap(read -> read.join().stream()).toList()))
            .exceptionally(failure -> Optional.empty());
    if (all.isDone()) {
      return all;
    }
    Loop.Timer timer = loop.schedule(WAIT_MILLIS, () -> all.complete(Optional.empty()));
    return all.whenComplete((read, never) -> timer.cancel());
  }

  private CompletableFuture<List<SpanCounts>> read(
      QuestionPlan plan, long from, long to, QuestionWorker worker) {
    return from < follower.range().oldest()
        ? CompletableFuture.completedFuture(List.of())
        : past.read(plan.area(), from, to, TIMEOUTS, worker);
  }
}
