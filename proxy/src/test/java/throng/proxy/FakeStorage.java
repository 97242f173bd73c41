package throng.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.PrivateKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import throng.model.Block;
import throng.model.CloakedObjects;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.model.Signed;
import throng.model.flows.FlowBlock;
import throng.net.CallException;
import throng.net.node.NodeContext;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Empty;
import throng.net.rpc.Router;
import throng.protocol.AdminProtocol;
import throng.protocol.EpochSummary;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.testkit.VersionFour;

/** Stands in for all storage servers, and checks everything that any of them receives. */
public final class FakeStorage {
  final FakeDisks disks = new FakeDisks();

  private final int servers;
  private final Map<Key, Stored> blocks = new HashMap<>();
  private final NavigableMap<Long, Stored> manifests = new TreeMap<>();
  private final Map<String, Signed> tips = new HashMap<>();
  private final Map<String, Signed> catalogs = new HashMap<>();
  private final Map<String, Signed> notices = new HashMap<>();
  private final Map<String, Signed> prepared = new HashMap<>();

  private final Map<String, PublishProtocol.Tip> claims = new HashMap<>();
  private boolean refusingNotices;
  private long offeredMark = Epochs.NONE;

  private record Key(long epoch, int partition) {}

  private static final class Stored {
    final byte[] bytes;
    final Set<String> servers = new HashSet<>();

    Stored(byte[] bytes) {
      this.bytes = bytes;
    }

    void add(String server, byte[] received) {
      assertThat(received).as("P6: one cloak of an epoch").isEqualTo(bytes);
      servers.add(server);
    }
  }

  FakeStorage(int servers) {
    this.servers = servers;
  }

  public Service serve(NodeContext context) {
    String name = context.self().name();
    FakeDisks.Disk disk = disks.of(context.loop());
    Router router = context.router();
    router.on(PublishProtocol.NOTICE, signed -> disk.write(2, () -> note(name, signed)));
    router.on(PublishProtocol.PREPARE, signed -> disk.write(2, () -> prepare(name, signed)));
    router.on(PublishProtocol.BLOCKS, sent -> disk.write(1, () -> store(name, sent)));
    router.on(PublishProtocol.MANIFEST, signed -> disk.write(1, () -> store(name, signed)));
    context
        .router()
        .answer(
            PublishProtocol.CATALOG,
            signed -> {
              catalogs.put(name, signed);
              return Empty.VALUE;
            });
    context
        .router()
        .answer(PublishProtocol.CLOCK, any -> new AdminProtocol.Time(context.loop().wallMillis()));
    context
        .router()
        .answer(
            PublishProtocol.EXPIRY,
            expiry -> {
              offeredMark = expiry.expiredBefore();
              return new PublishProtocol.Fullness(refusingNotices);
            });
    context.router().answer(PublishProtocol.TIP, any -> claims.getOrDefault(name, tip(name)));
    context.router().answer(ReadProtocol.SUMMARIES, read -> summaries(read.request()));
    context
        .router()
        .answer(
            ReadProtocol.BLOCKS,
            read -> read.request().stream().map(slice -> read(context, slice)).toList());
    return new Service() {
      @Override
      public NodeStatus status() {
        return new NodeStatus(true, false, Epochs.NONE, 0, false, List.of());
      }

      @Override
      public void close() {}
    };
  }

  /** Has a server give this tip from now on, whatever it has received. */
  public void claim(String server, PublishProtocol.Tip tip) {
    claims.put(server, tip);
  }

  /** Has every server answer notices as invalid, or stop doing so. */
  public void refuseNotices(boolean refuse) {
    refusingNotices = refuse;
  }

  /** Leaves what a release before 0.6.0 would have: nothing prepared, and notices that say so. */
  public void unprepare(PrivateKey key) {
    prepared.clear();
    notices.replaceAll((server, notice) -> Signed.sign(new Notice(epochOf(notice)).encode(), key));
  }

  /** The last expiry mark that came without a manifest. */
  public long offeredMark() {
    return offeredMark;
  }

  public boolean hasBlocksOf(long epoch) {
    return blocks.keySet().stream().anyMatch(key -> key.epoch == epoch);
  }

  /** Has every server lack the blocks of places so far. */
  public void losePlaceBlocks() {
    blocks.keySet().removeIf(key -> Partitions.holdsPlaces(key.partition));
  }

  /** Makes the newest manifest as release 0.4.0 wrote it, which does not name its catalog. */
  public void dropStamp(PrivateKey key) {
    Stored stamped = manifests.lastEntry().getValue();
    Manifest was = Manifest.decode(stamped.bytes);
    EpochTotals.V2 totals = (EpochTotals.V2) was.totals();
    Stored bare =
        new Stored(
            VersionFour.manifest(
                    was.epoch(), was.parent(), was.blocks(), totals, was.expiredBefore())
                .encode());
    bare.servers.addAll(stamped.servers);
    manifests.put(was.epoch(), bare);
    stamped.servers.forEach(server -> tips.put(server, Signed.sign(bare.bytes, key)));
  }

  public void forgetManifests(String server) {
    tips.remove(server);
  }

  boolean onMajority(long epoch) {
    return manifests.containsKey(epoch) && 2 * manifests.get(epoch).servers.size() > servers;
  }

  public PublishProtocol.Tip tip(String server) {
    return new PublishProtocol.Tip(
        tips.get(server), catalogs.get(server), notices.get(server), false, prepared.get(server));
  }

  /** Lets another history follow an epoch. A second cloak of any block still fails. */
  public void cutChainAfter(long epoch) {
    manifests.tailMap(epoch, false).clear();
  }

  public int serversWithCatalog() {
    return catalogs.size();
  }

  /** How many users an epoch's objects hold. */
  public int weight(Manifest manifest) {
    return manifest.totals().restWeight()
        + blocks(manifest.epoch()).stream()
            .flatMapToInt(block -> block.objects().weights().stream())
            .sum();
  }

  Manifest newest() {
    return Manifest.decode(manifests.lastEntry().getValue().bytes);
  }

  public List<Manifest> manifests() {
    return manifests.values().stream().map(stored -> Manifest.decode(stored.bytes)).toList();
  }

  /** An epoch's blocks of cells. */
  public List<Block> blocks(long epoch) {
    return Manifest.decode(manifests.get(epoch).bytes).blocks().keySet().stream()
        .filter(Partitions::holdsCells)
        .map(partition -> Block.decode(blocks.get(new Key(epoch, partition)).bytes))
        .toList();
  }

  /** All blocks of flows that any server was sent, by epoch and partition. */
  List<FlowBlock> flowBlocks() {
    return blocks.entrySet().stream()
        .filter(each -> Partitions.holdsFlows(each.getKey().partition))
        .map(each -> FlowBlock.decode(each.getValue().bytes))
        .sorted(Comparator.comparingLong(FlowBlock::epoch).thenComparingInt(FlowBlock::partition))
        .toList();
  }

  PlaceBlock places(long epoch) {
    return PlaceBlock.decode(blocks.get(new Key(epoch, PlaceBlock.partitionOf(1))).bytes);
  }

  public CloakedObjects objects(long epoch) {
    return Partitions.join(blocks(epoch));
  }

  private List<EpochSummary> summaries(ReadProtocol.Range range) {
    return manifests.subMap(range.from(), range.to()).values().stream()
        .map(stored -> EpochSummary.of(Manifest.decode(stored.bytes)))
        .toList();
  }

  private SliceResult<List<byte[]>> read(NodeContext context, Slice slice) {
    long first =
        slice.span() * Placement.SPAN_MILLIS / context.settings().parameters().epochMillis();
    return new SliceResult<>(
        slice,
        slice.epochs().stream()
            .mapToObj(epoch -> held(new Key(first + epoch, slice.partition())))
            .toList());
  }

  private byte[] held(Key key) {
    if (!blocks.containsKey(key)) {
      throw new CallException(CallException.Code.UNAVAILABLE, "no such block");
    }
    return blocks.get(key).bytes;
  }

  private static Key keyOf(byte[] bytes) {
    if (new String(bytes, 0, 4, US_ASCII).equals(PlaceBlock.FORMAT.magic())) {
      PlaceBlock block = PlaceBlock.decode(bytes);
      return new Key(block.epoch(), block.partition());
    }
    if (FlowBlock.FORMAT.isKindOf(bytes)) {
      FlowBlock block = FlowBlock.decode(bytes);
      return new Key(block.epoch(), block.partition());
    }
    Block block = Block.decode(bytes);
    return new Key(block.epoch(), block.partition());
  }

  private Empty note(String server, Signed notice) {
    if (refusingNotices) {
      throw new CallException(CallException.Code.INVALID, "no such call");
    }
    notices.merge(server, notice, (old, next) -> epochOf(old) < epochOf(next) ? next : old);
    return Empty.VALUE;
  }

  private Empty prepare(String server, Signed signed) {
    Manifest next = Prepared.decode(signed.content()).manifest();
    checkCopies(next);
    prepared.merge(
        server,
        signed,
        (old, sent) ->
            Prepared.decode(old.content()).manifest().previous() < next.epoch() ? sent : old);
    return Empty.VALUE;
  }

  private static long epochOf(Signed notice) {
    return Notice.decode(notice.content()).epoch();
  }

  private Empty store(String server, PublishProtocol.Blocks sent) {
    for (byte[] bytes : sent.blocks()) {
      Key key = keyOf(bytes);
      blocks.computeIfAbsent(key, unused -> new Stored(bytes)).add(server, bytes);
    }
    return Empty.VALUE;
  }

  /** Gives a server a manifest. */
  public Empty store(String server, Signed signed) {
    Manifest manifest = Manifest.decode(signed.content());
    if (!manifests.containsKey(manifest.epoch())) {
      check(manifest);
    }
    manifests
        .computeIfAbsent(manifest.epoch(), epoch -> new Stored(signed.content()))
        .add(server, signed.content());
    tips.merge(
        server,
        signed,
        (old, next) -> Manifest.decode(old.content()).epoch() < manifest.epoch() ? next : old);
    return Empty.VALUE;
  }

  private void checkCopies(Manifest manifest) {
    for (int partition : manifest.blocks().keySet()) {
      Stored block = blocks.get(new Key(manifest.epoch(), partition));
      assertThat(block.servers).as("P1: copies").hasSizeGreaterThanOrEqualTo(Placement.COPIES);
      assertThat(Digest.of(block.bytes)).isEqualTo(manifest.blocks().get(partition));
    }
  }

  private void check(Manifest manifest) {
    checkCopies(manifest);
    long newest = manifests.isEmpty() ? Epochs.NONE : manifests.lastKey();
    assertThat(manifest.previous()).as("P4: one unbroken chain").isEqualTo(newest);
    if (newest != Epochs.NONE) {
      assertThat(manifest.previousDigest()).isEqualTo(Digest.of(manifests.get(newest).bytes));
    }
  }
}
