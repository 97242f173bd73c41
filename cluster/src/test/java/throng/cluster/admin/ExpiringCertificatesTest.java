package throng.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException;
import throng.net.http.Response;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeServer;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;
import throng.net.tls.Credentials;
import throng.testkit.Certificates;

@Execution(ExecutionMode.CONCURRENT)
class ExpiringCertificatesTest extends StubbedCluster {
  private static final RpcMethod<Empty, Empty> PING =
      RpcMethod.of(200, "ping", Empty.class, Empty.class, Role.FEED);

  @Test
  void statusWarnsOfAConnectedFeedWhoseCertificateEndsTomorrow() throws Exception {
    expireIn(cluster.feedFolder(), Duration.ofDays(1));
    try (NodeServer proxy = startProxy();
        ClientEndpoint feed = ClientEndpoint.open(cluster.feedFolder())) {
      ping(feed);

      assertThat(cluster.status().troubles()).anyMatch(trouble -> trouble.contains("certificate"));
    }
  }

  @Test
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
  void aRotationIsRefusedBesideARunningNodeWhoseCertificateHasExpired() throws Exception {
    run("proxy-1");
    expireIn(cluster.folder().node("proxy-1"), Duration.ofDays(-1));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new CertificateAdmin(cluster.folder()).rotate(Instant.now()))
        .withMessageContaining("proxy-1");
  }

  @Test
  void aRenewalEndsTheWarningWithNoRestartAndNoFailedCall() throws Exception {
    expireIn(cluster.feedFolder(), Duration.ofDays(1));
    try (NodeServer proxy = startProxy();
        ClientEndpoint feed = ClientEndpoint.open(cluster.feedFolder())) {
      ping(feed);
      Node node = cluster.node("proxy-1").node();
      assertThat(cluster.admin().ask(node).problems())
          .singleElement()
          .asString()
          .endsWith("feed feed");

      new CertificateAdmin(cluster.folder()).renew(List.of("feed"));

      assertThat(
              Polling.until(
                  Duration.ofMinutes(2),
                  () -> {
                    ping(feed);
                    return cluster.admin().ask(node).well();
                  }))
          .isTrue();
    }
  }

  @Test
  void anHttpConnectionLosesItsRoleAndClosesOnceItsCertificateHasExpired() throws Exception {
    try (NodeServer proxy = startProxy()) {
      expireIn(cluster.feedFolder(), Duration.ofSeconds(20));
      Credentials feed = Credentials.load(cluster.feedFolder());
      HttpClient client = HttpClient.newBuilder().sslContext(feed.sslContext()).build();
      HttpRequest who =
          HttpRequest.newBuilder(
                  URI.create(
                      "https://127.0.0.1:%d/who"
                          .formatted(cluster.node("proxy-1").node().httpPort())))
              .build();
      assertThat(client.send(who, BodyHandlers.ofString()).body()).contains("feed");

      Polling.until(Duration.ofMinutes(1), () -> Instant.now().isAfter(feed.expiry()));

      HttpResponse<String> late = client.send(who, BodyHandlers.ofString());
      assertThat(late.body()).doesNotContain("feed");
      assertThat(late.headers().firstValue("connection")).contains("close");
    }
  }

  private void expireIn(Path folder, Duration life) throws Exception {
    Certificates.expireAt(dir.resolve("authority"), folder, Instant.now().plus(life));
  }

  private NodeServer startProxy() throws IOException {
    return NodeServer.start(
        cluster.folder().node("proxy-1"),
        (context, credentials, http) -> {
          context.router().answer(PING, empty -> empty);
          http.on(
              "GET",
              "/who",
              request ->
                  completedFuture(Response.json(200, List.of(String.valueOf(request.caller())))));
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
