package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Shards;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.phones.PhoneTable;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Six proxies in three sites, of which some are starved while phone tables must be copied. */
class SlowTableCopiesTest {
  private static final long EPOCH_MILLIS = 10_000;
  private static final int EPOCHS = 10;

  /** These report once, and a few of them in every epoch. */
  private static final int PHONES = 100_000;

  private static final int BUSY_PHONES = 300;

  /** So many more are in one shard. Its table takes two calls, so tables are rebuilt in turn. */
  private static final int CROWDED = 20_000;

  private final long first = World.START_MILLIS / EPOCH_MILLIS + 1;
  private final ProxyCluster cluster = ProxyCluster.carrying(1, "abcabc", 300_000);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  /** For each epoch, the time from its end until storage had it. */
  private final List<Long> tookMillis = new ArrayList<>();

  private final List<Sent> carried = load();
  private final SimMachine<ProxyService> holder = afterTheLeader(1);
  private final SimMachine<ProxyService> heir = afterTheLeader(2);

  @Test
  void anEpochDoesNotWaitForAStarvedStandby() {
    replaceAStarvedHolderByAStarvedHeir();

    assertOnTime();
    assertAllCarried();
  }

  /** Their link stays thin, and they are slow to learn that nobody has the lost proxy's tables. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 5})
  void andItsReportsOutlastAnyOtherProxy(int lost) {
    SimMachine<?> proxy = afterTheLeader(lost);
    replaceAStarvedHolderByAStarvedHeir();
    world.runUntil(() -> cluster.archive.hasBlocksOf(first + 3), 60_000);
    proxy.crash();

    assertOnTime();
    assertAllCarried();
  }

  /** The leader waits for the heir's tables, and the proxies that could stand in can't hear it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void norDoesAStandInSealWhileTheyAreInOneSite(int lost) {
    SimMachine<?> proxy = afterTheLeader(lost);
    String deaf = afterTheLeader(4).name();
    replaceAStarvedHolderByAStarvedHeir();
    cluster.proxies.forEach(each -> takesMillisATable(each, 6000));
    runTo(3, 9500);
    world.cut(deaf, heir.name());
    world.cut(heir.name(), deaf);
    world.runUntil(() -> cluster.archive.hasBlocksOf(first + 3), 90_000);
    cluster.proxies.forEach(each -> takesMillisATable(each, 0));
    proxy.crash();
    world.heal();

    assertAllCarried();
  }

  @Test
  void aCopyOutlastsItsSourcesShortStalls() {
    runTo(2, 3000);
    Shards shards = new Shards(cluster.proxies.stream().map(SimMachine::node).toList());
    SimMachine<ProxyService> source = proxy(shards.preference(0).get(0).name());
    SimMachine<ProxyService> copier = proxy(shards.preference(0).get(1).name());
    copier.restart();
    cluster.proxies.stream()
        .filter(proxy -> proxy != copier)
        .forEach(proxy -> world.throttle(copier.name(), proxy.name(), 500_000));
    world.schedule(0, () -> stutter(source, 1000, 1000));
    runTo(6, 5000);

    assertThat(copier.service().status().problems())
        .noneMatch(problem -> problem.startsWith("is copying the last reports"));
    assertAllCarried();
  }

  /** The holder stalls at a close, and is then slow to fetch the parcels that it missed. */
  private void replaceAStarvedHolderByAStarvedHeir() {
    takesMillisATable(holder, 6000);
    takesMillisATable(heir, 6000);
    runTo(2, 9000);
    holder.pause();
    world.schedule(900, () -> cluster.sendCrowd(feed, PHONES, world.nowMillis()));
    world.schedule(2500, () -> world.throttle(holder.name(), heir.name(), 3000));
    world.schedule(2600, holder::resume);
  }

  private void takesMillisATable(SimMachine<?> proxy, long millis) {
    proxy.workOn(
        new SimCore(
            world,
            result ->
                result instanceof Optional<?> copy && copy.orElse(null) instanceof PhoneTable
                    ? millis
                    : 0));
  }

  private void stutter(SimMachine<?> proxy, long stalledMillis, long runningMillis) {
    for (long at = 0; at < 50_000; at += stalledMillis + runningMillis) {
      world.schedule(at, proxy::pause);
      world.schedule(at + stalledMillis, proxy::resume);
    }
  }

  private void assertOnTime() {
    runTo(EPOCHS, 5000);
    assertThat(tookMillis).hasSize(EPOCHS - 1).allMatch(millis -> millis < 5000);
  }

  private void assertAllCarried() {
    runTo(EPOCHS, 5000);
    cluster.finish(feed);
    assertThat(carried).extracting(each -> each.verdict).containsOnly(Verdict.COUNTED);
    assertThat(cluster.archive.hasBlocksOf(first + EPOCHS - 1)).isTrue();
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> !each.gap())
        .extracting(cluster.archive::weight)
        .containsOnly(PHONES + CROWDED);
  }

  private List<Sent> load() {
    runTo(0, 1000);
    List<Sent> once = new ArrayList<>(cluster.sendCrowd(feed, PHONES, world.nowMillis()));
    IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "q" + number)
        .filter(name -> Shards.of(ProxyCluster.phone(name)) == 0)
        .limit(CROWDED)
        .forEach(name -> once.add(cluster.send(feed, report(name, world.nowMillis()))));
    for (int i = BUSY_PHONES; i < EPOCHS * BUSY_PHONES; i++) {
      long time = first * EPOCH_MILLIS + i * EPOCH_MILLIS / BUSY_PHONES;
      Report report = report("p" + i % BUSY_PHONES, time);
      world.schedule(time - world.nowMillis(), () -> cluster.send(feed, report));
    }
    for (long epoch = first + 1; epoch < first + EPOCHS; epoch++) {
      time(epoch, (epoch + 1) * EPOCH_MILLIS - world.nowMillis());
    }
    return once;
  }

  private static Report report(String phone, long timeMillis) {
    return new Report(phone, timeMillis, 45.0005, 10.0005, 0, 0);
  }

  private void time(long epoch, long delayMillis) {
    world.schedule(
        delayMillis,
        () -> {
          if (cluster.archive.hasBlocksOf(epoch)) {
            tookMillis.add(world.nowMillis() - (epoch + 1) * EPOCH_MILLIS);
          } else {
            time(epoch, 100);
          }
        });
  }

  private SimMachine<ProxyService> afterTheLeader(int places) {
    int leader = cluster.proxies.indexOf(proxy(cluster.ledger.leader()));
    return cluster.proxies.get((leader + places) % cluster.proxies.size());
  }

  private SimMachine<ProxyService> proxy(String name) {
    return cluster.proxies.stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private void runTo(int epoch, long millis) {
    world.runFor(Math.max(0, (first + epoch) * EPOCH_MILLIS + millis - world.nowMillis()));
  }
}
