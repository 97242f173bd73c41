package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.Journal;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** One shard has enough reports for early scans, and for a journal of several pages. */
class FollowingTest {
  private static final int SHARD = 0;
  private static final List<String> PHONES =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "p" + number)
          .filter(name -> Shards.of(ProxyCluster.phone(name)) == SHARD)
          .limit(21_000)
          .toList();

  private ProxyCluster cluster;
  private World world;
  private Feed feed;
  private SimMachine<?> tallier;
  private SimMachine<?> standby;
  private int standbysPasses;
  private long scanMillis;
  private int epochs;

  /** One phone in so many comes to the square, or leaves it, in each epoch. */
  private int restless = 20;

  @AfterEach
  void allAreCountedInTime() {
    cluster.finish(feed);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000, "P2");
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .map(cluster.archive::weight)
        .containsOnly(PHONES.size());
  }

  @Test
  void aStandbyScansNothingUntilItsTallierDiesAndThenBeforeTheClose() {
    start(ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE));
    long before = cluster.journals("fetched");
    run(2);
    assertThat(cluster.journals("fetched")).isEqualTo(before + 2);
    assertThat(standbysPasses).isZero();

    tallier.crash();
    world.runFor(3000);
    assertThat(standbysPasses).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false"})
  void itGivesTheVerdictsIfTheTallierIsLostWithinAJournal(int chunk, boolean dies) {
    start(ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE));
    world.tap(
        call ->
            call.request(ProxyProtocol.FETCH_JOURNALS)
                .filter(
                    request -> request.firstChunk() == chunk && call.to().equals(tallier.name()))
                .ifPresent(request -> world.schedule(0, dies ? tallier::crash : tallier::pause)));
    run(2);

    assertThat(cluster.journals("missed")).isOne();
  }

  @Test
  void itScansWhileJournalsAreLateAndThenFollowsAgain() {
    start(ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE));
    tallier.workOn(new SimCore(world, result -> isJournals(result) ? 2000 : 0));
    run(3);
    assertThat(cluster.journals("missed")).isOne();
    assertThat(standbysPasses).isEqualTo(3);

    tallier.workOn(new SimCore(world, result -> 0));
    run(1);
    standbysPasses = 0;
    run(2);
    assertThat(standbysPasses).isZero();
  }

  @Test
  void noJournalIsSentThatIsLargerThanItsParcels() {
    restless = 1;
    start(ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE));
    run(2);

    assertThat(cluster.journals("fetched")).isZero();
    assertThat(standbysPasses).isPositive();
  }

  @Test
  void itScansWhatItCouldNotTakeOverInTime() {
    start(ProxyCluster.limitedByCores(1, "abc", 1_000_000));
    scanMillis = 1500;
    run(5);
    long before = cluster.journals("fetched");
    standbysPasses = 0;
    run(2);

    assertThat(cluster.journals("fetched")).isEqualTo(before).isPositive();
    assertThat(cluster.journals("missed")).isZero();
    assertThat(standbysPasses).isEqualTo(2);
  }

  private static boolean isJournals(Object result) {
    return result instanceof List<?> list
        && list.stream()
            .anyMatch(each -> each instanceof Optional<?> it && it.orElse(null) instanceof Journal);
  }

  private void start(ProxyCluster started) {
    cluster = started;
    world = cluster.world;
    feed = cluster.feed("feed");
    List<Node> holders =
        new Shards(cluster.proxies.stream().map(SimMachine::node).toList()).preference(SHARD);
    tallier = world.machine(holders.get(0).name());
    standby = world.machine(holders.get(1).name());
    standby.workOn(new SimCore(world, this::standbysCost));
    run(3);
    standbysPasses = 0;
  }

  private long standbysCost(Object result) {
    standbysPasses += result instanceof EpochScanner.Prepared ? 1 : 0;
    return result instanceof EpochScanner.Output ? scanMillis : 0;
  }

  /** Each time, to the middle of the next epoch. */
  private void run(int times) {
    for (int left = times; left > 0; left--) {
      world.runFor(10_100 - world.nowMillis() % 10_000);
      epochs++;
      for (int phone = 0; phone < PHONES.size(); phone++) {
        double latitude = phone % restless == 0 && epochs % 2 == 0 ? 45.002 : 45.008;
        cluster.send(
            feed, new Report(PHONES.get(phone), world.nowMillis(), latitude, 10.002, 0, 0));
      }
      world.runFor(4900);
    }
  }
}
