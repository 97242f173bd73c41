package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import throng.gateway.answer.BatchWriter;
import throng.gateway.answer.ItemAnswer;
import throng.gateway.memory.LruCache;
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
import throng.net.MemoryBudget.Reservation;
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

  private record Answered(Response response, double costAgain, Extent extent) {}

  private final StorageReaders readers;
  private final BatchExecutor batches;

  /** A control room shows one board on many screens. */
  private final LruCache<Asking, Answered> answered;

  public BatchRoute(StorageReaders readers, BatchExecutor batches) {
    answered =
        readers
            .heap()
            .cache(
                MemoryBudget.partOfMemory(32),
                (asking, answer) -> BYTES_PER_ENTRY + answer.response.body().length);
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
    // Screens that ask together wait for the first, and then find its answer.
    return repeat(caller, asking)
        .orElseGet(
            () ->
                batches.holding(
                    caller,
                    batch,
                    /* keepsAnswers= */ false,
                    () ->
                        repeat(caller, asking)
                            .orElseGet(() -> workOut(caller, request, batch, asking))));
  }

  private Optional<CompletableFuture<Response>> repeat(Caller caller, Asking asking) {
    Answered known = answered.getIfPresent(asking);
    if (known == null) {
      return Optional.empty();
    }
    caller.extent().add(known.extent);
    caller.charge(known.costAgain);
    return Optional.of(completedFuture(known.response));
  }

  private CompletableFuture<Response> workOut(
      Caller caller, Request request, Batch batch, Asking asking) {
    BatchWriter writer = new BatchWriter(asking.format, batch.terms());
    BiFunction<Batch.Item, ItemAnswer, byte[]> write = (item, answer) -> writer.write(answer);
    Reservation held = request.memory().another();
    return batches
        .items(caller, batch, asking.window)
        .thenCompose(
            items -> batches.write(caller, items, batch.terms(), asking.window, held, write))
        .thenCompose(
            texts ->
                caller.join(
                    held.bytes(),
                    () ->
                        new Answered(
                            asking.format.response(writer.join(texts)),
                            Math.min(caller.cost(), Cost.REPEAT * texts.size()),
                            caller.extent())))
        .whenComplete((whole, failure) -> held.release())
        .thenApply(
            whole -> {
              answered.put(asking, whole);
              return whole.response;
            });
  }
}
