package throng.checker.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import throng.checker.evidence.EncodedBlocks;
import throng.checker.evidence.OldHours;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.folder.ClusterSpec;
import throng.model.BlockId;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Node;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.net.Settings;
import throng.net.node.ClientEndpoint;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.PublishProtocol;

/**
 * Before a run, has real storage servers write its {@link OldHours}, and the disks of other
 * histories that its faults will need.
 */
public final class Histories {
  private static final long CALL_MILLIS = 60_000;

  /** As release 0.3.0 wrote them. */
  private static final Format FIRST_MANIFESTS = new Format("manifest", "THMA", 1);

  /** As release 0.4.0 did. They name no catalog. */
  private static final Format FOURTH_MANIFESTS = new Format("manifest", "THMA", 4);

  /** The other cluster reaches the hour that starts in mid-run, and still has that one in logs. */
  private static final int FOREIGN_HOURS_MORE = 3;

  /** A gateway copies the segments that it has been asked about twice. */
  private static final int ASKINGS_TO_COPY = 3;

  private final TestBed testBed;
  private final LocalCluster cluster;
  private final OldHours hours;

  public Histories(TestBed testBed) {
    this.testBed = testBed;
    cluster = testBed.cluster();
    hours = testBed.oldHours();
  }

  /** The disks that the servers had before a restore, by name. */
  static Path forked(TestBed testBed) {
    return testBed.scratch("forked-disks");
  }

  /** The disks of another cluster's servers, by name. */
  static Path foreign(TestBed testBed) {
    return testBed.scratch("foreign-disks");
  }

  /** Call it before the cluster starts. It may leave some nodes running. */
  public void write(Schedule schedule) throws IOException {
    if (hours.isEmpty()) {
      return;
    }
    CompletableFuture<Void> other =
        schedule.uses(FaultKind.FOREIGN_FILES)
            ? CompletableFuture.runAsync(this::writeForeign, task -> new Thread(task).start())
            : CompletableFuture.completedFuture(null);
    try {
      publish(cluster, hours);
      if (schedule.uses(FaultKind.FORKED_DISK)) {
        forkAndRestore();
      }
      other.join();
    } catch (CompletionException e) {
      throw new IOException("the old hours could not be written: " + e.getCause(), e);
    }
  }

  private void writeForeign() {
    ClusterSpec spec =
        ClusterSpec.of(cluster.parameters()).withNodes(3, cluster.nodes(Role.STORAGE).size(), 1);
    try (LocalCluster other = LocalCluster.create(testBed.scratch("other-cluster"), spec)) {
      other.tether();
      publish(other, hours.unrelated(FOREIGN_HOURS_MORE));
      takeDisks(other, foreign(testBed));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the gateways get to know a fork, and leaves them running while storage goes back. */
  private void forkAndRestore() throws IOException {
    Path kept = testBed.scratch("restored-disks");
    takeDisks(cluster, kept);
    OldHours fork = hours.fork();
    for (NodeProcess gateway : cluster.nodes(Role.GATEWAY)) {
      gateway.start();
    }
    publish(cluster, fork);
    HourlyCounts counts = new HourlyCounts(testBed, fork);
    Await.clear(counts::failure);
    for (int i = 0; i < ASKINGS_TO_COPY; i++) {
      counts.askEachHour();
    }
    takeDisks(cluster, forked(testBed));
    for (NodeProcess server : cluster.nodes(Role.STORAGE)) {
      DiskDamage.copy(kept.resolve(server.name()), server.data());
    }
  }

  private static void takeDisks(LocalCluster from, Path to) throws IOException {
    for (NodeProcess server : from.nodes(Role.STORAGE)) {
      server.kill();
      DiskDamage.copy(server.data(), to.resolve(server.name()));
      DiskDamage.wipe(server.data());
    }
  }

  /** Starts the storage servers, and returns when they have compacted all but the last hour. */
  private void publish(LocalCluster to, OldHours history) throws IOException {
    List<NodeProcess> servers = to.nodes(Role.STORAGE);
    for (NodeProcess server : servers) {
      server.start();
    }
    Await.clear(
        () ->
            servers.stream()
                .map(server -> to.admin().ask(server.node()))
                .filter(member -> member.answer() == null)
                .map(member -> member.describe())
                .findFirst());
    try (ClientEndpoint proxy = ClientEndpoint.open(unrouted(to.nodes(Role.PROXY).get(0), to))) {
      Manifest previous = null;
      for (StoredEpoch epoch : history.epochs()) {
        Manifest manifest = sendBlocks(proxy, epoch, Optional.ofNullable(previous));
        Signed signed = Signed.sign(manifest.encode(), proxy.credentials().signingKey());
        servers.stream()
            .map(s -> proxy.network().call(s.node(), PublishProtocol.MANIFEST, signed, CALL_MILLIS))
            .toList()
            .forEach(CompletableFuture::join);
        previous = manifest;
      }
    }
    Await.clear(() -> uncompacted(servers, history));
  }

  /** A proxy's folder without its relays, since this is no part of the run's record. */
  private Path unrouted(NodeProcess proxy, LocalCluster of) throws IOException {
    Path copy = testBed.scratch("publisher-of-" + of.folder().path().getFileName());
    if (!Files.exists(copy)) {
      DiskDamage.copy(proxy.folder(), copy);
      TestBed.with(Settings.read(copy), Map.of(), 0).write(copy);
    }
    return copy;
  }

  private static Manifest sendBlocks(
      ClientEndpoint proxy, StoredEpoch stored, Optional<Manifest> last) {
    Parameters parameters = proxy.settings().parameters();
    Placement placement = new Placement(proxy.settings().catalog(), parameters.epochs());
    long epoch = stored.summary().epoch();
    Map<Integer, Digest> digests = new TreeMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (byte[] bytes : EncodedBlocks.of(stored, parameters.k())) {
      BlockId block = BlockId.of(bytes);
      digests.put(block.partition(), Digest.of(bytes));
      PublishProtocol.Blocks one = new PublishProtocol.Blocks(List.of(bytes));
      List<Node> ranked = placement.rank(block.partition(), placement.span(epoch));
      for (Node home : ranked.subList(0, Placement.COPIES)) {
        calls.add(proxy.network().call(home, PublishProtocol.BLOCKS, one, CALL_MILLIS));
      }
    }
    calls.forEach(CompletableFuture::join);
    ManifestId parent = last.map(Manifest::id).orElse(ManifestId.NONE);
    long expiredBefore = epoch + 1 - parameters.retentionMillis() / parameters.epochMillis();
    if (stored.summary().totals() instanceof EpochTotals.V2 totals
        && totals.completeness().isPresent()) {
      CatalogStamp stamp = CatalogStamp.of(proxy.settings().catalog(), parameters.epochs(), epoch);
      return Manifest.of(
          epoch, parent, digests, totals.with(ManifestPart.CATALOG, stamp), expiredBefore);
    }
    Output out = new Output().signed(epoch);
    parent.write(out);
    if (stored.summary().totals() instanceof EpochTotals.V2 totals) {
      Manifest.writeBlocks(digests, out);
      totals.rules().write(out);
      out.unsigned(totals.secretVersion()).unsigned(totals.restWeight());
      totals.coverage().write(out.unsigned(totals.releasingTiles()));
      // The last two numbers say that there is no headcount.
      out.signed(expiredBefore).signed(Epochs.NONE).signed(0);
      return Manifest.decode(FOURTH_MANIFESTS.wrap(out.toByteArray()));
    }
    out.unsigned(digests.size());
    digests.values().forEach(digest -> digest.write(out));
    // No rest object, one whole shard of one, and no places.
    out.unsigned(0).unsigned(1).unsigned(1).signed(expiredBefore).unsigned(0);
    return Manifest.decode(FIRST_MANIFESTS.wrap(out.toByteArray()));
  }

  private static Optional<String> uncompacted(List<NodeProcess> servers, OldHours history) {
    for (NodeProcess server : servers) {
      for (long hour = history.firstHour(); hour < history.endHour() - 1; hour++) {
        if (Files.exists(server.data().resolve(hour + ".block-log"))) {
          return Optional.of(server.name() + " has not compacted hour " + hour);
        }
      }
    }
    return Optional.empty();
  }
}
