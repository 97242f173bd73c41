package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Equivalence;
import com.google.common.collect.ImmutableList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Debounce;
import throng.gateway.question.KeyClock;
import throng.model.Epochs;

/**
 * The present's readings or the forecast's, for all the items of one event. There is one at the end
 * of each stride of epochs. Use it on the loop.
 */
final class Track {
  /**
   * The readings that an event went by, newest first. They only spare the next event from asking
   * again, and leave out the items that are calm.
   *
   * @param newest the epoch of the first
   */
  record Kept(long newest, Map<ItemKey, List<Reading>> byKey, int readings) {
    static final Kept NONE = new Kept(Epochs.NONE, Map.of(), 0);
  }

  /** A state, and the readings that tell it. */
  private record Settled(Debouncer.Decision decision, List<Reading> read, boolean calm) {}

  /** The newest readings, and those that were kept. */
  private record Step(List<Reading> newer, Equivalence.Wrapper<List<Reading>> older) {}

  /** Asks about one item. */
  interface Source {
    /** From one reading to {@code most}, going back from an epoch's. */
    CompletableFuture<List<Reading>> read(long epoch, int most);
  }

  private final Debouncer debouncer;
  private final long stride;
  private final long newest;
  private final int reach;
  private final Kept before;
  private final List<Reading> calm;
  private final Map<ItemKey, List<Reading>> used = new HashMap<>();

  // While a feed is down, every place has the same hour of readings, which is held and judged once.
  private final Map<List<Reading>, Settled> distinct = new HashMap<>();
  private final Map<Step, Settled> judged = new HashMap<>();

  /**
   * @param leastMillis the stride, unless the key's step is longer
   * @param earliest the first epoch that may be asked about
   */
  Track(
      Debounce debounce, KeyClock clock, long leastMillis, long epoch, long earliest, Kept before) {
    long epochMillis = clock.epochs().lengthMillis();
    long step = clock.lastOfStep(0) + 1;
    stride = step * Math.max(1, leastMillis / (step * epochMillis));
    newest = epoch - Math.floorMod(epoch + 1, stride);
    long first = Math.max(earliest, newest + 1 - Debounce.MEMORY_MILLIS / epochMillis);
    reach = (int) Math.max(1, (newest + 1 - first) / stride);
    debouncer = Debouncer.of(debounce, stride * epochMillis);
    calm = debouncer.calm();
    this.before = before;
  }

  /** How many readings before the newest even a calm item has to ask for. */
  int lackedByAll() {
    boolean kept = before.newest == newest || before.newest == newest - stride;
    return kept ? 0 : Math.min(reach, debouncer.toClear()) - 1;
  }

  CompletableFuture<Debouncer.Decision> state(ItemKey key, Source source) {
    List<Reading> kept = before.byKey.getOrDefault(key, calm);
    List<Reading> older =
        before.newest == newest || before.newest == newest - stride ? kept : List.of();
    return (before.newest == newest ? completedFuture(List.<Reading>of()) : source.read(newest, 1))
        .thenCompose(newer -> settle(source, new Step(newer, Equivalence.identity().wrap(older))))
        .thenApply(
            settled -> {
              if (!settled.calm) {
                used.put(key, settled.read);
              }
              return settled.decision;
            });
  }

  private CompletableFuture<Settled> settle(Source source, Step step) {
    Settled known =
        judged.computeIfAbsent(step, any -> decide(joined(step.newer, step.older.get())));
    return known != null
        ? completedFuture(known)
        : readBack(source, joined(step.newer, step.older.get()));
  }

  private CompletableFuture<Settled> readBack(Source source, List<Reading> known) {
    int wanted = known.size() < debouncer.toClear() ? Math.min(reach, debouncer.toClear()) : reach;
    return source
        .read(newest - known.size() * stride, wanted - known.size())
        .thenCompose(
            older -> {
              List<Reading> all = joined(known, older);
              Settled settled = decide(all);
              return settled != null ? completedFuture(settled) : readBack(source, all);
            });
  }

  /** Null if it depends on older readings. */
  private @Nullable Settled decide(List<Reading> known) {
    return debouncer
        .decide(known, reach)
        .map(
            decision ->
                distinct.computeIfAbsent(
                    ImmutableList.copyOf(known.subList(0, decision.read())),
                    read -> new Settled(decision, read, read.equals(calm))))
        .orElse(null);
  }

  private static List<Reading> joined(List<Reading> newer, List<Reading> older) {
    return ImmutableList.<Reading>builder().addAll(newer).addAll(older).build();
  }

  /** Once every item has its state. */
  Kept kept() {
    return new Kept(newest, used, distinct.keySet().stream().mapToInt(List::size).sum());
  }
}
