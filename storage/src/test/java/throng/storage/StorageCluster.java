package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.net.CallException;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.rpc.ParameterCheck;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.BlockReader;
import throng.protocol.CountProtocol;
import throng.protocol.EpochSummary;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.Releases.Release;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** Real storage servers in a simulated world, with a plain publisher and a plain reader. */
public final class StorageCluster {
  /** Five-minute epochs make a span twelve epochs long. */
  public static final Parameters PARAMETERS = parameters(ClockSource.FEED);

  static final ReferenceFrames FRAMES = new ReferenceFrames(PARAMETERS);
  private static final ReferenceFrame FRAME = FRAMES.of(PARAMETERS.initialRules());
  public static final List<Integer> PARTITIONS = Partitions.cells(FRAME.grid());
  public static final int SPAN = FRAME.epochsPerSpan();
  public static final long FIRST = FRAME.epochs().at(World.START_MILLIS);

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(50, 20_000);
  private static final long CALL_MILLIS = 1500;

  public final World world;

  /** Whether servers start as if the operator had confirmed their parameters. */
  boolean confirmsParameters;

  public final Releases releases;
  private final SimMachine<Service> proxy;
  private final SimMachine<Service> gateway;
  private final Map<String, SimMachine<StorageService>> servers = new LinkedHashMap<>();
  private final Map<String, FaultyDevice> devices = new HashMap<>();
  private Catalog catalog;
  private long next = FIRST;

  public StorageCluster(long seed, int count) {
    this(seed, count, ClockSource.FEED);
  }

  public StorageCluster(long seed, int count, ClockSource clock) {
    List<Node> nodes = IntStream.range(0, count).mapToObj(i -> node("storage-" + i)).toList();
    catalog = new Catalog(1, nodes, List.of(), List.of(), List.of());
    world = new World(seed, parameters(clock), catalog);
    releases = new Releases(FRAMES, world.random(), world.signingKey());
    proxy = world.client("proxy", Role.PROXY);
    gateway = world.client("gateway", Role.GATEWAY);
    nodes.forEach(this::start);
    world.runUntil(() -> servers().stream().allMatch(at -> at.service().status().ready()), 3000);
  }

  private static Parameters parameters(ClockSource clock) {
    return new Parameters(
        new Bounds(9.62, 44.73, 9.96, 44.97),
        20,
        100,
        1600,
        Parameters.DEFAULT_SPEEDS,
        300_000,
        1000,
        Parameters.DEFAULT_RETENTION_MILLIS,
        clock);
  }

  static Node node(String name) {
    return new Node(name, Role.STORAGE, name, 1, "", false, false);
  }

  /** The servers in the catalog. */
  public List<SimMachine<StorageService>> servers() {
    return catalog.nodes().stream().map(this::machine).toList();
  }

  public SimMachine<StorageService> server(int index) {
    return servers().get(index);
  }

  SimMachine<StorageService> machine(Node node) {
    return Objects.requireNonNull(servers.get(node.name()));
  }

  public FaultyDevice device(SimMachine<?> server) {
    return Objects.requireNonNull(devices.get(server.name()));
  }

  public static List<Path> files(SimMachine<?> server, String suffix) {
    return FaultyDevice.files(server.disk().folder()).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  public Placement placement() {
    return new Placement(catalog, FRAME.epochs());
  }

  List<Node> rank(int partition, long epoch) {
    return placement().rank(partition, placement().span(epoch));
  }

  public long nextEpoch() {
    return next;
  }

  /** Gives a way to take the proxies back to now, as a restore does. */
  Runnable checkpoint() {
    long then = next;
    Catalog catalogThen = catalog;
    return () -> {
      next = then;
      catalog = catalogThen;
      releases.all().tailMap(then).clear();
    };
  }

  public void skip(int epochs) {
    next += epochs;
  }

  /** Publishes some epochs, one in ten of them a gap. */
  public void publish(int epochs) {
    for (int i = 0; i < epochs; i++) {
      publish(releases.decide(next++, world.random().nextInt(10) == 0));
    }
  }

  /** Puts each block on the first three servers that take it, then the manifest on a majority. */
  public void publish(Release release) {
    List<CompletableFuture<Integer>> copies = new ArrayList<>();
    release
        .encoded()
        .forEach(
            (partition, bytes) ->
                copies.add(
                    place(
                        new PublishProtocol.Blocks(List.of(bytes)),
                        rank(partition, release.epoch()),
                        0)));
    copies.forEach(placed -> assertThat(world.await(placed)).isGreaterThanOrEqualTo(2));
    assertThat(2 * broadcast(PublishProtocol.MANIFEST, releases.sign(release.manifest().encode())))
        .isGreaterThan(catalog.nodes().size());
  }

  public void changeNodes(UnaryOperator<List<Node>> change) {
    List<Node> nodes = change.apply(new ArrayList<>(catalog.nodes()));
    List<String> revoked = new ArrayList<>(catalog.revoked());
    catalog.nodes().forEach(node -> revoked.add(node.name()));
    nodes.forEach(node -> revoked.remove(node.name()));
    catalog = new Catalog(catalog.version() + 1, nodes, List.of(), List.of(), revoked);
    for (Node node : nodes) {
      if (!servers.containsKey(node.name())) {
        world.setCatalog(catalog);
        start(node);
      }
    }
    broadcast(PublishProtocol.CATALOG, releases.sign(catalog.encode()));
  }

  public <Q, R> R asProxy(SimMachine<?> to, RpcMethod<Q, R> method, Q request) {
    return world.await(send(to, method, request));
  }

  /** As {@link #asProxy}, but does not wait. */
  <Q, R> CompletableFuture<R> send(SimMachine<?> to, RpcMethod<Q, R> method, Q request) {
    return proxy.network().call(to.node(), method, request, CALL_MILLIS);
  }

  public <Q, R> CompletableFuture<R> ask(Node to, RpcMethod<Q, R> method, Q request) {
    return gateway.network().call(to, method, request, CALL_MILLIS);
  }

  /** A read of the history that has been decided. */
  public <Q> AnchoredRead<Q> anchored(Q request) {
    return new AnchoredRead<>(releases.all().lastEntry().getValue().manifest().id(), request);
  }

  /** Shows that blocks, summaries and counts of {@code [from, to)} are the truth. */
  void checkReads(long from, long to) {
    ReplicaReader replicas = new ReplicaReader(gateway.loop(), catalog, FRAME.epochs());
    ManifestId anchor = releases.all().ceilingEntry(to - 1).getValue().manifest().id();
    assertThat(world.await(new BlockReader(gateway.network(), replicas, anchor).read(from, to)))
        .containsExactlyElementsOf(
            releases.all().subMap(from, to).values().stream()
                .map(
                    at ->
                        new BlockReader.StoredEpoch(
                            EpochSummary.of(at.manifest()),
                            at.blocks(),
                            at.placeBlocks(),
                            at.flowBlocks()))
                .toList());
    int radius = world.random().nextInt(500, 9000);
    long start = from;
    for (long end = from + 1; end <= to; end++) {
      if (end == to || !releases.frameAt(end).equals(releases.frameAt(start))) {
        Area area = Area.circle(releases.frameAt(start), 9.79, 44.85, radius, "area");
        checkCounts(replicas, anchor, area, start, end);
        start = end;
      }
    }
  }

  private void checkCounts(
      ReplicaReader replicas, ManifestId anchor, Area area, long from, long to) {
    List<Slice> slices =
        Slice.covering(placement(), Partitions.cells(area.frame().grid()), from, to);
    Counts counts = new Counts(from, (int) (to - from));
    world.await(
        replicas.gather(
            slices,
            TIMEOUTS,
            source(CountProtocol.COUNTS, anchor, area),
            held -> addTo(counts, held)));
    for (long epoch = from; epoch < to; epoch++) {
      assertThat(List.of(counts.fixedCount(epoch), counts.min(epoch), counts.max(epoch)))
          .isEqualTo(releases.scan(area, epoch));
    }
  }

  public void checkReads() {
    checkReads(FIRST - 3, releases.all().lastKey() + 1);
  }

  /** The servers that are up and hold each block of a partition's span. */
  List<String> holders(int partition, long span) {
    long first = placement().firstEpoch(span);
    long end = Math.min(first + SPAN, releases.all().lastKey() + 1);
    List<Slice> wanted = Slice.covering(placement(), List.of(partition), first, end);
    return servers().stream()
        .filter(SimMachine::isUp)
        .filter(
            server ->
                world.await(ask(server.node(), ReadProtocol.BLOCKS, anchored(wanted))).stream()
                    .allMatch(held -> held.slice().equals(wanted.get(0))))
        .map(SimMachine::name)
        .toList();
  }

  /** Shows that the first three live servers, and for finished spans no others, hold each block. */
  public void checkCopies() {
    long lastSpan = placement().span(releases.all().lastKey());
    releases.all().values().stream()
        .filter(release -> !release.blocks().isEmpty())
        .map(release -> placement().span(release.epoch()))
        .distinct()
        .forEach(span -> checkCopies(span, span < lastSpan));
  }

  private void checkCopies(long span, boolean finished) {
    List<Integer> partitions =
        releases.all().subMap(span * SPAN, (span + 1) * SPAN).values().stream()
            .flatMap(release -> release.encoded().keySet().stream())
            .distinct()
            .toList();
    for (int partition : partitions) {
      List<String> keepers =
          placement().rank(partition, span).stream()
              .filter(node -> machine(node).isUp())
              .limit(Placement.COPIES)
              .map(Node::name)
              .toList();
      assertThat(holders(partition, span)).as("%d.%d", span, partition).containsAll(keepers);
      for (SimMachine<StorageService> server : servers()) {
        if (finished && server.isUp()) {
          assertThat(files(server, span + ".block-log")).as(server.name()).isEmpty();
          assertThat(files(server, span + "." + partition + ".segment"))
              .as("%d.%d on %s", span, partition, server.name())
              .hasSize(keepers.contains(server.name()) ? 1 : 0);
        }
      }
    }
  }

  /** Runs until the first moment at which no server of the catalog has a problem. */
  void awaitNoProblems() {
    world.runUntil(
        () -> servers().stream().allMatch(at -> at.service().status().problems().isEmpty()),
        60_000);
  }

  public void checkNoProblems() {
    for (SimMachine<StorageService> server : servers()) {
      if (server.isUp()) {
        assertThat(server.service().status().problems()).as(server.name()).isEmpty();
        assertThat(server.service().status().newest()).isEqualTo(releases.all().lastKey());
      }
    }
  }

  private static void addTo(Counts counts, SliceResult<Counts> held) {
    counts.add(held.value());
  }

  private <R> ReplicaReader.Source<R> source(
      RpcMethod<AnchoredRead<CountProtocol.Question>, List<SliceResult<R>>> method,
      ManifestId anchor,
      Area area) {
    return (server, slices) ->
        ask(
            server,
            method,
            new AnchoredRead<>(anchor, new CountProtocol.Question(area.encode(), slices)));
  }

  private void start(Node node) {
    FaultyDevice device = new FaultyDevice();
    devices.put(node.name(), device);
    servers.put(
        node.name(),
        world.start(
            node,
            context -> {
              if (confirmsParameters) {
                ParameterCheck.confirm(PARAMETERS, context.data());
              }
              StorageService started = StorageService.start(context, device);
              // The record is the node's, and the simulated device knows only the storage role's
              // files.
              Files.deleteIfExists(context.data().resolve("parameters"));
              return started;
            }));
  }

  private CompletableFuture<Integer> place(
      PublishProtocol.Blocks call, List<Node> rank, int copies) {
    if (copies == Placement.COPIES || rank.isEmpty()) {
      return CompletableFuture.completedFuture(copies);
    }
    return send(rank.get(0), PublishProtocol.BLOCKS, call)
        .thenCompose(taken -> place(call, rank.subList(1, rank.size()), copies + taken));
  }

  private int broadcast(RpcMethod<Signed, Empty> method, Signed signed) {
    return catalog.nodes().stream().map(node -> send(node, method, signed)).toList().stream()
        .mapToInt(world::await)
        .sum();
  }

  private <Q> CompletableFuture<Integer> send(Node to, RpcMethod<Q, Empty> method, Q request) {
    return proxy
        .network()
        .call(to, method, request, CALL_MILLIS)
        .handle(
            (done, failure) -> {
              if (failure != null) {
                assertThat(CallException.of(failure).code())
                    .isNotEqualTo(CallException.Code.INVALID);
              }
              return failure == null ? 1 : 0;
            });
  }
}
