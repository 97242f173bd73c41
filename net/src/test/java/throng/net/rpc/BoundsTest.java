package throng.net.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static throng.net.NetFixture.ECHO;
import static throng.net.NetFixture.TIMEOUT_MILLIS;
import static throng.net.NetFixture.echo;
import static throng.net.NetFixture.failureOf;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.AbstractNetTest;
import throng.net.CallException.Code;
import throng.net.NetFixture;
import throng.net.NetFixture.Running;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeServer;
import throng.net.tls.Credentials;

class BoundsTest extends AbstractNetTest {
  private static final int MIB = 1 << 20;
  private static final RpcMethod<byte[], byte[]> OTHER = NetFixture.method(201);
  private static final RpcMethod<byte[], byte[]> HOLD = NetFixture.method(202);

  @Test
  void onlyProxiesExchangeTheLargestFrames() throws IOException {
    Node node = fixture.start("p1", Role.PROXY).node();
    assertThat(echo(fixture.endpoint("p2", Role.PROXY).network(), node, 64 * MIB).join())
        .hasSize(64 * MIB);
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    assertThat(echo(feed.network(), node, 4 * MIB).join()).hasSize(4 * MIB);
    assertThat(failureOf(echo(feed.network(), node, 4 * MIB + 1)).code()).isEqualTo(Code.INVALID);

    RawLink raw = fixture.keep(new RawLink(feed.credentials(), node));
    raw.write(ByteBuffer.allocate(10).putInt(6 + 4 * MIB + 1).array());
    assertThatIOException().isThrownBy(raw::read).isNotInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void oversizedReplyFailsOnlyItsCall() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    fixture.start(node, (context, http) -> context.router().answer(OTHER, b -> new byte[17 * MIB]));
    Network network = fixture.endpoint("g1", Role.GATEWAY).network();
    assertThat(failureOf(network.call(node, OTHER, new byte[0], TIMEOUT_MILLIS)))
        .hasMessageContaining("the limit is");
    assertThat(echo(network, node, 1).join()).hasSize(1);
  }

  @Test
  void aReplyIsHeldToTheLimitOfItsOwnCall() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    fixture.start(node, (context, http) -> context.router().answer(OTHER, b -> new byte[MIB]));
    Network network = fixture.endpoint("p1", Role.PROXY).network();
    assertThat(network.call(node, OTHER.replyingWithin(MIB), new byte[0], TIMEOUT_MILLIS).join())
        .hasSize(MIB);
    assertThat(failureOf(network.call(node, OTHER.replyingWithin(99), new byte[0], TIMEOUT_MILLIS)))
        .hasMessageContaining("its limit is 99");
  }

  @Test
  void aReplyThatComesTooLateIsSteppedOver() throws IOException {
    Node node = fixture.node("s1", Role.STORAGE);
    CompletableFuture<byte[]> late = new CompletableFuture<>();
    fixture.start(node, (context, http) -> context.router().on(OTHER, b -> late));
    Network network = fixture.endpoint("p1", Role.PROXY).network();
    echo(network, node, 1).join();
    assertThat(failureOf(network.call(node, OTHER, new byte[0], 50)).code()).isEqualTo(Code.LOST);
    CompletableFuture<byte[]> waiting = network.call(node, OTHER, new byte[0], TIMEOUT_MILLIS);
    echo(network, node, 1).join();
    late.complete(new byte[3 * MIB]);

    assertThat(waiting.join()).hasSize(3 * MIB);
    assertThat(echo(network, node, 2).join()).hasSize(2);
  }

  @Test
  void fuzzedFramesHarmNoOtherLink() throws IOException {
    Node node = fixture.node("p1", Role.PROXY);
    RpcMethod<Catalog, Catalog> cbor =
        RpcMethod.of(2, "cbor", Catalog.class, Catalog.class, Role.FEED);
    Running running = fixture.start(node, (context, http) -> context.router().answer(cbor, c -> c));
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      try (RawLink raw = new RawLink(feed.credentials(), node)) {
        for (int id = 0; id < 30; id++) {
          raw.write(RawLink.frame(Frames.CALL, random.nextInt(4), id, noise(random)));
          RawLink.Frame answer = raw.answer();
          assertThat(answer.id()).as("seed %d", seed).isEqualTo(id);
          assertThat(Code.values()[answer.code()])
              .as("seed %d", seed)
              .isIn(Code.INVALID, Code.FORBIDDEN);
        }
        raw.write(
            seed % 2 == 0
                ? noise(random)
                : RawLink.frame(random.nextInt(256), 0, 0, noise(random)));
      }
      try (Socket plain = new Socket(node.host(), node.port())) {
        plain.getOutputStream().write(noise(random));
      }
      assertThat(echo(feed.network(), node, seed).join()).as("seed %d", seed).hasSize(seed);
    }
    assertThat(running.server().failure()).isNotDone();
  }

  private static byte[] noise(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    return bytes;
  }

  @Test
  void callsToAPausedNodeFailInsteadOfQueueing() throws IOException {
    Running paused = fixture.start("p1", Role.PROXY);
    Network network = fixture.endpoint("feed", Role.FEED).network();
    echo(network, paused.node(), 1).join();
    CountDownLatch resume = fixture.pause(paused);

    List<CompletableFuture<byte[]>> calls =
        IntStream.range(0, 64).mapToObj(i -> echo(network, paused.node(), MIB)).toList();
    assertThat(failureOf(calls.get(63))).hasMessageContaining("too many calls");
    resume.countDown();
    assertThat(calls.get(0).join()).hasSize(MIB);
  }

  @Test
  void bothEndsLimitTheCallsUnderWay() throws IOException {
    Node node = fixture.node("p1", Role.PROXY);
    fixture.start(
        node, (context, http) -> context.router().on(OTHER, b -> new CompletableFuture<>()));
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    RawLink raw = fixture.keep(new RawLink(feed.credentials(), node));
    for (int id = 0; id < Frames.MAX_CALLS; id++) {
      feed.network().call(node, OTHER, new byte[0], TIMEOUT_MILLIS);
      raw.write(RawLink.frame(Frames.CALL, OTHER.id(), id, new byte[0]));
    }
    assertThat(failureOf(echo(feed.network(), node, 1)).code()).isEqualTo(Code.UNREACHABLE);
    raw.write(RawLink.frame(Frames.CALL, ECHO.id(), -1, new byte[0]));
    RawLink.Frame answer = raw.answer();
    assertThat(answer.id()).isEqualTo(-1);
    assertThat(Code.values()[answer.code()]).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void callerThatDoesNotReadIsNotGivenMemory() throws Exception {
    Node node = fixture.node("p1", Role.PROXY);
    byte[] large = new byte[MIB];
    CountDownLatch asked = new CountDownLatch(1);
    fixture.start(
        node,
        (context, http) ->
            context
                .router()
                .answer(
                    OTHER,
                    bytes -> {
                      asked.countDown();
                      return large;
                    }));
    ClientEndpoint feed = fixture.endpoint("feed", Role.FEED);
    RawLink deaf = fixture.keep(new RawLink(feed.credentials(), node));
    deaf.write(
        Bytes.concat(
            IntStream.range(0, 1000)
                .mapToObj(id -> RawLink.frame(Frames.CALL, OTHER.id(), id, new byte[0]))
                .toArray(byte[][]::new)));
    asked.await();
    assertThat(echo(feed.network(), node, 1).join()).hasSize(1);

    long replied = 0;
    for (int id = 0; id < 1000; id++) {
      RawLink.Frame answer = deaf.answer();
      replied += answer.kind() == Frames.REPLY ? answer.body().length : 0;
    }
    assertThat(replied).isBetween(1L, Frames.maxPending(Role.PROXY, Role.FEED) + MIB);
  }

  @Test
  void noLargeReplyIsEncodedOnlyToBeDropped() throws Exception {
    Node node = fixture.node("p1", Role.PROXY);
    RpcMethod<Empty, Counted> method =
        RpcMethod.of(203, "counted", Empty.class, Counted.class, Role.FEED);
    Counted reply = new Counted();
    fixture.start(node, (context, http) -> context.router().answer(method, empty -> reply));
    RawLink deaf =
        fixture.keep(new RawLink(fixture.endpoint("feed", Role.FEED).credentials(), node));
    byte[] emptyMap = {(byte) 0xa0};
    deaf.write(
        Bytes.concat(
            IntStream.range(0, 500)
                .mapToObj(id -> RawLink.frame(Frames.CALL, method.id(), id, emptyMap))
                .toArray(byte[][]::new)));

    int replies = 0;
    for (int id = 0; id < 500; id++) {
      replies += deaf.answer().kind() == Frames.REPLY ? 1 : 0;
    }

    assertThat(replies).isPositive();
    assertThat(reply.encodedOffTheLoop.get()).isBetween(replies, replies + 1);
  }

  /** A megabyte. */
  static final class Counted {
    private final byte[] bytes = new byte[MIB];
    private final AtomicInteger encodedOffTheLoop = new AtomicInteger();

    @JsonValue
    byte[] bytes() {
      encodedOffTheLoop.addAndGet(Thread.currentThread().getName().startsWith("loop") ? 0 : 1);
      return bytes;
    }
  }

  @Test
  void callerThatDoesNotReadIsNotReadFrom() throws Exception {
    Node node = fixture.node("p1", Role.PROXY);
    AtomicInteger taken = new AtomicInteger();
    fixture.start(
        node,
        (context, http) ->
            context
                .router()
                .answer(OTHER, bytes -> new byte[taken.getAndIncrement() == 0 ? 60 * MIB : 0]));
    ClientEndpoint other = fixture.endpoint("p2", Role.PROXY);
    RawLink deaf = fixture.keep(new RawLink(other.credentials(), node));
    deaf.write(RawLink.frame(Frames.CALL, OTHER.id(), 0, new byte[0]));
    NetFixture.eventually(() -> taken.get() == 1);
    echo(other.network(), node, 1).join();

    deaf.write(RawLink.frame(Frames.CALL, OTHER.id(), 1, new byte[0]));
    for (int turn = 0; turn < 20; turn++) {
      echo(other.network(), node, 1).join();
    }
    assertThat(taken).hasValue(1);
    assertThat(deaf.answer().id()).isZero();
    assertThat(deaf.answer().id()).isOne();
  }

  /** A node that answers {@link #OTHER} with a large reply. */
  static final class Generous {
    public static void main(String[] folder) throws IOException {
      byte[] large = new byte[MIB];
      NodeServer.run(
          Path.of(folder[0]),
          (context, credentials, http) -> {
            context.router().answer(ECHO, bytes -> bytes);
            context.router().answer(OTHER, bytes -> large);
            return new NetFixture.Idle();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stalledCallersTogetherCannotUseUpANodesMemory(boolean midFrame) throws Exception {
    Node node = fixture.node("s1", Role.STORAGE);
    Process child = fixture.spawn(node, Generous.class, List.of("-XX:MaxDirectMemorySize=96m"));
    Credentials gateway = fixture.endpoint("g1", Role.GATEWAY).credentials();
    byte[] calls =
        midFrame
            ? Arrays.copyOf(RawLink.frame(Frames.CALL, ECHO.id(), 0, new byte[16 * MIB]), 15 * MIB)
            : Bytes.concat(
                IntStream.range(0, 100)
                    .mapToObj(id -> RawLink.frame(Frames.CALL, OTHER.id(), id, new byte[0]))
                    .toArray(byte[][]::new));
    for (int i = 0; i < 10; i++) {
      RawLink stalled = fixture.keep(new RawLink(gateway, node));
      // The node may close this very link to make room.
      catchThrowable(() -> stalled.write(calls));
    }

    Network proxy = fixture.endpoint("p1", Role.PROXY).network();
    NetFixture.eventually(() -> !child.isAlive() || NetFixture.succeeds(echo(proxy, node, MIB)));
    assertThat(child.isAlive()).isTrue();
  }

  /**
   * Keeps each {@link #HOLD}, and calls the port and storage server that an {@link #OTHER} names.
   */
  static final class Forwarder {
    public static void main(String[] folder) throws IOException {
      NodeServer.run(
          Path.of(folder[0]),
          (context, credentials, http) -> {
            context.router().answer(ECHO, bytes -> bytes);
            context
                .router()
                .on(
                    HOLD,
                    bytes -> {
                      CompletableFuture<byte[]> later = new CompletableFuture<>();
                      context.loop().schedule(TIMEOUT_MILLIS, () -> later.complete(bytes));
                      return later;
                    });
            context
                .router()
                .answer(
                    OTHER,
                    bytes -> {
                      ByteBuffer to = ByteBuffer.wrap(bytes);
                      int port = to.getInt();
                      echo(
                          context.network(),
                          new Node(
                              "s" + to.getInt(), Role.STORAGE, "127.0.0.1", port, "", false, false),
                          MIB);
                      return bytes;
                    });
            return new NetFixture.Idle();
          });
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeWithNoFileDescriptorsLeftOutlivesItsCalls() throws Exception {
    Node node = fixture.node("forwarder", Role.STORAGE);
    Process child = fixture.spawn(node, Forwarder.class, List.of());
    ServerSocket silent = fixture.keep(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    Network network = fixture.endpoint("g1", Role.GATEWAY).network();
    byte[] to = ByteBuffer.allocate(8).putInt(silent.getLocalPort()).putInt(1).array();
    network.call(node, OTHER, to, TIMEOUT_MILLIS).join();
    echo(network, node, 1).join();
    // The peer stays silent, so the node dials it again every second.
    fixture.keep(silent.accept());
    fixture.keep(silent.accept());

    Process limit = new ProcessBuilder("prlimit", "--nofile=3:", "--pid=" + child.pid()).start();
    assertThat(limit.waitFor()).isZero();

    assertThat(child.waitFor(3, TimeUnit.SECONDS)).as("it ended").isFalse();
    assertThat(echo(network, node, 1).join()).hasSize(1);
  }

  @Test
  void stalledPeersTogetherCannotUseUpANodesMemory() throws Exception {
    Node node = fixture.node("forwarder", Role.STORAGE);
    Process child = fixture.spawn(node, Forwarder.class, List.of("-XX:MaxDirectMemorySize=96m"));
    ServerSocket stalled = fixture.keep(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    Network network = fixture.endpoint("g1", Role.GATEWAY).network();
    for (int i = 0; i < 300; i++) {
      byte[] to = ByteBuffer.allocate(8).putInt(stalled.getLocalPort()).putInt(i % 10).array();
      network.call(node, OTHER, to, TIMEOUT_MILLIS).join();
    }

    assertThat(echo(network, node, MIB).join()).hasSize(MIB);
    assertThat(child.isAlive()).isTrue();
  }

  @Test
  void oneCallersManyLinksCannotUseUpANodesHeap() throws Exception {
    Node node = fixture.node("p1", Role.PROXY);
    Process child = fixture.spawn(node, Forwarder.class, List.of("-Xmx96m"));
    Credentials eager = fixture.endpoint("eager", Role.FEED).credentials();
    for (int i = 0; i < 50; i++) {
      RawLink link = fixture.keep(new RawLink(eager, node));
      link.write(RawLink.frame(Frames.CALL, HOLD.id(), 0, new byte[3 * MIB]));
      link.write(RawLink.frame(Frames.CALL, ECHO.id(), 1, new byte[0]));
      link.answer();
    }

    assertThat(echo(fixture.endpoint("modest", Role.FEED).network(), node, MIB).join())
        .hasSize(MIB);
    assertThat(child.isAlive()).isTrue();
  }

  @Test
  void aPeersFailureCannotForgeLinesInALog() {
    ByteBuf message = Unpooled.copiedBuffer("full\nERROR forged", StandardCharsets.UTF_8);
    assertThat(Frames.readFailure(0, message)).hasMessage("full ERROR forged");
  }

  @Test
  void idleStrangersCannotShutCallersOut() throws IOException {
    Node node = fixture.start("p1", Role.PROXY).node();
    List<Socket> strangers = new ArrayList<>();
    for (int i = 0; i < CallServer.MAX_HANDSHAKES; i++) {
      strangers.add(fixture.keep(new Socket(node.host(), node.port())));
    }
    assertThat(echo(fixture.endpoint("feed", Role.FEED).network(), node, 1).join()).hasSize(1);
    // The oldest made room, so this returns without waiting for the handshake to time out.
    strangers.get(0).setSoTimeout((int) Link.HANDSHAKE_MILLIS / 2);
    assertThat(strangers.get(0).getInputStream().readAllBytes()).hasSizeLessThan(100);
  }
}
