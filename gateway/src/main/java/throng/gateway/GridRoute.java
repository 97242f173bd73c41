package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.gateway.answer.CellMean;
import throng.gateway.answer.ExcludedGridMarks;
import throng.gateway.answer.GridAnswer;
import throng.gateway.answer.GridInUnit;
import throng.gateway.answer.GridMeans;
import throng.gateway.answer.GridPast;
import throng.gateway.answer.GridSums;
import throng.gateway.answer.GridWriter;
import throng.gateway.forecast.ForecastReader;
import throng.gateway.partner.Caller;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Batch;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Terms;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.ExcludedShares;
import throng.gateway.read.StorageReaders;
import throng.gateway.scale.Scales;
import throng.index.prediction.DualSpaceIndex;
import throng.index.zones.TimeZones;
import throng.model.Parameters;
import throng.net.MemoryBudget.Reservation;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.loop.Loop;

/**
 * {@code /v1/grid}: a heat map of one epoch, of a period or of each of its steps, stored or
 * predicted.
 */
public record GridRoute(
    Loop loop,
    Parameters parameters,
    StorageReaders readers,
    ForecastReader forecasts,
    BatchExecutor batches,
    CellMeanCache cellMeans,
    Supplier<Scales> scales)
    implements RequestPipeline.Handler {
  @Override
  public List<AnswerFormat> formats() {
    return List.of(AnswerFormat.JSON, AnswerFormat.CSV, AnswerFormat.GEOJSON);
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    AnswerFormat format = AnswerFormat.of(request, formats());
    return caller
        .read(request.body(), body -> read(body, format))
        .thenCompose(
            body ->
                readers
                    .resolver()
                    .window(caller.key().scope(), body.when(), body.startField(), "to")
                    .thenCompose(
                        window ->
                            ask(
                                caller,
                                body,
                                window,
                                new GridWriter(format, body.terms()),
                                request.memory())));
  }

  private GridQuestion.Body read(byte[] text, AnswerFormat format) {
    GridQuestion.Body body =
        GridQuestion.Body.read(parameters, TimeZones.of(readers.follower().catalog()), text);
    if (body.regions() && format != AnswerFormat.JSON) {
      throw Problem.invalid("regions", "come only in JSON; the other forms hold only the cells");
    }
    return body;
  }

  private CompletableFuture<Response> ask(
      Caller caller, GridQuestion.Body body, Window window, GridWriter writer, Reservation memory) {
    ScopeCheck scope = caller.scope();
    return readers
        .frames()
        .of(window)
        .thenCompose(
            in ->
                caller.readOn(
                    () -> scope.check(in.firstServing(frame -> body.in(frame, window)), window)))
        .thenCompose(
            question -> {
              GridUnits units =
                  new GridUnits(readers, scales.get(), question, body.terms().additions());
              List<Window> steps = body.steps(parameters.epochs(), window);
              return steps.isEmpty()
                  ? caller.holding(
                      Footprint.ofSteps(question.cells()),
                      () ->
                          whole(caller, question, body, window, memory)
                              .thenCompose(
                                  grid ->
                                      units.write(
                                          caller,
                                          window,
                                          grid,
                                          part -> whole(caller, question, body, part, memory),
                                          map -> writer.response(question, map))))
                  : inSteps(caller, question, body, window, units, writer, memory);
            });
  }

  private CompletableFuture<GridAnswer> whole(
      Caller caller,
      GridQuestion question,
      GridQuestion.Body body,
      Window window,
      Reservation memory) {
    return window.length() > 1
        ? means(caller, question, body, window, memory)
        : caller.spend(cost(question, window), worker -> answer(caller, question, window, worker));
  }

  /** Each step is the map of its own period. Only JSON has that of the whole too. */
  private CompletableFuture<Response> inSteps(
      Caller caller,
      GridQuestion question,
      GridQuestion.Body body,
      Window window,
      GridUnits units,
      GridWriter writer,
      Reservation memory) {
    List<Window> steps = body.steps(parameters.epochs(), window);
    steps.forEach(step -> caller.scope().clock().requireWholeSteps("step", step.first()));
    boolean json = writer.format() == AnswerFormat.JSON;
    Reservation held = memory.another();
    List<Window> all = json ? Stream.concat(steps.stream(), Stream.of(window)).toList() : steps;
    List<Window> together = steps.stream().filter(step -> isByTile(question, step)).toList();
    List<GridAnswer> summed = new ArrayList<>();
    List<GridInUnit> maps = new ArrayList<>();
    CompletableFuture<?> counted =
        completedFuture(Footprint.ofSteps(question.cells() * all.size()))
            .thenAccept(bytes -> Footprint.reserve(held, bytes))
            .thenCompose(
                done -> byTile(caller, question, body.terms(), together, json && window.closed()))
            .thenAccept(summed::addAll);
    for (Window each : all) {
      counted =
          counted
              .thenCompose(
                  done ->
                      maps.size() < summed.size()
                          ? completedFuture(summed.get(maps.size()))
                          : means(caller, question, body, each, memory))
              .thenCompose(
                  grid ->
                      units.write(
                          caller,
                          each,
                          grid,
                          part -> whole(caller, question, body, part, memory),
                          Function.identity()))
              .thenAccept(maps::add);
    }
    return counted
        .thenCompose(
            done ->
                caller.readOn(
                    () ->
                        json
                            ? writer.response(
                                question,
                                maps.get(steps.size()).with(maps.subList(0, steps.size())))
                            : writer.table(question, maps)))
        .whenComplete((response, failure) -> held.release());
  }

  private CompletableFuture<GridAnswer> means(
      Caller caller,
      GridQuestion question,
      GridQuestion.Body body,
      Window window,
      Reservation memory) {
    Footprint.reserve(memory, Footprint.ofMeans(question.cells() - question.hidden().size()));
    if (isByTile(question, window)) {
      return byTile(caller, question, body.terms(), List.of(window), false)
          .thenApply(maps -> maps.get(0));
    }
    ExcludedShares shares = readers.excluded().get();
    return byCell(caller, question, body.terms().ofCell(), window)
        .thenCompose(
            means ->
                caller.readOn(
                    () ->
                        new ExcludedGridMarks(question, window, shares)
                            .addTo(GridMeans.of(question, window, means))));
  }

  private boolean isByTile(GridQuestion question, Window window) {
    return window.closed() && readers.tiles().readsHours() && PeriodMapReader.suits(question);
  }

  /** The maps of steps that follow each other and then, if it is wanted, that of them all. */
  private CompletableFuture<List<GridAnswer>> byTile(
      Caller caller, GridQuestion question, Terms terms, List<Window> steps, boolean withWhole) {
    if (steps.isEmpty()) {
      return completedFuture(List.of());
    }
    Window whole =
        new Window(steps.get(0).first(), Iterables.getLast(steps).end(), steps.get(0).newest());
    ExcludedShares shares = readers.excluded().get();
    return caller.spend(
        Cost.ofMeans(question.cells() - question.hidden().size(), whole.length(), steps.size()),
        worker ->
            new PeriodMapReader(loop, readers, cellMeans, question, steps, worker)
                .read()
                .thenCompose(
                    sums ->
                        worker
                            .offLoop()
                            .map(
                                IntStream.range(0, steps.size() + (withWhole ? 1 : 0))
                                    .boxed()
                                    .toList(),
                                at ->
                                    at < steps.size()
                                        ? map(question, terms, steps.get(at), shares, sums.get(at))
                                        : map(
                                            question,
                                            terms,
                                            whole,
                                            shares,
                                            cell ->
                                                CellMean.ofAll(
                                                    Lists.transform(
                                                        sums, step -> step.apply(cell)))))));
  }

  private static GridAnswer map(
      GridQuestion question,
      Terms terms,
      Window window,
      ExcludedShares shares,
      IntFunction<CellMean> sums) {
    ExcludedGridMarks marks = new ExcludedGridMarks(question, window, shares);
    List<GridMeans.Cell> cells =
        question
            .shown()
            .mapToObj(cell -> sums.apply(cell).in(window, marks.isAll(cell), terms.additions()))
            .toList();
    return marks.addTo(GridMeans.of(question, window, cells));
  }

  /** Each cell is a count of its own, with its own forecast. */
  private CompletableFuture<List<GridMeans.Cell>> byCell(
      Caller caller, GridQuestion question, Terms terms, Window window) {
    List<Batch.Item> cells =
        question
            .shown()
            .mapToObj(
                cell ->
                    new Batch.Item(
                        "bbox", "", null, () -> new Where.Drawn(question.area(cell)), false))
            .toList();
    return batches.each(
        cells,
        cell ->
            batches.count(caller, cell, terms, window, item -> GridMeans.Cell.of(item.answer())));
  }

  private static double cost(GridQuestion question, Window window) {
    int partitions = DualSpaceIndex.reach(question.frame(), question.raster().served(), 0).size();
    return Cost.ofGrid(partitions, question.cells(), question.regions(), !window.closed());
  }

  private CompletableFuture<GridAnswer> answer(
      Caller caller, GridQuestion question, Window window, QuestionWorker worker) {
    ExcludedShares shares = readers.excluded().get();
    return readers
        .snapshots()
        .find(Math.min(window.first(), window.newest()))
        .thenCompose(
            source ->
                source.isEmpty() || !question.isIn(source.get().frame())
                    ? worker.compute(() -> GridAnswer.ofGap(question, window))
                    : answer(caller, question, window, source.get(), worker))
        .thenCompose(
            answer ->
                worker.compute(
                    () -> new ExcludedGridMarks(question, window, shares).addTo(answer)));
  }

  private CompletableFuture<GridAnswer> answer(
      Caller caller,
      GridQuestion question,
      Window window,
      EpochSnapshot source,
      QuestionWorker worker) {
    return worker
        .compute(() -> new GridSums(question, source, window.first()))
        .thenCompose(
            sums ->
                sums.addAll(batch -> readers.snapshots().read(source, batch), worker)
                    .thenCompose(
                        done ->
                            window.closed()
                                ? CompletableFuture.completedFuture(GridPast.NONE)
                                : forecasts.read(question, window, source, worker, caller::charge))
                    .thenCompose(read -> worker.compute(() -> GridAnswer.of(window, sums, read))));
  }
}
