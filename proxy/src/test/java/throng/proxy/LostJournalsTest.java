package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.model.Manifest;
import throng.proxy.phones.EpochScanner;
import throng.proxy.wire.JournalProtocol;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * Twice, a proxy or its site fails just as a journal is asked for: the tallier that owes it, or the
 * standby that waits. Phones move, fall silent, run out and return. Every block and verdict must be
 * that of a cluster whose standbys scan, and which has no fault.
 */
class LostJournalsTest {
  private static final int PHONES = 600;
  private static final int EPOCHS = 22;

  /** A new source settles sooner or later by the seed, so until then all phones keep away. */
  private static final int SETTLING = 7;

  private static final long START = World.START_MILLIS + 10_000;

  @Test
  void nothingShowsInBlocksOrVerdicts() {
    for (String racks : List.of("abc", "abcab")) {
      List<?> scanned = run(1, racks, cluster -> {});
      LongStream.range(0, Long.getLong("seeds", 3))
          .parallel()
          .forEach(
              seed -> {
                int[] struck = {0};
                Consumer<ProxyCluster> faults =
                    cluster -> {
                      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
                      failAtAFetch(cluster, random, SETTLING + 2, struck);
                      failAtAFetch(cluster, random, SETTLING + 7 + random.nextInt(4), struck);
                    };
                try {
                  assertThat(run(ProxyCluster.RESTING + seed, racks, faults)).isEqualTo(scanned);
                  assertThat(struck[0]).isEqualTo(2);
                } catch (AssertionError e) {
                  throw new AssertionError("seed " + seed + " in " + racks, e);
                }
              });
    }
  }

  /** One shard's phones all turn to coarse fixes at once, so each entry is in the journal. */
  @Test
  void aJournalOfTwoPagesIsFollowed() {
    ProxyCluster cluster = ProxyCluster.carrying(ProxyCluster.RESTING, "abc", 30_000);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    int count = JournalProtocol.PAGE_LONGS / 4;
    List<String> phones = ofOneShard(feed, count);
    List<String> talliers = new ArrayList<>();
    world.tap(
        call ->
            call.request(JournalProtocol.FETCH)
                .filter(request -> request.from() > 0)
                .ifPresent(request -> talliers.add(call.to())));
    for (int epoch = 0; epoch < 6; epoch++) {
      long time = START + epoch * 10_000L + 100;
      world.runFor(time - world.nowMillis());
      double accuracy = epoch < 5 ? 10 : 400;
      phones.forEach(id -> cluster.send(feed, new Report(id, time, 45.01, 10.01, 0, 0, accuracy)));
    }
    world.runFor(15_000);
    assertThat(talliers).hasSize(1);

    world.machine(talliers.get(0)).crash();
    cluster.send(feed, new Report(phones.get(0), world.nowMillis(), 45.01, 10.01, 0, 0));
    cluster.finish(feed);

    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .extracting(cluster.archive::weight)
        .hasSize(7)
        .containsOnly(count);
  }

  /** Its entries would all be in the journal of the epoch in which they run out. */
  @Test
  void noJournalIsWrittenOfASourceThatHasStopped() {
    ProxyCluster cluster = ProxyCluster.carrying(ProxyCluster.RESTING, "abc", 30_000);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    List<String> phones = ofOneShard(feed, 2000);
    List<Long> journals = new ArrayList<>();
    SimCore core =
        new SimCore(
            world,
            result -> {
              if (result instanceof EpochScanner.Followed followed) {
                journals.add(followed.shard().journalLongs());
              }
              return 0;
            });
    cluster.proxies.forEach(proxy -> proxy.workOn(core));
    for (int epoch = 0; epoch < 12; epoch++) {
      long time = START + epoch * 10_000L + 100;
      world.runFor(time - world.nowMillis());
      phones.stream()
          .limit(epoch < 6 ? phones.size() : 100)
          .forEach(id -> cluster.send(feed, new Report(id, time, 45.01, 10.01, 0, 0)));
    }
    cluster.finish(feed);

    assertThat(journals).isNotEmpty().allMatch(longs -> longs < 2 * phones.size());
  }

  private static List<String> ofOneShard(Feed feed, int count) {
    return Stream.iterate(0, id -> id + 1)
        .map(id -> "p" + id)
        .filter(id -> Shards.of(feed.phone(id)) == 0)
        .limit(count)
        .toList();
  }

  private static void failAtAFetch(ProxyCluster cluster, Random random, int epoch, int[] struck) {
    World world = cluster.world;
    int[] fetches = {1 + random.nextInt(40)};
    world.tap(
        call -> {
          if (world.nowMillis() >= START + epoch * 10_000L
              && call.request(JournalProtocol.FETCH).isPresent()
              && --fetches[0] == 0) {
            struck[0]++;
            SimMachine<?> victim = world.machine(random.nextInt(4) > 0 ? call.to() : call.from());
            boolean site = random.nextBoolean();
            boolean pause = random.nextBoolean();
            long millis = 300 + random.nextInt(random.nextBoolean() ? 2000 : 20_000);
            for (SimMachine<?> proxy : cluster.proxies) {
              if (proxy == victim || (site && proxy.node().rack().equals(victim.node().rack()))) {
                world.schedule(0, pause ? proxy::pause : proxy::crash);
                world.schedule(millis, pause ? proxy::resume : proxy::start);
              }
            }
          }
        });
  }

  private static List<?> run(long seed, String racks, Consumer<ProxyCluster> faults) {
    ProxyCluster cluster = ProxyCluster.carrying(seed, racks, 30_000);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    faults.accept(cluster);
    Random random = new Random(1);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      world.runFor(START + epoch * 10_000L + 100 - world.nowMillis());
      for (int phone = 0; phone < PHONES; phone++) {
        double south = epoch < SETTLING ? 45.006 : 45.001;
        double latitude = south + random.nextDouble(0.003);
        double longitude = 10.001 + random.nextDouble(phone % 9 == 0 ? 0.018 : 0.003);
        if (epoch < SETTLING || random.nextInt(10) < (phone % 5 == 0 ? 3 : 9)) {
          long time = START + epoch * 10_000L + 100;
          cluster.send(feed, new Report("p" + phone, time, latitude, longitude, phone % 2, 90));
        }
      }
    }
    cluster.finish(feed);

    assertThat(cluster.totals().keySet()).isSubsetOf(Verdict.COUNTED, Verdict.SPARSE);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
    List<Manifest> released =
        cluster.archive.manifests().stream().filter(each -> !each.gap()).limit(EPOCHS).toList();
    assertThat(released).hasSize(EPOCHS);
    return List.of(
        released.stream().skip(SETTLING).map(Manifest::blocks).toList(),
        cluster.sent.stream().map(each -> each.verdict).toList());
  }
}
