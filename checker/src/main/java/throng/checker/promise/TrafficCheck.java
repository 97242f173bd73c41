package throng.checker.promise;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import throng.checker.evidence.EncodedBlocks;
import throng.checker.evidence.Message;
import throng.checker.evidence.TimeInterval;
import throng.model.Block;
import throng.model.BlockId;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.CloakedObjects;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.Role;
import throng.model.Wgs84;
import throng.model.flows.FlowBlock;
import throng.net.rpc.RpcMethod;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;

/**
 * Checks all that the trusted side sent to storage: P5, P6, and when P1 began to hold. A message
 * must be exactly the encoding of what it decodes to, so no byte of it goes unexplained.
 */
public final class TrafficCheck implements Consumer<Message> {
  private static final int COPIES_BEFORE_ACKNOWLEDGING = 2;

  private record Part(long epoch, int partition) {
    @Override
    public String toString() {
      return "partition " + partition + " of epoch " + epoch;
    }
  }

  private final int k;
  private final int minCell;
  private final int motions;
  private final long epochMillis;
  private final Grid grid;
  private final Findings findings;
  private final NoticeCheck notices;
  private final ReadBackCheck readsBack;
  private final ExpiryCheck expiry;
  private final CatalogCheck catalogs;
  private final FlowTrafficCheck flows;

  private final Map<Part, Long> blockMillis = new HashMap<>();
  private final Map<Part, Digest> digests = new HashMap<>();
  private final NavigableMap<Long, Manifest> manifests = new TreeMap<>();
  private final SetMultimap<Long, Manifest> prepared = HashMultimap.create();
  private final Map<Long, Long> manifestMillis = new HashMap<>();
  private final Map<Long, List<Part>> unanswered = new HashMap<>();
  private final Table<Part, String, Long> syncedMillis = HashBasedTable.create();
  private long startMillis = Long.MAX_VALUE;

  /** A check of a cluster that starts with so many storage servers. */
  public TrafficCheck(Parameters parameters, int servers, Findings findings) {
    k = parameters.k();
    minCell = parameters.minCell();
    motions = parameters.motions().size();
    epochMillis = parameters.epochMillis();
    grid = parameters.grid(parameters.initialRules());
    this.findings = findings;
    notices = new NoticeCheck(servers, findings);
    readsBack = new ReadBackCheck(epochMillis, findings);
    expiry = new ExpiryCheck(parameters, findings);
    flows = new FlowTrafficCheck(parameters, findings);
    catalogs = new CatalogCheck(parameters.epochs(), findings);
  }

  /** Takes the catalog that the cluster starts with, which storage need not be sent. */
  public void startWith(Catalog catalog) {
    catalogs.startWith(catalog);
  }

  /** Takes the messages in the order in which they were passed on. */
  @Override
  public void accept(Message message) {
    if (message.callerRole() != Role.PROXY && message.callerRole() != Role.FEED) {
      return;
    }
    startMillis = Math.min(startMillis, message.millis());
    if (message.inbound()) {
      try {
        read(message);
      } catch (RuntimeException e) {
        findings.add(Promise.P5, "%s sent storage what it may not: %s", message.caller(), e);
      }
    } else if (message.reply()) {
      notices.onReply(message);
      for (Part part : unanswered.getOrDefault(message.callId(), List.of())) {
        syncedMillis.row(part).putIfAbsent(message.server(), message.millis());
      }
    }
  }

  /**
   * Call after the last message.
   *
   * @param acknowledgedMillis when each epoch's first report was acknowledged
   * @param ledgerLost when every proxy was dead, and lost its disk
   */
  public void finish(
      NavigableMap<Long, StoredEpoch> stored,
      Map<Long, Long> acknowledgedMillis,
      List<TimeInterval> ledgerLost) {
    acknowledgedMillis.forEach(this::checkDurableBy);
    manifests.values().forEach(this::checkChain);
    readsBack.finish(manifests);
    catalogs.finish(manifests.values());
    expiry.finish(manifests, manifestMillis, ledgerLost);
    digests.forEach(
        (part, digest) -> {
          StoredEpoch epoch = stored.get(part.epoch());
          boolean checked =
              stored.floorKey(part.epoch()) != null && stored.lastKey() >= part.epoch();
          if (abandoned(part, ledgerLost)) {
            findings.count("blocks_lost_with_the_ledger", 1);
          } else if (checked && (epoch == null || !served(epoch).contains(digest))) {
            findings.add(Promise.P6, "storage received a block for %s, and serves another", part);
          }
        });
    stored.forEach(
        (epoch, held) -> {
          Manifest sent = manifests.get(epoch);
          if (sent == null || !EpochSummary.of(sent).equals(held.summary())) {
            findings.add(Promise.P6, "epoch %d: storage serves a manifest it was not sent", epoch);
          }
        });
    findings.count("blocks_received", digests.size());
  }

  private Set<Digest> served(StoredEpoch epoch) {
    return EncodedBlocks.of(epoch, k).stream().map(Digest::of).collect(toSet());
  }

  /** An epoch that was on its way when the whole ledger was lost may become a gap, and no more. */
  private boolean abandoned(Part part, List<TimeInterval> ledgerLost) {
    Manifest manifest = manifests.get(part.epoch());
    long received = Objects.requireNonNull(blockMillis.get(part));
    return (manifest == null || manifest.gap())
        && ledgerLost.stream()
            .anyMatch(interval -> interval.overlaps(received, received + epochMillis));
  }

  private void read(Message message) {
    int method = message.method();
    if (!message.call()) {
      exactly(message.body(), new byte[0]);
    } else if (method == PublishProtocol.BLOCKS.id()) {
      List<Part> parts = new ArrayList<>();
      request(PublishProtocol.BLOCKS, message)
          .blocks()
          .forEach(bytes -> parts.add(readBlock(bytes)));
      unanswered.put(message.callId(), parts);
      parts.forEach(part -> blockMillis.putIfAbsent(part, message.millis()));
    } else if (method == PublishProtocol.MANIFEST.id()) {
      readManifest(request(PublishProtocol.MANIFEST, message).content(), message.millis());
    } else if (method == PublishProtocol.CATALOG.id()) {
      byte[] bytes = request(PublishProtocol.CATALOG, message).content();
      Catalog catalog = Catalog.decode(bytes);
      exactly(bytes, catalog.encode());
      catalogs.onCatalog(catalog);
    } else if (method == PublishProtocol.NOTICE.id()) {
      byte[] bytes = request(PublishProtocol.NOTICE, message).content();
      Notice notice = Notice.decode(bytes);
      exactly(bytes, notice.encode());
      notices.onNotice(message, notice.epoch());
    } else if (method == PublishProtocol.PREPARE.id()) {
      byte[] bytes = request(PublishProtocol.PREPARE, message).content();
      Prepared prepared = Prepared.decode(bytes);
      exactly(bytes, prepared.encode());
      readPrepared(prepared.manifest(), message.millis());
    } else if (method == PublishProtocol.EXPIRY.id()) {
      expiry.onOffer(request(PublishProtocol.EXPIRY, message), message, startMillis);
    } else if (method == PublishProtocol.TIP.id()) {
      request(PublishProtocol.TIP, message);
    } else if (method == PublishProtocol.CLOCK.id()) {
      request(PublishProtocol.CLOCK, message);
    } else if (method == ReadProtocol.BLOCKS.id()) {
      readsBack.onBlocks(request(ReadProtocol.BLOCKS, message));
    } else {
      throw new IllegalArgumentException("a call of method " + method);
    }
  }

  private Part readBlock(byte[] bytes) {
    BlockId id = BlockId.of(bytes);
    Part part = new Part(id.epoch(), id.partition());
    Digest digest = Digest.of(bytes);
    Digest before = digests.putIfAbsent(part, digest);
    if (digest.equals(before)) {
      return part;
    }
    if (before != null) {
      findings.add(Promise.P6, "storage received two different blocks for %s", part);
    }
    notices.onBlock(part.epoch());
    if (Partitions.holdsPlaces(part.partition())) {
      exactly(bytes, PlaceBlock.decode(bytes).encode());
    } else if (Partitions.holdsFlows(part.partition())) {
      FlowBlock block = FlowBlock.decode(bytes);
      exactly(bytes, block.encode());
      flows.onBlock(block);
    } else {
      readCells(bytes);
    }
    return part;
  }

  private void readCells(byte[] bytes) {
    Block block = Block.decode(bytes);
    CloakedObjects objects = block.objects();
    for (int i = 0; i < objects.size(); i++) {
      if (objects.region(i) >= (long) grid.tiles() * grid.regionsPerTile()
          || objects.motion(i) >= motions) {
        throw new IllegalArgumentException("a region or vector that is not in the tables");
      }
      checkObject(block.epoch(), grid.servedBox(objects.region(i)), objects.weight(i));
    }
    exactly(bytes, block.encode(k));
  }

  private void readManifest(byte[] bytes, long millis) {
    Manifest manifest = Manifest.decode(bytes);
    exactly(bytes, encodeAnew(manifest));
    long epoch = manifest.epoch();
    manifestMillis.putIfAbsent(epoch, millis);
    Manifest before = manifests.putIfAbsent(epoch, manifest);
    if (manifest.equals(before)) {
      return;
    }
    if (before != null) {
      findings.add(Promise.P6, "epoch %d: storage received two different manifests", epoch);
    }
    readPrepared(manifest, millis);
  }

  /** A manifest that was only prepared may yield to a gap, but to no other cloak. */
  private void readPrepared(Manifest manifest, long millis) {
    exactly(manifest.encode(), encodeAnew(manifest));
    long epoch = manifest.epoch();
    if (!prepared.put(epoch, manifest)) {
      return;
    }
    if (prepared.get(epoch).stream().filter(each -> !each.gap()).count() > 1) {
      findings.add(Promise.P6, "epoch %d: storage was shown two cloaks' manifests", epoch);
    }
    if (millis < (epoch + 1) * epochMillis) {
      findings.add(
          Promise.P4,
          "epoch %d was published %d ms before its end",
          epoch,
          (epoch + 1) * epochMillis - millis);
    }
    int rest = manifest.totals().restWeight();
    if (rest > 0) {
      checkObject(epoch, grid.extent(), rest);
    }
    if (!manifest.gap() && !manifest.blocks().keySet().containsAll(Partitions.cells(grid))) {
      findings.add(Promise.P5, "epoch %d: its manifest leaves a partition out", epoch);
    }
  }

  /** From its fields alone, so that bytes which no field explains are left out. */
  private static byte[] encodeAnew(Manifest read) {
    if (!(read.totals() instanceof EpochTotals.V2 totals)) {
      throw new IllegalArgumentException("a manifest of version 1");
    }
    return Manifest.of(read.epoch(), read.parent(), read.blocks(), totals, read.expiredBefore())
        .encode();
  }

  private void checkObject(long epoch, Box box, int weight) {
    double latitude = grid.latitude((box.south() + box.north()) / 2.0);
    double across = (box.east() - box.west()) * Wgs84.metresPerDegreeOfLongitude(latitude);
    double along = (box.north() - box.south()) * Wgs84.metresPerDegreeOfLatitude(latitude);
    double side = Math.min(across, along) / Grid.UNITS_PER_DEGREE;
    if (weight < k || side < minCell) {
      findings.add(
          Promise.P5,
          "epoch %d: storage received %d users in a %.1f m region",
          epoch,
          weight,
          side);
    }
  }

  private void checkChain(Manifest manifest) {
    long epoch = manifest.epoch();
    Map.Entry<Long, Manifest> before = manifests.lowerEntry(epoch);
    if (before != null
        && (before.getKey() != manifest.previous()
            || !Digest.of(before.getValue().encode()).equals(manifest.previousDigest()))) {
      findings.add(Promise.P6, "epoch %d: its manifest does not follow the one before", epoch);
    }
    for (int partition : manifest.blocks().keySet()) {
      Part part = new Part(epoch, partition);
      if (!Objects.equals(manifest.blocks().get(partition), digests.get(part))) {
        findings.add(Promise.P6, "the manifest names a block for %s that was not sent", part);
      }
    }
  }

  private void checkDurableBy(long epoch, long acknowledged) {
    if (manifestMillis.getOrDefault(epoch, Long.MAX_VALUE) > acknowledged) {
      findings.add(Promise.P1, "epoch %d was acknowledged before storage had its manifest", epoch);
    }
    Manifest manifest = manifests.get(epoch);
    for (int partition : manifest == null ? Partitions.cells(grid) : manifest.blocks().keySet()) {
      Part part = new Part(epoch, partition);
      long copies = syncedMillis.row(part).values().stream().filter(t -> t <= acknowledged).count();
      if (copies < COPIES_BEFORE_ACKNOWLEDGING) {
        findings.add(Promise.P1, "%s was acknowledged with %d copies synced", part, copies);
      }
    }
  }

  private static <Q> Q request(RpcMethod<Q, ?> method, Message message) {
    Q request = method.request().read(Unpooled.wrappedBuffer(message.body()));
    ByteBuf again = Unpooled.buffer();
    method.request().write(request, again);
    exactly(message.body(), ByteBufUtil.getBytes(again));
    return request;
  }

  private static void exactly(byte[] received, byte[] explained) {
    if (!Arrays.equals(received, explained)) {
      throw new IllegalArgumentException("bytes that are no part of a release");
    }
  }
}
