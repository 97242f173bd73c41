package throng.proxy.peers;

import com.google.common.collect.Sets;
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

  /** Runs a task if one piece of work, which has no others to be compared with, is late. */
  public <T> CompletableFuture<T> ifLate(CompletableFuture<T> work, Runnable task) {
    return loop.hedged(work, peers.hedgeMillis(GRACE_MILLIS), task);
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
        long patience =
            Math.max(peers.hedgeMillis(GRACE_MILLIS), (loop.elapsedMillis() - startedAt) / 2);
        loop.timeout(patience, () -> late.complete(new TreeSet<>(working)));
      }
    }
  }
}
