package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** A feed dies while its cluster is upgraded. */
class UpgradesTest extends TwoTowns {
  @BeforeEach
  void startAnOldCluster() {
    use(ProxyCluster.ofVersion(Build.newestVersion() - 1, ClockSource.WALL));
    build(cluster.feed("east"));
    scenario.towns.forEach(town -> town.periodMillis = 10_000);
    settle();
    kill(east);
  }

  @Test
  void itIsMissedThroughARollingUpgrade() {
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.restart();
      run(20_000);
    }
    change(catalog -> catalog.with(CatalogPart.CLUSTER_VERSION, Build.newestVersion()));
    run(700_000);

    assertShortAndNumbered();
    assertThat(since(east).stream().skip(1)).noneMatch(Reading::whole);
    assertCompleteThroughout(west);
  }

  /** The catalog and ledger of 0.4.0 name no sources, so only the last total can show the loss. */
  @Test
  @ExpectedToFail(
      value = "test-25: a feed that is not started again after an upgrade from 0.4.0 is not missed",
      withExceptions = AssertionError.class)
  void andThroughOneFromALedgerWithNoSources() {
    kill(west);
    List.of("west", "east").forEach(this::retire);
    cluster.proxies.forEach(SimMachine::crash);
    cluster.ledger.dropNewestMemory();
    before = released().size();
    cluster.proxies.forEach(SimMachine::start);
    west.feed = runOf("west");
    run(80_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isNotEqualTo(Coverage.COMPLETE);
  }
}
