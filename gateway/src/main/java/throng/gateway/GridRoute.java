package throng.gateway;

import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.GridAnswer;
import throng.gateway.answer.GridPast;
import throng.gateway.answer.GridSums;
import throng.gateway.forecast.ForecastReader;
import throng.gateway.partner.Caller;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.Cost;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.StorageReaders;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Parameters;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code POST /v1/grid}: a heat map of one epoch, stored or predicted. */
final class GridRoute implements RequestPipeline.Handler {
  private final Parameters parameters;
  private final StorageReaders readers;
  private final ForecastReader forecasts;

  GridRoute(Parameters parameters, StorageReaders readers, ForecastReader forecasts) {
    this.parameters = parameters;
    this.forecasts = forecasts;
    this.readers = readers;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    return caller
        .read(request.body(), body -> GridQuestion.Body.read(parameters, body))
        .thenCompose(
            body ->
                readers
                    .resolver()
                    .window(caller.key().scope(), body.when(), "time", "time")
                    .thenCompose(window -> ask(caller, body, window)));
  }

  private CompletableFuture<Response> ask(Caller caller, GridQuestion.Body body, Window window) {
    ScopeCheck scope = caller.scope();
    return readers
        .frames()
        .of(window)
        .thenCompose(in -> caller.readOn(() -> scope.check(in.firstServing(body::in), window)))
        .thenCompose(
            question ->
                caller.spend(cost(question, window), worker -> answer(question, window, worker)));
  }

  private static double cost(GridQuestion question, Window window) {
    int partitions = DualSpaceIndex.reach(question.frame(), question.raster().served(), 0).size();
    return Cost.ofGrid(partitions, question.cells(), question.regions(), !window.closed());
  }

  private CompletableFuture<Response> answer(
      GridQuestion question, Window window, QuestionWorker worker) {
    return readers
        .snapshots()
        .find(Math.min(window.first(), window.newest()))
        .thenCompose(
            source ->
                source.isEmpty() || !question.isIn(source.get().frame())
                    ? worker.compute(() -> AnswerJson.response(GridAnswer.ofGap(question, window)))
                    : answer(question, window, source.get(), worker));
  }

  private CompletableFuture<Response> answer(
      GridQuestion question, Window window, EpochSnapshot source, QuestionWorker worker) {
    return worker
        .compute(() -> new GridSums(question, source, window.first()))
        .thenCompose(
            sums ->
                sums.addAll(batch -> readers.snapshots().read(source, batch), worker)
                    .thenCompose(
                        done ->
                            window.closed()
                                ? CompletableFuture.completedFuture(GridPast.NONE)
                                : forecasts.read(question, window, source, worker))
                    .thenCompose(
                        read ->
                            worker.compute(
                                () -> AnswerJson.response(GridAnswer.of(window, sums, read)))));
  }
}
