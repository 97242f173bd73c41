package throng.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.PlaceMetrics;
import throng.gateway.partner.Caller;
import throng.gateway.question.Batch;
import throng.gateway.question.Fields;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.Unit;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.index.zones.TimeZones;
import throng.model.Json;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code GET /v1/metrics}: a key's places in the newest epoch, for Prometheus. */
public record MetricsRoute(StorageReaders readers, BatchExecutor batches)
    implements RequestPipeline.Handler {
  private static final List<String> FIELDS = List.of("places", Unit.FIELD, "max_staleness");

  /** Its numbers, labels and lines. */
  private static final int BYTES_PER_PLACE = 800;

  /** It has one form, whatever a scraper would prefer. */
  @Override
  public void check(Request request) {
    if (request.parameter("format") != null) {
      throw Problem.invalid("format", "this route has only Prometheus's text format");
    }
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    caller.monitors();
    return caller
        .read(request.body(), this::read)
        .thenCompose(
            batch ->
                readers
                    .resolver()
                    .window(caller.key().scope(), batch.terms().when(), "from", "to")
                    .thenCompose(
                        window ->
                            batches.holding(
                                caller,
                                batch,
                                /* keepsAnswers= */ true,
                                () -> answer(caller, request, batch, window))));
  }

  private Batch read(byte[] asked) {
    Fields fields = Fields.read(asked, FIELDS);
    ObjectNode body =
        Json.MAPPER.createObjectNode().put("places", "*").put(Unit.FIELD, Unit.PHONES.word());
    FIELDS.stream()
        .filter(field -> fields.get(field) != null)
        .forEach(field -> body.set(field, fields.get(field)));
    return Batch.read(
        readers.follower().frame(), TimeZones.of(readers.follower().catalog()), Json.write(body));
  }

  private CompletableFuture<Response> answer(
      Caller caller, Request request, Batch batch, Window window) {
    Instant end = readers.follower().frames().epochs().start(window.end());
    // A place that has yet to begin, or is retired, has no counts of its own.
    return batches
        .watched(caller, batch, window)
        .thenCompose(watched -> batches.checked(caller, batch, watched.current(), window))
        .thenCompose(
            items -> {
              Footprint.reserve(request.memory(), (long) BYTES_PER_PLACE * items.size());
              return batches.answers(caller, items, batch.terms(), window);
            })
        .thenCompose(
            answers ->
                caller.readOn(
                    () ->
                        PlaceMetrics.response(
                            answers.stream().map(PlaceMetrics::of).toList(), end)));
  }
}
