package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * No failure feeds itself: a minute after any overload or stall has ended, every report is counted
 * in time again. Syncs, scans and the bytes of calls all take time here, so whatever a failure adds
 * makes it worse. Replay one seed with {@code -Dseed=N}, or run more with {@code -Dseeds=N}.
 */
class RandomStallsTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long RECOVERY_MILLIS = 60_000;
  private static final int PHONES = 400;

  /** The proxies share one core, which scans the usual load in a second. */
  private static final long SCAN_MILLIS = 1000;

  /** A loop takes a millisecond for so many bytes of calls. */
  private static final int BYTES_A_MILLI = 1000;

  private enum Stall {
    DISKS_STALL,
    STORAGE_PAUSES,
    OVERLOAD,
    CORES_GET_SCARCE,
    ROWS_TURN_LATE,
    LEADER_DIES,
    PROXIES_PAUSE,
    LINKS_SLOW_DOWN,
    LEDGER_SLOWS_DOWN,
    NO_LEADER
  }

  private final List<Sent> checked = new ArrayList<>();
  private ProxyCluster cluster;
  private World world;
  private RandomGenerator random;
  private SimCore core;
  private long syncMillis;
  private int phones = PHONES;
  private int slowdown = 1;
  private long lateMillis;

  /** That can take both copies of a table, and with them some phones that it carried. */
  private boolean twoSitesPaused;

  static LongStream seeds() {
    Long only = Long.getLong("seed");
    return only == null
        ? LongStream.range(0, Long.getLong("seeds", Stall.values().length))
        : LongStream.of(only);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void theClusterIsOnTimeAgainWithinAMinute(long seed) {
    start(seed);
    Feed feed = cluster.feed("feed");
    long first = world.nowMillis() / EPOCH_MILLIS + 1;
    // Unlike these disks, real ones share the writes of the first epoch, which all proxies
    // rehearse.
    at((first + 2) * EPOCH_MILLIS, () -> cluster.archive.disks.setSyncMillis(syncMillis));
    // Each kind leads in turn, and another may overlap it.
    Stall[] kinds = Stall.values();
    List<Stall> stalls = new ArrayList<>(List.of(kinds[(int) (seed % kinds.length)]));
    if (random.nextBoolean()) {
      stalls.add(kinds[(int) ((seed + random.nextInt(1, kinds.length)) % kinds.length)]);
    }
    long end = 0;
    for (Stall stall : stalls) {
      long from = (first + 3) * EPOCH_MILLIS - 5000 + random.nextLong(EPOCH_MILLIS);
      long millis = random.nextLong(5000, 40_000);
      at(from, () -> world.schedule(millis, begin(stall)));
      end = Math.max(end, from + millis);
    }
    long firstChecked = (end + RECOVERY_MILLIS) / EPOCH_MILLIS;
    List<Long> late = new ArrayList<>();
    for (long epoch = first; epoch < firstChecked + 2; epoch++) {
      long sent = epoch;
      boolean isChecked = epoch < first + 2 || epoch >= firstChecked;
      at(epoch * EPOCH_MILLIS, () -> send(feed, isChecked));
      at(
          epoch * EPOCH_MILLIS + 15_000,
          () -> {
            if (isChecked && !cluster.archive.onMajority(sent)) {
              late.add(sent - first);
            }
          });
    }

    world.runFor((firstChecked + 3) * EPOCH_MILLIS - world.nowMillis());

    String what = "%s, with syncs of %d ms".formatted(stalls, syncMillis);
    assertThat(late).as("late epochs after %s", what).isEmpty();
    assertThat(checked).as(what).extracting(each -> each.verdict).containsOnly(Verdict.COUNTED);
    if (twoSitesPaused) {
      StorageAudit.checkBeyondBudget(cluster);
      assertThat(cluster.archive.manifests())
          .filteredOn(each -> !each.gap() && cluster.archive.weight(each) < PHONES)
          .allMatch(each -> each.totals().overall().isIncomplete(), "says that it is short");
    } else {
      StorageAudit.check(cluster);
    }
  }

  private void start(long seed) {
    cluster = ProxyCluster.limitedByCores(seed, seed % 2 == 0 ? "abcabc" : "abcab");
    world = cluster.world;
    random = world.random();
    syncMillis = random.nextLong(150, 350);
    core = new SimCore(world, this::cost);
    cluster.proxies.forEach(proxy -> proxy.workOn(core));
    cluster.proxies.forEach(proxy -> cluster.ledger.outlastPausesOf(proxy.name()));
    world.tap(
        call -> {
          if (call.bytes().length >= BYTES_A_MILLI) {
            world.machine(call.to()).work(call.bytes().length / BYTES_A_MILLI);
          }
        });
  }

  private long cost(Object result) {
    double millisAPhone = (double) slowdown * SCAN_MILLIS / PHONES;
    return result instanceof EpochScanner.Output scan
        ? (long) (ScanCosts.phones(scan) * millisAPhone)
        : ScanCosts.ofJournals(result, millisAPhone);
  }

  /** Gives what ends it. */
  private Runnable begin(Stall stall) {
    return switch (stall) {
      case DISKS_STALL -> {
        cluster.archive.disks.setSyncMillis(5000);
        yield () -> cluster.archive.disks.setSyncMillis(syncMillis);
      }
      case STORAGE_PAUSES -> pause(cluster.storage);
      case PROXIES_PAUSE -> {
        var some = cluster.proxies.stream().filter(proxy -> random.nextInt(3) > 0).toList();
        twoSitesPaused = some.stream().map(proxy -> proxy.node().rack()).distinct().count() > 1;
        yield pause(some);
      }
      case OVERLOAD -> {
        phones = PHONES * random.nextInt(4, 12);
        yield () -> phones = PHONES;
      }
      case CORES_GET_SCARCE -> {
        slowdown = random.nextInt(4, 12);
        yield () -> slowdown = 1;
      }
      case ROWS_TURN_LATE -> {
        lateMillis = 300_000;
        yield () -> lateMillis = 0;
      }
      case LEADER_DIES -> {
        SimMachine<?> leader = world.machine(cluster.ledger.leader());
        leader.crash();
        yield () -> {
          leader.start();
          leader.workOn(core);
        };
      }
      case LINKS_SLOW_DOWN -> {
        long delay = random.nextLong(100, 1000);
        cluster.proxies.forEach(proxy -> world.delay(proxy.name(), delay));
        yield () -> cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 0));
      }
      case LEDGER_SLOWS_DOWN -> {
        cluster.ledger.slowDisks(random.nextInt(1000, 6000));
        yield () -> cluster.ledger.slowDisks(0);
      }
      case NO_LEADER -> {
        cluster.proxies.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
        yield cluster.ledger.cutOff()::clear;
      }
    };
  }

  private static Runnable pause(List<? extends SimMachine<?>> machines) {
    machines.stream().filter(SimMachine::isUp).forEach(SimMachine::pause);
    return () -> machines.forEach(SimMachine::resume);
  }

  private void send(Feed feed, boolean isChecked) {
    for (int phone = 0; phone < phones; phone++) {
      int own = phone;
      world.schedule(
          phone * 7919L % EPOCH_MILLIS,
          () -> {
            long time = world.nowMillis() - own % 2 * lateMillis;
            Sent sent = cluster.send(feed, new Report("p" + own, time, 45.0005, 10.0005, 0, 0));
            if (isChecked) {
              checked.add(sent);
            }
          });
    }
  }

  private void at(long millis, Runnable task) {
    world.schedule(millis - world.nowMillis(), task);
  }
}
