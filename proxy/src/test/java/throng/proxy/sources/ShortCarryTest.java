package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/** With no carry, phones report once an epoch, and any pause keeps some of them out of that one. */
class ShortCarryTest extends TwoTowns {
  /** The last pause ends only in the next epoch. */
  @ParameterizedTest
  @CsvSource({"2000, 1500", "6000, 1500", "7500, 2500"})
  void aPauseMakesItsOwnEpochIncomplete(long fromMillis, long millis) {
    use(new ProxyCluster(1, 3, 10_000, ClockSource.WALL));
    build(cluster.feed("east"));
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    // Its first epoch has under half its phones, which must not pass for the usual number.
    cluster.world.runFor(16_000 - cluster.world.nowMillis() % 10_000);
    settle();
    run(fromMillis);
    silence(millis);
    run(50_000);

    assertNoShortCountIsComplete(east);
    assertShortAndNumbered();
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aSteadyLagIsNoPause() {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.02, 45.01), Long.MAX_VALUE, 9000));
    build(cluster.feed("east"));
    for (Town each : scenario.towns) {
      each.periodMillis = 2000;
      each.lagMillis = 3000;
      each.churn = each.phones / 40;
    }
    run(120_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }
}
