package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.HashCode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.gateway.BatchExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.memory.LruCache;
import throng.gateway.partner.Caller;
import throng.gateway.partner.Extent;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Problem;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.model.PartnerKey;
import throng.net.MemoryBudget;
import throng.protocol.ReadProtocol;

/** Finds a watch's next event. One key's equal watches share the work, and pay for it once. */
final class EventSource {
  private static final long MAX_BYTES = MemoryBudget.partOfMemory(32);
  private static final int BYTES_PER_EVENT = 500;

  /**
   * All that an event depends on.
   *
   * @param present for a key with a limited history, the newest epoch, from which that is measured
   */
  private record Key(
      int history,
      long catalog,
      String keyHash,
      HashCode watch,
      long epoch,
      long present,
      ClientStates before) {}

  /** An event, and what it shows, for the audit log of each watch that gets it. */
  private record Made(WatchEvent event, Extent extent) {}

  private final StorageReaders readers;
  private final RequestPipeline pipeline;
  private final RequestPipeline.Handler route;
  private final EventMaker maker;
  private final LruCache<Key, CompletableFuture<Made>> events;

  EventSource(
      StorageReaders readers,
      RequestPipeline pipeline,
      RequestPipeline.Handler route,
      BatchExecutor batches) {
    events = readers.heap().cache(MAX_BYTES, EventSource::weigh);
    this.route = route;
    this.readers = readers;
    this.pipeline = pipeline;
    maker = new EventMaker(readers.follower().frames().epochs(), readers, batches);
  }

  /** The event that a watch begins with, as part of its request. */
  CompletableFuture<WatchEvent> first(
      Caller caller, Subscription asked, long epoch, ClientStates before) {
    Key key = key(caller.key(), asked, epoch, before);
    return shared(key, () -> make(caller, asked, epoch, before), caller.extent()::add);
  }

  /**
   * What a watch begins with if its client has had an epoch's event. The question is judged as of
   * the newest epoch, as a new watch's is.
   */
  CompletableFuture<WatchEvent> resume(Caller caller, Subscription asked, long had, long newest) {
    return first(caller, asked, newest, ClientStates.NEW)
        .thenCompose(answerable -> statesAfter(caller, asked, had))
        .thenCompose(
            states ->
                had >= newest && states.equals(ClientStates.UNKNOWN)
                    ? first(caller, asked, had, states)
                    : completedFuture(WatchEvent.had(had, states)));
  }

  private CompletableFuture<ClientStates> statesAfter(Caller caller, Subscription asked, long had) {
    KeyClock clock = caller.scope().clock();
    if (asked.watch().above() == null) {
      clock.requireRecent(WatchRoute.LAST_ID, had + 1, caller.scope().newest());
      return completedFuture(ClientStates.NEW);
    }
    CompletableFuture<ClientStates> unknown = completedFuture(ClientStates.UNKNOWN);
    return new ReplayCheck(readers, clock, asked.watch(), had)
        .isExact()
        .thenCompose(
            exact ->
                exact
                    ? first(caller, asked, had, ClientStates.NEW).thenApply(WatchEvent::states)
                    : unknown)
        .exceptionallyCompose(failure -> isTooOld(failure) ? unknown : failedFuture(failure));
  }

  private static boolean isTooOld(Throwable failure) {
    Problem.Kind kind = Problem.of(failure).kind();
    return kind == Problem.Kind.FORBIDDEN || kind == Problem.Kind.EXPIRED;
  }

  /**
   * The event that follows an epoch's, if its epoch has been published. It fails as a question
   * about the newest epoch would now.
   */
  CompletableFuture<Optional<WatchEvent>> after(
      Subscription asked, long epoch, ClientStates states) {
    PartnerKey key = pipeline.keyOf(asked.request());
    return readers
        .resolver()
        .window(key.scope(), asked.newest(), "from", "to")
        .thenCompose(
            newest ->
                newest.newest() <= epoch
                    ? completedFuture(Optional.empty())
                    : next(key, asked, epoch, states, newest.newest()).thenApply(Optional::of));
  }

  /** Alerts pass over the epochs that the key may no longer see: the present matters more. */
  private CompletableFuture<WatchEvent> next(
      PartnerKey key, Subscription asked, long had, ClientStates states, long newest) {
    KeyClock clock = new KeyClock(maker.epochs(), key.scope());
    boolean alerts = asked.watch().above() != null;
    long earliest = alerts ? Math.min(newest, clock.earliest(readers.resolver().newest())) : had;
    Function<Long, CompletableFuture<WatchEvent>> of = epoch -> later(key, asked, epoch, states);
    return following(had, had, newest)
        .thenApply(epoch -> clock.lastOfStep(Math.max(epoch, earliest)))
        .thenCompose(of)
        .exceptionallyCompose(
            failure ->
                alerts && had + 1 < newest && isTooOld(failure)
                    ? of.apply(newest)
                    : failedFuture(failure));
  }

  private CompletableFuture<WatchEvent> later(
      PartnerKey partner, Subscription asked, long epoch, ClientStates before) {
    return shared(
        key(partner, asked, epoch, before),
        () ->
            pipeline.onStream(asked.request(), route, caller -> make(caller, asked, epoch, before)),
        extent -> pipeline.onSharedEvent(partner, asked.request(), route, extent));
  }

  private CompletableFuture<Made> make(
      Caller caller, Subscription asked, long epoch, ClientStates before) {
    return maker
        .make(caller, asked, epoch, before)
        .thenApply(event -> new Made(event, caller.extent()));
  }

  /**
   * Epochs that were never published have one event between them, however many they are. So it
   * looks for the first published epoch, in ever longer steps.
   */
  private CompletableFuture<Long> following(long epoch, long from, long newest) {
    if (epoch + 1 == newest || from == newest) {
      return completedFuture(newest);
    }
    long step =
        Math.max(
            1,
            Math.min(
                from - epoch,
                ReadProtocol.summariesAtOnce(
                    readers.follower().frame(), ReadProtocol.MAX_SUMMARIES)));
    long to = Math.min(newest, from + step);
    return readers
        .past()
        .summaries(from, to)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? following(epoch, to, newest)
                    : completedFuture(Math.max(epoch + 1, found.get(0).epoch())));
  }

  private Key key(PartnerKey key, Subscription asked, long epoch, ClientStates before) {
    ManifestFollower follower = readers.follower();
    return new Key(
        follower.history(),
        follower.catalog().version(),
        key.hash(),
        asked.digest(),
        epoch,
        key.scope().historyMillis() > 0 ? readers.resolver().newest() : 0,
        before.withoutReadings());
  }

  private CompletableFuture<WatchEvent> shared(
      Key key, Supplier<CompletableFuture<Made>> make, Consumer<Extent> onShared) {
    CompletableFuture<Made> known = events.getIfPresent(key);
    if (known != null && !known.isCompletedExceptionally()) {
      return known.thenApply(
          made -> {
            onShared.accept(made.extent);
            return made.event;
          });
    }
    CompletableFuture<Made> made = make.get();
    events.put(key, made);
    // Weighs it again, once there is something to weigh.
    return made.whenComplete((event, failure) -> events.reweigh(key)).thenApply(Made::event);
  }

  private static int weigh(Key key, CompletableFuture<Made> made) {
    int bytes = BYTES_PER_EVENT + key.before.heapBytes();
    if (!made.isDone() || made.isCompletedExceptionally()) {
      return bytes;
    }
    WatchEvent event = made.join().event;
    return bytes + event.text().length + event.states().heapBytes();
  }
}
