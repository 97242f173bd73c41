package throng.bench.history;

import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import throng.model.Block;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.model.VisitorLadder;
import throng.net.node.ClientEndpoint;
import throng.protocol.PublishProtocol;

/**
 * Publishes with a proxy's calls and credentials: blocks to their homes, then signed manifests to
 * every server. Unlike a proxy it has many epochs under way at once, and needs every server up.
 */
public final class Loader {
  private static final int EPOCHS_AT_ONCE = 120;
  private static final long CALL_MILLIS = 120_000;

  private final ClientEndpoint proxy;
  private final SimulatedHour hour;
  private final Parameters parameters;
  private final Placement placement;

  /** The places' ids, by partition. */
  private final Map<Integer, List<Integer>> places;

  private ManifestId previous = ManifestId.NONE;
  private long since = Epochs.NONE;

  public Loader(ClientEndpoint proxy, SimulatedHour hour) {
    this.proxy = proxy;
    this.hour = hour;
    parameters = proxy.settings().parameters();
    placement = new Placement(proxy.settings().catalog(), parameters.epochs());
    places =
        proxy
            .settings()
            .catalog()
            .placeIds()
            .boxed()
            .sorted()
            .collect(Collectors.groupingBy(PlaceBlock::partitionOf));
  }

  /** How many partitions each epoch has a block in. */
  int partitions() {
    return hour.at(0).blocks().size() + places.size();
  }

  /** Publishes the epochs {@code [from, to)}, which are in one span. */
  public void publish(long from, long to) {
    since = since == Epochs.NONE ? from : since;
    Map<Integer, List<Node>> homes =
        Maps.toMap(
            encode(from).keySet(),
            at -> placement.rank(at, placement.span(from)).subList(0, Placement.COPIES));
    for (long first = from; first < to; first += EPOCHS_AT_ONCE) {
      List<Map<Integer, byte[]>> blocks =
          LongStream.range(first, Math.min(to, first + EPOCHS_AT_ONCE))
              .parallel()
              .mapToObj(this::encode)
              .toList();
      List<CompletableFuture<?>> stored = new ArrayList<>();
      List<byte[]> manifests = new ArrayList<>();
      for (int i = 0; i < blocks.size(); i++) {
        stored.addAll(send(blocks.get(i), homes));
        manifests.add(chain(first + i, blocks.get(i)));
      }
      List<Signed> signed =
          manifests.parallelStream()
              .map(manifest -> Signed.sign(manifest, proxy.credentials().signingKey()))
              .toList();
      stored.forEach(CompletableFuture::join);
      announce(signed).forEach(CompletableFuture::join);
    }
  }

  /** An epoch's blocks, by partition. */
  private Map<Integer, byte[]> encode(long epoch) {
    Map<Integer, byte[]> blocks = new TreeMap<>();
    for (Block block : hour.at(epoch).blocks()) {
      int at = block.partition();
      blocks.put(at, new Block(epoch, at, block.objects()).encode(parameters.k()));
    }
    places.forEach((at, ids) -> blocks.put(at, placeBlock(epoch, at, ids).encode()));
    return blocks;
  }

  /** Made up: in each slot, every named place has k new visitors, who stay until its end. */
  private PlaceBlock placeBlock(long epoch, int partition, List<Integer> ids) {
    int k = parameters.k();
    long slot = parameters.epochs().slot(epoch);
    long end = parameters.epochs().slot(epoch + 1);
    int visits = k * (1 + Math.floorMod(slot, Epochs.SLOTS_PER_DAY));
    ImmutableIntArray visitors =
        end == slot
            ? ImmutableIntArray.of()
            : ImmutableIntArray.copyOf(
                Arrays.stream(VisitorLadder.starts(end))
                    .mapToInt(start -> k * (int) (end - start)));
    return new PlaceBlock(
        epoch,
        partition,
        since,
        ids.stream().map(id -> new PlaceBlock.Entry(id, 1, k, visits, visitors)).toList());
  }

  private List<CompletableFuture<?>> send(
      Map<Integer, byte[]> blocks, Map<Integer, List<Node>> homes) {
    Map<Node, List<byte[]>> shares = new LinkedHashMap<>();
    homes.forEach(
        (partition, nodes) ->
            nodes.forEach(
                home ->
                    shares
                        .computeIfAbsent(home, node -> new ArrayList<>())
                        .add(blocks.get(partition))));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    shares.forEach(
        (home, share) ->
            calls.add(
                proxy
                    .network()
                    .call(
                        home,
                        PublishProtocol.BLOCKS,
                        new PublishProtocol.Blocks(share),
                        CALL_MILLIS)));
    return calls;
  }

  private byte[] chain(long epoch, Map<Integer, byte[]> blocks) {
    Map<Integer, Digest> digests = Maps.transformValues(blocks, Digest::of);
    long expiredBefore = epoch + 1 - parameters.retentionMillis() / parameters.epochMillis();
    CatalogStamp stamp = CatalogStamp.of(proxy.settings().catalog(), parameters.epochs(), epoch);
    byte[] manifest =
        Manifest.of(
                epoch,
                previous,
                digests,
                hour.at(epoch).totals().with(ManifestPart.CATALOG, stamp),
                expiredBefore)
            .encode();
    previous = new ManifestId(epoch, Digest.of(manifest));
    return manifest;
  }

  private List<CompletableFuture<?>> announce(List<Signed> manifests) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Signed manifest : manifests) {
      for (Node server : proxy.settings().catalog().nodes(Role.STORAGE)) {
        calls.add(proxy.network().call(server, PublishProtocol.MANIFEST, manifest, CALL_MILLIS));
      }
    }
    return calls;
  }
}
