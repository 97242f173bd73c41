package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Verdict;
import throng.proxy.phones.PhoneTable;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** One of nine proxies turns too thin for its reports, so that others must take its tables. */
class ThinHolderTest {
  private static final int PHONES = 200_000;

  /** About a third of what its links would carry. */
  private static final long THIN_BYTES_PER_SECOND = 3_500;

  /** A table of a million phones takes dozens of calls in a row, on idle cores and links. */
  private static final long TABLE_MILLIS = 2000;

  @ParameterizedTest
  @CsvSource({"1, true, 6000", "2, true, 5000", "3, false, 7000"})
  void theNextEpochDoesNotWaitForThem(long seed, boolean leader, long onsetMillis) {
    ProxyCluster cluster = ProxyCluster.carrying(seed, "aaabbbccc", 30_000);
    World world = cluster.world;
    SteadyLoad load = new SteadyLoad(cluster, 1);
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.delayWork(
          result ->
              result instanceof Optional<?> copy && copy.orElse(null) instanceof PhoneTable
                  ? TABLE_MILLIS
                  : 0);
    }
    load.run(PHONES);
    String thin = leader ? cluster.ledger.leader() : SlowNodeTest.follower(cluster, "");
    world.schedule(onsetMillis, () -> world.throttle(thin, THIN_BYTES_PER_SECOND));
    load.run(PHONES, PHONES, PHONES, PHONES);
    load.finish();

    assertThat(load.verdicts)
        .allSatisfy(each -> assertThat(each).containsOnlyKeys(Verdict.COUNTED));
    // The rest of the 15 s is for the work, which takes no time here.
    assertThat(load.slowestMillis.values()).allMatch(millis -> millis <= 14_000);
  }
}
