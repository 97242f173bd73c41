package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionWorker;
import throng.index.estimate.AreaEstimator;
import throng.index.forecast.Experience;
import throng.index.forecast.Precedents;
import throng.model.Epochs;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;

/**
 * Learns each subject's {@link Experience} once an hour, and keeps it. The work goes on when the
 * question that began it has stopped waiting, so it has threads of its own.
 */
final class Experiences {
  /** At most about 75 MB. */
  private static final int MAX_KEPT = 1500;

  /** So many are learned at a time, so that storage is left free for exact answers. */
  private static final int LANES = 4;

  static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 10_000);

  /** All that an experience depends on. The last two can change within an hour. */
  private record Key(
      HashCode subject, Instant hour, Precedents precedents, long firstHour, double fewest) {}

  private final SlotReader slots;
  private final Epochs epochs;
  private final QuestionWorker worker;
  private final Cache<Key, CompletableFuture<Experience>> cache =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KEPT).build();

  /** The last work that each lane was given. */
  private final List<CompletableFuture<?>> lanes =
      new ArrayList<>(Collections.nCopies(LANES, completedFuture(null)));

  private int unfinished;

  Experiences(Loop loop, SlotReader slots, Epochs epochs) {
    this.slots = slots;
    this.epochs = epochs;
    worker =
        new QuestionWorker() {
          @Override
          public <T> CompletableFuture<T> compute(Supplier<T> work) {
            return loop.offload(work::get);
          }
        };
  }

  /** How many hours {@link #of} would have to read. */
  long unread(Subject subject, Precedents precedents, long newest) {
    Key key = key(subject, precedents, newest);
    return find(key) != null ? 0 : slots.unread(subject, hours(key, newest), newest);
  }

  CompletableFuture<Experience> of(Subject subject, Precedents precedents, long newest) {
    return of(subject, key(subject, precedents, newest), newest);
  }

  /** Learns for an epoch of the next hour, if all that it learns from is already stored. */
  @SuppressWarnings("FutureReturnValueIgnored") // The cache has it, and one that fails is redone.
  void prepare(Subject subject, Precedents precedents, long later, long newest) {
    Key key = key(subject, precedents, later);
    if (find(key) == null
        && Experience.slotsSampled(key.hour, precedents).stream()
            .allMatch(sampled -> sampled.upperEndpoint() < epochs.slot(newest))) {
      of(subject, key, newest);
    }
  }

  private CompletableFuture<Experience> of(Subject subject, Key key, long newest) {
    if (key.precedents.all().isEmpty()) {
      return completedFuture(Experience.NONE);
    }
    CompletableFuture<Experience> known = find(key);
    if (known != null) {
      return known;
    }
    if (unfinished == MAX_KEPT) {
      return CompletableFuture.failedFuture(
          new CallException(CallException.Code.UNAVAILABLE, "too many areas are being learned"));
    }
    unfinished++;
    CompletableFuture<Experience> learned =
        freeLane().thenCompose(turn -> learn(subject, key, newest));
    lanes.add(learned.handle((done, failure) -> unfinished--));
    cache.put(key, learned);
    return learned;
  }

  /** Takes an idle lane, or else the one that has had no new work for longest. */
  private CompletableFuture<?> freeLane() {
    return lanes.remove(Math.max(0, Iterables.indexOf(lanes, CompletableFuture::isDone)));
  }

  private CompletableFuture<Experience> learn(Subject subject, Key key, long newest) {
    List<Long> inFull = slots.hours(Experience.slotsInFull(key.hour, key.precedents), newest);
    return slots
        .read(subject, hours(key, newest), epochs.perSlot(), newest, TIMEOUTS, worker)
        .thenCombine(slots.read(subject, inFull, 1, newest, TIMEOUTS, worker), Experiences::either)
        .thenCompose(
            people ->
                worker.compute(
                    () -> Experience.learn(epochs, key.hour, key.precedents, people, key.fewest)));
  }

  private static LongToDoubleFunction either(LongToDoubleFunction one, LongToDoubleFunction other) {
    return epoch -> {
      double people = one.applyAsDouble(epoch);
      return Double.isNaN(people) ? other.applyAsDouble(epoch) : people;
    };
  }

  private @Nullable CompletableFuture<Experience> find(Key key) {
    CompletableFuture<Experience> known = cache.getIfPresent(key);
    return known == null || known.isCompletedExceptionally() ? null : known;
  }

  private List<Long> hours(Key key, long newest) {
    return slots.hours(Experience.slotsSampled(key.hour, key.precedents), newest);
  }

  private Key key(Subject subject, Precedents precedents, long newest) {
    Instant hour = Experience.hourOf(epochs, newest);
    // An hour that expires before all that it reads changes nothing.
    long millisAgo =
        precedents.all().isEmpty() ? 0 : Iterables.getLast(precedents.all()).millisAgo();
    long firstNeeded = Duration.ofMillis(hour.toEpochMilli() - millisAgo).minusDays(1).toHours();
    return new Key(
        subject.id(),
        hour,
        precedents,
        Math.max(slots.firstHour(), firstNeeded),
        AreaEstimator.hidden(subject.area().frame().rules()));
  }
}
