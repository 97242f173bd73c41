package throng.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;
import throng.storage.store.ChainedManifest.SpanFile;

/**
 * Keeps manifests by span. An <em>open</em> span has a log and is in memory. A <em>sealed</em> one
 * is whole, has one file, and is read when needed, and only its two ends stay in memory.
 */
public final class ManifestFiles {
  /** For sealed spans that are kept decoded. One takes 0.5 MB, or 8 with 2,000 named places. */
  private static final int MAX_CACHED_BYTES = 16 << 20;

  /**
   * So many are kept however large, unless the heap runs short: the one that is being worked on,
   * which is read for each partition, and its neighbours.
   */
  private static final int FEWEST_CACHED = 3;

  private final StorageFiles folder;
  private final DiskWriter disk;
  private final Placement spans;
  private final DamageListener damage;
  private final LongConsumer onLost;
  private final Predicate<List<ChainedManifest>> regain;
  private final SharedWrite last = new SharedWrite();

  /** Sealed spans whose files could not be read, and have not been replaced. */
  private final NavigableSet<Long> setAside = new TreeSet<>();

  /** The ends of each span that has been sealed. Its file is good only while it has these. */
  private final Map<Long, ManifestRun> ends = new ConcurrentHashMap<>();

  /** For the same spans as {@link #ends}. */
  private final Map<Long, SpanLayout> sealedLayouts = new ConcurrentHashMap<>();

  private final Map<Long, SpanLayout> openLayouts = new HashMap<>();
  private final NavigableSet<Long> all = new TreeSet<>();
  private final NavigableMap<Long, NavigableMap<Long, ChainedManifest>> open = new TreeMap<>();
  private final Cache<Long, NavigableMap<Long, ChainedManifest>> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .softValues()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Long span, NavigableMap<Long, ChainedManifest> chaineds) -> weigh(chaineds))
          .build();

  /**
   * Tells {@code onLost} of each sealed span that can't be read, and offers its manifests to {@code
   * regain} if later it can.
   */
  ManifestFiles(
      StorageFiles folder,
      DiskWriter disk,
      Placement spans,
      DamageListener damage,
      LongConsumer onLost,
      Predicate<List<ChainedManifest>> regain) {
    this.folder = folder;
    this.disk = disk;
    this.spans = spans;
    this.damage = damage;
    this.onLost = onLost;
    this.regain = regain;
  }

  private static int weigh(Map<Long, ChainedManifest> chaineds) {
    long bytes = chaineds.values().stream().mapToLong(ChainedManifest::heapBytes).sum();
    return (int) Math.min(bytes, MAX_CACHED_BYTES / FEWEST_CACHED);
  }

  /** Notes the sealed spans. */
  void recover(List<StorageFiles.Entry> files) {
    files.stream()
        .filter(file -> file.path().equals(folder.manifests(file.span())))
        .forEach(file -> recoverSealed(file.span()));
  }

  void deleteLog(long span) {
    disk.delete(folder.manifestLog(span));
  }

  private void recoverSealed(long span) {
    try {
      SpanFile found = ChainedManifest.readFile(folder.manifests(span));
      if (spans.span(found.run().last().epoch()) != span) {
        throw new ForeignFileException(folder.manifests(span));
      }
      noteSealed(span, found.run(), found.layout());
      all.add(span);
    } catch (IOException | FormatException e) {
      lose(span, e);
    }
  }

  /** The layout goes first, so that a thread which sees the ends finds it. */
  private void noteSealed(long span, ManifestRun run, SpanLayout layout) {
    sealedLayouts.put(span, layout);
    ends.put(span, run);
    openLayouts.remove(span);
  }

  /** By the manifests of a span that are here. It reads no file. */
  @Nullable SpanLayout layout(long span) {
    return isOpen(span) ? openLayouts.get(span) : sealedLayout(span);
  }

  /** A span's layout, if it has been sealed. Any thread may ask. */
  @Nullable SpanLayout sealedLayout(long span) {
    return sealedLayouts.get(span);
  }

  Map<Long, ManifestRun> sealedByLastEpoch() {
    return Maps.uniqueIndex(ends.values(), run -> run.last().epoch());
  }

  /** The last manifest of a span, if it has been sealed. Any thread may ask. */
  @Nullable ManifestId lastOfSealed(long span) {
    ManifestRun run = ends.get(span);
    return run == null ? null : run.last();
  }

  /** Reads a sealed span from the disk, on any thread. */
  List<ChainedManifest> readSealed(long span) throws IOException {
    return readFile(span).decoded();
  }

  private SpanFile readFile(long span) throws IOException {
    SpanFile file = ChainedManifest.readFile(folder.manifests(span));
    ManifestRun found = file.run();
    if (spans.span(found.last().epoch()) != span || !found.equals(ends.getOrDefault(span, found))) {
      throw new ForeignFileException(folder.manifests(span));
    }
    return file;
  }

  boolean has(ManifestId manifest) {
    long span = spans.span(manifest.epoch());
    if (isSealed(span) && manifest.equals(lastOfSealed(span))) {
      return true;
    }
    ChainedManifest chained = of(span).get(manifest.epoch());
    return chained != null && chained.id().equals(manifest);
  }

  /** The spans that have any manifest here. */
  public NavigableSet<Long> spans() {
    return Collections.unmodifiableNavigableSet(all);
  }

  /** The file that a span's manifests are in. */
  StoredFile fileOf(long span) {
    return new StoredFile(
        isOpen(span) ? StoredFile.Kind.MANIFEST_LOG : StoredFile.Kind.MANIFESTS, span);
  }

  List<StoredFile> setAside() {
    return setAside.descendingSet().stream()
        .map(span -> new StoredFile(StoredFile.Kind.MANIFESTS, span))
        .toList();
  }

  boolean isOpen(long span) {
    return open.containsKey(span);
  }

  boolean isSealed(long span) {
    return all.contains(span) && !isOpen(span);
  }

  /** A span's manifests by epoch. Reading a sealed span takes about a millisecond. */
  public NavigableMap<Long, ChainedManifest> of(long span) {
    NavigableMap<Long, ChainedManifest> chaineds =
        isOpen(span) ? open.get(span) : cache.getIfPresent(span);
    if (chaineds != null) {
      return chaineds;
    }
    NavigableMap<Long, ChainedManifest> read = new TreeMap<>();
    if (isSealed(span)) {
      try {
        read = byEpoch(readSealed(span));
        cache.put(span, read);
      } catch (IOException | FormatException e) {
        lose(span, e);
      }
    }
    return read;
  }

  /** Decodes a sealed span off the loop, so that {@link #of} need not. It does not fail. */
  public CompletableFuture<?> preload(Loop loop, long span) {
    ManifestRun sealed = ends.get(span);
    if (sealed == null || !isSealed(span) || cache.getIfPresent(span) != null) {
      return CompletableFuture.completedFuture(null);
    }
    return loop.offload(() -> byEpoch(readSealed(span)))
        .handle(
            (read, failure) -> {
              if (failure == null && isSealed(span) && sealed.equals(ends.get(span))) {
                cache.put(span, read);
              }
              return span;
            });
  }

  private static NavigableMap<Long, ChainedManifest> byEpoch(List<ChainedManifest> chaineds) {
    NavigableMap<Long, ChainedManifest> byEpoch = new TreeMap<>();
    chaineds.forEach(chained -> byEpoch.put(chained.epoch(), chained));
    return byEpoch;
  }

  /** A span's manifests in order, for any thread to read. */
  public List<Manifest> manifests(long span) {
    return ChainedManifest.manifests(of(span).values());
  }

  /** The summaries of a span's manifests, for another thread to read. */
  public Callable<List<EpochSummary>> summaries(long span) {
    if (isSealed(span)) {
      return () -> EpochSummary.ofEncoded(readFile(span).manifests());
    }
    List<Manifest> manifests = manifests(span);
    return () -> manifests.stream().map(EpochSummary::of).toList();
  }

  /** The first manifest at or after an epoch. */
  public @Nullable ChainedManifest from(long epoch) {
    for (Long span = all.ceiling(spans.span(epoch)); span != null; span = all.higher(span)) {
      var entry = of(span).ceilingEntry(epoch);
      if (entry != null) {
        return entry.getValue();
      }
    }
    return null;
  }

  /** The last manifest before an epoch. */
  @Nullable ChainedManifest before(long epoch) {
    for (Long span = all.floor(spans.span(epoch)); span != null; span = all.lower(span)) {
      var entry = of(span).lowerEntry(epoch);
      if (entry != null) {
        return entry.getValue();
      }
    }
    return null;
  }

  CompletableFuture<?> write(ChainedManifest chained) {
    Path log = folder.manifestLog(spans.span(chained.epoch()));
    return last.of(chained.signed(), () -> disk.append(log, chained.toRecord()));
  }

  /** Takes a manifest that is in its span's log. */
  void add(ChainedManifest chained) {
    long span = spans.span(chained.epoch());
    all.add(span);
    open.computeIfAbsent(span, key -> new TreeMap<>()).put(chained.epoch(), chained);
    openLayouts.merge(span, SpanLayout.of(chained), SpanLayout::plus);
  }

  /** Swaps the log of a span that is whole for its one file. */
  CompletableFuture<?> seal(long span) {
    NavigableMap<Long, ChainedManifest> chaineds = of(span);
    return disk.replace(folder.manifests(span), ChainedManifest.encodeSpan(chaineds.values()))
        .thenRun(
            () -> {
              if (open.remove(span, chaineds)) {
                setAside.remove(span);
                noteSealed(
                    span,
                    ManifestRun.of(List.copyOf(chaineds.values())),
                    SpanLayout.of(chaineds.values()));
                cache.put(span, chaineds);
                last.forget();
                disk.delete(folder.manifestLog(span));
              }
            });
  }

  /**
   * Forgets the ends of the unreadable spans that some later manifests show to be of another
   * history, and gives them. Their segments then match nothing.
   */
  List<ManifestRun> forgetLostThatConflict(ManifestRun later) {
    List<ManifestRun> conflicting = new ArrayList<>();
    for (long span : setAside) {
      ManifestRun lost = ends.get(span);
      if (lost != null
          && lost.last().epoch() < later.last().epoch()
          && !later.canFollow(lost.last())) {
        conflicting.add(ends.remove(span));
      }
    }
    return conflicting;
  }

  /** Gives up a sealed span that does not fit the chain. */
  void reject(long span) {
    damage.found(folder.manifests(span), new ForeignFileException(folder.manifests(span)));
    setAside.remove(span);
    ends.remove(span);
    sealedLayouts.remove(span);
    if (isSealed(span)) {
      all.remove(span);
    }
    disk.quarantine(folder.manifests(span)).thenRun(() -> deleteUnlessSealed(span));
  }

  private void deleteUnlessSealed(long span) {
    if (!isSealed(span)) {
      disk.delete(folder.manifests(span));
    }
  }

  /** The spans with manifests among some epochs, which hold all of a sealed span or none. */
  List<Long> spansIn(Range<Long> epochs) {
    return Sets.union(all, setAside).stream()
        .filter(
            span ->
                isOpen(span)
                    ? of(span).keySet().stream().anyMatch(epochs)
                    : epochs.contains(spans.firstEpoch(span)))
        .toList();
  }

  /** Deletes the manifests of some epochs, and gives their spans. */
  List<Long> abandon(Range<Long> epochs) {
    List<Long> abandoned = spansIn(epochs);
    for (long span : abandoned) {
      List<ChainedManifest> kept =
          isOpen(span) ? new ArrayList<>(of(span).values()) : new ArrayList<>();
      kept.removeIf(chained -> epochs.contains(chained.epoch()));
      forget(span);
      kept.forEach(this::add);
      disk.delete(folder.manifests(span));
      ManifestLogs.rewrite(disk, folder.manifestLog(span), kept);
    }
    return abandoned;
  }

  void deleteBefore(long firstKept) {
    for (long span : List.copyOf(Sets.union(all.headSet(firstKept), setAside.headSet(firstKept)))) {
      forget(span);
      disk.delete(folder.manifestLog(span));
      disk.delete(folder.manifests(span));
    }
  }

  private void forget(long span) {
    last.forget();
    setAside.remove(span);
    all.remove(span);
    open.remove(span);
    openLayouts.remove(span);
    ends.remove(span);
    sealedLayouts.remove(span);
    cache.invalidate(span);
  }

  /** A lost record is written again from memory. */
  Scrubber.Check checkLog(long span) {
    if (!isOpen(span)) {
      return Scrubber.Check.NOTHING;
    }
    Path log = folder.manifestLog(span);
    List<ChainedManifest> expected = List.copyOf(of(span).values());
    Set<ManifestId> found = new HashSet<>();
    return new Scrubber.Check(
        () ->
            LogRecords.scan(
                log,
                (content, at) -> found.add(ChainedManifest.fromRecord(content).id()),
                () -> expected.stream().allMatch(each -> found.contains(each.id()))),
        failure -> {
          List<ChainedManifest> lost =
              expected.stream().filter(at -> !found.contains(at.id()) && has(at.id())).toList();
          if (!lost.isEmpty() && isOpen(span)) {
            damage.found(log, failure);
            lost.forEach(chained -> disk.append(log, chained.toRecord()));
          }
        });
  }

  /** A span that can't be read must come from a peer, unless its file reads well after all. */
  Scrubber.Check checkSealed(long span) {
    if (!isSealed(span) && !setAside.contains(span)) {
      return Scrubber.Check.NOTHING;
    }
    AtomicReference<SpanFile> file = new AtomicReference<>();
    return new Scrubber.Check(
        () -> {
          SpanFile read = readFile(span);
          file.set(read);
          return read.manifests().stream().mapToLong(bytes -> bytes.length).sum();
        },
        failure -> {
          if (failure != null && isSealed(span)) {
            lose(span, failure);
          } else if (failure == null && setAside.contains(span)) {
            takeBack(span, requireNonNull(file.get()).decoded());
          }
        });
  }

  /** The file stays until the span is sealed again, in case no peer has a better one. */
  private void lose(long span, Throwable failure) {
    if (!DamageListener.isInconclusive(failure)) {
      damage.found(folder.manifests(span), failure);
    }
    if (failure instanceof ForeignFileException) {
      disk.quarantine(folder.manifests(span));
    }
    all.remove(span);
    setAside.add(span);
    cache.invalidate(span);
    onLost.accept(span);
  }

  private void takeBack(long span, List<ChainedManifest> chaineds) {
    if (!regain.test(chaineds)) {
      reject(span);
      return;
    }
    noteSealed(span, ManifestRun.of(chaineds), SpanLayout.of(chaineds));
    setAside.remove(span);
    all.add(span);
    if (open.remove(span) != null) {
      last.forget();
      disk.delete(folder.manifestLog(span));
    }
  }
}
