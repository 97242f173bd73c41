package throng.gateway.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.index.places.PlaceForecast;
import throng.index.prediction.Forecast;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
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

  /** A named place's own counts, if it has one in the newest epoch, and otherwise the cells'. */
  public record Past(List<SpanCounts> cells, @Nullable PlaceHours place) {}

  private final Loop loop;
  private final ManifestFollower follower;
  private final HistoryReader past;
  private final PlaceReader places;

  ForecastInputs(Loop loop, ManifestFollower follower, HistoryReader past, PlaceReader places) {
    this.loop = loop;
    this.follower = follower;
    this.past = past;
    this.places = places;
  }

  /**
   * The past of an open window whose area has worked out its partitions, or nothing.
   *
   * @param newest the summary of its newest epoch
   */
  public CompletableFuture<Optional<Past>> read(
      QuestionPlan plan, EpochSummary newest, QuestionWorker worker) {
    Place place = Iterables.getLast(plan.parts()).place();
    boolean counted =
        place != null
            && place.countedIn(plan.epochs().slot(newest.epoch()))
            && newest.has(PlaceBlock.partitionOf(place.id()));
    CompletableFuture<Optional<Past>> all =
        (counted ? readPlace(plan, requireNonNull(place)) : readCells(plan, worker))
            .thenApply(Optional::of)
            .exceptionally(failure -> Optional.empty());
    if (all.isDone()) {
      return all;
    }
    Loop.Timer timer = loop.schedule(WAIT_MILLIS, () -> all.complete(Optional.empty()));
    return all.whenComplete((read, never) -> timer.cancel());
  }

  private CompletableFuture<Past> readPlace(QuestionPlan plan, Place place) {
    PlaceHours hours = places.open(place);
    Window window = plan.window();
    return CompletableFuture.allOf(
            PlaceForecast.reads(plan.epochs(), window.newest(), window.end())
                .subRangeSet(Range.atLeast(follower.range().oldest()))
                .asRanges()
                .stream()
                .map(run -> places.read(hours, run.lowerEndpoint(), run.upperEndpoint(), TIMEOUTS))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> new Past(List.of(), hours));
  }

  private CompletableFuture<Past> readCells(QuestionPlan plan, QuestionWorker worker) {
    long trendStart = plan.window().newest() - Forecast.trendEpochs(plan.epochs());
    List<CompletableFuture<List<SpanCounts>>> reads = new ArrayList<>();
    reads.add(read(plan, trendStart, trendStart + 1, worker));
    for (int back : Forecast.DAYS_BACK) {
      long ago = back * Forecast.dayEpochs(plan.epochs());
      reads.add(read(plan, trendStart - ago, plan.window().end() - ago, worker));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> new Past(reads.stream().flatMap(read -> read.join().stream()).toList(), null));
  }

  private CompletableFuture<List<SpanCounts>> read(
      QuestionPlan plan, long from, long to, QuestionWorker worker) {
    return from < follower.range().oldest()
        ? CompletableFuture.completedFuture(List.of())
        : past.read(plan.area(), from, to, TIMEOUTS, worker);
  }
}
