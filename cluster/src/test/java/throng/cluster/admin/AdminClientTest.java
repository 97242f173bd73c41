package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeMain;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.ClusterStatus.State;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.TopologyRules;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.PartnerKey;
import throng.model.Role;
import throng.net.CallException;
import throng.net.Settings;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;

/** An operator's commands on nodes, certificates and the cluster's status. */
@Execution(ExecutionMode.CONCURRENT)
class AdminClientTest extends StubbedCluster {
  @Test
  void statusSaysWhatProxiesWaitForThoughTheyWithholdTheirNewerCatalog() throws IOException {
    catalog = CatalogDraft.after(catalog).build();
    ledgerUp = false;
    run("proxy-1");

    assertThat(cluster.admin().status().nodes())
        .map(Member::describe)
        .contains("proxy-1 is waiting: " + NO_LEDGER);
  }

  @Test
  void statusSaysThatOneProxyIsTooFewToConfirmRecords() throws IOException {
    Settings.replaceCatalog(
        dir.resolve("operator"),
        new Catalog(9, catalog.nodes(), List.of(), List.of(), List.of("feed")));
    run("proxy-1");

    try (AdminClient ahead = AdminClient.open(dir.resolve("operator"))) {
      assertThat(ahead.status().obstacles())
          .contains("no two proxies confirm this folder's records");
    }
  }

  @Test
  void recordsAreHandedOnThroughTheOnlyProxyThatIsLeft() throws IOException {
    statusSaysThatOneProxyIsTooFewToConfirmRecords();

    assertThat(catalog.revoked()).contains("feed");
  }

  @Test
  void whatALoneProxyGaveGoesToNoOtherProxyAndIntoNoSettings() throws IOException {
    Path operator = dir.resolve("operator");
    Catalog ahead = new Catalog(9, catalog.nodes(), List.of(), List.of(), List.of("feed"));
    Settings.replaceCatalog(operator, ahead);
    Catalog honest = catalog;
    // The first is ready for a change, but gives no catalog. The second gives one, and takes none.
    run(
        "proxy-1",
        () -> honest,
        () -> {
          throw new CallException(CallException.Code.UNAVAILABLE, NO_LEDGER);
        },
        this::decide);
    Current forged = new Current(honest.withVersion(1000), 0);
    run("proxy-2", forged::catalog, () -> forged, proposal -> forged);

    try (AdminClient admin = AdminClient.open(operator)) {
      assertThatIOException().isThrownBy(admin::catalog).withMessageContaining("don't take");
    }

    assertThat(catalog).isEqualTo(honest);
    assertThat(Settings.read(operator).catalog()).isEqualTo(ahead);
  }

  @Test
  void aStorageServerWithAnOldCatalogIsNotTakenAtItsWord() throws IOException {
    Catalog old = catalog;
    catalog = CatalogDraft.after(old).build();
    run("proxy-1", "storage-1");
    run("storage-2", () -> old);

    assertThat(cluster.admin().status().troubles())
        .anyMatch(trouble -> trouble.startsWith("storage-2 is ready: it has yet to get the newest"))
        .noneMatch(trouble -> trouble.startsWith("storage-1"));
  }

  @Test
  void statusNamesACertificateThatIsAboutToExpire() throws IOException {
    long ahead = Duration.ofDays(2 * 365 - 29).toMillis();
    cluster
        .node("proxy-2")
        .editSettings(s -> new Settings(s.name(), s.parameters(), catalog, "", Map.of(), ahead));
    run("proxy-1", "proxy-2");

    List<Member> proxies = cluster.status().nodes(Role.PROXY);

    assertThat(proxies.get(0).describe()).isEqualTo("proxy-1 is ready");
    assertThat(proxies.get(1).describe()).contains("ready: its certificate must be renewed by 2");
  }

  @Test
  void aRevokedOperatorIsToldWhyNobodyAnswers() throws IOException {
    FolderResolver.remember(
        cluster.folder().node("proxy-1"),
        new Catalog(2, catalog.nodes(), List.of(), List.of(), List.of("operator")));
    run("proxy-1");

    assertThat(cluster.status().nodes(Role.PROXY).get(0).describe())
        .contains("it refuses this folder's certificate, which is revoked");
  }

  @Test
  void theLastGatewayThatRunsIsNotDrained() throws IOException {
    run("proxy-1", "proxy-2", "gateway-1");
    NodeAdmin nodeAdmin = new NodeAdmin(cluster.admin());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> nodeAdmin.drain("gateway-1", line -> {}))
        .withMessageEndingWith("first start, resume or replace gateway-2");
    assertThat(catalog.nodes()).noneMatch(node -> node.draining());

    run("gateway-2");
    nodeAdmin.drain("gateway-1", line -> {});
    assertThat(catalog.node("gateway-1").orElseThrow().draining()).isTrue();
  }

  @Test
  void aNodeThatRunsFromElsewhereIsNotCalledStoppedOrDown() throws IOException {
    run("proxy-1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.stop(cluster.nodes()))
        .withMessageStartingWith("still running: proxy-1.");

    int port = cluster.node("proxy-2").node().port();
    try (ServerSocket paused = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
      assertThat(paused.isBound()).isTrue();
      assertThat(cluster.status().nodes(Role.PROXY))
          .map(Member::state)
          .containsExactly(State.READY, State.SILENT, State.DOWN);
    }
  }

  @Test
  void aRevocationOutlastsTheLeaseOfAProxyThatDoesNotAnswer() throws IOException {
    run("proxy-1", "proxy-2");
    long started = System.nanoTime();

    assertThat(CertificateAdmin.revoke(dir, "feed").unreached()).contains("proxy-3");

    assertThat(Duration.ofNanos(System.nanoTime() - started))
        .isGreaterThan(Duration.ofMillis(AdminProtocol.REVOCATION_LEASE_MILLIS));
  }

  @Test
  void aRevokedOperatorLosesItsPartnerKeyAndNobodyElseDoes() throws IOException {
    run("proxy-1", "proxy-2");
    Path onCall = addOperator("on-call");
    assertThat(accepted(onCall)).isTrue();

    CertificateAdmin.revoke(dir.resolve("operator"), "on-call");

    assertThat(accepted(onCall)).isFalse();
    assertThat(accepted(dir.resolve("operator"))).isTrue();
    assertThat(accepted(dir)).isTrue();
  }

  @Test
  void aKeyThatARevokedOperatorSharedIsRevokedToo() throws IOException {
    run("proxy-1", "proxy-2");
    FolderResolver.writePartnerKey(addOperator("on-call"), cluster.partnerKey());

    assertThat(CertificateAdmin.revoke(dir, "on-call").keys()).contains("first");
    assertThat(accepted(dir)).isFalse();
  }

  @Test
  void theClustersFolderOutlivesItsFirstOperator() throws IOException {
    run("proxy-1", "proxy-2");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CertificateAdmin.revoke(dir, "operator"))
        .withMessageContaining("add another operator");
    addOperator("on-call");

    CertificateAdmin.revoke(dir, "operator");

    assertThat(accepted(dir.resolve("operator"))).isFalse();
    try (AdminClient admin = AdminClient.open(dir)) {
      assertThat(admin.name()).isEqualTo("on-call");
      assertThat(admin.catalog().revoked()).containsExactly("operator");
    }
  }

  @Test
  void aRevocationFromTheOperatorsOwnFolderReachesTheFoldersThatARestoreUses() throws IOException {
    run("proxy-1", "proxy-2");
    CertificateAdmin.revoke(dir.resolve("operator"), "feed");
    Files.writeString(cluster.folder().node("gateway-1").resolve(Settings.FILE), "{damaged");

    try (LocalCluster later = LocalCluster.open(dir)) {
      assertThat(later.status().nodes()).hasSize(9);
    }

    assertThat(Settings.read(cluster.folder().node("proxy-2")).catalog().revoked())
        .containsExactly("feed");
  }

  @Test
  void aCatalogThatOneProxyAloneGivesReachesNoFeedsSettings() throws IOException {
    catalog = CatalogDraft.after(catalog).build();
    Catalog forged = new Catalog(1000, catalog.nodes(), List.of(), List.of(), List.of("proxy-2"));
    run("proxy-1", () -> forged);
    run("proxy-2", "proxy-3");

    assertThat(cluster.admin().catalog()).isEqualTo(catalog);
    assertThat(Settings.read(dir.resolve("feed")).catalog().version()).isEqualTo(catalog.version());
  }

  @Test
  void aRevocationThatOnlyTheOperatorsFolderStillHasIsHandedOn() throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "proxy-3");
    CertificateAdmin.revoke(dir, "feed");
    catalog = restored;

    try (LocalCluster later = LocalCluster.open(dir)) {
      later.status();
    }

    assertThat(catalog.revoked()).containsExactly("feed");
  }

  @Test
  void aProxyIsNotRemovedUntilItsReplacementRuns() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    NodeAdmin nodeAdmin = new NodeAdmin(cluster.admin());
    nodeAdmin.add(
        cluster.folder(), new NodeAdmin.Newcomer(Role.PROXY, null, "127.0.0.1", null, "", ""));
    Catalog added = catalog;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> nodeAdmin.remove("proxy-1", true, line -> {}))
        .withMessageStartingWith("proxy-4 would have to take the vote of proxy-1");
    assertThat(catalog).isEqualTo(added);

    run("proxy-4");
    Node replacement = added.node("proxy-4").orElseThrow();
    Polling.until(Duration.ofMinutes(1), () -> cluster.admin().ask(replacement).ready());
    nodeAdmin.remove("proxy-1", false, line -> {});
    assertThat(catalog.nodes(Role.PROXY)).hasSize(3).allMatch(Node::voter);
  }

  @Test
  void aClusterThatAwaitsReopenIsNotReady() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-2", "storage-3", "gateway-1");
    assertThat(cluster.admin().status().ready()).isTrue();

    awaitsReopen = true;

    assertThat(cluster.admin().status().ready()).isFalse();
  }

  @Test
  void noServerIsAddedWhoseAbsenceWouldStopTheCluster() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-2", "storage-3", "storage-4");
    for (int added = 0; added < 3; added++) {
      add(Role.STORAGE, "");
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> add(Role.STORAGE, ""))
        .withMessageEndingWith("first start or remove storage-5, storage-6, storage-7");
    assertThat(catalog.nodes(Role.STORAGE)).hasSize(7);
  }

  @Test
  void aServerCanBeAddedWhileTooFewRun() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-2");

    add(Role.STORAGE, "");

    assertThat(catalog.nodes(Role.STORAGE)).hasSize(5);
  }

  @Test
  void forceRemovesAServerThatAnswersButCanTakeNoCatalog() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-2", "storage-3");
    Catalog last = catalog;
    failedDisk = "storage-4";
    run(failedDisk, () -> last);
    add(Role.STORAGE, "");

    new NodeAdmin(cluster.admin()).remove(failedDisk, true, line -> {});

    assertThat(catalog.node(failedDisk)).isEmpty();
  }

  @Test
  void anAddThatWasCutShortIsFinishedByRunningItAgain() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3", "storage-1", "storage-2", "storage-3", "storage-4");
    add(Role.STORAGE, "a");
    Catalog entered = catalog;
    Files.delete(cluster.folder().node("storage-5").resolve("settings.json"));

    add(Role.STORAGE, "a");

    assertThat(catalog).isEqualTo(entered);
    run("storage-5");
    assertThat(cluster.admin().ask(catalog.node("storage-5").orElseThrow()).ready()).isTrue();
  }

  @Test
  void aRemovalThatWasCutShortIsFinishedByRunningItAgain() throws IOException {
    run("proxy-1", "proxy-2", "gateway-2");
    Path home = cluster.folder().node("gateway-1");
    // A process that passes for the node's, and ends with this JVM's pipe at the latest.
    Process node =
        new ProcessBuilder("sh", "-c", "read line", NodeMain.class.getName(), home.toString())
            .start();
    Files.writeString(home.resolve("node.pid"), node.pid() + "\n");
    assertThat(Polling.until(Duration.ofMinutes(1), cluster.node("gateway-1")::running)).isTrue();
    new NodeAdmin(cluster.admin()).remove("gateway-1", false, line -> {});

    cluster.removeNode("gateway-1", false, line -> {});

    assertThat(node.onExit()).succeedsWithin(Duration.ofMinutes(1));
    assertThat(home).doesNotExist();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.removeNode("gateway-9", false, line -> {}))
        .withMessageContaining("there is no node");
  }

  @Test
  void aNodeWhoseCertificateIsDamagedCanBeRemoved() throws IOException {
    run("proxy-1", "proxy-2", "gateway-2");
    Path home = cluster.folder().node("gateway-1");
    Files.writeString(home.resolve("node.pid"), "");
    Files.writeString(home.resolve("identity.pem"), "");

    cluster.removeNode("gateway-1", false, line -> {});

    assertThat(home).doesNotExist();
  }

  @Test
  void statusNamesASiteThatHasHalfOfStorage() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3", "storage-1", "storage-2", "storage-3", "storage-4");
    CatalogDraft racked = CatalogDraft.after(catalog);
    racked
        .nodes()
        .replaceAll(
            at -> {
              String rack = "site-" + (at.name().charAt(at.name().length() - 1) - '1') % 3;
              return new Node(at.name(), at.role(), at.host(), at.port(), rack, at.voter(), false);
            });
    catalog = racked.build();
    assertThat(cluster.admin().status().troubles()).anyMatch(it -> it.contains("site site-0"));

    add(Role.STORAGE, "site-1");

    assertThat(cluster.admin().status().troubles()).noneMatch(it -> it.contains("loss of site"));
  }

  @Test
  void statusNamesARackThatHasMostVotesAndResumeTakesOneBack() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    add(Role.PROXY, "a");
    run("proxy-4");
    CatalogDraft racked = CatalogDraft.after(catalog);
    Map<String, String> racks = Map.of("proxy-1", "a", "proxy-2", "b", "proxy-3", "c");
    racked
        .nodes()
        .replaceAll(
            at ->
                new Node(
                    at.name(),
                    at.role(),
                    at.host(),
                    at.port(),
                    racks.getOrDefault(at.name(), at.rack()),
                    at.voter(),
                    false));
    catalog = racked.build();
    NodeAdmin nodeAdmin = new NodeAdmin(cluster.admin());
    nodeAdmin.drain("proxy-2", line -> {});

    nodeAdmin.resume("proxy-2");

    assertThat(catalog.nodes().stream().filter(Node::voter).map(Node::rack))
        .containsExactlyInAnyOrder("a", "b", "c");
    assertThat(cluster.admin().status().troubles()).noneMatch(line -> line.contains("rack a"));

    CatalogDraft crowded = CatalogDraft.after(catalog);
    crowded
        .nodes()
        .replaceAll(
            at -> TopologyRules.with(at, at.rack().equals("a") || at.rack().equals("c"), false));
    catalog = crowded.build();
    assertThat(cluster.admin().status().troubles())
        .anyMatch(line -> line.startsWith("proxy-2 is ready: ") && line.contains("rack a"));
  }

  private void add(Role role, String rack) throws IOException {
    new NodeAdmin(cluster.admin())
        .add(cluster.folder(), new NodeAdmin.Newcomer(role, null, "127.0.0.1", null, rack, ""));
  }

  private Path addOperator(String name) throws IOException {
    return new CertificateAdmin(cluster.folder()).addClient(cluster.admin(), name, Role.OPERATOR);
  }

  private boolean accepted(Path folder) throws IOException {
    String hash = PartnerKey.hashOf(FolderResolver.partnerKey(folder));
    return catalog.keys().stream().anyMatch(key -> key.hash().equals(hash) && !key.revoked());
  }
}
