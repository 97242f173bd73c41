package throng.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Role;
import throng.net.http.Routes;
import throng.net.node.ClientEndpoint;
import throng.net.node.NodeContext;
import throng.net.node.NodeServer;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Codec;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.net.tls.CertificateAuthority;

/** An authority, and the real nodes and endpoints that one test makes with it on loopback. */
public final class NetFixture implements AutoCloseable {
  /** So long that no test waits for it unless something is broken. */
  public static final long TIMEOUT_MILLIS = 60_000;

  public static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(9, 44, 10, 45), ClockSource.WALL);

  static final Codec<byte[]> BYTES =
      new Codec<>() {
        @Override
        public void write(byte[] message, ByteBuf out) {
          out.writeBytes(message);
        }

        @Override
        public byte[] read(ByteBuf in) {
          return ByteBufUtil.getBytes(in);
        }
      };

  /** Every node of a fixture answers this. */
  public static final RpcMethod<byte[], byte[]> ECHO = method(200);

  /** A node that is running. */
  public record Running(Node node, NodeServer server, NodeContext context) {
    <T> T onLoop(Supplier<T> task) {
      return CompletableFuture.supplyAsync(task, context.loop()).join();
    }
  }

  /** A service that is ready, and does nothing. */
  public static final class Idle implements Service {
    @Override
    public NodeStatus status() {
      return new NodeStatus(true, false, 7, 1, false, List.of("a detail"));
    }

    @Override
    public void close() {}
  }

  private final Path root;
  private final CertificateAuthority authority;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  public NetFixture(Path root) throws IOException {
    this.root = root;
    authority = CertificateAuthority.create(root.resolve("authority"));
  }

  public static RpcMethod<byte[], byte[]> method(int id) {
    return new RpcMethod<>(id, "method-" + id, BYTES, BYTES, EnumSet.allOf(Role.class));
  }

  public static Catalog catalog(long version, List<Node> nodes, String... revoked) {
    return new Catalog(version, nodes, List.of(), List.of(), List.of(revoked));
  }

  public static CompletableFuture<byte[]> echo(Network from, Node to, int bytes) {
    return from.call(to, ECHO, new byte[bytes], TIMEOUT_MILLIS);
  }

  public static boolean succeeds(CompletableFuture<?> call) {
    return call.handle((response, failure) -> failure == null).join();
  }

  public static CallException failureOf(CompletableFuture<?> call) {
    return CallException.of(catchThrowableOfType(CompletionException.class, call::join));
  }

  public static void eventually(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + SECONDS.toNanos(TIMEOUT_MILLIS / 1000);
    while (!condition.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("the condition never held");
      }
      Thread.sleep(20);
    }
  }

  public CertificateAuthority authority() {
    return authority;
  }

  public Path folder(String name) {
    return root.resolve(name);
  }

  public <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }

  /** Makes a node's folder. */
  public Node node(String name, Role role) throws IOException {
    int port = keep(ReservedPorts.reserve(Node.PORTS)).first();
    Node node = new Node(name, role, "127.0.0.1", port, "", false, false);
    authority.issue(folder(name), name, role, node.host());
    new Settings(name, PARAMETERS, catalog(1, List.of(node)), "", Map.of(), 0).write(folder(name));
    return node;
  }

  public Running start(String name, Role role) throws IOException {
    return start(node(name, role), (context, http) -> {});
  }

  public Running start(Node node, BiConsumer<NodeContext, Routes> handlers) throws IOException {
    AtomicReference<NodeContext> given = new AtomicReference<>();
    NodeServer server =
        NodeServer.start(
            folder(node.name()),
            (context, credentials, http) -> {
              given.set(context);
              context.router().answer(ECHO, bytes -> bytes);
              handlers.accept(context, http);
              return new Idle();
            });
    return new Running(node, keep(server), given.get());
  }

  /** Runs a node as a process that can't load BouncyCastle, and waits until it answers. */
  public Process spawn(Node node, Class<?> main, List<String> options) throws Exception {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.contains("bouncycastle"))
            .collect(Collectors.joining(File.pathSeparator));
    List<String> command = new ArrayList<>(options);
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", classPath, main.getName(), folder(node.name()).toString()));
    Process child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder(node.name() + ".log").toFile())
            .start();
    opened.push(() -> child.destroyForcibly().waitFor());
    Network operator = endpoint("watcher", Role.OPERATOR).network();
    eventually(() -> succeeds(operator.call(node, NodeStatus.METHOD, Empty.VALUE, TIMEOUT_MILLIS)));
    return child;
  }

  /** Blocks a node's loop until the latch is opened, or the test ends. */
  public CountDownLatch pause(Running node) {
    CountDownLatch resume = new CountDownLatch(1);
    CountDownLatch paused = new CountDownLatch(1);
    opened.push(resume::countDown);
    node.context
        .loop()
        .execute(
            () -> {
              paused.countDown();
              Uninterruptibles.awaitUninterruptibly(resume);
            });
    Uninterruptibles.awaitUninterruptibly(paused);
    return resume;
  }

  public ClientEndpoint endpoint(String name, Role role) throws IOException {
    return endpoint(name, role, Map.of());
  }

  ClientEndpoint endpoint(String name, Role role, Map<String, String> routes) throws IOException {
    authority.issue(folder(name), name, role, "");
    new Settings(name, PARAMETERS, catalog(1, List.of()), "", routes, 0).write(folder(name));
    return keep(ClientEndpoint.open(folder(name)));
  }

  @Override
  public void close() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }
}
