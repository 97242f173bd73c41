package throng.proxy.peers;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;

/**
 * The one rule for when work that was dealt out to proxies is late: all are done but those of one
 * site, which have had half as long again. While two sites are at it nobody is late, since the
 * cause is then load or distance, and asking others would only add to it.
 */
public final class Stragglers {
  /** Work is never late by less than this. Sealing has 4 s, and may meet it in three steps. */
  private static final long GRACE_MILLIS = 300;

  private final Loop loop;
  private final PeerClient peers;

  public Stragglers(NodeContext context, PeerClient peers) {
    this.peers = peers;
    loop = context.loop();
  }

  /** Gives the proxies whose work is late, or none once all of it has ended. The work goes on. */
  public CompletableFuture<Set<String>> among(Map<String, ? extends CompletableFuture<?>> work) {
    return among(work, Set.of());
  }

  /** As {@link #among(Map)}, where some proxies are missing already, and count as that one site. */
  public CompletableFuture<Set<String>> among(
      Map<String, ? extends CompletableFuture<?>> work, Set<String> missing) {
    Watch watch = new Watch(work.keySet(), missing);
    work.forEach(
        (proxy, each) ->
            loop.when(each, done -> watch.ended(proxy), failure -> watch.ended(proxy)));
    watch.check();
    return watch.late;
  }

  /** Of some proxies that took so long, those that were not late beside the median one. */
  public List<String> prompt(Map<String, Long> tookMillis) {
    long median = tookMillis.values().stream().sorted().toList().get(tookMillis.size() / 2);
    return tookMillis.entrySet().stream()
        .filter(each -> each.getValue() <= median + patience(median))
        .sorted(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList();
  }

  private long patience(long othersTookMillis) {
    return Math.max(peers.hedgeMillis(GRACE_MILLIS), othersTookMillis / 2);
  }

  /** Runs a task if one piece of work, which has no others to be compared with, is late. */
  public <T> CompletableFuture<T> ifLate(CompletableFuture<T> work, Runnable task) {
    return loop.hedged(work, peers.hedgeMillis(GRACE_MILLIS), task);
  }

  /**
   * As {@link #ifLate(CompletableFuture, Runnable)}, for work that would take another proxy long.
   * While its own proxy is up, that one gets as long, lest the hedge cost more than the wait.
   */
  public <T> CompletableFuture<T> ifLate(
      String proxy, CompletableFuture<T> work, long afreshMillis, Runnable task) {
    long due = loop.elapsedMillis() + afreshMillis;
    return ifLate(work, () -> runWhenDue(proxy, work, due, task));
  }

  private void runWhenDue(String proxy, CompletableFuture<?> work, long due, Runnable task) {
    if (work.isDone()) {
      return;
    }
    if (loop.elapsedMillis() >= due || !peers.up(proxy)) {
      task.run();
    } else {
      loop.schedule(Loop.TURN_MILLIS, () -> runWhenDue(proxy, work, due, task));
    }
  }

  private final class Watch {
    final long startedAt = loop.elapsedMillis();
    final CompletableFuture<Set<String>> late = new CompletableFuture<>();
    final Set<String> working;
    final Set<String> missing;
    boolean counting;

    Watch(Set<String> proxies, Set<String> missing) {
      this.missing = missing;
      working = new TreeSet<>(proxies);
    }

    void ended(String proxy) {
      working.remove(proxy);
      check();
    }

    void check() {
      if (working.isEmpty()) {
        late.complete(Set.of());
      } else if (!counting && !peers.shards().sites().span(Sets.union(working, missing))) {
        counting = true;
        loop.timeout(
            patience(loop.elapsedMillis() - startedAt),
            () -> late.complete(new TreeSet<>(working)));
      }
    }
  }
}
