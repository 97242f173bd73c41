package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.LocalCluster;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.OwnKeys;
import throng.model.Catalog;
import throng.model.KeyScope;
import throng.model.Node;
import throng.model.PartnerKey;
import throng.model.Revocations;
import throng.model.Role;
import throng.model.RuleChange;
import throng.net.CallException;
import throng.net.Settings;

/** Changes of the catalog while time runs fast, storage is full, or a restore is under way. */
class ChangesTest extends StubbedCluster {
  private static final long SLOTS_PER_HOUR = 12;

  private final AtomicInteger proposals = new AtomicInteger();

  @Test
  void aChangeWhoseSlotHasBegunIsDraftedAgainForALaterOne() throws IOException {
    run("proxy-1", "proxy-2");
    onProposal =
        proposal -> {
          if (proposals.incrementAndGet() <= 2) {
            firstFreeSlot += SLOTS_PER_HOUR;
            throw tooLate();
          }
        };

    RuleChange change = shortenRetention();

    assertThat(cluster.parameters().epochs().slot(change.from())).isEqualTo(2 * SLOTS_PER_HOUR);
    assertThat(Catalog.standing(catalog.changes())).containsExactly(change);
  }

  @Test
  void aChangeThatIsRefusedWhileTimeStandsStillIsProposedOnce() throws IOException {
    run("proxy-1", "proxy-2");
    onProposal =
        proposal -> {
          proposals.incrementAndGet();
          throw tooLate();
        };

    assertThatIllegalArgumentException().isThrownBy(this::shortenRetention);
    assertThat(proposals).hasValue(1);
  }

  @Test
  void aChangeThatIsAlwaysRefusedIsGivenUpThoughTimeRuns() throws IOException {
    run("proxy-1", "proxy-2");
    onProposal =
        proposal -> {
          firstFreeSlot++;
          throw tooLate();
        };

    assertThatIllegalArgumentException()
        .isThrownBy(this::shortenRetention)
        .withMessageContaining("future slot");
  }

  @Test
  void retentionCanBeShortenedWhileStorageCanHandNothingOnToGateways() throws IOException {
    Catalog stored = catalog;
    failedDisk = "storage";
    run("proxy-1", "proxy-2", "storage-1", "storage-2", "storage-3", "storage-4");
    run("gateway-1", () -> stored);

    RuleChange change = shortenRetention();

    assertThat(Catalog.standing(catalog.changes())).containsExactly(change);
  }

  @Test
  void reopenHandsOnARevocationThatOnlyTheOperatorsFolderStillHas() throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "proxy-3");
    CertificateAdmin.revoke(dir, "feed");
    catalog = restored;

    try (AdminClient admin = AdminClient.open(dir)) {
      assertThat(admin.reopen(7)).isEqualTo(7);
    }

    assertThat(catalog.revoked()).containsExactly("feed");
  }

  @ParameterizedTest(name = "another operator revokes: {0}")
  @ValueSource(booleans = {false, true})
  void aFolderThatIsAheadOfTheClusterKeepsItsCatalogAndARevocationBesideIt(boolean another)
      throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "proxy-3", "storage-1");
    shortenRetention();
    shortenRetention();
    Catalog ahead = catalog;
    catalog = restored;

    if (another) {
      catalog = new Revocations(Set.of("feed"), Set.of()).applyTo(ahead.asCreated()).withVersion(3);
      cluster.admin().status();
    } else {
      CertificateAdmin.revoke(dir, "feed");
    }

    SignedCatalogFile file = cluster.admin().signedCatalog();
    assertThat(foldersCatalog()).isEqualTo(ahead);
    assertThat(file.read().map(StorageHeads::catalogIn)).contains(ahead);
    assertThat(file.readRival().map(StorageHeads::catalogIn)).contains(catalog);
    assertThat(catalog.revoked()).containsExactly("feed");
  }

  @Test
  void aRevocationInASecondOperatorsFolderIsHandedOnAndNotOverwritten() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    Path second =
        new CertificateAdmin(cluster.folder()).addClient(cluster.admin(), "second", Role.OPERATOR);
    Catalog restored = catalog;
    CertificateAdmin.revoke(second, "feed");
    catalog = restored.withVersion(9);

    try (LocalCluster later = LocalCluster.open(dir)) {
      later.status();
    }

    assertThat(catalog.revoked()).containsExactly("feed");
  }

  @Test
  void statusHandsARevocationOnWhileAProxyIsDown() throws IOException {
    run("proxy-1", "proxy-2");
    ClusterFolder.remember(
        dir, new Revocations(Set.of("feed"), Set.of()).applyTo(catalog).withVersion(2));

    try (AdminClient admin = AdminClient.open(dir)) {
      admin.status();
    }

    assertThat(catalog.revoked()).containsExactly("feed");
  }

  @Test
  void aKeyThatARestoreGaveUpCanStillBeRevoked() throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "gateway-1", "gateway-2");
    KeyAdmin keys = new KeyAdmin(cluster.admin());
    String hash = PartnerKey.hashOf(keys.create("tram", 1, 1, KeyScope.UNLIMITED).secret());
    catalog = restored;

    keys.revoke("tram");

    assertThat(Revocations.of(catalog).keys()).containsExactly(hash);
  }

  @Test
  void theRevocationOfAKeyThatARestoreGaveUpIsHandedOn() throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "gateway-1", "gateway-2");
    KeyAdmin keys = new KeyAdmin(cluster.admin());
    String hash = PartnerKey.hashOf(keys.create("tram", 1, 1, KeyScope.UNLIMITED).secret());
    keys.revoke("tram");
    catalog = restored.withVersion(9);

    cluster.admin().status();

    assertThat(Revocations.of(catalog).keys()).containsExactly(hash);
  }

  @Test
  void aRevocationThatNoServerHasStoredIsNotCalledDone() throws IOException {
    Catalog stored = catalog;
    failedDisk = "storage";
    run("proxy-1", "proxy-2", "gateway-1", "gateway-2");
    run("storage-1", () -> stored);

    assertThatIOException()
        .isThrownBy(() -> new KeyAdmin(cluster.admin()).revoke(OwnKeys.FIRST))
        .withMessageContaining("no storage server has stored");
  }

  @Test
  void anOperatorWhoMissedARotationIsAddedAgainAndLosesTheOldKey(@TempDir Path away)
      throws IOException {
    run("proxy-1", "proxy-2");
    CertificateAdmin certificates = new CertificateAdmin(cluster.folder());
    Path old =
        Files.move(
            certificates.addClient(cluster.admin(), "ann", Role.OPERATOR), away.resolve("ann"));
    Catalog before = catalog;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> certificates.addClient(cluster.admin(), "ann", Role.OPERATOR));
    assertThat(catalog).isEqualTo(before);
    stop();
    certificates.rotate(Instant.now());
    run("proxy-1", "proxy-2");

    try (AdminClient admin = AdminClient.open(dir)) {
      certificates.addClient(admin, "ann", Role.OPERATOR);
    }

    assertThat(Revocations.of(catalog).keys())
        .containsExactly(PartnerKey.hashOf(FolderResolver.partnerKey(old)));
    assertThat(catalog.keys())
        .filteredOn(key -> key.name().equals("operator/ann"))
        .map(PartnerKey::hash)
        .containsExactly(PartnerKey.hashOf(FolderResolver.partnerKey(dir.resolve("ann"))));
  }

  @Test
  void aFolderThatIsAheadHandsOnWhatItRevokedSinceTheLastRestore() throws IOException {
    Catalog restored = catalog;
    run("proxy-1", "proxy-2", "proxy-3", "storage-1");
    shortenRetention();
    shortenRetention();
    catalog = restored;
    CertificateAdmin.revoke(dir, "feed");
    catalog = restored;

    try (AdminClient admin = AdminClient.open(dir)) {
      admin.status();
    }

    assertThat(catalog.revoked()).containsExactly("feed");
  }

  private Catalog foldersCatalog() throws IOException {
    return Settings.read(FolderResolver.operator(dir)).catalog();
  }

  @Test
  void upDoesNotWaitForReopen() throws IOException {
    awaitsReopen = true;
    run(catalog.nodes().stream().map(Node::name).toArray(String[]::new));
    Polling.until(
        Duration.ofMinutes(1), () -> cluster.status().nodes().stream().allMatch(Member::ready));
    assertThat(cluster.status().obstaclesToStart()).isEmpty();
    List<String> said = new ArrayList<>();
    timesLeaderWasAsked.set(0);

    cluster.awaitCalm(said::add);

    assertThat(timesLeaderWasAsked).as("once to find it calm, and once to report").hasValue(2);
    assertThat(said).anyMatch(line -> line.contains("throng reopen"));
  }

  private RuleChange shortenRetention() throws IOException {
    return new ParameterAdmin(cluster.admin())
        .set(
            old -> new RuleChange(old.from(), old.bounds(), old.k(), old.carryMillis(), 3_600_000));
  }

  private static CallException tooLate() {
    return new CallException(CallException.Code.INVALID, "it must start in a future slot");
  }
}
