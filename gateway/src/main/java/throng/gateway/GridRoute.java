package throng.gateway;

import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.AnswerJson;
import throng.gateway.answer.GridAnswer;
import throng.gateway.partner.Caller;
import throng.gateway.question.Cost;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.Window;
import throng.gateway.question.Worker;
import throng.gateway.read.Store;
import throng.index.Frame;
import throng.model.Parameters;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code POST /v1/grid}: a heat map of one epoch, stored or predicted. */
final class GridRoute implements Front.Handler {
  private final Parameters parameters;
  private final Frame frame;
  private final Store store;

  GridRoute(Parameters parameters, Frame frame, Store store) {
    this.parameters = parameters;
    this.frame = frame;
    this.store = store;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    return caller
        .read(request.body(), body -> GridQuestion.read(parameters, frame, body))
        .thenCompose(question -> ask(caller, question));
  }

  private CompletableFuture<Response> ask(Caller caller, GridQuestion question) {
    double cost = Cost.ofGrid(question.cells(), question.regions());
    return store
        .calendar()
        .window(question.when(), "time", "time")
        .thenCompose(window -> caller.spend(cost, worker -> answer(question, window, worker)));
  }

  private CompletableFuture<Response> answer(GridQuestion question, Window window, Worker worker) {
    return store
        .snapshots()
        .read(Math.min(window.first(), window.newest()))
        .thenCompose(
            source ->
                worker.compute(
                    () -> AnswerJson.response(GridAnswer.of(frame, question, window, source))));
  }
}
