package throng.gateway.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.question.Plan;
import throng.gateway.question.Worker;
import throng.index.Forecast;
import throng.net.Loop;
import throng.protocol.Replicas;

/**
 * Reads what a {@link Forecast} needs of the past. It never fails, and never waits long, since an
 * exact answer is waiting too. It gives all or nothing, so that a slow server can take a forecast
 * away but can't change it.
 */
public final class Precedents {
  static final long WAIT_MILLIS = 500;

  private static final Replicas.Patience PATIENCE = new Replicas.Patience(100, WAIT_MILLIS);

  private final Loop loop;
  private final Follower follower;
  private final Past past;

  Precedents(Loop loop, Follower follower, Past past) {
    this.loop = loop;
    this.follower = follower;
    this.past = past;
  }

  /** The stretches for an open window whose area has worked out its partitions, or none. */
  public CompletableFuture<List<Stretch>> read(Plan plan, Worker worker) {
    long trendStart = plan.window().newest() - Forecast.trendEpochs(plan.epochs());
    List<CompletableFuture<List<Stretch>>> reads = new ArrayList<>();
    reads.add(read(plan, trendStart, trendStart + 1, worker));
    for (int back : Forecast.DAYS_BACK) {
      long ago = back * Forecast.dayEpochs(plan.epochs());
      reads.add(read(plan, trendStart - ago, plan.window().end() - ago, worker));
    }
    CompletableFuture<List<Stretch>> all =
        CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
            .thenApply(done -> reads.stream().flatMap(read -> read.join().stream()).toList())
            .exceptionally(failure -> List.of());
    if (all.isDone()) {
      return all;
    }
    Loop.Timer timer = loop.schedule(WAIT_MILLIS, () -> all.complete(List.of()));
    return all.whenComplete((stretches, never) -> timer.cancel());
  }

  private CompletableFuture<List<Stretch>> read(Plan plan, long from, long to, Worker worker) {
    return from < follower.tip().oldest()
        ? CompletableFuture.completedFuture(List.of())
        : past.read(plan.area(), from, to, PATIENCE, worker);
  }
}
