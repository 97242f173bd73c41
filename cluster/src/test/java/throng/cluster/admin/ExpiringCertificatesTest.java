package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Epochs;
import throng.model.Role;
import throng.net.CallException;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeServer;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;
import throng.testkit.Certificates;

@Execution(ExecutionMode.CONCURRENT)
class ExpiringCertificatesTest extends StubbedCluster {
  private static final RpcMethod<Empty, Empty> PING =
      RpcMethod.of(200, "ping", Empty.class, Empty.class, Role.FEED);

  @Test
  @ExpectedToFail(
      value = "ops-50: nothing warns of a feed's certificate",
      withExceptions = AssertionError.class)
  void statusWarnsOfAConnectedFeedWhoseCertificateEndsTomorrow() throws Exception {
    expireIn(cluster.feedFolder(), Duration.ofDays(1));
    try (NodeServer proxy = startProxy();
        ClientEndpoint feed = ClientEndpoint.open(cluster.feedFolder())) {
      ping(feed);

      assertThat(cluster.status().troubles()).anyMatch(trouble -> trouble.contains("certificate"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "ops-56: an open connection outlasts its certificate",
      withExceptions = AssertionError.class)
  void aConnectedFeedIsRefusedOnceItsCertificateHasExpired() throws Exception {
    Duration life = Duration.ofSeconds(20);
    try (NodeServer proxy = startProxy()) {
      expireIn(cluster.feedFolder(), life);
      try (ClientEndpoint feed = ClientEndpoint.open(cluster.feedFolder())) {
        ping(feed);

        assertThatThrownBy(
                () -> {
                  for (int second = 0; second < life.toSeconds() + 5; second++) {
                    Thread.sleep(1000);
                    ping(feed);
                  }
                })
            .isInstanceOf(CallException.class);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "ops-55: a node with an expired certificate passes for stopped",
      withExceptions = AssertionError.class)
  void aRotationIsRefusedBesideARunningNodeWhoseCertificateHasExpired() throws Exception {
    run("proxy-1");
    expireIn(cluster.folder().node("proxy-1"), Duration.ofDays(-1));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new CertificateAdmin(cluster.folder()).rotate(Instant.now()))
        .withMessageContaining("proxy-1");
  }

  private void expireIn(Path folder, Duration life) throws Exception {
    Certificates.expireAt(dir.resolve("authority"), folder, Instant.now().plus(life));
  }

  private NodeServer startProxy() throws IOException {
    return NodeServer.start(
        cluster.folder().node("proxy-1"),
        (context, credentials, http) -> {
          context.router().answer(PING, empty -> empty);
          return new Service() {
            @Override
            public NodeStatus status() {
              return new NodeStatus(true, true, Epochs.NONE, catalog.version(), false, List.of());
            }

            @Override
            public void close() {}
          };
        });
  }

  private void ping(ClientEndpoint feed) throws IOException {
    AdminClient.await(
        feed.network().call(cluster.node("proxy-1").node(), PING, Empty.VALUE, 60_000));
  }
}
