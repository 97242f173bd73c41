package throng.cluster.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import throng.cluster.admin.AdminClient;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Fetches one history from whichever storage servers have it. A server whose answer does not match
 * the manifests is passed over like one that is down. Any thread may call it.
 */
final class BackupSource {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(2_000, 120_000);
  private static final long CALL_MILLIS = 20_000;

  private final Loop loop;
  private final Network network;
  private final ReplicaReader replicas;
  private final Placement spans;
  private final ManifestId head;

  BackupSource(AdminClient admin, Catalog catalog, ManifestId head) {
    loop = admin.endpoint().loop();
    network = admin.endpoint().network();
    replicas = new ReplicaReader(loop, catalog, admin.parameters().epochs());
    spans = replicas.placement();
    this.head = head;
  }

  /** A manifest and some before it in its span, by digest. */
  Map<Digest, Manifest> manifests(ManifestId last) throws IOException {
    ReadProtocol.Range range =
        new ReadProtocol.Range(spans.firstEpoch(spans.span(last.epoch())), last.epoch() + 1);
    return onLoop(
        () ->
            replicas.any(
                TIMEOUTS,
                server ->
                    network
                        .call(server, RepairProtocol.MANIFESTS, range, CALL_MILLIS)
                        .thenApply(newestFirst -> vouchedFor(last, newestFirst))));
  }

  private static Map<Digest, Manifest> vouchedFor(ManifestId last, List<byte[]> newestFirst) {
    Map<Digest, Manifest> manifests = new HashMap<>();
    Digest expected = last.digest();
    for (byte[] bytes : newestFirst) {
      if (Digest.of(bytes).equals(expected)) {
        Manifest manifest = Manifest.decode(bytes);
        manifests.put(expected, manifest);
        expected = manifest.previousDigest();
      }
    }
    if (manifests.isEmpty()) {
      throw new CallException(CallException.Code.UNAVAILABLE, "it lacks those manifests");
    }
    return manifests;
  }

  /** A segment that passes a check, unless none is compacted yet, or it is too large for a call. */
  Optional<byte[]> segment(long span, int partition, Consumer<byte[]> check) throws IOException {
    Slice whole = Slice.whole(spans, partition, span);
    try {
      return gather(ReadProtocol.SEGMENTS, whole, held -> check.accept(held.value())).stream()
          .findFirst();
    } catch (CallException nowhere) {
      return Optional.empty();
    }
  }

  /** The blocks that these manifests of one span name. */
  List<byte[]> blocks(int partition, List<Manifest> manifests) throws IOException {
    long span = spans.span(manifests.get(0).epoch());
    Map<Integer, Digest> wanted = new HashMap<>();
    BitSet epochs = new BitSet();
    for (Manifest manifest : manifests) {
      int offset = (int) (manifest.epoch() - spans.firstEpoch(span));
      wanted.put(offset, manifest.blocks().get(partition));
      epochs.set(offset);
    }
    Consumer<SliceResult<List<byte[]>>> check =
        held -> {
          List<Digest> named = held.slice().epochs().stream().mapToObj(wanted::get).toList();
          if (!held.value().stream().map(Digest::of).toList().equals(named)) {
            throw FormatException.corrupt("a block does not match its manifest");
          }
        };
    return gather(ReadProtocol.BLOCKS, new Slice(partition, span, epochs), check).stream()
        .flatMap(List::stream)
        .toList();
  }

  private <R> List<R> gather(
      RpcMethod<AnchoredRead<List<Slice>>, List<SliceResult<R>>> method,
      Slice slice,
      Consumer<SliceResult<R>> check)
      throws IOException {
    ReplicaReader.Source<R> source =
        (server, slices) ->
            network
                .call(server, method, new AnchoredRead<>(head, slices), CALL_MILLIS)
                .thenCompose(
                    answers ->
                        loop.offload(
                            () -> {
                              answers.stream()
                                  .filter(held -> !held.slice().isEmpty())
                                  .forEach(check);
                              return answers;
                            }));
    List<R> values = new ArrayList<>();
    onLoop(
        () -> replicas.gather(List.of(slice), TIMEOUTS, source, held -> values.add(held.value())));
    return values;
  }

  private <T> T onLoop(Supplier<CompletableFuture<T>> work) throws IOException {
    return AdminClient.await(
        CompletableFuture.supplyAsync(work, loop).thenCompose(future -> future));
  }
}
