package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Coverage;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Place;
import throng.model.Source;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.decisions.Decision;
import throng.testkit.SimMachine;

/** A cluster of release 0.6.0 has a source of two unnamed feeds, and is upgraded. */
class UpgradesTest extends TwoTowns {

  @BeforeEach
  void startAnOldCluster() {
    use(ProxyCluster.ofVersion(Build.VERSION_7 - 1, ClockSource.WALL));
    change(catalog -> catalog.withSource(Source.named("both", "run-1")));
    west = town(Town.WEST, PHONES, runOf("both"));
    east = town(Town.EAST, PHONES / 8, runOf("both"));
    scenario.towns.forEach(town -> town.periodMillis = 10_000);
    settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "silent"})
  void aDecisionOfThatReleaseIsPassedOnAsItIs(String name) throws IOException {
    CBORMapper cbor = new CBORMapper();

    assertThat(cbor.readTree(Decision.decode(decision(name)).encode()))
        .isEqualTo(cbor.readTree(decision(name)));
  }

  @Test
  void healthyFeedsAreNotKnownToBeCompleteUntilItIsFinished() throws IOException {
    takeOver("running");
    assertThat(sinceEverywhere()).allMatch(each -> each.said().equals(Coverage.FALLEN));

    finish();
    run(20_000);
    before = released().size();
    run(60_000);

    assertCompleteThroughout(east);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "silent"})
  void aFeedThatDiesBeforeOrDuringItIsMissedUntilItReturns(String name) throws IOException {
    kill(east);
    takeOver(name);
    unseen = epochsSinceFault();
    finish();
    run(700_000);
    assertNoShortCountIsComplete(east);
    assertThat(now(east).whole()).isFalse();
    unseen = fallenEpochs();

    east.feed = runOf("both");
    run(60_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  /** The west has grown by as many, and has two runs, so only the ground shows the loss. */
  @Test
  void soIsATownThatTheNewFeedsLack() throws IOException {
    east.feed = null;
    west.phones += east.phones / 2;
    Town suburb = town(Town.WEST + 1e-5, east.phones / 2, runOf("both"));
    suburb.periodMillis = west.periodMillis;
    takeOver("running");
    finish();
    run(700_000);
    unseen = epochsSinceFault();
    assertNoShortCountIsComplete(east);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertThat(failed("both")).containsExactly(SourceRule.FALLEN);

    retire("both");
    run(60_000);

    unseen = epochsSinceFault();
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "silent"})
  void aDeadFeedIsFalseThoughItsSourceLacksUnderATwentieth(String name) throws IOException {
    kill(east);
    west.phones += east.phones * 3 / 5;
    takeOver(name);
    finish();
    unseen = epochsSinceFault();
    run(200_000);

    assertThat(now(east).whole()).isFalse();
  }

  @Test
  void butNotOneThatAnExclusionEmpties() throws IOException {
    takeOver("running");
    long slot = cluster.parameters.epochs().slot(newest().epoch()) + 1;
    String outline = "POLYGON((10.014 45, 10.016 45, 10.016 45.001, 10.014 45.001, 10.014 45))";
    Exclusion hamlet = new Exclusion(1, "east", outline, slot, Place.FOREVER);
    change(catalog -> catalog.with(CatalogPart.EXCLUSIONS, List.of(hamlet)));
    run(slot * Epochs.SLOT_MILLIS + 20_000 - cluster.world.nowMillis());
    finish();
    run(100_000);
    unseen = epochsSinceFault();

    assertThat(scenario.everywhere(newest()).said()).isEqualTo(Coverage.COMPLETE);
  }

  /** The proxies go on from what release 0.6.0 remembered of the source. */
  private void takeOver(String name) throws IOException {
    cluster.proxies.forEach(SimMachine::crash);
    cluster.ledger.replaceNewestMemory(Decision.decode(decision(name)).memory());
    cluster.proxies.forEach(SimMachine::start);
    run(40_000);
  }

  private void finish() {
    change(catalog -> catalog.with(CatalogPart.CLUSTER_VERSION, Build.VERSION_7));
  }

  /** The last that it made, with both feeds running, or a minute after the east's was killed. */
  private static byte[] decision(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource("0.6.0/" + name + ".decision"));
  }

  /** The catalog and ledger of 0.4.0 name no sources, so only the last total can show the loss. */
  @Test
  void andThroughOneFromALedgerWithNoSources() {
    kill(east);
    kill(west);
    retire("both");
    cluster.proxies.forEach(SimMachine::crash);
    cluster.ledger.dropNewestMemory();
    before = released().size();
    cluster.proxies.forEach(SimMachine::start);
    west.feed = runOf("both");
    run(10_000);
    finish();
    run(80_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isNotEqualTo(Coverage.COMPLETE);
  }
}
