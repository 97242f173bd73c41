package throng.proxy.holding;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.memory.BufferPool;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.Journal;
import throng.proxy.shedding.LoadShedder;
import throng.proxy.wire.JournalProtocol;

/**
 * Chooses the shards for which this standby <em>rests</em> in the next epoch: it does not scan, and
 * makes their tables from their talliers' {@link Journal}s. With no journal it scans after all, so
 * no choice here changes a result. See {@code journal/resting-standby.md}.
 */
final class RestingShards {
  /** It scans where a journal would be longer than its rows, as with a mobile network's events. */
  private static final int MOST_LONGS_A_ROW = 3;

  /** A shard that begins to rest must leave room, lest it be woken again at once. */
  private static final double TO_BEGIN = 0.9;

  /** A shard whose rows outgrow the last epoch's by so much is woken, while there is time. */
  private static final double LEAP = 1.5;

  /** So few longs or rows cost next to nothing. */
  private static final int FEW = 512;

  /**
   * After a takeover, or journals missed twice, a tallier's shards are scanned for so many epochs.
   */
  private static final int DOUBTED_EPOCHS = 6;

  private static final long UNFIT = Integer.MAX_VALUE;
  private static final long UNKNOWN = -1;
  private static final Logger LOG = LoggerFactory.getLogger(RestingShards.class);

  private final Node self;
  private final Loop loop;
  private final PeerClient peers;
  private final LoadShedder shedder;
  private final JournalFetcher fetcher;
  private final Counter outcomes;

  /**
   * By shard: the phones or rows that its takeover would settle, {@link #UNFIT} or {@link
   * #UNKNOWN}.
   */
  private final long[] sizes = new long[Shards.COUNT];

  /** The shards that have had no table here since the last decision. */
  private final BitSet withoutTables = new BitSet();

  /** By tallier, the last of those epochs. */
  private final Map<String, Long> doubted = new HashMap<>();

  /** By tallier, the last epoch of which a journal was missed. */
  private final Map<String, Long> missed = new HashMap<>();

  /** The tallier of each shard that rests. */
  private Map<Integer, String> resting = new TreeMap<>();

  RestingShards(NodeContext context, PeerClient peers, LoadShedder shedder, BufferPool pool) {
    this.peers = peers;
    this.shedder = shedder;
    self = context.self();
    loop = context.loop();
    fetcher = new JournalFetcher(context, peers, pool);
    Arrays.fill(sizes, UNKNOWN);
    outcomes =
        Counter.builder()
            .name("throng_rests_total")
            .help("Epochs of a shard in which this standby did not scan, by how they ended")
            .labelNames("end")
            .register(context.metrics());
  }

  /** Takes each scan or journal of a shard, which had so many rows. */
  void note(int shard, long rows, EpochScanner.Scanned made) {
    boolean small = made.journalLongs() <= MOST_LONGS_A_ROW * rows + FEW;
    sizes[shard] = small ? Math.max(rows, made.table().size()) : UNFIT;
  }

  /**
   * Whether a tallier should write a journal that its standby waits for. One that has turned out
   * twice too long, as when a large source's phones run out, would hold up the tallier's next
   * epoch.
   */
  static boolean isWorthWriting(EpochScanner.Scanned made, long rows) {
    return made.journalLongs() <= 2 * (MOST_LONGS_A_ROW * rows + FEW);
  }

  /** Chooses for the epoch after a decision, and tells the talliers. */
  void plan(Decision last, TableStore tables) {
    doubted.values().removeIf(epoch -> epoch < last.epoch());
    Set<Integer> before = resting.keySet();
    resting = new TreeMap<>();
    withoutTables.clear();
    withoutTables.set(0, Shards.COUNT);
    choose(last, tables, before);
  }

  /**
   * Chooses among the shards whose tables have been copied since. A new standby so rests at once,
   * when the survivors of a loss can least spare the cores for a second scan.
   */
  void addCopied(Decision last, TableStore tables) {
    choose(last, tables, Set.of());
  }

  private void choose(Decision last, TableStore tables, Set<Integer> before) {
    List<Integer> arrived =
        withoutTables.stream()
            .filter(shard -> tables.find(shard, last.shards().get(shard).table()).isPresent())
            .boxed()
            .sorted(Comparator.comparing(shard -> !before.contains(shard)))
            .toList();
    if (arrived.isEmpty()) {
      return;
    }
    arrived.forEach(withoutTables::clear);
    withoutTables.stream().forEach(shard -> sizes[shard] = UNKNOWN);
    Map<String, Long> taken = new HashMap<>();
    resting.forEach((shard, tallier) -> taken.merge(siteOf(tallier), size(shard), Long::sum));
    Map<String, Long> room = new HashMap<>();
    Set<String> talliers = new TreeSet<>();
    for (int shard : arrived) {
      if (mayRest(shard, last.shards().get(shard))) {
        String tallier = last.shards().get(shard).holders().get(0);
        String site = siteOf(tallier);
        long most = room.computeIfAbsent(site, unused -> shedder.mostRested(slowdownWithout(site)));
        long with = taken.getOrDefault(site, 0L) + size(shard);
        if (most > 0 && with <= (before.contains(shard) ? 1 : TO_BEGIN) * most) {
          taken.put(site, with);
          resting.put(shard, tallier);
          talliers.add(tallier);
        }
      }
    }
    LOG.debug(
        "rests for {} of room for {}; doubts {}; {} shards have long journals",
        taken,
        room,
        doubted.keySet(),
        LongStream.of(sizes).filter(size -> size == UNFIT).count());
    talliers.forEach(tallier -> tell(tallier, last.epoch()));
  }

  private void tell(String tallier, long after) {
    Map<Integer, String> chosen = resting;
    List<Integer> shards = List.copyOf(Maps.filterValues(chosen, tallier::equals).keySet());
    loop.when(
        peers.call(
            tallier, JournalProtocol.REST, new JournalProtocol.Rest(self.name(), after, shards)),
        agreed -> {},
        // A proxy refuses if its links are short, or if it is of an earlier release.
        failure -> chosen.values().removeAll(Set.of(tallier)));
  }

  /** A keyed hash deals the phones out, so a shard that is new here is like most others. */
  private long size(int shard) {
    if (sizes[shard] != UNKNOWN) {
      return sizes[shard];
    }
    long[] known = LongStream.of(sizes).filter(size -> size != UNKNOWN).sorted().toArray();
    return known.length == 0 ? UNFIT : known[known.length / 2];
  }

  /** A shard goes back to the holder that its feeds prefer, so that one does not rest. */
  private boolean mayRest(int shard, Decision.Shard decided) {
    if (decided.holders().indexOf(self.name()) != 1 || size(shard) == UNFIT) {
      return false;
    }
    String tallier = decided.holders().get(0);
    List<String> preferred = Lists.transform(peers.shards().preference(shard), Node::name);
    return peers.up(tallier)
        && !peers.links().isBackedUp(tallier)
        && !doubted.containsKey(tallier)
        && preferred.indexOf(tallier) < preferred.indexOf(self.name());
  }

  /** The first proxy of another's site. */
  private String siteOf(String proxy) {
    return peers.all().stream()
        .map(Node::name)
        .filter(other -> !peers.shards().sites().apart(proxy, other))
        .findFirst()
        .orElse(proxy);
  }

  /**
   * Proxies on one host share its cores, and each scans on half. So the loss of some frees some.
   */
  private double slowdownWithout(String site) {
    List<Node> sharing =
        peers.all().stream()
            .filter(node -> node.host().equals(self.host()) && peers.up(node))
            .toList();
    long left =
        sharing.stream().filter(node -> peers.shards().sites().apart(site, node.name())).count();
    return (double) Math.max(2, left) / Math.max(2, sharing.size());
  }

  /**
   * Whether a shard that has so many rows still rests. One that has stopped does not start again.
   */
  boolean rests(int shard, long rows) {
    String tallier = resting.get(shard);
    if (tallier != null && (!peers.up(tallier) || rows > LEAP * size(shard) + FEW)) {
      wake(shard);
    }
    return resting.containsKey(shard);
  }

  /**
   * For a shard that this proxy is to tally in an epoch. Its tallier is late or lost, and may well
   * be so again, when only a standby that has scanned ahead is of quick help.
   */
  void takeOver(long epoch, int shard) {
    Optional.ofNullable(resting.get(shard))
        .ifPresent(tallier -> doubted.put(tallier, epoch + DOUBTED_EPOCHS));
    wake(shard);
    fetcher.giveUp(shard);
  }

  void wake(int shard) {
    if (resting.remove(shard) != null) {
      outcomes.labelValues("woken").inc();
    }
  }

  /** Whether a shard has rested up to its decision, and its tallier owes it a journal. */
  boolean follows(Decision decision, int shard) {
    String tallier = resting.get(shard);
    return tallier != null
        && decision.shards().get(shard).holders().equals(List.of(tallier, self.name()));
  }

  /** Tells the shedder of the shards that {@link #follows}, of an epoch with some reports. */
  void account(Decision decision, HeldEpoch reports) {
    Map<String, Long> bySite = new TreeMap<>();
    resting.forEach(
        (shard, tallier) -> {
          if (follows(decision, shard)) {
            bySite.merge(siteOf(tallier), (long) reports.shards().get(shard).rows(), Long::sum);
          }
        });
    List<LoadShedder.Rested> sites = new ArrayList<>();
    bySite.forEach((site, rows) -> sites.add(new LoadShedder.Rested(rows, slowdownWithout(site))));
    shedder.rested(decision.epoch(), sites);
  }

  /** See {@link JournalFetcher#fetch}. */
  CompletableFuture<Optional<Journal>> journal(Decision decision, int shard) {
    String tallier = decision.shards().get(shard).holders().get(0);
    return fetcher
        .fetch(decision, shard)
        .whenComplete(
            (found, never) -> {
              outcomes.labelValues(found.isPresent() ? "followed" : "missed").inc();
              if (found.isEmpty()) {
                LOG.debug("missed {}'s journal of shard {}", tallier, shard);
                noteMissed(tallier, decision.epoch());
              }
            });
  }

  /** One epoch's journals may be missed for a pause, and six epochs of scans cost far more. */
  private void noteMissed(String tallier, long epoch) {
    Long before = missed.put(tallier, epoch);
    if (before != null && before < epoch && epoch - before <= DOUBTED_EPOCHS) {
      doubted.put(tallier, epoch + DOUBTED_EPOCHS);
      resting.values().removeAll(Set.of(tallier));
    }
  }
}
