package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.gateway.memory.HeapAccount;
import throng.gateway.service.GatewayService;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.Role;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.tls.CertificateAuthority;
import throng.net.tls.Credentials;
import throng.storage.StorageService;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Real gateways and storage servers in a seeded world, fed by a {@link FakePublisher}. */
public final class GatewayCluster {
  /** About 16 km square, so that it has nine partitions. */
  public static final Bounds BOUNDS = new Bounds(10.0, 45.0, 10.2, 45.14);

  public static final String KEY = "a-partner's-key";
  public static final Bounds STATION = new Bounds(10.075, 45.052, 10.09, 45.063);

  /** The epoch in which a world begins: 16:00 UTC. */
  public static final long START = World.START_MILLIS / Parameters.DEFAULT_EPOCH_MILLIS;

  private static final int SERVERS = 7;
  private static final long SETTLE_MILLIS = 3000;

  /** Real certificates, from one authority for all tests. */
  private static final Path AUTHORITY = newAuthority();

  public final World world;
  public final List<SimMachine<StorageService>> servers = new ArrayList<>();
  public final List<SimMachine<GatewayService>> gateways = new ArrayList<>();
  public final FakePublisher publisher;
  public final Map<String, Credentials> credentials = new HashMap<>();

  /** The limit of the account of a gateway that starts from now on. */
  public long heapBytes = HeapAccount.DEFAULT_LIMIT;

  private final Map<String, Routes> routes = new HashMap<>();

  /** A response, with its body parsed on demand. */
  public record Reply(Response response) {
    public int status() {
      return response.status();
    }

    public String text() {
      return new String(response.body(), UTF_8);
    }

    public JsonNode json() {
      return Json.read(response.body(), JsonNode.class);
    }
  }

  public GatewayCluster(long seed, ClockSource clock) {
    this(seed, Parameters.defaults(BOUNDS, clock));
  }

  public GatewayCluster(long seed, Parameters parameters) {
    List<Node> nodes = Stream.concat(nodes(Role.STORAGE, SERVERS), nodes(Role.GATEWAY, 2)).toList();
    Place station = new Place(1, "Quay Station", wkt(STATION), Place.ALWAYS, Place.FOREVER);
    List<Place> places = parameters.bounds().equals(BOUNDS) ? List.of(station) : List.of();
    PartnerKey key = new PartnerKey("harborline", PartnerKey.hashOf(KEY), 1e6, 1e9, false);
    Catalog catalog =
        new Catalog(1, nodes, places, List.of(key), List.of())
            .with(CatalogPart.CLUSTER_VERSION, Build.newestVersion());
    world = new World(seed, parameters, catalog);
    for (Node node : catalog.nodes(Role.STORAGE)) {
      servers.add(world.start(node, context -> StorageService.start(context)));
    }
    for (Node node : catalog.nodes(Role.GATEWAY)) {
      gateways.add(
          world.start(
              node,
              context -> {
                Routes http = new Routes();
                routes.put(node.name(), http);
                return GatewayService.start(
                    context,
                    credentials.computeIfAbsent(node.name(), name -> certify(name, Role.GATEWAY)),
                    http,
                    heapBytes);
              }));
    }
    publisher = new FakePublisher(world);
    world.runFor(SETTLE_MILLIS);
  }

  private static Path newAuthority() {
    try {
      Path home = Files.createTempDirectory(Path.of("target"), "authority");
      CertificateAuthority.create(home);
      return home;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static synchronized Credentials certify(String name, Role role) {
    try {
      Path folder = AUTHORITY.resolve(role + "-" + name);
      if (Files.notExists(folder)) {
        CertificateAuthority.open(AUTHORITY).issue(Files.createDirectory(folder), name, role, "");
      }
      return Credentials.load(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Node> nodes(Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Node(role + "-" + i, role, "host", 1000 + i, "", false, false));
  }

  public static String wkt(Bounds box) {
    return "POLYGON((%1$s %2$s,%3$s %2$s,%3$s %4$s,%1$s %4$s,%1$s %2$s))"
        .formatted(box.west(), box.south(), box.east(), box.north());
  }

  public static String polygon(Bounds box) {
    return ("{'type':'Polygon','coordinates':"
            + "[[[%1$s,%2$s],[%3$s,%2$s],[%3$s,%4$s],[%1$s,%4$s],[%1$s,%2$s]]]}")
        .formatted(box.west(), box.south(), box.east(), box.north());
  }

  /** The start of an epoch, in RFC 3339. */
  public static String time(long epoch) {
    return Instant.ofEpochMilli(epoch * Parameters.DEFAULT_EPOCH_MILLIS).toString();
  }

  /** A question about a box and the epochs {@code [first, end)}, with any {@code more} fields. */
  public static String question(Bounds box, long first, long end, String more) {
    return "{'area':%s,'from':'%s','to':'%s'%s}"
        .formatted(polygon(box), time(first), time(end), more);
  }

  /** A request with an API key. Single quotes in the body stand for double ones. */
  public static Request request(String key, String method, String uri, String body) {
    return Request.of(
        method,
        uri,
        Map.of("Authorization", "Bearer " + key),
        body.replace('\'', '"').getBytes(UTF_8));
  }

  /** Sends a request, and lets no time pass. The response is held to the OpenAPI document. */
  public CompletableFuture<Reply> send(int gateway, Request request) {
    SimMachine<GatewayService> machine = gateways.get(gateway);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(sent -> routes.get(machine.name()).handle(sent), machine.loop())
        .thenApply(response -> new Reply(OpenApi.check(request, response)));
  }

  public Routes routes() {
    return routes.get(gateways.get(0).name());
  }

  public Reply call(Request request) {
    return world.await(send(0, request));
  }

  public Reply count(int gateway, String body) {
    return world.await(send(gateway, request(KEY, "POST", "/v1/count", body)));
  }

  public Reply count(String body) {
    return count(0, body);
  }

  public Reply post(String uri, String body) {
    return call(request(KEY, "POST", uri, body));
  }

  public Reply get(String uri) {
    return call(request(KEY, "GET", uri, ""));
  }
}
