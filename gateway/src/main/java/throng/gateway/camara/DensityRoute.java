package throng.gateway.camara;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Geometry;
import throng.gateway.CountExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.answer.AnswerJson;
import throng.gateway.camara.DensityAnswer.DataType;
import throng.gateway.camara.DensityAnswer.Interval;
import throng.gateway.camara.DensityAnswer.Status;
import throng.gateway.camara.DensityAnswer.Value;
import throng.gateway.camara.DensityQuestion.Cell;
import throng.gateway.partner.Caller;
import throng.gateway.partner.KeyGround;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Unit;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.gateway.read.EpochFrames;
import throng.gateway.read.WindowResolver;
import throng.gateway.scale.Factor;
import throng.gateway.scale.PhoneShares;
import throng.gateway.scale.Scales;
import throng.gateway.scale.Zoning;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Epochs;
import throng.net.http.Request;
import throng.net.http.Response;

/** Population Density Data: an hourly series for each geohash cell. */
record DensityRoute(
    DensityVersion version,
    EpochFrames frames,
    WindowResolver resolver,
    CountExecutor countExecutor)
    implements RequestPipeline.Handler {
  static final String SCOPE = "population-density-data:read";

  private static final String UNIT = "Throng-Unit";

  /** How many of one request's counts are under way at once. */
  private static final int PARALLEL_COUNTS = 8;

  /** Cutting a polygon into cells. It is more than a light question, so it runs off the loop. */
  private static final double CUTTING_COST = 20;

  /** How many cells a polygon has is known only once each has its area and its plan. */
  private static final long MOST_BYTES = DensityQuestion.MAX_VALUES * Footprint.ofShape(10);

  /**
   * One cell in so many hours. A cell outside the service area, or that juts out of the key's, has
   * no plan.
   */
  private record Part(String geohash, int hours, Optional<QuestionPlan> plan) {}

  private record Cut(Status status, List<Part> parts) {}

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    return caller
        .read(request.body(), body -> DensityQuestion.read(body, version))
        .thenCompose(
            question ->
                window(caller, question)
                    .thenCompose(w -> caller.holding(MOST_BYTES, () -> ask(caller, question, w))));
  }

  /** Where the calendar refuses a period, the specification has a code for why. */
  private CompletableFuture<Window> window(Caller caller, DensityQuestion question) {
    Period period = question.period();
    // All of its first hour must still be kept.
    return resolver
        .window(
            caller.key().scope(),
            new Period(period.hours().get(0).start(), period.end()).when(),
            DensityQuestion.START,
            DensityQuestion.END)
        .exceptionallyCompose(
            failure -> {
              Problem problem = Problem.of(failure);
              if (problem.kind() == Problem.Kind.EXPIRED) {
                throw DensityQuestion.TOO_EARLY.because(String.valueOf(problem.getMessage()));
              }
              if (problem.kind() == Problem.Kind.INVALID) {
                question.checkPeriod(frames.newest().epochs(), resolver.newest());
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Response> ask(Caller caller, DensityQuestion question, Window window) {
    question.checkPeriod(frames.newest().epochs(), window.newest());
    ScopeCheck scope = caller.scope();
    return frames
        .of(window)
        .thenCompose(
            in ->
                caller.spend(
                    CUTTING_COST,
                    worker ->
                        worker.compute(() -> cut(scope, question, in.own(), window.newest()))))
        .thenCompose(
            cut ->
                cut.parts.isEmpty()
                    ? completedFuture(AnswerJson.response(DensityAnswer.OUTSIDE))
                    : caller.spend(
                        cost(cut.parts),
                        worker ->
                            answer(
                                question, cut.status, cut.parts, countExecutor.scales(), worker)));
  }

  private static Cut cut(
      ScopeCheck scope, DensityQuestion question, ReferenceFrame frame, long newest) {
    Caller caller = scope.caller();
    Period period = question.period();
    List<Geometry> shapes = question.area().shapes();
    caller.extent().add(Instant.ofEpochMilli(period.start()), Instant.ofEpochMilli(period.end()));
    shapes.forEach(shape -> caller.extent().add(shape.getEnvelopeInternal()));
    if (!shapes.stream().allMatch(shape -> caller.ground().covers(() -> shape))) {
      throw caller.ground().refusal(CamaraShapes.AREA);
    }
    Status status = question.status(frame);
    return new Cut(
        status,
        status == Status.AREA_NOT_SUPPORTED ? List.of() : parts(scope, question, frame, newest));
  }

  /** By cell, and then by time. All have the same newest epoch, however long they take. */
  private static List<Part> parts(
      ScopeCheck scope, DensityQuestion question, ReferenceFrame frame, long newest) {
    KeyGround ground = scope.caller().ground();
    List<Cell> cells =
        question.cells(frame).stream()
            .map(
                cell ->
                    new Cell(
                        cell.geohash(),
                        cell.served().filter(area -> ground.covers(area::geometry))))
            .toList();
    List<List<Window>> runs = new ArrayList<>();
    boolean afterWhole = false;
    for (Period hour : question.period().hours()) {
      When when = question.counted(hour, frame.epochs(), newest).when();
      Window window =
          scope.clock().window(when, newest, DensityQuestion.START, DensityQuestion.END);
      // A key's finest step may widen an hour, and then it is counted alone.
      boolean whole =
          window.closed()
              && window.first() == frame.epochs().at(hour.start())
              && window.length() == frame.epochsPerSpan();
      if (!whole || !afterWhole) {
        runs.add(new ArrayList<>());
      }
      Iterables.getLast(runs).add(window);
      afterWhole = whole;
    }
    List<Part> parts = new ArrayList<>();
    for (Cell cell : cells) {
      for (List<Window> run : runs) {
        parts.add(
            new Part(
                cell.geohash(), run.size(), cell.served().map(area -> series(scope, area, run))));
      }
    }
    return parts;
  }

  /** Of equal windows that follow each other. Each must be in the key's scope by itself. */
  private static QuestionPlan series(ScopeCheck scope, Area area, List<Window> hours) {
    Epochs epochs = area.frame().epochs();
    hours.forEach(hour -> scope.check(QuestionPlan.of(epochs, area, hour)));
    Window last = Iterables.getLast(hours);
    return scope
        .check(
            QuestionPlan.of(
                epochs, area, new Window(hours.get(0).first(), last.end(), last.newest())))
        .inSteps(last.length());
  }

  private static double cost(List<Part> parts) {
    return parts.stream().flatMap(part -> part.plan().stream()).mapToDouble(Cost::ofCount).sum();
  }

  /** Each count waits for an earlier one, so a failure stops those behind it. */
  private CompletableFuture<Response> answer(
      DensityQuestion question,
      Status status,
      List<Part> parts,
      Scales scales,
      QuestionWorker worker) {
    List<CompletableFuture<List<Value>>> values = new ArrayList<>();
    for (Part part : parts) {
      values.add(
          values.size() < PARALLEL_COUNTS
              ? values(part, scales, worker)
              : values
                  .get(values.size() - PARALLEL_COUNTS)
                  .thenCompose(earlier -> values(part, scales, worker)));
    }
    return CompletableFuture.allOf(values.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> values.stream().flatMap(some -> some.join().stream()).toList())
        .thenCompose(
            all -> worker.compute(() -> AnswerJson.response(answer(question, status, all))))
        .thenApply(response -> response.withHeader(UNIT, units(question, scales)));
  }

  /**
   * The specification counts people, and has no field for a unit. An hour that began before the
   * first scale stays in phones, since its answer may be closed.
   */
  private String units(DensityQuestion question, Scales scales) {
    return question.period().hours().stream()
        .map(
            hour ->
                scales.began(frames.newest().epochs().at(hour.start())) ? Unit.PEOPLE : Unit.PHONES)
        .distinct()
        .map(Unit::word)
        .collect(Collectors.joining(", "));
  }

  /** An hour's factor. Across a change, it is weighted by the cell's phones on each side. */
  private CompletableFuture<Factor> factor(
      Scales scales, QuestionPlan plan, Window hour, QuestionWorker worker) {
    Area cell = plan.area();
    if (!scales.began(hour.first() - Math.floorMod(hour.first(), cell.frame().epochsPerSpan()))) {
      return completedFuture(Factor.of(1));
    }
    List<Scales.Stretch> stretches = scales.in(hour);
    if (stretches.size() == 1) {
      Zoning only = stretches.get(0).zoning();
      return only.hasZones()
          ? worker.compute(() -> only.byGround(cell::geometry))
          : completedFuture(only.byGround(cell::geometry));
    }
    List<Long> starts = stretches.stream().map(each -> each.window().first()).toList();
    return countExecutor.answer(
        QuestionPlan.inSlices(plan.epochs(), cell, hour, starts),
        worker,
        answer ->
            PhoneShares.of(
                Streams.zip(
                        stretches.stream(),
                        requireNonNull(answer.series()).stream(),
                        (each, phones) ->
                            phones.share(each.zoning().byGround(cell::geometry), each.window()))
                    .toList()));
  }

  private static DensityAnswer answer(DensityQuestion question, Status status, List<Value> values) {
    List<Period> hours = question.period().hours();
    List<List<Value>> cells = Lists.partition(values, hours.size());
    List<Interval> intervals = new ArrayList<>();
    for (int i = 0; i < hours.size(); i++) {
      int hour = i;
      intervals.add(
          new Interval(
              Instant.ofEpochMilli(hours.get(i).start()),
              Instant.ofEpochMilli(hours.get(i).end()),
              Lists.transform(cells, cell -> cell.get(hour))));
    }
    Status stated = status.with(values);
    return stated == Status.AREA_NOT_SUPPORTED
        ? DensityAnswer.OUTSIDE
        : new DensityAnswer(stated, intervals);
  }

  private CompletableFuture<List<Value>> values(Part part, Scales scales, QuestionWorker worker) {
    Value none = Value.without(part.geohash(), DataType.NO_DATA);
    if (part.plan().isEmpty()) {
      return completedFuture(Collections.nCopies(part.hours(), none));
    }
    QuestionPlan plan = part.plan().get();
    List<Window> hours = IntStream.range(0, part.hours()).mapToObj(plan::windowOf).toList();
    List<Integer> ks = hours.stream().map(countExecutor::k).toList();
    List<CompletableFuture<EpochFrames.Choice>> in = hours.stream().map(frames::of).toList();
    List<Factor> factors = new ArrayList<>();
    CompletableFuture<?> ready = CompletableFuture.allOf(in.toArray(CompletableFuture<?>[]::new));
    for (Window hour : hours) {
      ready =
          ready.thenCompose(done -> factor(scales, plan, hour, worker)).thenAccept(factors::add);
    }
    return ready.thenCompose(
        known ->
            countExecutor.answer(
                plan,
                worker,
                answer ->
                    IntStream.range(0, hours.size())
                        .mapToObj(
                            i ->
                                plan.area()
                                    .in(in.get(i).join().own())
                                    .map(
                                        servedThen ->
                                            Value.of(
                                                part.geohash(),
                                                servedThen,
                                                requireNonNull(answer.series()).get(i),
                                                ks.get(i),
                                                factors.get(i),
                                                version))
                                    .orElse(none))
                        .toList()));
  }
}
