package throng.gateway;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import throng.model.BlockId;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.FlowProgress;
import throng.model.Gap;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Motions;
import throng.model.NoVelocityPatches;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceCount;
import throng.model.Placement;
import throng.model.PositionDoubt;
import throng.model.Rest;
import throng.model.Role;
import throng.model.Rules;
import throng.model.ScaleChange;
import throng.model.Signed;
import throng.model.VaguePhones;
import throng.model.ZoneChange;
import throng.model.flows.FlowBlock;
import throng.model.legacy.EpochCoverage;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.PublishProtocol;
import throng.testkit.VersionFour;
import throng.testkit.VersionOne;
import throng.testkit.World;

/**
 * Stands in for the proxies: publishes random epochs, and remembers them for a {@link
 * PublishedScan}.
 */
public final class FakePublisher {
  public static final int SHARDS = 8;

  private static final int OBJECTS = 300;
  private static final long CALL_MILLIS = 300;

  /** What was published for an epoch that is not a gap. */
  public record Release(CloakedObjects objects, Manifest manifest) {}

  private final World world;
  private final Parameters parameters;
  private Rules rules;
  private Grid grid;
  private final Network network;
  private final NavigableMap<Long, Release> releases = new TreeMap<>();
  private UnaryOperator<EpochTotals.V2> stating = UnaryOperator.identity();
  private Catalog catalog;
  private long newest = Epochs.NONE;
  private Digest newestDigest = Digest.NONE;

  /** These go into each manifest from when they are set. */
  public int wholeShards = SHARDS;

  int admitted = EpochCoverage.WHOLE;
  public List<EpochCoverage.District> districts = List.of();
  public boolean fine;

  /** If it is null, no source says how many rows it received. */
  public Completeness completeness;

  public long expiredBefore = GatewayCluster.START - 1_000_000;
  public List<PlaceCount> places = List.of();

  /** If not, or if shards or districts are missing, manifests are as release 0.4.0 wrote them. */
  boolean stamps = true;

  /** The blocks of places for an epoch of version 2. */
  LongFunction<List<PlaceBlock>> placeBlocks = epoch -> List.of();

  /** Runs when an epoch's blocks are stored and its manifest is not. */
  Runnable beforeManifest = () -> {};

  /** The next epoch that is no gap carries these. */
  List<FlowBlock> flowBlocks = List.of();

  FlowProgress flowProgress = FlowProgress.NONE;

  private byte[] newestManifest = {};
  private Node onlyTo;

  FakePublisher(World world) {
    this.world = world;
    parameters = world.parameters();
    rules = parameters.initialRules();
    grid = parameters.grid(rules);
    catalog = world.catalog();
    network = world.client("proxy", Role.PROXY).network();
  }

  public NavigableMap<Long, Release> releases() {
    return releases;
  }

  /** The grid of the coming epochs. */
  public Grid grid() {
    return grid;
  }

  /** Makes the coming epochs as release 0.3.0 did. */
  public void followVersionOne() {
    follow(parameters.versionOneRules());
  }

  /** Makes the coming epochs under other rules than a new cluster's. */
  public void follow(Rules next) {
    rules = next;
    grid = parameters.grid(next);
  }

  public long newest() {
    return newest;
  }

  ManifestId head() {
    return new ManifestId(newest, newestDigest);
  }

  /** Goes on from an earlier manifest, as proxies do after a restore. */
  void resumeFrom(ManifestId head) {
    newest = head.epoch();
    newestDigest = head.digest();
    releases.tailMap(newest, false).clear();
  }

  /** Publishes each epoch of {@code [first, end)}. */
  public void publish(long first, long end) {
    for (long epoch = first; epoch < end; epoch++) {
      publish(epoch);
    }
  }

  /** Returns as soon as reports could be acknowledged. */
  public void publish(long epoch) {
    publish(epoch, randomObjects());
  }

  public void publish(long epoch, CloakedObjects objects) {
    publish(epoch, objects, this::randomRest);
  }

  void publish(long epoch, CloakedObjects objects, Supplier<Rest> rest) {
    Placement placement = new Placement(catalog, parameters.epochs());
    SortedMap<Integer, Digest> digests = new TreeMap<>();
    List<byte[]> blocks = new ArrayList<>();
    Partitions.split(grid, epoch, objects).forEach(block -> blocks.add(block.encode(rules.k())));
    if (rules.version() > 1) {
      placeBlocks.apply(epoch).forEach(block -> blocks.add(block.encode()));
    }
    flowBlocks.forEach(block -> blocks.add(block.inEpoch(epoch).encode()));
    flowBlocks = List.of();
    for (byte[] bytes : blocks) {
      int partition = BlockId.of(bytes).partition();
      digests.put(partition, Digest.of(bytes));
      deliver(
          placement.rank(partition, placement.span(epoch)),
          PublishProtocol.BLOCKS,
          new PublishProtocol.Blocks(List.of(bytes)),
          Placement.COPIES);
    }
    Manifest manifest =
        manifest(
            epoch,
            digests,
            rest.get(),
            (int)
                objects.keys().stream()
                    .mapToInt(key -> grid.tile(key >> Motions.BITS))
                    .distinct()
                    .count());
    releases.put(epoch, new Release(objects, manifest));
    announce(manifest);
  }

  /** Stores an epoch's blocks, and then fails with its manifest on one server. */
  void publishToOne(long epoch, Node server) {
    onlyTo = server;
    publish(epoch);
    onlyTo = null;
  }

  /** Publishes that no report reached an epoch. */
  public void publishGap(long epoch) {
    announce(manifest(epoch, Map.of(), null, 0));
  }

  /** Publishes the next catalog. */
  public void change(List<Place> places, List<PartnerKey> keys) {
    change(catalog.nodes(), places, keys);
  }

  public void exclude(List<Exclusion> all) {
    publish(catalog.withVersion(catalog.version() + 1).with(CatalogPart.EXCLUSIONS, all));
  }

  void setTimeZone(ZoneId zone) {
    publish(catalog.withVersion(catalog.version() + 1).with(CatalogPart.TIME_ZONE, zone.getId()));
  }

  void changeTimeZone(ZoneChange change) {
    publish(
        catalog.withVersion(catalog.version() + 1).with(CatalogPart.ZONE_CHANGES, List.of(change)));
  }

  public void addScale(ScaleChange change) {
    List<ScaleChange> all = new ArrayList<>(catalog.get(CatalogPart.SCALES));
    all.add(change);
    publish(catalog.withVersion(catalog.version() + 1).with(CatalogPart.SCALES, List.copyOf(all)));
  }

  /** Publishes the next catalog, with all its other parts as they are. */
  void edit(UnaryOperator<Catalog> change) {
    publish(change.apply(catalog).withVersion(catalog.version() + 1));
  }

  void add(Node node) {
    change(
        Stream.concat(catalog.nodes().stream(), Stream.of(node)).toList(),
        catalog.places(),
        catalog.keys());
  }

  private void change(List<Node> nodes, List<Place> places, List<PartnerKey> keys) {
    publish(
        new Catalog(
                catalog.version() + 1,
                nodes,
                places,
                keys,
                List.of(),
                catalog.gaps(),
                catalog.changes())
            .with(CatalogPart.FLOWS, catalog.get(CatalogPart.FLOWS))
            .with(CatalogPart.CLUSTER_VERSION, catalog.get(CatalogPart.CLUSTER_VERSION)));
  }

  /** Declares the epochs from one that was published up to {@code to} a gap. */
  void declareGap(long from, long to) {
    Manifest first = releases.get(from).manifest();
    List<Gap> gaps = new ArrayList<>(catalog.gaps());
    gaps.add(new Gap(from, to, first.previous(), first.previousDigest()));
    publish(
        new Catalog(
                catalog.version() + 1,
                catalog.nodes(),
                catalog.places(),
                catalog.keys(),
                List.of(),
                gaps,
                catalog.changes())
            .with(CatalogPart.FLOWS, catalog.get(CatalogPart.FLOWS))
            .with(CatalogPart.CLUSTER_VERSION, catalog.get(CatalogPart.CLUSTER_VERSION)));
  }

  /** From now on its manifests name the current estimator, and state these phones. */
  public void state(VaguePhones vague) {
    state(vague, NoVelocityPatches.NONE);
  }

  void nameEstimator(int estimator) {
    stating = totals -> totals.with(ManifestPart.ESTIMATOR, estimator);
  }

  void state(PositionDoubt doubt) {
    stating =
        totals ->
            totals
                .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR)
                .with(ManifestPart.POSITION_DOUBT, doubt);
  }

  void state(VaguePhones vague, NoVelocityPatches patches) {
    stating =
        totals ->
            totals
                .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR)
                .with(ManifestPart.VAGUE_PHONES, vague)
                .with(ManifestPart.NO_VELOCITY_PATCHES, patches);
  }

  private void publish(Catalog next) {
    catalog = next;
    broadcast(PublishProtocol.CATALOG, catalog.encode());
    world.runFor(100);
  }

  private Manifest manifest(
      long epoch, Map<Integer, Digest> blocks, Rest rest, int releasingTiles) {
    if (rules.version() == 1) {
      EpochTotals.V1 totals = new EpochTotals.V1(rest, wholeShards, SHARDS, places);
      return VersionOne.manifest(
          epoch, head(), List.copyOf(blocks.values()), totals, expiredBefore);
    }
    EpochCoverage coverage =
        new EpochCoverage(admitted, EpochCoverage.WHOLE * wholeShards / SHARDS, districts, fine);
    int weight = rest == null ? 0 : rest.weight();
    if (!stamps || wholeShards != SHARDS || !districts.isEmpty()) {
      EpochTotals.V2 old = new EpochTotals.V2(rules, 0, weight, releasingTiles, coverage);
      return VersionFour.manifest(epoch, head(), blocks, old, expiredBefore);
    }
    EpochTotals.V2 totals =
        blocks.isEmpty()
            ? EpochTotals.V2.ofGap(rules)
            : EpochTotals.V2.of(rules, 0, weight, releasingTiles, statedCompleteness());
    totals =
        totals.with(ManifestPart.CATALOG, CatalogStamp.of(catalog, parameters.epochs(), epoch));
    if (!flowProgress.equals(FlowProgress.NONE)) {
      totals = totals.with(ManifestPart.FLOWS, flowProgress);
    }
    return Manifest.of(epoch, head(), blocks, stating.apply(totals), expiredBefore);
  }

  private Completeness statedCompleteness() {
    Completeness.Patch whole = new Completeness.Patch(0, 0, 0, Completeness.State.UNDECLARED);
    return completeness != null
        ? completeness
        : new Completeness(admitted, Completeness.WHOLE, whole, List.of(), List.of(), List.of());
  }

  private void announce(Manifest manifest) {
    newestManifest = manifest.encode();
    newest = manifest.epoch();
    newestDigest = Digest.of(newestManifest);
    beforeManifest.run();
    if (onlyTo == null) {
      broadcast(PublishProtocol.MANIFEST, newestManifest);
      world.runFor(PublishProtocol.SETTLE_MILLIS);
    } else {
      deliver(
          List.of(onlyTo),
          PublishProtocol.MANIFEST,
          Signed.sign(newestManifest, world.signingKey()),
          1);
    }
  }

  /** Sends the newest manifest to every server once more, and lets no time pass. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void announceAgain() {
    Signed signed = Signed.sign(newestManifest, world.signingKey());
    for (Node server : catalog.nodes(Role.STORAGE)) {
      network.call(server, PublishProtocol.MANIFEST, signed, CALL_MILLIS);
    }
  }

  /** Sends to every server, again and again until a majority has it. */
  private void broadcast(RpcMethod<Signed, Empty> method, byte[] content) {
    Signed signed = Signed.sign(content, world.signingKey());
    List<Node> servers = catalog.nodes(Role.STORAGE);
    int[] answers = new int[2];
    for (int tries = 0; answers[0] <= servers.size() / 2; tries++) {
      if (tries == 100) {
        throw new AssertionError("most storage servers refuse a " + method.name());
      }
      world.runFor(tries * 10L);
      int[] round = new int[2];
      answers = round;
      for (Node server : servers) {
        network
            .call(server, method, signed, CALL_MILLIS)
            .whenComplete((done, failure) -> round[failure == null ? 0 : 1]++);
      }
      world.runUntil(
          () -> round[0] > servers.size() / 2 || round[0] + round[1] == servers.size(), 10_000);
    }
  }

  private <Q> void deliver(List<Node> ranking, RpcMethod<Q, Empty> method, Q request, int copies) {
    int taken = 0;
    for (int i = 0; taken < copies; i++) {
      var call = network.call(ranking.get(i), method, request, CALL_MILLIS);
      taken += world.await(call.handle((done, failure) -> failure == null)) ? 1 : 0;
    }
  }

  private Rest randomRest() {
    Box box = grid.tileBox(0).union(grid.tileBox(grid.tiles() - 1 - world.random().nextInt(20)));
    return new Rest(
        box, rules.k() + world.random().nextInt(500 * rules.version() * rules.version()));
  }

  /** Objects of every size and motion class, which leave some tiles blank. */
  private CloakedObjects randomObjects() {
    RandomGenerator random = world.random();
    NavigableMap<Long, Integer> weights = new TreeMap<>();
    int classes = parameters.motions().size();
    for (int i = 0; i < OBJECTS; i++) {
      long region =
          grid.regionOfCell(
              grid.nearestCell(
                  random.nextInt(grid.extent().east()), random.nextInt(grid.extent().north())),
              random.nextInt(grid.topLevel() + 1));
      int motion = random.nextBoolean() ? 0 : random.nextInt(classes);
      weights.put(CloakedObjects.key(region, motion), rules.k() * (1 + random.nextInt(5)));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    return objects.build();
  }
}
