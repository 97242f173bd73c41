package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.ledger.LedgerCluster.eventually;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.ledger.RecordingReplica;
import throng.model.Role;
import throng.net.Revocations;
import throng.net.Settings;
import throng.net.tls.Credentials;

class RolesTest {
  @Test
  void onlyProxiesMayCallAMember(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      Settings settings = Settings.read(leader.home());
      for (Role role : Role.values()) {
        Path folder = home.resolve("caller-" + role);
        cluster.authority.issue(folder, "caller", role, "");
        try (MemberClient caller = new MemberClient(settings, Credentials.load(folder))) {
          CompletableFuture<?> call =
              caller.forward(
                  leader.name(), RecordingReplica.entry("from " + role, 0), Duration.ofMinutes(1));
          if (role == Role.PROXY) {
            call.join();
          } else {
            assertThatThrownBy(call::join).hasMessageContaining("UNAVAILABLE");
          }
        }
      }
      cluster.commit("last");
      assertThat(leader.replica().lines()).containsExactly("first", "from proxy", "last");
    }
  }

  @Test
  void aRevokedProxyCannotUseTheConnectionThatItHas(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      Proxy revoked = cluster.votersBut(leader).get(0);
      Duration timeout = Duration.ofMinutes(1);
      try (MemberClient caller = cluster.peersOf(revoked)) {
        caller.forward(leader.name(), RecordingReplica.entry("before", 0), timeout).join();
        Revocations.revoke(leader.credentials, revoked.name());
        assertThatThrownBy(
                caller.forward(leader.name(), RecordingReplica.entry("after", 0), timeout)::join)
            .hasMessageContaining("PERMISSION_DENIED");
      }
    }
  }

  @Test
  void aRevokedLeaderCannotUseTheStreamThatItHas(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      Proxy follower = cluster.votersBut(leader).get(0);
      eventually(() -> assertThat(follower.replica().lines()).contains("first"));
      Revocations.revoke(follower.credentials, leader.name());
      try (MemberClient caller = cluster.peersOf(leader)) {
        caller
            .forward(leader.name(), RecordingReplica.entry("after", 0), Duration.ofMinutes(1))
            .join();
      }

      eventually(() -> assertThat(follower.problems()).isNotEmpty());
      assertThat(follower.replica().lines()).doesNotContain("after");
    }
  }

  @Test
  void aRevokedMemberIsSentNoMoreOfTheLog(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy revoked = cluster.all().get(3);
      cluster.votersBut().forEach(voter -> Revocations.revoke(voter.credentials, revoked.name()));
      cluster.commit("after");

      eventually(() -> assertThat(revoked.problems()).contains("has no leader"));
      assertThat(revoked.replica().lines()).containsExactly("first");
    }
  }

  @Test
  void aRevokedCertificateIsCutOffUnderAnyName(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy impostor = cluster.votersBut(cluster.leader()).get(0);
      String stolen = cluster.all().get(3).name();
      impostor.stop();
      cluster.authority.issue(impostor.home(), stolen, Role.PROXY, impostor.node.host());
      impostor.start();
      cluster.commit("before");
      cluster.awaitAgreement();
      cluster.votersBut(impostor).forEach(voter -> Revocations.revoke(voter.credentials, stolen));

      eventually(() -> assertThat(impostor.problems()).contains("has no leader"));
      cluster.commit("after");
      assertThat(impostor.replica().lines()).doesNotContain("after");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE", "GATEWAY"})
  void aServerWithAnotherRoleIsSentNothing(Role role, @TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy impostor = cluster.votersBut(cluster.leader()).get(0);
      impostor.wipe();
      cluster.authority.issue(impostor.home(), impostor.name(), role, impostor.node.host());
      impostor.start();
      eventually(() -> assertThat(impostor.problems()).contains("waits to hear from 2"));
      cluster.commit("secret");
      try (MemberClient proxy = cluster.peersOf(cluster.leader())) {
        assertThatThrownBy(proxy.forward(impostor.name(), new byte[0], Duration.ofMinutes(1))::join)
            .hasRootCauseInstanceOf(CertificateException.class);
      }
      assertThat(impostor.replica().lines()).isEmpty();
    }
  }

  @Test
  void aVoterTakesTheLeadFromOneThatStillSendsHeartbeats(@TempDir Path folder) throws Exception {
    try (LedgerCluster members = LedgerCluster.running(folder, 3, 0)) {
      Proxy successor = members.votersBut(members.leader()).get(0);
      eventually(
          () -> {
            successor.ledger().leader().ifPresent(successor.ledger()::takeOverFrom);
            assertThat(successor.ledger().leading()).isTrue();
          });
      members.commit("after");
      members.awaitAgreement();
    }
  }
}
