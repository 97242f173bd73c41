package throng.net.node;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.http.HttpServer;
import throng.net.http.Routes;
import throng.net.loop.NettyLoop;
import throng.net.rpc.CallServer;
import throng.net.rpc.Dispatcher;
import throng.net.rpc.Greeting;
import throng.net.rpc.Link;
import throng.net.rpc.NetworkClient;
import throng.net.rpc.ParameterCheck;
import throng.net.rpc.PhoneKeyCheck;
import throng.net.rpc.VersionCheck;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;
import throng.net.tls.Tls;

/** A running node: gives one role's logic a loop, a data folder, and ports for calls and HTTP. */
public final class NodeServer implements AutoCloseable {
  /** The subfolder that holds all of a node's state. */
  public static final String DATA = "data";

  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final String LOCK = "lock";
  private static final long RECLAIM_MILLIS = 1000;
  private static final Duration STOP_TIME = Duration.ofSeconds(10);

  /** How many storage servers a new disk's parameters are compared with, and for how long. */
  private static final int SERVERS_TO_ASK = 4;

  private static final Duration TIME_TO_ASK = Duration.ofSeconds(3);

  /** Starts a role's logic. */
  public interface Factory {
    /** Runs on the loop, before the ports open. It may block, but not wait for the loop. */
    Service start(NodeContext context, Credentials credentials, Routes http) throws IOException;
  }

  private final Settings settings;
  private final Credentials credentials;
  private final Node self;
  private final Path data;
  private final ParameterCheck parameters;
  private final VersionCheck versions;
  private final NettyLoop loop;
  private final Dispatcher dispatcher;
  private final NetworkClient client;
  private final CallServer calls;
  private final Routes routes = new Routes();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private @Nullable Service service;
  private volatile FileChannel lock;
  private volatile boolean stopping;
  private volatile boolean wrongSettings;

  private NodeServer(Path folder) throws IOException {
    settings = Settings.read(folder);
    credentials = Credentials.load(folder);
    self = findSelf(settings, credentials);
    credentials.setRevoked(Revocations.of(settings.catalog()));
    data = folder.resolve(DATA);
    versions = VersionCheck.ofNode(self.role(), settings.catalog(), data, this::refused);
    parameters = ParameterCheck.ofNode(settings.parameters(), data, this::refused);
    lock = lock(data);
    loop =
        self.role() == Role.GATEWAY
            ? NettyLoop.onAllCores(settings.clockOffsetMillis(), this::broken)
            : new NettyLoop(settings.clockOffsetMillis(), this::broken);
    dispatcher = new Dispatcher(loop::bug);
    Greeting greeting =
        new Greeting(
            parameters,
            versions,
            new PhoneKeyCheck(credentials, settings.catalog(), this::refused));
    client = new NetworkClient(loop, credentials, settings.routes(), dispatcher, greeting);
    calls = new CallServer(loop, credentials, dispatcher, greeting);
  }

  /**
   * Runs the node in a folder as this process's whole job. SIGTERM stops it cleanly. A task that
   * throws halts the process with status 1, before any other can act on the broken state. Wrong
   * parameters give 2, as does a release that is too old for its cluster.
   */
  public static void run(Path folder, Factory factory) throws IOException {
    NodeServer server = new NodeServer(folder);
    server.failure.thenRun(() -> Runtime.getRuntime().halt(server.wrongSettings ? 2 : 1));
    server.open(factory);
    CountDownLatch stopped = new CountDownLatch(1);
    Runnable stop =
        () -> {
          server.close();
          stopped.countDown();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
    Uninterruptibles.awaitUninterruptibly(stopped);
  }

  /** Starts the node in a folder beside other work. A task that throws stops only the node. */
  public static NodeServer start(Path folder, Factory factory) throws IOException {
    NodeServer server = new NodeServer(folder);
    server.failure.thenRunAsync(server::close, task -> new Thread(task, "stop").start());
    server.open(factory);
    return server;
  }

  /** Completes with what a task threw, if one ever does. */
  public CompletableFuture<Throwable> failure() {
    return failure.copy();
  }

  @Override
  public synchronized void close() {
    if (stopping) {
      return;
    }
    stopping = true;
    CountDownLatch closed = new CountDownLatch(1);
    loop.execute(
        () -> {
          try {
            if (service != null) {
              service.close();
            }
            client.close();
          } finally {
            closed.countDown();
          }
        });
    if (!Uninterruptibles.awaitUninterruptibly(closed, STOP_TIME)) {
      LOG.warn("{} did not stop within {} s", self.name(), STOP_TIME.toSeconds());
    }
    loop.close();
    try {
      lock.close();
    } catch (IOException e) {
      LOG.warn("can't unlock {}", data, e);
    }
  }

  private void open(Factory factory) throws IOException {
    try {
      confirmParameters();
      InetAddress host = ListenAddress.of(settings, self, InetAddress::getByName);
      HttpServer http =
          new HttpServer(
              routes,
              Tls.forHttp(credentials),
              host.isLoopbackAddress(),
              credentials,
              HttpServer.DEFAULT_BUDGET_BYTES);
      FutureTask<Service> starting =
          new FutureTask<>(() -> startService(factory, http, host.isLoopbackAddress()));
      loop.execute(starting);
      Uninterruptibles.getUninterruptibly(starting);
      listen(loop, host, self.port(), calls::accept);
      listen(loop, host, self.httpPort(), http::accept);
      LOG.info("{} listens on {}:{}", self.name(), host.getHostAddress(), self.port());
    } catch (ExecutionException e) {
      close();
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfUnchecked(cause);
      throw cause instanceof IOException io ? io : new IOException(cause);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Every role may reach storage. If none is up, links are still checked as they open. */
  private void confirmParameters() throws IOException {
    if (parameters.isSettled()) {
      return;
    }
    List<Node> servers =
        settings.catalog().nodes(Role.STORAGE).stream()
            .filter(server -> !server.equals(self))
            .limit(SERVERS_TO_ASK)
            .toList();
    CountDownLatch asked = new CountDownLatch(servers.size());
    loop.execute(() -> servers.forEach(server -> client.greet(server, asked::countDown)));
    if (!Uninterruptibles.awaitUninterruptibly(asked, TIME_TO_ASK)) {
      LOG.debug("{} storage servers gave no parameters in time", asked.getCount());
    }
    if (failure.isDone()) {
      throw new IOException(failure.join().getMessage());
    }
  }

  private void refused(String why) {
    LOG.error("{} stops, since {}", self.name(), why);
    wrongSettings = true;
    failure.complete(new IllegalArgumentException(why));
  }

  private Service startService(Factory factory, HttpServer http, boolean loopback)
      throws IOException {
    NodeContext context =
        new NodeContext(
            settings,
            self,
            loop,
            client,
            dispatcher,
            data,
            credentials.publisherKeys(),
            new SplittableRandom(new SecureRandom().nextLong()),
            new PrometheusRegistry(),
            catalog -> loop.execute(() -> adopt(catalog)));
    Service started = factory.start(context, credentials, routes);
    service = started;
    loop.repeatInStep(RECLAIM_MILLIS, this::reclaimData);
    if (context.self().role() == Role.STORAGE) {
      loop.sleepWhenIdle();
    }
    MonitoringRoutes monitoring =
        new MonitoringRoutes(context, credentials, started, versions, calls, loopback);
    dispatcher.answer(NodeStatus.METHOD, request -> monitoring.status());
    monitoring.addTo(routes);
    http.registerMetrics(context.metrics());
    calls.registerMetrics(context.metrics());
    return started;
  }

  /** Returns the port, which is any free one for 0. */
  static int listen(NettyLoop loop, InetAddress host, int port, Consumer<Channel> accept)
      throws IOException {
    ChannelFuture bound = loop.bind(host, port, accept).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "can't listen on %s:%d: %s"
              .formatted(host.getHostAddress(), port, Link.describe(bound.cause())),
          bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /**
   * Puts back the lock and the records of parameters and version, if the data folder has been
   * deleted.
   */
  private void reclaimData() {
    if (stopping || !Files.exists(data.resolveSibling(Settings.FILE))) {
      return;
    }
    try {
      if (Files.notExists(data.resolve(LOCK))) {
        lock.close();
        lock = lock(data);
      }
      parameters.keepRecorded(data);
      versions.keepRecorded(data);
    } catch (IOException e) {
      LOG.warn("can't take {} back yet: {}", data, e.toString());
    }
  }

  private void adopt(Catalog catalog) {
    cutOffRevoked(catalog);
    int before = versions.clusterVersion();
    versions.learn(catalog);
    if (versions.clusterVersion() > before) {
      LOG.info("the cluster has version {}", versions.clusterVersion());
      reclaimData();
    }
  }

  private void cutOffRevoked(Catalog catalog) {
    Revocations before = credentials.revocations();
    Revocations now = before.plus(catalog);
    if (!now.equals(before)) {
      credentials.setRevoked(now);
      calls.prune();
      client.dropRevoked(before);
    }
  }

  private void broken(Throwable cause) {
    if (stopping) {
      LOG.warn("a task failed while {} was stopping: {}", self.name(), cause.toString());
    } else {
      LOG.error("{} stops, since a task failed", self.name(), cause);
      failure.complete(cause);
    }
  }

  private static Node findSelf(Settings settings, Credentials credentials) {
    Identity holder = new Identity(credentials.name(), credentials.role());
    if (!settings.name().equals(holder.name())) {
      throw new IllegalArgumentException(
          "the settings are for " + settings.name() + ", but the certificate is for " + holder);
    }
    return settings
        .catalog()
        .node(holder.name())
        .filter(node -> node.role() == holder.role())
        .orElseThrow(() -> new IllegalArgumentException(holder + " is not a node in the catalog"));
  }

  private static FileChannel lock(Path data) throws IOException {
    FileChannel file;
    try {
      DurableFiles.createFolders(data);
      file =
          FileChannel.open(data.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (FileSystemException e) {
      // No mistake of the user's, for which a service manager would give the node up.
      throw new IOException("can't write to " + data + "; is its disk mounted? (" + e + ")", e);
    }
    try {
      if (file.tryLock() != null) {
        return file;
      }
    } catch (OverlappingFileLockException heldByThisProcess) {
      // As good as held by another.
    }
    file.close();
    throw new IOException(data + " is in use by a running node");
  }
}
