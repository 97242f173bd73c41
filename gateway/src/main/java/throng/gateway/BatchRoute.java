package throng.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.BatchWriter;
import throng.gateway.partner.Caller;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Batch;
import throng.gateway.question.Footprint;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code POST /v1/counts}: many places or areas at once, as JSON, one long CSV or GeoJSON. */
record BatchRoute(StorageReaders readers, BatchExecutor batches)
    implements RequestPipeline.Handler {
  @Override
  public List<AnswerFormat> formats() {
    return List.of(AnswerFormat.JSON, AnswerFormat.CSV, AnswerFormat.GEOJSON);
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    Footprint.reserve(request.memory(), Footprint.ofKept(request.body()));
    return caller
        .read(request.body(), body -> Batch.read(readers.follower().frame(), body))
        .thenCompose(
            batch ->
                readers
                    .resolver()
                    .window(caller.key().scope(), batch.terms().when(), "from", "to")
                    .thenCompose(window -> answer(caller, request, batch, window)));
  }

  private CompletableFuture<Response> answer(
      Caller caller, Request request, Batch batch, Window window) {
    AnswerFormat format = AnswerFormat.of(request, formats());
    BatchWriter writer = new BatchWriter(format, batch.terms());
    return batches
        .items(caller, batch, window, /* pending= */ true)
        .thenCompose(
            items ->
                batches.write(
                    caller,
                    items,
                    batch.terms(),
                    window,
                    request.memory(),
                    (item, answer) -> writer.write(answer)))
        .thenCompose(texts -> caller.readOn(() -> format.response(writer.join(texts))));
  }
}
