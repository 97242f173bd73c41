package throng.net.node;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import throng.model.Revocations;
import throng.net.Settings;
import throng.net.http.HttpServer;
import throng.net.http.Routes;
import throng.net.loop.Loop;
import throng.net.loop.NettyLoop;
import throng.net.rpc.Dispatcher;
import throng.net.rpc.Greeting;
import throng.net.rpc.Network;
import throng.net.rpc.NetworkClient;
import throng.net.rpc.ParameterCheck;
import throng.net.rpc.PhoneKeyCheck;
import throng.net.rpc.VersionCheck;
import throng.net.tls.Credentials;
import throng.net.tls.Tls;

/** A feed's or an operator's way into the cluster: a loop that makes calls and answers none. */
public final class ClientEndpoint implements AutoCloseable {
  private final Settings settings;
  private final Credentials credentials;
  private final NettyLoop loop;
  private final NetworkClient client;

  private ClientEndpoint(Settings settings, Credentials credentials) throws IOException {
    this.settings = settings;
    this.credentials = credentials;
    credentials.setRevoked(Revocations.of(settings.catalog()));
    // The process belongs to the application, so it is not ours to stop.
    loop =
        new NettyLoop(
            settings.clockOffsetMillis(),
            bug -> LoggerFactory.getLogger(ClientEndpoint.class).error("a task failed", bug));
    client =
        new NetworkClient(
            loop,
            credentials,
            settings.routes(),
            new Dispatcher(loop::bug),
            new Greeting(
                ParameterCheck.ofClient(settings.parameters()),
                VersionCheck.ofClient(credentials.role(), settings.catalog()),
                new PhoneKeyCheck(credentials, settings.catalog(), why -> {})));
  }

  /** Reads a folder's settings and credentials. Nothing is dialled until it is called. */
  public static ClientEndpoint open(Path folder) throws IOException {
    return new ClientEndpoint(Settings.read(folder), Credentials.load(folder));
  }

  public Settings settings() {
    return settings;
  }

  public Credentials credentials() {
    return credentials;
  }

  public Loop loop() {
    return loop;
  }

  /** Takes calls from any thread. Their futures complete on the loop. */
  public Network network() {
    return client;
  }

  /** Serves pages until it is closed, over TLS unless the host is loopback. Returns the port. */
  public int serve(Routes routes, InetAddress host, int port) throws IOException {
    HttpServer http =
        new HttpServer(
            routes,
            Tls.forHttp(credentials),
            host.isLoopbackAddress(),
            credentials,
            HttpServer.DEFAULT_BUDGET_BYTES);
    return NodeServer.listen(loop, host, port, http::accept);
  }

  /** Fails the calls that are still waiting, and stops the loop. */
  @Override
  public void close() {
    loop.execute(client::close);
    loop.close();
  }
}
