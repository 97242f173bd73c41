package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static throng.gateway.question.Footprint.PAGE_EPOCHS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import throng.gateway.answer.Answer;
import throng.gateway.answer.Distinct;
import throng.gateway.answer.Forecaster;
import throng.gateway.answer.Prediction;
import throng.gateway.answer.Timeline;
import throng.gateway.partner.Caller;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Plan;
import throng.gateway.question.Question;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.question.Worker;
import throng.gateway.read.Snapshot;
import throng.gateway.read.Store;
import throng.index.Area;
import throng.index.DualSpaceIndex;
import throng.index.Frame;
import throng.protocol.Replicas;

/**
 * Answers counts: question in, answer out. Use it on the loop. A future that fails has a {@link
 * throng.gateway.question.Problem#of(Throwable) problem} for the partner, never a partial answer.
 */
public final class Counter {
  /** For so many outline cells and vertices, a cover takes less time than waking a thread. */
  private static final int MAX_QUICK_COVER = 1000;

  /** One fewer than the threads that a key may use, so that its other questions go on. */
  private static final int MAX_PARTS = 3;

  private static final long MIN_HEDGE_MILLIS = 25;
  private static final long MAX_HEDGE_MILLIS = 2000;
  private static final long MIN_DEADLINE_MILLIS = 4000;

  private final Frame frame;
  private final Store store;
  private final Places places;

  Counter(Frame frame, Store store, Places places) {
    this.frame = frame;
    this.store = store;
    this.places = places;
  }

  /**
   * Answers a plan at the caller's cost and in its turn. {@code finish} runs off the loop if the
   * plan is heavy.
   */
  public <T> CompletableFuture<T> count(Caller caller, Plan plan, Function<Answer, T> finish) {
    return caller.spend(
        Cost.ofCount(plan), Footprint.ofCount(plan), worker -> answer(plan, worker, finish));
  }

  /** Looks up a question's place and epochs, or refuses it. It reads no counts. */
  public CompletableFuture<Plan> plan(Question question) {
    return store
        .calendar()
        .window(question.when(), "from", "to")
        .thenApply(window -> plan(question, window).withForecast(question.forecast()));
  }

  /** Answers a plan, for work that has already been charged and has its turn. */
  public <T> CompletableFuture<T> answer(Plan plan, Worker worker, Function<Answer, T> finish) {
    Timeline timeline = new Timeline(plan, frame);
    return readPast(plan, timeline, worker)
        .thenCompose(done -> newest(plan.window()))
        .thenCompose(
            newest ->
                distinct(plan)
                    .thenCombine(
                        forecaster(plan, timeline, worker, newest),
                        (distinct, forecaster) ->
                            predict(
                                plan,
                                newest,
                                timeline,
                                worker,
                                () -> finish.apply(forecaster.apply(timeline.answer(distinct))))))
        .thenCompose(Function.identity());
  }

  /**
   * Adds any predicted epochs to the timeline, and then takes the last step. A prediction's time
   * follows the crowd that passes, which its cost can't know. So it never runs on the loop, and
   * threads share a large one.
   */
  private static <T> CompletableFuture<T> predict(
      Plan plan, Optional<Snapshot> newest, Timeline timeline, Worker worker, Supplier<T> last) {
    if (newest.isEmpty()) {
      return worker.compute(last);
    }
    Window window = plan.window();
    List<DualSpaceIndex> parts =
        newest.get().index().split(plan.area(), window.split(), window.predicted(), MAX_PARTS);
    Function<Prediction, T> then =
        whole -> {
          timeline.add(newest.get().summary(), whole);
          return last.get();
        };
    if (parts.size() == 1) {
      return worker.offLoop().compute(() -> then.apply(Prediction.of(plan, parts.get(0))));
    }
    return parts.stream()
        .map(part -> worker.offLoop().compute(() -> Prediction.of(plan, part)))
        .reduce((some, more) -> some.thenCombine(more, Prediction::plus))
        .orElseThrow()
        .thenCompose(whole -> worker.compute(() -> then.apply(whole)));
  }

  private Plan plan(Question question, Window window) {
    if (question.where() instanceof Where.Drawn drawn) {
      return Plan.of(frame.epochs(), drawn.area(), null, window, question.stepMillis());
    }
    String name = ((Where.Named) question.where()).name();
    return Plan.of(frame.epochs(), places.parts(name, window), window, question.stepMillis());
  }

  private CompletableFuture<Void> readPast(Plan plan, Timeline timeline, Worker worker) {
    CompletableFuture<Void> read = completedFuture(null);
    for (Plan.Part part : plan.parts()) {
      if (part.first() < plan.window().split()) {
        read =
            read.thenCompose(done -> cover(part.area(), worker))
                .thenCompose(done -> readPages(plan, part, part.first(), timeline, worker));
      }
    }
    return read;
  }

  /** The first use of an area works out its cover, which for a long outline is a worker's job. */
  private static CompletableFuture<Void> cover(Area area, Worker worker) {
    return area.outlineCells() + area.vertices() <= MAX_QUICK_COVER
        ? completedFuture(null)
        : worker.run(area::partitions);
  }

  private CompletableFuture<Void> readPages(
      Plan plan, Plan.Part part, long from, Timeline timeline, Worker worker) {
    long end = Math.min(part.end(), plan.window().split());
    if (from == end) {
      return completedFuture(null);
    }
    long pageEnd = from + PAGE_EPOCHS - Math.floorMod(from + PAGE_EPOCHS, frame.epochsPerSpan());
    long to = Math.min(end, pageEnd);
    return store
        .past()
        .read(part.area(), from, to, patience(plan), worker)
        .thenCompose(stretches -> worker.run(() -> stretches.forEach(timeline::add)))
        .thenCompose(done -> readPages(plan, part, to, timeline, worker));
  }

  /** A heavy question is slow on any server, and asking a second would only double the work. */
  private static Replicas.Patience patience(Plan plan) {
    long hedge = Math.min(MAX_HEDGE_MILLIS, MIN_HEDGE_MILLIS + (long) Cost.ofCount(plan));
    return new Replicas.Patience(hedge, MIN_DEADLINE_MILLIS + 10 * hedge);
  }

  /** What an open window is predicted from, unless that is a gap. */
  private CompletableFuture<Optional<Snapshot>> newest(Window window) {
    return window.closed()
        ? completedFuture(Optional.empty())
        : store.snapshots().read(window.newest());
  }

  /** What adds the forecast to an exact answer, if the plan has one. */
  private CompletableFuture<UnaryOperator<Answer>> forecaster(
      Plan plan, Timeline timeline, Worker worker, Optional<Snapshot> newest) {
    if (!plan.forecast()) {
      return completedFuture(UnaryOperator.identity());
    }
    return cover(plan.area(), worker)
        .thenCompose(done -> store.precedents().read(plan, worker))
        .thenApply(
            precedents ->
                exact ->
                    new Forecaster(plan, precedents).addTo(exact, newest, timeline.predicted()));
  }

  private CompletableFuture<Optional<Answer.People>> distinct(Plan plan) {
    if (!Distinct.suits(plan)) {
      return completedFuture(Optional.empty());
    }
    Window window = plan.window();
    int place = requireNonNull(plan.place()).id();
    return store
        .summaries()
        .read(window.first(), window.end())
        .thenCombine(
            store.placeCounts().read(place, window.first(), window.end()),
            (summaries, counts) -> Distinct.count(plan, frame.k(), summaries, counts));
  }
}
