package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import throng.gateway.answer.BatchWriter;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.partner.Caller;
import throng.gateway.partner.Extent;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Batch;
import throng.gateway.question.Cost;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.Window;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.index.zones.TimeZones;
import throng.net.MemoryBudget;
import throng.net.http.Request;
import throng.net.http.Response;

/** {@code /v1/counts}: many places or areas at once, as JSON, one long CSV or GeoJSON. */
public final class BatchRoute implements RequestPipeline.Handler {
  private static final int BYTES_PER_ENTRY = 1000;

  /**
   * All that an answer, and a key's right to it, depend on. The window has the newest epoch, so no
   * answer is given again in a later one.
   */
  private record Asking(
      int history,
      long catalog,
      String keyHash,
      AnswerFormat format,
      HashCode body,
      Window window) {}

  private record Answered(Response response, int items, Extent extent) {}

  private final StorageReaders readers;
  private final BatchExecutor batches;

  /** A control room shows one board on many screens. */
  private final Cache<Asking, Answered> answered =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MemoryBudget.partOfMemory(32))
          .weigher(
              (Asking asking, Answered answer) -> BYTES_PER_ENTRY + answer.response.body().length)
          .build();

  public BatchRoute(StorageReaders readers, BatchExecutor batches) {
    this.readers = readers;
    this.batches = batches;
  }

  @Override
  public List<AnswerFormat> formats() {
    return List.of(AnswerFormat.JSON, AnswerFormat.CSV, AnswerFormat.GEOJSON);
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    Footprint.reserve(request.memory(), Footprint.ofKept(request.body()));
    return caller
        .read(
            request.body(),
            body ->
                Batch.read(
                    readers.follower().frame(), TimeZones.of(readers.follower().catalog()), body))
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
    if (batch.terms().additions().flat() && format != AnswerFormat.GEOJSON) {
      throw Problem.invalid("flat", "is a form of GeoJSON, so ask with format=geojson");
    }
    ManifestFollower follower = readers.follower();
    Asking asking =
        new Asking(
            follower.history(),
            follower.catalog().version(),
            caller.key().hash(),
            format,
            Hashing.sha256().hashBytes(request.body()),
            window);
    Answered known = answered.getIfPresent(asking);
    if (known != null) {
      caller.extent().add(known.extent);
      caller.charge(Cost.REPEAT * known.items);
      return completedFuture(known.response);
    }
    BatchWriter writer = new BatchWriter(format, batch.terms());
    BiFunction<Batch.Item, ItemAnswer, byte[]> write = (item, answer) -> writer.write(answer);
    return batches
        .items(caller, batch, window)
        .thenCompose(
            items -> batches.write(caller, items, batch.terms(), window, request.memory(), write))
        .thenCompose(
            texts ->
                caller.readOn(
                    () ->
                        new Answered(
                            format.response(writer.join(texts)), texts.size(), caller.extent())))
        .thenApply(
            whole -> {
              answered.put(asking, whole);
              return whole.response;
            });
  }
}
