package throng.net;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.net.NetFixture.ECHO;
import static throng.net.NetFixture.TIMEOUT_MILLIS;
import static throng.net.NetFixture.echo;
import static throng.net.NetFixture.eventually;
import static throng.net.NetFixture.failureOf;
import static throng.net.NetFixture.succeeds;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException.Code;
import throng.net.NetFixture.Running;
import throng.net.node.ClientEndpoint;
import throng.net.rpc.Frames;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;

class CallsTest extends AbstractNetTest {
  private static final RpcMethod<byte[], byte[]> OTHER = NetFixture.method(201);

  @Test
  void repliesFindTheirCalls() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    fixture.start(
        node, (context, http) -> context.router().on(OTHER, b -> context.loop().offload(() -> b)));
    Network network = fixture.endpoint("g1", Role.GATEWAY).network();
    List<CompletableFuture<byte[]>> calls =
        IntStream.range(0, 2000)
            .mapToObj(i -> network.call(node, OTHER, new byte[i], TIMEOUT_MILLIS))
            .toList();
    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i).join()).hasSize(i);
    }
  }

  @Test
  void failingHandlerFailsOnlyItsCallAndHidesABugsMessage() throws IOException {
    Node node = fixture.node("p1", Role.PROXY);
    fixture.start(
        node,
        (context, http) ->
            context
                .router()
                .answer(
                    OTHER,
                    bytes -> {
                      throw bytes.length == 0
                          ? new CallException(Code.UNAVAILABLE, "not now")
                          : new IllegalStateException("private detail");
                    }));
    Network network = fixture.endpoint("feed", Role.FEED).network();
    CallException refused = failureOf(network.call(node, OTHER, new byte[0], TIMEOUT_MILLIS));
    CallException bug = failureOf(network.call(node, OTHER, new byte[1], TIMEOUT_MILLIS));
    assertThat(List.of(refused.code(), bug.code()))
        .containsExactly(Code.UNAVAILABLE, Code.INTERNAL);
    assertThat(refused).hasMessage("not now");
    assertThat(bug).hasMessageNotContaining("private");
    assertThat(echo(network, node, 3).join()).hasSize(3);
  }

  @Test
  void callToItselfIsNotCopiedAndCompletesLater() throws IOException {
    Running self = fixture.start("p1", Role.PROXY);
    byte[] request = new byte[1];
    CompletableFuture<byte[]> call =
        self.onLoop(
            () -> {
              var made = self.context().network().call(self.node(), ECHO, request, TIMEOUT_MILLIS);
              assertThat(made).isNotDone();
              return made;
            });
    assertThat(call.join()).isSameAs(request);
  }

  @Test
  void deadNodeFailsCallsWithoutTheirTimeoutAndIsFoundAgain() throws Exception {
    Node node = fixture.node("s1", Role.STORAGE);
    Running running =
        fixture.start(
            node, (context, http) -> context.router().on(OTHER, b -> new CompletableFuture<>()));
    Network network = fixture.endpoint("g1", Role.GATEWAY).network();
    CompletableFuture<byte[]> underWay = network.call(node, OTHER, new byte[0], Long.MAX_VALUE);
    echo(network, node, 1).join();

    running.server().close();
    assertThat(failureOf(underWay).code()).isEqualTo(Code.LOST);
    assertThat(failureOf(network.call(node, ECHO, new byte[0], Long.MAX_VALUE)).code())
        .isEqualTo(Code.UNREACHABLE);

    fixture.start(node, (context, http) -> {});
    eventually(() -> succeeds(echo(network, node, 1)));
  }

  @Test
  void controlCallDoesNotWaitBehindOtherCalls() throws Exception {
    Node node = fixture.node("p2", Role.PROXY);
    fixture.start(
        node, (context, http) -> context.router().on(OTHER, b -> new CompletableFuture<>()));
    Network network = fixture.endpoint("p1", Role.PROXY).network();
    for (int i = 0; i < Frames.MAX_CALLS; i++) {
      network.call(node, OTHER, new byte[0], TIMEOUT_MILLIS);
    }

    assertThat(failureOf(echo(network, node, 1))).hasMessageContaining("too many calls");
    assertThat(network.call(node, ECHO.asControl(), new byte[1], TIMEOUT_MILLIS).join()).hasSize(1);
  }

  @Test
  void swallowedLinkIsReplacedOnceTheNetworkHeals() throws Exception {
    Node node = fixture.start("s1", Role.STORAGE).node();
    Relay relay = fixture.keep(new Relay(node));
    Network network = fixture.endpoint("g1", Role.GATEWAY, relay.routes()).network();
    echo(network, node, 1).join();

    relay.cut();
    int before = relay.connections();
    CompletableFuture<byte[]> swallowed = network.call(node, ECHO, new byte[0], Long.MAX_VALUE);
    assertThat(failureOf(network.call(node, ECHO, new byte[0], 50)).code()).isEqualTo(Code.LOST);
    eventually(() -> relay.connections() >= before + 2);
    relay.heal();

    assertThat(failureOf(swallowed)).hasMessageContaining("went silent");
    assertThat(echo(network, node, 1).join()).hasSize(1);
  }

  @Test
  void shortTimeoutsDoNotAbortASlowHandshake() throws Exception {
    Node node = fixture.start("s1", Role.STORAGE).node();
    Relay relay = fixture.keep(new Relay(node));
    relay.delay(600);
    Network network = fixture.endpoint("g1", Role.GATEWAY, relay.routes()).network();
    // Until the link opens a call is never sent; after that it is sent, and is too slow.
    assertThat(failureOf(network.call(node, ECHO, new byte[0], 20)).code())
        .isEqualTo(Code.UNREACHABLE);
    eventually(() -> failureOf(network.call(node, ECHO, new byte[0], 20)).code() == Code.LOST);
  }

  @Test
  void busyNodeKeepsItsLinkAndItsCalls() throws Exception {
    Running busy = fixture.start("s1", Role.STORAGE);
    Relay relay = fixture.keep(new Relay(busy.node()));
    Network network = fixture.endpoint("g1", Role.GATEWAY, relay.routes()).network();
    echo(network, busy.node(), 1).join();
    // Each connection has its own threads in the relay, so a new one could overtake the answer.
    relay.cutNew();
    int before = relay.connections();
    CountDownLatch resume = fixture.pause(busy);

    CompletableFuture<byte[]> waiting = echo(network, busy.node(), 5);
    eventually(() -> relay.connections() > before);
    resume.countDown();
    assertThat(waiting.join()).hasSize(5);
    assertThat(echo(network, busy.node(), 6).join()).as("on the same link").hasSize(6);
  }

  @Test
  void longUploadOnASlowLinkIsNotTakenForSilence() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    fixture.start(node, (context, http) -> context.router().answer(OTHER, bytes -> new byte[0]));
    Relay relay = fixture.keep(new Relay(node));
    Network network = fixture.endpoint("p1", Role.PROXY, relay.routes()).network();
    echo(network, node, 1).join();
    relay.delay(20);
    relay.stall(200, Duration.ofSeconds(2));
    assertThat(network.call(node, OTHER, new byte[2 << 20], TIMEOUT_MILLIS).join()).isEmpty();
  }

  @Test
  void answerThatCameDuringAPauseBeatsTheTimeout() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    CountDownLatch answered = new CountDownLatch(1);
    fixture.start(
        node,
        (context, http) ->
            context
                .router()
                .answer(
                    OTHER,
                    bytes -> {
                      context.loop().schedule(1, answered::countDown);
                      return bytes;
                    }));
    Running caller = fixture.start("g1", Role.GATEWAY);
    Network network = caller.context().network();
    echo(network, node, 1).join();
    CompletableFuture<byte[]> call =
        caller.onLoop(
            () -> {
              var made = network.call(node, OTHER, new byte[2], 50);
              caller
                  .context()
                  .loop()
                  .execute(
                      () -> {
                        Uninterruptibles.awaitUninterruptibly(answered);
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
                      });
              return made;
            });
    assertThat(call.join()).hasSize(2);
  }

  @Test
  void closingAnEndpointFailsItsCalls() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    fixture.start(
        node, (context, http) -> context.router().on(OTHER, b -> new CompletableFuture<>()));
    ClientEndpoint endpoint = fixture.endpoint("g1", Role.GATEWAY);
    CompletableFuture<byte[]> before =
        endpoint.network().call(node, OTHER, new byte[0], Long.MAX_VALUE);
    endpoint.close();
    assertThat(failureOf(before)).hasMessageContaining("stopping");
    assertThat(failureOf(echo(endpoint.network(), node, 1))).hasMessageContaining("stopping");
  }
}
