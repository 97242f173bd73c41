package throng.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.DurableFiles;
import throng.net.node.NodeContext;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.RpcMethod;

class WorldTest {
  private static final RpcMethod<String, String> APPEND =
      RpcMethod.of(200, "append", String.class, String.class, Role.PROXY);
  private static final Node STORE = new Node("store", Role.STORAGE, "store", 1, "", false, false);

  /** Appends to a file, and answers with all that it holds. */
  private static final class Appender implements Service {
    private final Path file;

    Appender(NodeContext context) {
      file = context.data().resolve("folder/text");
      context.router().on(APPEND, text -> context.loop().offload(() -> append(text)));
    }

    private String append(String text) throws IOException {
      if (text.equals("bug")) {
        throw new IllegalStateException("planted");
      }
      String all = (Files.exists(file) ? Files.readString(file) : "") + text;
      DurableFiles.write(file, all.getBytes(UTF_8));
      return all;
    }

    @Override
    public NodeStatus status() {
      return new NodeStatus(true, false, 0, 0, false, List.of());
    }

    @Override
    public void close() {}
  }

  private World world;
  private SimMachine<Appender> store;
  private SimMachine<Service> proxy;

  private void begin(long seed) {
    world =
        new World(
            seed,
            Parameters.defaults(new Bounds(9, 44, 10, 45), ClockSource.WALL),
            new Catalog(1, List.of(STORE), List.of(), List.of(), List.of()));
    store = world.start(STORE, Appender::new);
    proxy = world.client("proxy", Role.PROXY);
  }

  private CompletableFuture<String> append(String text) {
    return proxy.network().call(STORE, APPEND, text, 1000);
  }

  private Code failureOf(CompletableFuture<?> call) {
    return catchThrowableOfType(CallException.class, () -> world.await(call)).code();
  }

  private String race(long seed) {
    begin(seed);
    List<String> delivered = new ArrayList<>();
    world.tap(delivery -> delivery.request(APPEND).ifPresent(delivered::add));
    List<String> letters = List.of("abcdefghijkl".split(""));
    letters.forEach(this::append);
    world.runFor(500);
    assertThat(delivered).as("requests arrive in order").isEqualTo(letters);
    return world.await(append("")) + world.nowMillis();
  }

  @Test
  void theSeedDecidesTheOrderOfWork() {
    assertThat(race(1)).isEqualTo(race(1)).isNotEqualTo(race(2));
  }

  @Test
  void rolesAreChecked() {
    begin(1);
    SimMachine<Service> gateway = world.client("gateway", Role.GATEWAY);
    assertThat(failureOf(gateway.network().call(STORE, APPEND, "a", 1000)))
        .isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void diskIsKeptRolledBackOrWiped() {
    begin(1);
    world.await(append("a"));
    SimDisk yesterday = store.disk().snapshot();
    store.crash();
    assertThat(failureOf(append("x"))).isEqualTo(Code.UNREACHABLE);
    store.start();
    assertThat(world.await(append("b"))).isEqualTo("ab");
    store.disk().restore(yesterday);
    store.restart();
    assertThat(world.await(append("c"))).isEqualTo("ac");
    store.disk().wipe();
    store.restart();
    assertThat(world.await(append("d"))).isEqualTo("d");
  }

  @Test
  void pausedNodeDoesItsWorkLate() {
    begin(1);
    store.pause();
    assertThat(failureOf(append("a"))).isEqualTo(Code.LOST);
    store.resume();
    world.runFor(500);
    assertThat(world.await(append("b"))).isEqualTo("ab");
  }

  @Test
  void oneWayCutLosesOnlyTheReply() {
    begin(1);
    world.cut("store", "proxy");
    assertThat(failureOf(append("a"))).isEqualTo(Code.LOST);
    world.heal();
    assertThat(world.await(append("b"))).isEqualTo("ab");
  }

  @Test
  void tapCanCrashTheNodeBeforeItActs() {
    begin(1);
    world.tap(delivery -> store.crash());
    assertThat(failureOf(append("a"))).isEqualTo(Code.LOST);
    assertThat(store.disk().folder()).isEmptyDirectory();
  }

  @Test
  void offsetMovesOnlyTheWallClock() {
    begin(1);
    store.setClockOffset(5000);
    world.runFor(100);
    assertThat(store.loop().wallMillis()).isEqualTo(World.START_MILLIS + 5100);
    assertThat(store.loop().elapsedMillis()).isEqualTo(100);
  }

  @Test
  void bugInALastCallbackIsNotSwallowed() {
    begin(1);
    append("a").thenApply(String::length).whenComplete((length, failure) -> List.of().get(length));
    assertThatThrownBy(() -> world.runFor(1000))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void bugEndsTheRunAndNamesTheSeed() {
    begin(77);
    assertThatThrownBy(() -> world.await(append("bug")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("seed 77", "planted");
  }
}
