package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Verdict;
import throng.client.wire.Rows;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.InventoryProtocol;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** What {@code status} says of the links between nine proxies whose loops are often busy. */
class BusyLinksTest {
  private static final int PHONES = 200_000;

  /** What each proxy copies to the six in other sites together. */
  private static final long COPIED_BYTES_PER_SECOND = PHONES * Rows.BYTES / 10 / 9;

  private static final int LONGEST_TURN_MILLIS = 30;

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "2, 0, 5", "3, 4, 0", "4, 4, 5"})
  void itIsWellWhileTheyHaveRoomForALostSite(long seed, double timesCopied, int delayMillis) {
    ProxyCluster cluster = cluster(seed, timesCopied, delayMillis);

    assertThat(problems(cluster, () -> {})).allMatch(List::isEmpty);
  }

  /** These links only just pass. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 19_000, 20_900})
  void thatRoomIsEnough(int lostAtMillis) {
    ProxyCluster cluster = cluster(1, 2.5, 5);
    SteadyLoad load = new SteadyLoad(cluster, 2);
    cluster.world.schedule(
        lostAtMillis, () -> cluster.proxies.subList(0, 3).forEach(SimMachine::crash));
    load.run(PHONES, PHONES, PHONES, PHONES);
    load.finish();

    assertThat(load.verdicts)
        .allSatisfy(each -> assertThat(each).containsOnlyKeys(Verdict.COUNTED));
    assertThat(load.slowestMillis.values()).allMatch(millis -> millis <= 15_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 40, 0", "2, 40, 5", "3, 100, 0", "4, 100, 5", "5, 150, 5"})
  void itNamesAProxyWhoseLinksHaveNone(long seed, int percent, int delayMillis) {
    ProxyCluster cluster = cluster(seed, 0, delayMillis);
    String thin = SlowNodeTest.follower(cluster, "");
    Runnable fault =
        () ->
            cluster.proxies.forEach(
                other ->
                    cluster.world.throttle(
                        thin, other.name(), COPIED_BYTES_PER_SECOND * percent / 100));

    assertThat(problems(cluster, fault))
        .allSatisfy(look -> assertThat(look).contains("has slow links to " + thin));
  }

  @Test
  @ExpectedToFail("ops-74: status is well when all links are equally thin")
  void itIsNotWellWhenNoLinkHasRoom() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    long twiceCopied = 2L * PHONES * Rows.BYTES / 10 / 3;
    for (int one = 0; one < 3; one++) {
      cluster.world.throttle(
          cluster.proxies.get(one).name(), cluster.proxies.get((one + 1) % 3).name(), twiceCopied);
    }

    assertThat(problems(cluster, () -> {})).noneMatch(List::isEmpty);
  }

  @Test
  void aCheckHasEachProxyMeasureOneLinkAtATime() {
    ProxyCluster cluster = cluster(1, 4, 5);
    World world = cluster.world;
    Network operator = world.client("operator", Role.OPERATOR).network();
    SteadyLoad load = new SteadyLoad(cluster, 2);
    load.run(PHONES);
    ListMultimap<String, Long> paddedAt = ArrayListMultimap.create();
    world.tap(
        call ->
            call.request(ProxyProtocol.PAD)
                .ifPresent(pad -> paddedAt.put(call.from(), world.nowMillis())));
    List<CompletableFuture<Empty>> checks =
        cluster.proxies.stream()
            .map(
                at ->
                    operator.call(at.node(), InventoryProtocol.MEASURE_LINKS, Empty.VALUE, 60_000))
            .toList();
    load.run(PHONES);

    assertThat(checks).allMatch(check -> check.isDone() && !check.isCompletedExceptionally());
    assertThat(cluster.healthy()).isTrue();
    assertThat(paddedAt.keySet()).hasSize(9);
    for (List<Long> times : Multimaps.asMap(paddedAt).values()) {
      assertThat(IntStream.range(1, times.size()).mapToObj(i -> times.get(i) - times.get(i - 1)))
          .allMatch(gap -> gap >= 2 * 5);
    }
  }

  /** A link carries so many times what a proxy copies, or any amount. Every third is quicker. */
  private static ProxyCluster cluster(long seed, double timesCopied, int delayMillis) {
    ProxyCluster cluster = ProxyCluster.inRacks(seed, "aaabbbccc", Long.MAX_VALUE);
    for (int one = 0; one < 9; one++) {
      for (int other = 0; other < one; other++) {
        String from = cluster.proxies.get(one).name();
        String to = cluster.proxies.get(other).name();
        double times = (one + other) % 3 == 0 && timesCopied > 3 ? 10 * timesCopied : timesCopied;
        cluster.world.throttle(from, to, (long) (times * COPIED_BYTES_PER_SECOND));
        stayBusy(cluster.world, from, to, one / 3 == other / 3 ? 0 : delayMillis);
      }
    }
    return cluster;
  }

  /** Most of the time, a message waits for the turn that a loop is at. */
  private static void stayBusy(World world, String one, String other, int delayMillis) {
    int turn = world.random().nextInt(-LONGEST_TURN_MILLIS / 4, LONGEST_TURN_MILLIS);
    world.delay(one, other, delayMillis + Math.max(0, turn));
    world.schedule(LONGEST_TURN_MILLIS, () -> stayBusy(world, one, other, delayMillis));
  }

  /** All proxies' problems, for each second from the 25th after the load and a fault begin. */
  private static List<List<String>> problems(ProxyCluster cluster, Runnable fault) {
    SteadyLoad load = new SteadyLoad(cluster, 2);
    fault.run();
    List<List<String>> looks = new ArrayList<>();
    Runnable look =
        () ->
            looks.add(
                cluster.proxies.stream()
                    .flatMap(each -> each.service().status().problems().stream())
                    .toList());
    IntStream.range(25, 50).forEach(second -> cluster.world.schedule(1000L * second, look));
    load.run(PHONES, PHONES, PHONES, PHONES, PHONES);
    assertThat(looks).hasSize(25);
    return looks;
  }
}
