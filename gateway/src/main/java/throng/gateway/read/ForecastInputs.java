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
import throng.index.geometry.ReferenceFrames;
import throng.index.places.PlaceForecast;
import throng.index.prediction.Forecast;
import throng.index.prediction.Gathering;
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

  /**
   * A named place's own counts, if it has one in the newest epoch, and otherwise the cells'.
   *
   * @param phones in the whole service area in the newest epoch
   */
  public record Past(List<SpanCounts> cells, @Nullable OwnCounts place, double phones) {}

  /** A place's counts, with the summaries of their epochs. */
  public record OwnCounts(PlaceHours hours, List<EpochSummary> summaries, ReferenceFrames frames) {}

  private final Loop loop;
  private final ManifestFollower follower;
  private final HistoryReader past;
  private final PlaceReader places;
  private final PhoneTotals totals;

  ForecastInputs(Loop loop, ManifestFollower follower, HistoryReader past, PlaceReader places) {
    this.loop = loop;
    this.follower = follower;
    this.past = past;
    this.places = places;
    totals = new PhoneTotals(follower, past);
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
    CompletableFuture<Double> phones = totals.in(newest, TIMEOUTS, worker);
    CompletableFuture<Optional<Past>> all =
        (counted
                ? readPlace(plan, requireNonNull(place))
                    .thenCombine(phones, (own, total) -> new Past(List.of(), own, total))
                : readCells(plan, worker)
                    .thenCombine(phones, (cells, total) -> new Past(cells, null, total)))
            .thenApply(Optional::of)
            .exceptionally(failure -> Optional.empty());
    if (all.isDone()) {
      return all;
    }
    Loop.Timer timer = loop.schedule(WAIT_MILLIS, () -> all.complete(Optional.empty()));
    return all.whenComplete((read, never) -> timer.cancel());
  }

  private CompletableFuture<OwnCounts> readPlace(QuestionPlan plan, Place place) {
    PlaceHours hours = places.open(place);
    Window window = plan.window();
    return all(PlaceForecast.reads(
                plan.epochs(), place.minStayMillis(), window.newest(), window.end())
            .subRangeSet(Range.atLeast(follower.range().oldest()))
            .asRanges()
            .stream()
            .map(run -> places.read(hours, run.lowerEndpoint(), run.upperEndpoint(), TIMEOUTS))
            .toList())
        .thenApply(summaries -> new OwnCounts(hours, summaries, follower.frames()));
  }

  private CompletableFuture<List<SpanCounts>> readCells(QuestionPlan plan, QuestionWorker worker) {
    long newest = plan.window().newest();
    long trendStart = newest - Forecast.trendEpochs(plan.epochs());
    List<CompletableFuture<List<SpanCounts>>> reads = new ArrayList<>();
    reads.add(read(plan, Math.max(trendStart, follower.range().oldest()), newest + 1, worker));
    for (int back : Forecast.DAYS_BACK) {
      long ago = back * Forecast.dayEpochs(plan.epochs());
      reads.add(read(plan, trendStart - ago, plan.window().end() - ago, worker));
    }
    // In a young cluster, the first epochs may lack feeds that had yet to start.
    long oldest = follower.range().oldest();
    Gathering.earlierEpochs(plan.epochs(), newest)
        .map(epoch -> epoch < oldest ? oldest + Forecast.trendEpochs(plan.epochs()) : epoch)
        .filter(epoch -> epoch < trendStart)
        .distinct()
        .forEach(epoch -> reads.add(read(plan, epoch, epoch + 1, worker)));
    return all(reads);
  }

  private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<List<T>>> reads) {
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> reads.stream().flatMap(read -> read.join().stream()).toList());
  }

  private CompletableFuture<List<SpanCounts>> read(
      QuestionPlan plan, long from, long to, QuestionWorker worker) {
    return from < follower.range().oldest()
        ? CompletableFuture.completedFuture(List.of())
        : past.read(plan.area(), from, to, TIMEOUTS, worker);
  }
}
