package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static throng.gateway.question.Footprint.PAGE_EPOCHS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.gateway.answer.Answer;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.answer.DistinctVisitors;
import throng.gateway.answer.EpochEstimator;
import throng.gateway.partner.Caller;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrames;
import throng.index.prediction.Prediction;
import throng.protocol.ReplicaReader;

/**
 * Answers counts: question in, answer out. Use it on the loop. A future that fails has a {@link
 * throng.gateway.question.Problem#of(Throwable) problem} for the partner, never a partial answer.
 */
public final class CountExecutor {
  /** For so many outline cells and vertices, a cover takes less time than waking a thread. */
  private static final int MAX_QUICK_COVER = 1000;

  private static final long MIN_HEDGE_MILLIS = 25;
  private static final long MAX_HEDGE_MILLIS = 2000;
  private static final long MIN_DEADLINE_MILLIS = 4000;

  private final ReferenceFrames frames;
  private final StorageReaders readers;
  private final NamedPlaces places;

  CountExecutor(StorageReaders readers, NamedPlaces places) {
    this.frames = readers.follower().frames();
    this.readers = readers;
    this.places = places;
  }

  /**
   * Answers a plan at the caller's cost and in its turn. {@code finish} runs off the loop if the
   * plan is heavy.
   */
  public <T> CompletableFuture<T> count(
      Caller caller, QuestionPlan plan, Function<Answer, T> finish) {
    return caller.spend(
        Cost.ofCount(plan), Footprint.ofCount(plan), worker -> answer(plan, worker, finish));
  }

  /** Looks up a question's place and epochs, or refuses it. It reads no counts. */
  public CompletableFuture<QuestionPlan> plan(Question question) {
    return readers
        .resolver()
        .window(question.when(), "from", "to")
        .thenApply(window -> plan(question, window).withForecast(question.forecast()));
  }

  /** The highest k of a window's epochs. */
  public int k(Window window) {
    long last = Math.min(window.end() - 1, window.newest());
    return readers.follower().catalog().rulesAt(frames.parameters(), last).k();
  }

  /** Answers a plan, for work that has already been charged and has its turn. */
  public <T> CompletableFuture<T> answer(
      QuestionPlan plan, QuestionWorker worker, Function<Answer, T> finish) {
    AnswerBuilder builder = new AnswerBuilder(plan, EpochEstimator.FROM_CELLS);
    return readPast(plan, builder, worker)
        .thenCompose(done -> newest(plan))
        .thenCompose(
            newest ->
                distinct(plan)
                    .thenCombine(
                        history(plan, worker, newest),
                        (distinct, history) ->
                            predict(
                                plan,
                                newest,
                                whole -> builder.add(newest.orElseThrow(), whole, history),
                                worker,
                                () -> finish.apply(builder.answer(distinct)))))
        .thenCompose(Function.identity());
  }

  /** Adds any predicted epochs to the timeline, and then takes the last step. */
  private <T> CompletableFuture<T> predict(
      QuestionPlan plan,
      Optional<EpochSnapshot> newest,
      Consumer<Prediction> add,
      QuestionWorker worker,
      Supplier<T> last) {
    if (newest.isEmpty()) {
      return worker.compute(last);
    }
    Area area = plan.area().in(newest.get().frame()).orElseThrow();
    return readers
        .predictions()
        .read(
            newest.get(),
            area,
            plan.prediction(),
            timeouts(plan),
            worker,
            whole -> {
              add.accept(whole);
              return last.get();
            });
  }

  private QuestionPlan plan(Question question, Window window) {
    if (question.where() instanceof Where.Drawn drawn) {
      // A question that is asked again may have been read before the rules changed.
      Area area = drawn.area().in(readers.follower().frame()).orElse(drawn.area());
      return QuestionPlan.of(frames.epochs(), area, null, window, question.stepMillis());
    }
    String name = ((Where.Named) question.where()).name();
    return QuestionPlan.of(
        frames.epochs(), places.parts(name, window), window, question.stepMillis());
  }

  private CompletableFuture<Void> readPast(
      QuestionPlan plan, AnswerBuilder builder, QuestionWorker worker) {
    CompletableFuture<Void> read = completedFuture(null);
    for (QuestionPlan.Part part : plan.parts()) {
      if (part.first() < plan.window().split()) {
        read =
            read.thenCompose(done -> cover(part.area(), worker))
                .thenCompose(done -> readPages(plan, part, part.first(), builder, worker));
      }
    }
    return read;
  }

  /** The first use of an area works out its cover, which for a long outline is a worker's job. */
  private static CompletableFuture<Void> cover(Area area, QuestionWorker worker) {
    return area.outlineCells() + area.vertices() <= MAX_QUICK_COVER
        ? completedFuture(null)
        : worker.run(area::partitions);
  }

  private CompletableFuture<Void> readPages(
      QuestionPlan plan,
      QuestionPlan.Part part,
      long from,
      AnswerBuilder builder,
      QuestionWorker worker) {
    long end = Math.min(part.end(), plan.window().split());
    if (from == end) {
      return completedFuture(null);
    }
    long pageEnd = from + PAGE_EPOCHS - Math.floorMod(from + PAGE_EPOCHS, frames.epochsPerSpan());
    long to = Math.min(end, pageEnd);
    return readers
        .past()
        .read(part.area(), from, to, timeouts(plan), worker)
        .thenCompose(spanCountses -> worker.run(() -> spanCountses.forEach(builder::add)))
        .thenCompose(done -> readPages(plan, part, to, builder, worker));
  }

  /** A heavy question is slow on any server, and asking a second would only double the work. */
  private static ReplicaReader.Timeouts timeouts(QuestionPlan plan) {
    long hedge = Math.min(MAX_HEDGE_MILLIS, MIN_HEDGE_MILLIS + (long) Cost.ofCount(plan));
    return new ReplicaReader.Timeouts(hedge, MIN_DEADLINE_MILLIS + 10 * hedge);
  }

  /** What an open window is predicted from, unless that is a gap or does not serve the area. */
  private CompletableFuture<Optional<EpochSnapshot>> newest(QuestionPlan plan) {
    Window window = plan.window();
    return window.closed()
        ? completedFuture(Optional.empty())
        : readers
            .snapshots()
            .find(window.newest())
            .thenApply(found -> found.filter(newest -> plan.area().in(newest.frame()).isPresent()));
  }

  /** What a forecast needs of the past, if there is a newest epoch to make one from. */
  private CompletableFuture<Optional<List<SpanCounts>>> history(
      QuestionPlan plan, QuestionWorker worker, Optional<EpochSnapshot> newest) {
    return newest.isEmpty()
        ? completedFuture(Optional.empty())
        : cover(plan.area(), worker)
            .thenCompose(done -> readers.forecastInputs().read(plan, worker));
  }

  private CompletableFuture<Optional<Answer.People>> distinct(QuestionPlan plan) {
    if (!DistinctVisitors.suits(plan)) {
      return completedFuture(Optional.empty());
    }
    Window window = plan.window();
    int place = requireNonNull(plan.place()).id();
    return readers
        .summaries()
        .read(window.first(), window.end())
        .thenCombine(
            readers.placeCounts().read(place, window.first(), window.end()),
            (summaries, counts) ->
                DistinctVisitors.count(plan, frames.parameters().k(), summaries, counts));
  }
}
