package throng.proxy.holding;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import throng.client.wire.Shards;
import throng.client.wire.Sites.Site;
import throng.model.Epochs;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.Journal;
import throng.proxy.shedding.LoadShedder;

/**
 * Chooses the shards in which this proxy <em>follows</em> the tallier: it does not scan them, and
 * makes their tables from {@link Journal}s. That is cheap, but leaves a whole scan for after the
 * close if the tallier then fails. So it follows only talliers that are well, and only as far as it
 * could take over in time. No choice changes a result. See {@code journal/following-standby.md}.
 */
final class Following {
  /** What the loss of one site may add to a tally, of the 4 s that sealing has. */
  private static final double TAKEOVER_MILLIS = 1000;

  /** A shard is scanned for so many epochs after it was tallied here, or had no journal. */
  private static final int WARY_EPOCHS = 3;

  private final String self;
  private final Loop loop;
  private final long epochMillis;
  private final PeerClient peers;
  private final LoadShedder shedder;
  private final BufferPool pool;
  private final Counter journals;

  /** By shard, the last epoch that is scanned whatever its tallier does. */
  private final long[] waryThrough = new long[Shards.COUNT];

  Following(NodeContext context, PeerClient peers, LoadShedder shedder, BufferPool pool) {
    this.peers = peers;
    this.shedder = shedder;
    this.pool = pool;
    self = context.self().name();
    loop = context.loop();
    epochMillis = context.settings().parameters().epochMillis();
    Arrays.fill(waryThrough, Epochs.NONE);
    journals =
        Counter.builder()
            .name("throng_journals_total")
            .help("Shards' journals that this proxy asked their talliers for: fetched, or missed")
            .labelNames("outcome")
            .register(context.metrics());
  }

  /** Notes that a shard's tallier may not be well. */
  void beWary(int shard, long epoch) {
    waryThrough[shard] = Math.max(waryThrough[shard], epoch + WARY_EPOCHS);
  }

  /** Those of an epoch, if they have the talliers that a decision names. */
  Set<Integer> shards(Decision decision, HeldEpoch reports) {
    double most = TAKEOVER_MILLIS / (double) epochMillis * (double) shedder.pace();
    Map<Site, Long> phonesBySite = new HashMap<>();
    Set<Integer> followed = new TreeSet<>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Decision.Shard decided = decision.shards().get(shard);
      if (decided.holders().indexOf(self) == 1
          && reports.epoch() > waryThrough[shard]
          && keepsTallying(decided.holders().get(0), shard)) {
        long phones = Math.max(decided.phones(), reports.shards().get(shard).rows());
        Site site = peers.shards().sites().of(decided.holders().get(0));
        if (phonesBySite.merge(site, phones, Long::sum) <= most) {
          followed.add(shard);
        }
      }
    }
    return followed;
  }

  /** Whether this proxy will most likely tally a shard next, if it has its table. */
  boolean leads(Decision.Shard last) {
    return last.holders().stream().filter(peers::up).findFirst().orElse(self).equals(self);
  }

  /** A shard goes back to the holder that its feeds prefer. */
  private boolean keepsTallying(String tallier, int shard) {
    List<String> preferred = Lists.transform(peers.shards().preference(shard), Node::name);
    return peers.up(tallier) && preferred.indexOf(tallier) < preferred.indexOf(self);
  }

  /** Gives those of some shards' journals that come in time, for the caller to free. */
  CompletableFuture<Map<Integer, Journal>> fetch(Decision decision, Collection<Integer> shards) {
    ListMultimap<String, Integer> byTallier = MultimapBuilder.treeKeys().arrayListValues().build();
    shards.forEach(shard -> byTallier.put(decision.shards().get(shard).holders().get(0), shard));
    Map<Integer, Journal> found = new HashMap<>();
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    for (String tallier : byTallier.keySet()) {
      List<Integer> some = byTallier.get(tallier);
      fetches.add(
          new JournalFetcher(loop, peers, pool, tallier, decision.epoch())
              .fetch(Lists.transform(some, shard -> decision.shards().get(shard).table()))
              .thenAccept(byTable -> some.forEach(shard -> note(decision, shard, byTable, found))));
    }
    return CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new))
        .thenApply(done -> found);
  }

  private void note(
      Decision decision, int shard, Map<Long, Journal> byTable, Map<Integer, Journal> byShard) {
    Journal journal = byTable.get(decision.shards().get(shard).table());
    journals.labelValues(journal == null ? "missed" : "fetched").inc();
    if (journal == null) {
      beWary(shard, decision.epoch());
    } else {
      byShard.put(shard, journal);
    }
  }
}
