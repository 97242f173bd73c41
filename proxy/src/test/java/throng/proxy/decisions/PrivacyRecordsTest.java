package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.decisions.ReconcilingTest.EPOCH;
import static throng.proxy.decisions.ReconcilingTest.assertCounts;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.OperatorChange;
import throng.model.Place;
import throng.model.RestoreNotes;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol.Tip;
import throng.proxy.ProxyCluster;
import throng.proxy.ProxyCluster.Sent;
import throng.testkit.SimMachine;

/**
 * No restore, old disk or old settings undo an exclusion, an opt-out list or a line of the audit
 * trail.
 */
@ParameterizedClass(name = "version {0}")
@ValueSource(ints = {5, 6, Build.VERSION_7})
class PrivacyRecordsTest {
  private static final long LATER = EPOCH + 120;
  private static final IdKind IDS = IdKind.parse("text");
  private static final OperatorChange LINE = new OperatorChange(1, "ann", IDS.statement());

  private final String optOut;
  private final int version;
  private final ProxyCluster cluster;
  private final Network operator;
  private final Catalog first;
  private final Epochs epochs;
  private final long slot;
  private final Exclusion clinic;

  PrivacyRecordsTest(int version, @TempDir Path folder) throws IOException {
    Path list = Files.writeString(folder.resolve("opt-outs.txt"), "# end\n");
    optOut = Files.setLastModifiedTime(list, FileTime.fromMillis(0)).toString();
    this.version = version;
    cluster = ProxyCluster.ofVersion(version, ClockSource.FEED);
    operator = cluster.world.client("operator", Role.OPERATOR).network();
    first = cluster.world.catalog();
    epochs = cluster.parameters.epochs();
    slot = epochs.slot(EPOCH + 40);
    clinic =
        new Exclusion(
            7,
            "Clinic",
            "POLYGON ((10.02 45.02, 10.022 45.02, 10.022 45.022, 10.02 45.022, 10.02 45.02))",
            slot,
            Place.FOREVER);
  }

  @ParameterizedTest(name = "from a disk: {0}")
  @ValueSource(booleans = {true, false})
  void thoseThatARestoreGaveUpComeBackAndChangeNoClosedEpoch(boolean disk) {
    assertCounts(cluster, LATER * 10_000);

    bringBack(excluding(3, clinic).with(CatalogPart.AUDIT, List.of(LINE)), disk);

    Catalog live = live();
    assertThat(live.get(CatalogPart.JSON_OPT_OUT)).isEqualTo(optOut);
    assertThat(live.get(CatalogPart.AUDIT)).containsExactly(LINE);
    assertThat(RestoreNotes.countsFrom(live)).isEqualTo(epochs.slot(LATER + 4) + 1);
    assertThat(live.get(CatalogPart.EXCLUSIONS))
        .containsExactly(clinic.withSlots(epochs.slot(LATER + 4) + 1, Place.FOREVER));
    assertCounts(cluster, (LATER + 90) * 10_000);
    assertThat(cluster.archive.manifests()).allMatch(manifest -> manifest.fits(live, epochs));
    assertThat(cluster.archive.manifests()).anyMatch(manifest -> !manifest.fits(first, epochs));
  }

  @ParameterizedTest(name = "the exclusion has begun: {0}")
  @ValueSource(booleans = {true, false})
  void aHigherVersionWithoutThemUndoesNeitherThoughTheLedgerIsLost(boolean begun) {
    assertCounts(cluster, EPOCH * 10_000);
    propose(excluding(2, clinic));
    List<OperatorChange> trail = live().get(CatalogPart.AUDIT);
    assertCounts(cluster, (begun ? LATER : EPOCH + 1) * 10_000);
    ReconcilingTest.loseTheLedger(cluster);

    cluster.world.setCatalog(first.withVersion(9));
    claim(first.withVersion(9));
    cluster.proxies.forEach(SimMachine::start);
    cluster.world.runFor(20_000);

    assertThat(live().get(CatalogPart.EXCLUSIONS)).containsExactly(clinic);
    assertThat(live().get(CatalogPart.JSON_OPT_OUT)).isEqualTo(optOut);
    assertThat(live().get(CatalogPart.AUDIT)).isNotEmpty().isEqualTo(trail);
  }

  @ParameterizedTest(name = "from a disk: {0}")
  @ValueSource(booleans = {true, false})
  void oneThatWasRemovedStaysRemoved(boolean disk) {
    assertCounts(cluster, EPOCH * 10_000);
    propose(excluding(2, clinic));
    Catalog old = live();
    propose(excluding(3, clinic.withSlots(slot, slot + 1)));
    Catalog removed = live();

    bringBack(old, disk);

    assertThat(live()).isEqualTo(removed);
  }

  @Test
  void oneThatComesBackHoldsAfterTheEpochsThatAreOpen() {
    long closed = epochs.slot(LATER) * epochs.perSlot();
    assertCounts(cluster, closed * 10_000);

    bringBack(excluding(3, clinic), true);

    long begins = live().get(CatalogPart.EXCLUSIONS).get(0).fromSlot() * epochs.perSlot();
    for (long epoch : List.of(closed + 1, closed + 5, begins - 1)) {
      Feed feed = cluster.feed("feed-" + epoch);
      List<Sent> sent = cluster.sendCrowd(feed, 10, epoch * 10_000);
      cluster.finish(feed);
      assertThat(sent).map(each -> each.verdict).containsOnly(Verdict.UNAVAILABLE);
    }
    assertCounts(cluster, begins * 10_000);
  }

  @Test
  void oneWhoseGroundHasBeenExcludedAgainCostsNoEpoch() {
    assertCounts(cluster, EPOCH * 10_000);
    propose(excluding(2, new Exclusion(8, "Again", clinic.shape(), slot, Place.FOREVER)));
    assertCounts(cluster, LATER * 10_000);

    bringBack(excluding(2, clinic).with(CatalogPart.CLUSTER_VERSION, 6), true);

    assertThat(live().get(CatalogPart.EXCLUSIONS)).hasSize(2);
    assertCounts(cluster, (LATER + 1) * 10_000);
  }

  @Test
  void aLiveFeedIsRefusedUntilItBeginsAndThenCountedWhole() {
    ProxyCluster running = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = running.feed("feed");
    Exclusion overdue = clinic.withSlots(Place.ALWAYS, Place.FOREVER);
    Catalog old =
        running.world.catalog().withVersion(9).with(CatalogPart.EXCLUSIONS, List.of(overdue));
    List<Sent> sent = new ArrayList<>();
    for (int epoch = 0; epoch < 45; epoch++) {
      if (epoch == 3) {
        String server = running.storage.get(0).name();
        Signed signed = Signed.sign(old.encode(), running.world.signingKey());
        running.archive.claim(
            server, new Tip(running.archive.tip(server).manifest(), signed, null));
      }
      sent.addAll(running.sendCrowd(feed, 300, running.world.nowMillis()));
      running.world.runFor(10_000);
    }
    running.finish(feed);

    long known = sent.get(0).epoch + 4;
    Catalog live =
        Catalog.decode(running.archive.tip(running.storage.get(1).name()).catalog().content());
    long begins = live.get(CatalogPart.EXCLUSIONS).get(0).fromSlot() * epochs.perSlot();
    assertThat(sent)
        .filteredOn(each -> each.epoch >= known && each.epoch < begins)
        .map(each -> each.verdict)
        .containsOnly(Verdict.UNAVAILABLE);
    // The feed sends refused reports again, so the first epoch that counts has duplicates.
    assertThat(sent)
        .filteredOn(each -> each.epoch == begins && each.verdict == Verdict.COUNTED)
        .hasSize(300);
    assertThat(sent)
        .filteredOn(each -> each.epoch > begins)
        .map(each -> each.verdict)
        .containsOnly(Verdict.COUNTED);
    assertThat(running.archive.weight(Iterables.getLast(running.archive.manifests())))
        .isEqualTo(300);
  }

  private Catalog excluding(long version, Exclusion exclusion) {
    return first
        .withVersion(version)
        .with(CatalogPart.EXCLUSIONS, List.of(exclusion))
        .with(CatalogPart.IDS, this.version < IdKind.FIRST_VERSION ? IdKind.UNSTATED : IDS)
        .with(CatalogPart.JSON_OPT_OUT, exclusion.stands() ? optOut : "");
  }

  private void bringBack(Catalog old, boolean disk) {
    if (disk) {
      claim(old);
    } else {
      cluster.world.setCatalog(old);
      cluster.proxies.get(2).restart();
    }
    cluster.world.runFor(20_000);
  }

  private void claim(Catalog catalog) {
    String server = cluster.storage.get(0).name();
    Signed signed = Signed.sign(catalog.encode(), cluster.world.signingKey());
    cluster.archive.claim(server, new Tip(cluster.archive.tip(server).manifest(), signed, null));
  }

  private void propose(Catalog next) {
    cluster.world.await(operator.call(leader(), AdminProtocol.PROPOSE, next, 5000));
    cluster.world.runFor(1000);
  }

  private Catalog live() {
    return cluster
        .world
        .await(operator.call(leader(), AdminProtocol.READ, Empty.VALUE, 5000))
        .catalog();
  }

  private Node leader() {
    return cluster.world.machine(cluster.ledger.leader()).node();
  }
}
