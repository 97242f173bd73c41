package throng.gateway.watch;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.gateway.BatchExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.partner.Caller;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Fields;
import throng.gateway.question.Footprint;
import throng.gateway.question.Limits;
import throng.gateway.question.Moment;
import throng.gateway.question.Problem;
import throng.gateway.question.When;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.WindowResolver;
import throng.index.zones.TimeZones;
import throng.model.KeyScope;
import throng.model.Times;
import throng.net.MemoryBudget;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.loop.Loop;

/** {@code POST /v1/watch}: opens streams, and wakes them when an epoch comes. */
public final class WatchRoute implements RequestPipeline.Handler {
  static final String LAST_ID = "Last-Event-ID";
  private static final long POLL_MILLIS = 20;

  private final Loop loop;
  private final StorageReaders readers;
  private final EventSource source;
  private final UnsentEvents unsent = new UnsentEvents(MemoryBudget.partOfMemory(16));

  /** By the hash of the key. */
  private final SetMultimap<String, Watcher> watchers = LinkedHashMultimap.create();

  private boolean polling;

  public WatchRoute(
      Loop loop, StorageReaders readers, RequestPipeline pipeline, BatchExecutor batches) {
    this.loop = loop;
    this.readers = readers;
    source = new EventSource(readers, pipeline, this, batches);
  }

  /** The streams that are open. */
  public int watchers() {
    return watchers.size();
  }

  @Override
  public List<AnswerFormat> formats() {
    return List.of(AnswerFormat.EVENTS);
  }

  /** It works out an event before it answers, so that a wrong question gets its usual status. */
  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    if (watchers.get(caller.key().hash()).size() >= Limits.MAX_WATCHES_PER_KEY) {
      throw Problem.overLimit(
          "this key already has " + Limits.MAX_WATCHES_PER_KEY + " watches on this gateway", 1);
    }
    Optional<Instant> last = lastId(request);
    Footprint.reserve(request.memory(), Footprint.ofKept(request.body()));
    return caller
        .read(
            request.body(),
            body ->
                Subscription.read(
                    readers.follower().frame(),
                    TimeZones.of(readers.follower().catalog()),
                    request))
        .thenCompose(
            asked ->
                first(caller, asked, last)
                    .thenApply(event -> open(caller.key().hash(), asked, event)));
  }

  private CompletableFuture<WatchEvent> first(
      Caller caller, Subscription asked, Optional<Instant> last) {
    WindowResolver resolver = readers.resolver();
    KeyScope scope = caller.key().scope();
    return resolver
        .window(scope, asked.terms().when(), "from", "to")
        .thenCompose(answerable -> resolver.window(scope, asked.newest(), "from", "to"))
        .thenCompose(
            newest ->
                last.isEmpty()
                    ? source.first(caller, asked, newest.newest(), ClientStates.NEW)
                    : epochOf(scope, last.get())
                        .thenCompose(had -> source.resume(caller, asked, had, newest.newest())));
  }

  private static Optional<Instant> lastId(Request request) {
    String id = Strings.nullToEmpty(request.header(LAST_ID)).strip();
    try {
      return id.isEmpty() ? Optional.empty() : Optional.of(Times.parse(id));
    } catch (DateTimeException e) {
      throw Problem.invalid(LAST_ID, Fields.quote(id) + " " + e.getMessage());
    }
  }

  private CompletableFuture<Long> epochOf(KeyScope scope, Instant id) {
    return readers
        .resolver()
        .window(scope, new When(Moment.at(id.toEpochMilli()), null, 0), LAST_ID, LAST_ID)
        .thenApply(
            window -> {
              if (!window.closed()) {
                throw Problem.stale(LAST_ID, "is after the newest epoch that this gateway knows");
              }
              return window.end() - 1;
            });
  }

  private Response open(String keyHash, Subscription asked, WatchEvent first) {
    return AnswerFormat.EVENTS
        .response(new byte[0])
        .withHeader("Cache-Control", "no-store")
        // Otherwise nginx holds events back until it has a buffer full.
        .withHeader("X-Accel-Buffering", "no")
        .streamedBy(
            sink -> {
              Watcher watcher = new Watcher(loop, source, unsent, asked, keyHash, sink);
              watchers.put(keyHash, watcher);
              loop.when(sink.closed(), closed -> watchers.remove(keyHash, watcher), never -> {});
              watcher.send(first);
              if (!polling) {
                poll();
              }
            });
  }

  private void poll() {
    long newest = readers.resolver().newest();
    watchers.values().forEach(watcher -> watcher.poll(newest));
    polling = !watchers.isEmpty();
    if (polling) {
      loop.schedule(POLL_MILLIS, this::poll);
    }
  }
}
