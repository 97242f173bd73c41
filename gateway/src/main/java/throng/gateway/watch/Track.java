package throng.gateway.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.gateway.answer.Alert;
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
  record Kept(long newest, Map<String, List<Reading>> byKey) {
    static final Kept NONE = new Kept(Epochs.NONE, Map.of());

    int readings() {
      return byKey.values().stream().mapToInt(List::size).sum();
    }
  }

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
  private final Map<String, List<Reading>> used = new HashMap<>();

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
    this.before = before;
  }

  /** How many readings before the newest even a calm item has to ask for. */
  int lackedByAll() {
    boolean kept = before.newest == newest || before.newest == newest - stride;
    return kept ? 0 : Math.min(reach, debouncer.toClear()) - 1;
  }

  CompletableFuture<Alert.State> state(String key, Source source) {
    List<Reading> kept = before.byKey.getOrDefault(key, debouncer.calm());
    if (before.newest == newest) {
      return settle(key, source, kept);
    }
    List<Reading> older = before.newest == newest - stride ? kept : List.of();
    return source.read(newest, 1).thenCompose(one -> settle(key, source, joined(one, older)));
  }

  private CompletableFuture<Alert.State> settle(String key, Source source, List<Reading> known) {
    Debouncer.Decision decision = debouncer.decide(known, reach).orElse(null);
    if (decision == null) {
      int wanted =
          known.size() < debouncer.toClear() ? Math.min(reach, debouncer.toClear()) : reach;
      return source
          .read(newest - known.size() * stride, wanted - known.size())
          .thenCompose(older -> settle(key, source, joined(known, older)));
    }
    List<Reading> read = known.subList(0, decision.read());
    if (!read.equals(debouncer.calm())) {
      used.put(key, ImmutableList.copyOf(read));
    }
    return completedFuture(decision.state());
  }

  private static List<Reading> joined(List<Reading> newer, List<Reading> older) {
    return ImmutableList.<Reading>builder().addAll(newer).addAll(older).build();
  }

  /** Once every item has its state. */
  Kept kept() {
    return new Kept(newest, used);
  }
}
