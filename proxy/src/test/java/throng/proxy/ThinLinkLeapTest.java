package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Verdict;

/**
 * Three proxies whose links fill long before their cores or their memory. With {@code -Dscale=1}, 4
 * million phones leap to 28 million on 60 Mbit/s.
 */
@Execution(ExecutionMode.SAME_THREAD)
class ThinLinkLeapTest {
  private static final int SCALE = Integer.getInteger("scale", 5);
  private static final long LINK_BYTES_PER_SECOND = 7_500_000 / SCALE;
  private static final int USUAL = 4_000_000 / SCALE;
  private static final int LEAP = 28_000_000 / SCALE;

  private final ProxyCluster cluster = ProxyCluster.limitedByLinks(1, "abc");

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLeapIsShedHoweverFewItsFeeds(int feeds) {
    SteadyLoad load = leap(feeds);

    assertThat(load.verdicts.subList(0, 2))
        .allSatisfy(each -> assertThat(each).containsOnlyKeys(Verdict.COUNTED));
    assertThat(load.verdicts.subList(2, 5))
        .allMatch(each -> each.keySet().equals(EnumSet.of(Verdict.COUNTED, Verdict.OVERLOADED)))
        .allMatch(each -> each.get(Verdict.COUNTED) > LEAP / 10);
    assertThat(cluster.archive.manifests())
        .filteredOn(each -> load.countedIn.containsKey(each.epoch()))
        .hasSameSizeAs(load.countedIn.keySet())
        .allMatch(each -> cluster.archive.weight(each) >= load.countedIn.get(each.epoch()));
    assertThat(load.slowestMillis.values()).allMatch(millis -> millis <= 15_000);
  }

  @Test
  void andItsFirstEpochsAreAlwaysInTime() {
    assertThat(leap(2).slowestMillis.values()).allMatch(millis -> millis <= 15_000);
  }

  private SteadyLoad leap(int feeds) {
    SteadyLoad load = new SteadyLoad(cluster, feeds);
    cluster.proxies.forEach(
        one ->
            cluster.proxies.forEach(
                other -> cluster.world.throttle(one.name(), other.name(), LINK_BYTES_PER_SECOND)));
    load.run(USUAL, USUAL, LEAP, LEAP, LEAP);
    load.finish();
    return load;
  }
}
