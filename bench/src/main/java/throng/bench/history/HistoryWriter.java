package throng.bench.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.bench.history.SimulatedHour.Release;
import throng.bench.phones.SimulationSpec;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.index.history.PlaceColumns;
import throng.index.history.Segment;
import throng.model.Block;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Signed;
import throng.net.Settings;
import throng.net.rpc.ParameterCheck;
import throng.net.tls.Credentials;
import throng.protocol.sheets.SheetFolder;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;
import throng.storage.store.ChainedManifest;

/**
 * Gives a new cluster that has never run a past, up to now. It writes the files that its storage
 * servers would have, with their code. A file's copies are hard links, so they take no room.
 */
public final class HistoryWriter {
  public static final Duration MAX_LENGTH = Duration.ofDays(366);

  /** What a manifest says, before it has its place in the chain. */
  private record Unchained(long epoch, Map<Integer, Digest> blocks, EpochTotals.V2 totals) {}

  private final Parameters parameters;
  private final Placement placement;
  private final ReferenceFrame frame;
  private final List<Node> servers;
  private final Map<String, StorageFiles> folders = new HashMap<>();
  private final PrivateKey signingKey;
  private final long first;
  private final CatalogStamp stamp;
  private final DerivedCells cells;
  private final DerivedPlaces places;

  private HistoryWriter(LocalCluster cluster, SimulationSpec story, Duration length)
      throws IOException {
    Path proxy = cluster.nodes(Role.PROXY).get(0).folder();
    Catalog catalog = Settings.read(proxy).catalog();
    signingKey = Credentials.load(proxy).signingKey();
    parameters = cluster.parameters();
    placement = new Placement(catalog, parameters.epochs());
    frame = new ReferenceFrame(parameters, parameters.initialRules());
    servers = catalog.nodes(Role.STORAGE);
    for (NodeProcess server : cluster.nodes(Role.STORAGE)) {
      folders.put(server.name(), new StorageFiles(Files.createDirectories(server.data())));
      ParameterCheck.confirm(parameters, server.data());
    }
    long span = placement.span(parameters.epochs().at(story.startMillis() - length.toMillis()));
    first = placement.firstEpoch(span);
    stamp = CatalogStamp.of(catalog, parameters.epochs(), first);
    cells = new DerivedCells(story, parameters);
    SheetFolder sheets = SheetFolder.in(cluster.nodes(Role.PROXY).get(0).data());
    List<Place> all =
        catalog
            .get(CatalogPart.PLACE_SHEETS)
            .with(
                catalog.places(), sheet -> sheet.decode(sheets.read(sheet.digest()).orElseThrow()));
    List<Place> byId = all.stream().sorted(Comparator.comparing(Place::id)).toList();
    places = new DerivedPlaces(story, parameters, byId);
  }

  /** Writes the days before a story's start, from a whole hour, on all cores. */
  public static void write(
      LocalCluster cluster, SimulationSpec story, Duration length, Consumer<String> progress)
      throws IOException, InterruptedException {
    new HistoryWriter(cluster, story, length).writeUpToNow(progress);
  }

  private void writeUpToNow(Consumer<String> progress) throws IOException, InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
    try {
      CompletableFuture<ManifestId> tip = CompletableFuture.completedFuture(ManifestId.NONE);
      long span = placement.span(first);
      long last = lastEnded();
      // Another hour may end meanwhile.
      for (; span < placement.span(last); last = lastEnded()) {
        List<Future<?>> hours = new ArrayList<>();
        for (; span < placement.span(last); span++) {
          long own = span;
          CompletableFuture<ManifestId> before = tip;
          CompletableFuture<ManifestId> after = new CompletableFuture<>();
          hours.add(pool.submit(() -> writeFinished(own, before, after)));
          tip = after;
        }
        for (int done = 0; done < hours.size(); done++) {
          hours.get(done).get();
          progress.accept("Wrote hour %,d of %,d".formatted(done + 1, hours.size()));
        }
      }
      writeOpen(span, last + 1, tip.get());
    } catch (ExecutionException e) {
      throw new IOException("can't write the history: " + Throwables.getRootCause(e), e);
    } finally {
      pool.shutdownNow();
      pool.awaitTermination(1, TimeUnit.MINUTES);
    }
  }

  private long lastEnded() {
    return parameters.epochs().at(System.currentTimeMillis()) - 1;
  }

  /** Only the chaining waits for the hour before. */
  private ManifestId writeFinished(
      long span, Future<ManifestId> before, CompletableFuture<ManifestId> after)
      throws IOException, InterruptedException, ExecutionException {
    Map<Integer, LiveHistory> histories = new HashMap<>();
    Map<Integer, PlaceColumns> columns = new HashMap<>();
    List<Unchained> epochs =
        derive(
            placement.firstEpoch(span),
            placement.firstEpoch(span + 1),
            (block, bytes) ->
                histories
                    .computeIfAbsent(block.partition(), at -> new LiveHistory(frame, at, span))
                    .add(block),
            (block, bytes) ->
                columns.computeIfAbsent(block.partition(), PlaceColumns::new).add(block));
    List<Manifest> manifests = chain(before.get(), epochs);
    ManifestId last = Iterables.getLast(manifests).id();
    after.complete(last);

    Map<Integer, byte[]> segments = new HashMap<>();
    histories.forEach(
        (at, history) ->
            segments.put(
                at, history.compact(new Segment.Origin(last.digest(), Partitions.version(at)))));
    columns.forEach((at, column) -> segments.put(at, column.compact(span, last.digest())));
    for (Map.Entry<Integer, byte[]> segment : segments.entrySet()) {
      int partition = segment.getKey();
      share(segment.getValue(), homes(partition, span), files -> files.segment(span, partition));
    }
    List<ChainedManifest> unsigned =
        manifests.stream().map(each -> ChainedManifest.unsigned(each.encode())).toList();
    share(ChainedManifest.encodeSpan(unsigned), servers, files -> files.manifests(span));
    return last;
  }

  private void writeOpen(long span, long end, ManifestId parent) throws IOException {
    Map<Integer, ByteArrayOutputStream> records = new HashMap<>();
    BiConsumer<Integer, byte[]> log =
        (partition, bytes) ->
            records
                .computeIfAbsent(partition, any -> new ByteArrayOutputStream())
                .writeBytes(LogRecords.frame(bytes));
    List<Unchained> epochs =
        derive(
            placement.firstEpoch(span),
            end,
            (block, bytes) -> log.accept(block.partition(), bytes),
            (block, bytes) -> log.accept(block.partition(), bytes));
    for (Map.Entry<Integer, ByteArrayOutputStream> partition : records.entrySet()) {
      for (Node home : homes(partition.getKey(), span)) {
        Files.write(files(home).blockLog(span), partition.getValue().toByteArray(), CREATE, APPEND);
      }
    }
    ByteArrayOutputStream manifests = new ByteArrayOutputStream();
    chain(parent, epochs).parallelStream()
        .map(each -> ChainedManifest.of(Signed.sign(each.encode(), signingKey)).toRecord())
        .forEachOrdered(manifests::writeBytes);
    for (Node server : servers) {
      Files.write(files(server).manifestLog(span), manifests.toByteArray());
    }
  }

  /** Hands on each block of the epochs {@code [from, to)}, with its bytes. */
  private List<Unchained> derive(
      long from,
      long to,
      BiConsumer<Block, byte[]> ofCells,
      BiConsumer<PlaceBlock, byte[]> ofPlaces) {
    List<Unchained> epochs = new ArrayList<>();
    for (Release release : cells.between(from, to)) {
      long epoch = from + epochs.size();
      Map<Integer, Digest> digests = new HashMap<>();
      for (Block undated : release.blocks()) {
        Block block = new Block(epoch, undated.partition(), undated.objects());
        byte[] bytes = block.encode(parameters.k());
        digests.put(block.partition(), Digest.of(bytes));
        ofCells.accept(block, bytes);
      }
      for (PlaceBlock block : places.at(epoch, first)) {
        byte[] bytes = block.encode();
        digests.put(block.partition(), Digest.of(bytes));
        ofPlaces.accept(block, bytes);
      }
      epochs.add(new Unchained(epoch, digests, release.totals().with(ManifestPart.CATALOG, stamp)));
    }
    return epochs;
  }

  private List<Manifest> chain(ManifestId parent, List<Unchained> epochs) {
    long kept = parameters.retentionMillis() / parameters.epochMillis();
    List<Manifest> manifests = new ArrayList<>();
    for (Unchained next : epochs) {
      ManifestId before = manifests.isEmpty() ? parent : Iterables.getLast(manifests).id();
      manifests.add(
          Manifest.of(next.epoch, before, next.blocks, next.totals, next.epoch + 1 - kept));
    }
    return manifests;
  }

  private List<Node> homes(int partition, long span) {
    return placement.rank(partition, span).subList(0, Placement.COPIES);
  }

  private StorageFiles files(Node server) {
    return Objects.requireNonNull(folders.get(server.name()));
  }

  private void share(byte[] bytes, List<Node> keepers, Function<StorageFiles, Path> name)
      throws IOException {
    Path file = Files.write(name.apply(files(keepers.get(0))), bytes);
    for (Node other : keepers.subList(1, keepers.size())) {
      Files.createLink(name.apply(files(other)), file);
    }
  }
}
