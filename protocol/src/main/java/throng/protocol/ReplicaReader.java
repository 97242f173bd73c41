package throng.protocol;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Placement;
import throng.net.loop.Loop;

/**
 * Finds data on the storage servers, for gateways, {@code dump} and repair alike: it walks {@link
 * Placement#rank} until every epoch is accounted for exactly once, and asks the next server early
 * when one is slow. Use it on its loop, and make a new one for each catalog.
 */
public final class ReplicaReader {
  /** How long a server that failed or was slow is asked after the others. */
  private static final long SUSPECT_MILLIS = 5000;

  /** The homes and two substitutes. A server further down seldom has anything. */
  static final int LIKELY_HOLDERS = Placement.COPIES + 2;

  /** A hundredth of the heap. On a gateway, that is every partition of a city's 92 days. */
  private static final long CACHED_RANKINGS = Runtime.getRuntime().maxMemory() / 25_000;

  /**
   * How long to wait.
   *
   * @param hedgeMillis for one server, before asking the next as well
   * @param deadlineMillis for the whole answer, before failing as {@code UNAVAILABLE}
   */
  public record Timeouts(long hedgeMillis, long deadlineMillis) {}

  /** One call to one server, which answers for each slice in order. It must end by itself. */
  public interface Source<R> {
    CompletableFuture<List<SliceResult<R>>> ask(Node server, List<Slice> slices);
  }

  private record Ranked(int partition, long span) {}

  private final Loop loop;
  private final Placement placement;
  private final LoadingCache<Ranked, List<Node>> rankings;
  private final Map<String, Long> suspectUntil = new HashMap<>();
  private int turn;

  public ReplicaReader(Loop loop, Catalog catalog, Epochs epochs) {
    this.loop = loop;
    placement = new Placement(catalog, epochs);
    rankings =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHED_RANKINGS)
            .build(CacheLoader.from(key -> List.copyOf(placement.rank(key.partition, key.span))));
  }

  /** As {@link Placement#rank}, from a cache. */
  public List<Node> rank(int partition, long span) {
    return rankings.getUnchecked(new Ranked(partition, span));
  }

  public Placement placement() {
    return placement;
  }

  /**
   * Gives {@code sink} answers that together cover each slice exactly once, then completes. If it
   * fails, what the sink has is partial and must not be used as a sum.
   */
  public <R> CompletableFuture<Void> gather(
      List<Slice> slices, Timeouts timeouts, Source<R> source, Consumer<SliceResult<R>> sink) {
    turn = (turn + 1) % Placement.COPIES;
    return new HedgedRead<>(loop, this, timeouts, source, sink)
        .start(slices, slice -> order(slice, LIKELY_HOLDERS), /* token= */ false);
  }

  /** The first answer to a call that any server can take. The call must end by itself. */
  public <R> CompletableFuture<R> any(
      Timeouts timeouts, Function<Node, CompletableFuture<R>> call) {
    // Staying with a few servers keeps connections few and their caches warm.
    Slice token = Slice.covering(placement, List.of(0), 0, 1).get(0);
    List<R> answer = new ArrayList<>(1);
    Source<R> source =
        (server, slices) ->
            call.apply(server).thenApply(value -> List.of(new SliceResult<>(token, value)));
    return new HedgedRead<>(loop, this, timeouts, source, held -> answer.add(held.value()))
        .start(List.of(token), slice -> order(slice, Integer.MAX_VALUE), /* token= */ true)
        .thenApply(done -> answer.get(0));
  }

  /**
   * The ranking, with the homes rotated so that they share the questions about a hot place, and
   * suspects last among the first {@code likely}.
   */
  private List<Node> order(Slice slice, int likely) {
    List<Node> order = new ArrayList<>(rank(slice.partition(), slice.span()));
    Collections.rotate(order.subList(0, Math.min(Placement.COPIES, order.size())), turn);
    long now = loop.elapsedMillis();
    suspectUntil.values().removeIf(until -> until <= now);
    if (!suspectUntil.isEmpty()) {
      order
          .subList(0, Math.min(likely, order.size()))
          .sort((a, b) -> Boolean.compare(isSuspect(a), isSuspect(b)));
    }
    return order;
  }

  private boolean isSuspect(Node server) {
    return suspectUntil.containsKey(server.name());
  }

  void suspect(Node server) {
    suspectUntil.put(server.name(), loop.elapsedMillis() + SUSPECT_MILLIS);
  }

  void trust(Node server) {
    suspectUntil.remove(server.name());
  }
}
