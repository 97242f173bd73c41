package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import throng.gateway.BatchExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.answer.Alert;
import throng.gateway.partner.Caller;
import throng.gateway.partner.Extent;
import throng.gateway.question.KeyClock;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.model.PartnerKey;
import throng.net.MemoryBudget;
import throng.protocol.ReadProtocol;

/** Finds a watch's next event. One key's equal watches share the work, and pay for it once. */
final class EventSource {
  private static final long MAX_BYTES = MemoryBudget.partOfMemory(32);
  private static final int BYTES_PER_EVENT = 500;
  private static final int BYTES_PER_STATE = 200;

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
      Map<String, List<Alert.State>> before) {}

  /** An event, and what it shows, for the audit log of each watch that gets it. */
  private record Made(WatchEvent event, Extent extent) {}

  private final StorageReaders readers;
  private final RequestPipeline pipeline;
  private final RequestPipeline.Handler route;
  private final EventMaker maker;
  private final Cache<Key, CompletableFuture<Made>> events =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .weigher(EventSource::weigh)
          .build();

  EventSource(
      StorageReaders readers,
      RequestPipeline pipeline,
      RequestPipeline.Handler route,
      BatchExecutor batches) {
    this.route = route;
    this.readers = readers;
    this.pipeline = pipeline;
    maker = new EventMaker(readers.follower().frames().epochs(), readers.resolver(), batches);
  }

  /** The event that a watch begins with, as part of its request. */
  CompletableFuture<WatchEvent> first(Caller caller, Subscription asked, long epoch) {
    Key key = key(caller.key(), asked, epoch, Map.of());
    return shared(key, () -> make(caller, asked, key), caller.extent()::add);
  }

  /**
   * The event that follows an epoch's, if its epoch has been published. It fails as a question
   * about the newest epoch would now.
   */
  CompletableFuture<Optional<WatchEvent>> after(
      Subscription asked, long epoch, Map<String, List<Alert.State>> states) {
    PartnerKey key = pipeline.keyOf(asked.request());
    return readers
        .resolver()
        .window(key.scope(), asked.newest(), "from", "to")
        .thenCompose(
            newest ->
                newest.newest() <= epoch
                    ? completedFuture(Optional.empty())
                    : following(epoch, epoch, newest.newest())
                        .thenApply(new KeyClock(maker.epochs(), key.scope())::lastOfStep)
                        .thenCompose(next -> later(key, key(key, asked, next, states), asked))
                        .thenApply(Optional::of));
  }

  private CompletableFuture<WatchEvent> later(PartnerKey partner, Key key, Subscription asked) {
    return shared(
        key,
        () -> pipeline.onStream(asked.request(), route, caller -> make(caller, asked, key)),
        extent -> pipeline.onSharedEvent(partner, asked.request(), route, extent));
  }

  private CompletableFuture<Made> make(Caller caller, Subscription asked, Key key) {
    return maker
        .make(caller, asked, key.epoch, key.before)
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

  private Key key(
      PartnerKey key, Subscription asked, long epoch, Map<String, List<Alert.State>> before) {
    ManifestFollower follower = readers.follower();
    return new Key(
        follower.history(),
        follower.catalog().version(),
        key.hash(),
        asked.digest(),
        epoch,
        key.scope().historyMillis() > 0 ? readers.resolver().newest() : 0,
        before);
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
    return made.whenComplete((event, failure) -> events.asMap().replace(key, made, made))
        .thenApply(Made::event);
  }

  private static int weigh(Key key, CompletableFuture<Made> made) {
    int bytes = BYTES_PER_EVENT + BYTES_PER_STATE * key.before.size();
    if (!made.isDone() || made.isCompletedExceptionally()) {
      return bytes;
    }
    WatchEvent event = made.join().event;
    return bytes + event.text().length + BYTES_PER_STATE * event.states().size();
  }
}
