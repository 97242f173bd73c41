package throng.bench.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.model.Block;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceCount;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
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

  /** Made up: in each slot, every named place has k new visitors. */
  private final List<PlaceCount> visitors;

  private long previous = Epochs.NONE;
  private Digest previousDigest = Digest.NONE;

  public Loader(ClientEndpoint proxy, SimulatedHour hour) {
    this.proxy = proxy;
    this.hour = hour;
    parameters = proxy.settings().parameters();
    placement = new Placement(proxy.settings().catalog(), parameters.epochs());
    List<Integer> newSince = Collections.nCopies(PlaceCount.SLOTS, parameters.k());
    visitors =
        proxy.settings().catalog().places().stream()
            .map(place -> new PlaceCount(place.id(), newSince))
            .toList();
  }

  /** Publishes the epochs {@code [from, to)}, which are in one span. */
  public void publish(long from, long to) {
    List<List<Node>> homes =
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(at -> placement.rank(at, placement.span(from)).subList(0, Placement.COPIES))
            .toList();
    for (long first = from; first < to; first += EPOCHS_AT_ONCE) {
      List<List<byte[]>> blocks =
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

  private List<byte[]> encode(long epoch) {
    return hour.at(epoch).blocks().stream()
        .map(block -> new Block(epoch, block.partition(), block.objects()).encode(parameters.k()))
        .toList();
  }

  private List<CompletableFuture<?>> send(List<byte[]> blocks, List<List<Node>> homes) {
    Map<Node, List<byte[]>> shares = new LinkedHashMap<>();
    for (int partition = 0; partition < blocks.size(); partition++) {
      for (Node home : homes.get(partition)) {
        shares.computeIfAbsent(home, node -> new ArrayList<>()).add(blocks.get(partition));
      }
    }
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

  private byte[] chain(long epoch, List<byte[]> blocks) {
    List<Digest> digests = blocks.stream().map(Digest::of).toList();
    long expiredBefore = epoch + 1 - parameters.retentionMillis() / parameters.epochMillis();
    byte[] manifest =
        new Manifest(
                epoch,
                previous,
                previousDigest,
                digests,
                hour.at(epoch).rest(),
                1,
                1,
                expiredBefore,
                (epoch + 1) % parameters.epochs().perSlot() == 0 ? visitors : List.of())
            .encode();
    previous = epoch;
    previousDigest = Digest.of(manifest);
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
