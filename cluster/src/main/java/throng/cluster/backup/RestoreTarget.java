package throng.cluster.backup;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.StorageHeads;
import throng.cluster.folder.TopologyRules;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Placement;
import throng.model.Role;
import throng.net.CallException;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.protocol.BackupProtocol;
import throng.protocol.BackupProtocol.Holding;
import throng.protocol.PublishProtocol;
import throng.protocol.RepairProtocol;
import throng.storage.backup.BackupSpan;

/**
 * The storage servers that a restore fills. Each gets every manifest, and the first three in rank
 * the blocks. One that fails is left out from then on, and refills from the others when it is back.
 */
final class RestoreTarget {
  private static final long CALL_MILLIS = 30_000;

  /** A call stops growing at this many bytes of blocks. */
  private static final int ENOUGH_BYTES = 2 << 20;

  private final Network network;
  private final Placement placement;
  private final PartitionTasks partitions;
  private final List<Node> all;
  private final Set<Node> working = ConcurrentHashMap.newKeySet();

  RestoreTarget(AdminClient admin, StorageHeads tips, PartitionTasks partitions) {
    network = admin.endpoint().network();
    placement = new Placement(tips.catalog(), admin.parameters().epochs());
    this.partitions = partitions;
    all = tips.catalog().nodes(Role.STORAGE);
    working.addAll(tips.tips().keySet());
  }

  /** The servers that were down, or have failed. */
  List<String> leftOut() {
    return all.stream().filter(server -> !working.contains(server)).map(Node::name).toList();
  }

  /** The servers that hold something else for a manifest's epoch. */
  List<String> contradicting(ManifestId manifest) throws IOException {
    return call(working(), BackupProtocol.HOLDING, manifest).entrySet().stream()
        .filter(answer -> answer.getValue().contradicts())
        .map(answer -> answer.getKey().name())
        .toList();
  }

  /** Whether every server has a manifest already, so that none needs its signature. */
  boolean allHold(ManifestId manifest) throws IOException {
    return call(working(), BackupProtocol.HOLDING, manifest).values().stream()
        .allMatch(Holding::manifests);
  }

  void begin(BackupProtocol.Head head) throws IOException {
    call(working(), BackupProtocol.HEAD, head);
  }

  /** A server that is not told finds out by itself, once it lacks nothing. */
  void end() {
    working().stream()
        .map(server -> network.call(server, BackupProtocol.END, Empty.VALUE, CALL_MILLIS))
        .toList()
        .forEach(call -> call.handle((done, failure) -> null).join());
  }

  /**
   * Gives the servers what they lack of a span, and returns whether they lacked anything.
   *
   * @param copies how the backup holds each of the chain's partitions, in order
   */
  boolean fill(BackupSpan files, SpanChain chain, List<Restore.Copy> copies) throws IOException {
    boolean gave = false;
    int servers;
    do {
      servers = working.size();
      gave |= fillOnce(files, chain, copies);
    } while (working.size() < servers);
    return gave;
  }

  /** Returns what each server holds once it has taken them all. */
  private Map<Node, Holding> giveManifests(List<Node> servers, List<byte[]> newestFirst)
      throws IOException {
    Map<Node, Holding> after = Map.of();
    for (List<byte[]> page : RepairProtocol.pages(newestFirst)) {
      after = call(servers, BackupProtocol.MANIFESTS, page);
    }
    return after;
  }

  private boolean fillOnce(BackupSpan files, SpanChain chain, List<Restore.Copy> copies)
      throws IOException {
    List<Manifest> newestFirst = Lists.reverse(chain.manifests());
    Map<Node, Holding> holdings = call(working(), BackupProtocol.HOLDING, newestFirst.get(0).id());
    // A server that has the manifests gets them too, since it must seal them to take a segment.
    List<Node> lacking =
        holdings.keySet().stream()
            .filter(server -> !isWhole(holdings.get(server), server, files.number()))
            .toList();
    List<byte[]> encoded = newestFirst.stream().map(Manifest::encode).toList();
    Map<Node, Holding> after = giveManifests(lacking, encoded);
    List<Integer> named = chain.partitions();
    partitions.each(
        named,
        partition -> {
          List<Node> needy =
              keepers(partition, files.number()).stream()
                  .filter(server -> lacks(after.get(server), partition))
                  .toList();
          if (!needy.isEmpty()) {
            give(needy, files, chain, partition, copies.get(named.indexOf(partition)));
          }
          return needy;
        });
    return !lacking.isEmpty();
  }

  private boolean isWhole(@Nullable Holding holding, Node server, long span) {
    return holding != null
        && holding.manifests()
        && holding.lacking().stream().noneMatch(at -> keepers(at, span).contains(server));
  }

  private static boolean lacks(@Nullable Holding holding, int partition) {
    return holding != null && holding.lacking().contains(partition);
  }

  private void give(
      List<Node> servers, BackupSpan files, SpanChain chain, int partition, Restore.Copy copy)
      throws IOException {
    if (copy == Restore.Copy.SEGMENT) {
      byte[] bytes = files.segment(partition);
      call(
          servers,
          BackupProtocol.SEGMENT,
          new BackupProtocol.SegmentFile(files.number(), partition, bytes));
      return;
    }
    BackupSpan.Log log = files.log(partition);
    List<Digest> held = chain.blocks(partition).stream().filter(log.digests()::contains).toList();
    for (int next = 0; next < held.size(); ) {
      List<byte[]> blocks = new ArrayList<>();
      for (int bytes = 0; bytes < ENOUGH_BYTES && next < held.size(); next++) {
        byte[] block = log.block(held.get(next));
        blocks.add(block);
        bytes += block.length;
      }
      call(servers, BackupProtocol.BLOCKS, new PublishProtocol.Blocks(blocks));
    }
  }

  private List<Node> keepers(int partition, long span) {
    return placement.rank(partition, span).stream()
        .filter(working::contains)
        .limit(Placement.COPIES)
        .toList();
  }

  private List<Node> working() {
    return all.stream().filter(working::contains).toList();
  }

  /** Calls the servers at once, and fails only if too few are left. */
  private <Q, R> Map<Node, R> call(List<Node> servers, RpcMethod<Q, R> method, Q request)
      throws IOException {
    Map<Node, CompletableFuture<R>> calls = new LinkedHashMap<>();
    servers.stream()
        .filter(working::contains)
        .forEach(server -> calls.put(server, network.call(server, method, request, CALL_MILLIS)));
    Map<Node, R> answers = new LinkedHashMap<>();
    for (Map.Entry<Node, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        answers.put(call.getKey(), AdminClient.await(call.getValue()));
      } catch (CallException e) {
        working.remove(call.getKey());
        if (working.size() < TopologyRules.needed(Role.STORAGE, all.size())) {
          throw new IOException(
              "the restore is not complete, since %s failed (%s). Run it again; it goes on from here"
                  .formatted(String.join(", ", leftOut()), e.getMessage()),
              e);
        }
      }
    }
    return answers;
  }
}
