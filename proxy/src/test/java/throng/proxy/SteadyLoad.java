package throng.proxy;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.testkit.World;

/**
 * Feeds whose phones each report once an epoch, too many for a record of each. A feed that has no
 * room falls behind, as its reader would.
 */
final class SteadyLoad {
  private static final long EPOCH_MILLIS = 10_000;
  private static final long STEP_MILLIS = 50;
  private static final int STEPS = (int) (EPOCH_MILLIS / STEP_MILLIS);

  /** The verdicts of each epoch's reports, from 0. */
  final List<Map<Verdict, Long>> verdicts = new ArrayList<>();

  /** By epoch, the longest time from a counted report to its verdict. */
  final Map<Integer, Long> slowestMillis = new TreeMap<>();

  /** By the epoch that their verdicts name, how many reports were counted. */
  final Map<Long, Integer> countedIn = new TreeMap<>();

  private final ProxyCluster cluster;
  private final World world;
  private final List<Feed> feeds;
  private final List<Integer> phones = new ArrayList<>();

  /** For each feed, the steps whose reports it has taken. */
  private final int[] taken;

  private final long startMillis;

  /** Runs to the start of an epoch. */
  SteadyLoad(ProxyCluster cluster, int feedCount) {
    this.cluster = cluster;
    world = cluster.world;
    feeds =
        IntStream.range(0, feedCount)
            .mapToObj(number -> cluster.feed("feed-" + number, this::answered))
            .toList();
    taken = new int[feedCount];
    world.runFor(EPOCH_MILLIS - world.nowMillis() % EPOCH_MILLIS);
    startMillis = world.nowMillis();
  }

  /** Runs an epoch with each of these numbers of phones. */
  void run(int... sizes) {
    for (int size : sizes) {
      phones.add(size);
      verdicts.add(new EnumMap<>(Verdict.class));
      for (int step = 0; step < STEPS; step++) {
        offer();
      }
    }
  }

  /** Runs until every report has its verdict. */
  void finish() {
    while (IntStream.of(taken).anyMatch(steps -> steps < phones.size() * STEPS)) {
      offer();
    }
    cluster.finish(feeds.toArray(Feed[]::new));
  }

  private void offer() {
    long due = Math.min(phones.size() * STEPS, (world.nowMillis() - startMillis) / STEP_MILLIS + 1);
    for (int number = 0; number < feeds.size(); number++) {
      Feed feed = feeds.get(number);
      for (; taken[number] < due && feed.hasRoom(); taken[number]++) {
        int step = taken[number];
        long time = startMillis + step * STEP_MILLIS;
        int stride = STEPS * feeds.size();
        for (int phone = number * STEPS + step % STEPS;
            phone < phones.get(step / STEPS);
            phone += stride) {
          feed.offer(
              step,
              HashCommon.murmurHash3(phone + 1L),
              new Report("", time, 45.0005, 10.0005, 0, 0));
        }
      }
    }
    world.runFor(STEP_MILLIS);
  }

  private void answered(long step, long epoch, Verdict verdict, long sentAt, long answeredAt) {
    int own = (int) step / STEPS;
    verdicts.get(own).merge(verdict, 1L, Long::sum);
    if (verdict == Verdict.COUNTED) {
      countedIn.merge(epoch, 1, Integer::sum);
      slowestMillis.merge(own, world.nowMillis() - startMillis - step * STEP_MILLIS, Math::max);
    }
  }
}
