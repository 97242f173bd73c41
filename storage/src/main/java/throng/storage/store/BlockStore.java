package throng.storage.store;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Partitions;
import throng.protocol.Slice;
import throng.storage.disk.DamageListener;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.LogRecords;
import throng.storage.disk.StorageFiles;

/**
 * The blocks that a server has. A span's log is a set of blocks by digest, and manifests pick out
 * those that count, so it does not matter which arrives first, and a block that no manifest names
 * is never seen.
 */
public final class BlockStore {
  /** What is in one span's log. */
  private static final class Log {
    final Map<Digest, LogRecords.Location> records = new HashMap<>();
    final Map<Integer, LoggedCopy> copies = new HashMap<>();
    long version;

    /** Where this process began to append. What it found before that may never have been synced. */
    long ownFrom = Long.MAX_VALUE;

    /** Whether the file may hold records that could not be read, and so are not listed. */
    boolean damaged;
  }

  private final StorageFiles folder;
  private final DiskWriter disk;
  private final ManifestChain chain;
  private final IndexCache indexes;
  private final DamageListener damage;
  private final NavigableMap<Long, Log> logs = new TreeMap<>();
  private final Table<Long, Integer, SegmentCopy> segments = TreeBasedTable.create();

  /**
   * The partitions of damaged segments, by span. Such a file stays until there are good copies: if
   * the fault is in the code that reads it, all three look damaged at once.
   */
  private final SetMultimap<Long, Integer> damaged = HashMultimap.create();

  private final Multiset<Long> appending = HashMultiset.create();
  private final Map<Digest, CompletableFuture<?>> underWay = new HashMap<>();
  private final List<LongConsumer> listeners = new ArrayList<>();
  private long changes;

  BlockStore(
      StorageFiles folder,
      DiskWriter disk,
      ManifestChain chain,
      IndexCache indexes,
      DamageListener damage) {
    this.folder = folder;
    this.disk = disk;
    this.chain = chain;
    this.indexes = indexes;
    this.damage = damage;
  }

  /** Reads the logs. Of segments it reads only the names. */
  void recover(List<StorageFiles.Entry> files) {
    for (StorageFiles.Entry file : files) {
      if (file.path().equals(folder.segment(file.span(), file.partition()))) {
        addSegment(file.span(), file.partition());
      } else if (file.path().equals(folder.blockLog(file.span()))) {
        Log log = logs.computeIfAbsent(file.span(), span -> new Log());
        try {
          LogRecords.scan(file.path(), (content, at) -> log.records.put(Digest.of(content), at));
        } catch (IOException | FormatException e) {
          damage.found(file.path(), e);
          log.damaged = true;
        }
      }
    }
    chain.onChange(this::forgetCopies);
  }

  /** Tells a listener the span of each block that arrives or is lost. */
  public void onChange(LongConsumer listener) {
    listeners.add(listener);
  }

  /** The spans that have any block here. */
  public NavigableSet<Long> spans() {
    NavigableSet<Long> spans = new TreeSet<>(logs.keySet());
    spans.addAll(segments.rowKeySet());
    spans.addAll(damaged.keySet());
    return spans;
  }

  /** The partitions that a span's manifests name, and any others that have a segment here. */
  public SortedSet<Integer> partitions(long span) {
    SortedSet<Integer> partitions = new TreeSet<>(segments.row(span).keySet());
    partitions.addAll(damaged.get(span));
    SpanLayout layout = chain.files().layout(span);
    if (layout != null) {
      partitions.addAll(layout.partitions());
    }
    return partitions;
  }

  /** The files that hold blocks, newest first. */
  public List<StoredFile> inUse() {
    List<StoredFile> files = new ArrayList<>();
    for (long span : spans().descendingSet()) {
      Log log = logs.get(span);
      if (log != null && !log.records.isEmpty()) {
        files.add(logFile(span));
      }
      segments.row(span).keySet().forEach(partition -> files.add(segmentFile(span, partition)));
    }
    return files;
  }

  /** The files that could not be read, wholly or in part, and have not been replaced. */
  List<StoredFile> setAside() {
    List<StoredFile> files = new ArrayList<>();
    Maps.filterValues(logs, log -> log.damaged).keySet().forEach(span -> files.add(logFile(span)));
    damaged.forEach((span, partition) -> files.add(segmentFile(span, partition)));
    return files;
  }

  /** The file that holds a copy. */
  StoredFile fileOf(long span, int partition) {
    return segment(span, partition) == null ? logFile(span) : segmentFile(span, partition);
  }

  /** All of some segment of cells, if there is one. */
  public Optional<Slice> anySegment() {
    return segments.cellSet().stream()
        .filter(cell -> Partitions.holdsCells(cell.getColumnKey()))
        .findFirst()
        .map(cell -> new Slice(cell.getColumnKey(), cell.getRowKey(), cell.getValue().covered()));
  }

  public PartitionCopy copy(long span, int partition) {
    SegmentCopy segment = segment(span, partition);
    if (segment != null) {
      return segment;
    }
    // Readers try other servers when the homes are slow. Decoding an hour's manifests only to
    // say that nothing is here would make this one slow too.
    SpanLayout sealed = hasLog(span) ? null : chain.files().sealedLayout(span);
    return sealed != null && sealed.partitions().contains(partition)
        ? new LoggedCopy(indexes, folder.blockLog(span), Map.of(), chain, span, partition, false)
        : logged(span, partition);
  }

  public @Nullable SegmentCopy segment(long span, int partition) {
    return segments.get(span, partition);
  }

  public LoggedCopy logged(long span, int partition) {
    Log log = logs.getOrDefault(span, new Log());
    LoggedCopy copy = log.copies.get(partition);
    if (copy == null) {
      copy =
          new LoggedCopy(indexes, folder.blockLog(span), log.records, chain, span, partition, true);
      log.copies.put(partition, copy);
    }
    return copy;
  }

  public boolean hasDamagedSegment(long span, int partition) {
    return damaged.containsEntry(span, partition);
  }

  public boolean hasLog(long span) {
    return logs.containsKey(span);
  }

  /** A number that changes whenever a span's log does. */
  public long logVersion(long span) {
    Log log = logs.get(span);
    return log == null ? 0 : log.version;
  }

  /**
   * Completes once some blocks of one span are on disk. One that this process has written, or is
   * writing, is not written again.
   */
  public CompletableFuture<?> store(long span, List<IncomingBlock> arrivals) {
    if (span < chain.firstKeptSpan()) {
      return CompletableFuture.completedFuture(null);
    }
    underWay.values().removeIf(CompletableFuture::isDone);
    List<IncomingBlock> lacking =
        arrivals.stream()
            .filter(block -> segment(span, block.partition()) == null && !hasWritten(span, block))
            .toList();
    List<IncomingBlock> fresh =
        lacking.stream().filter(block -> !underWay.containsKey(block.digest())).toList();
    CompletableFuture<?> appended =
        fresh.isEmpty() ? CompletableFuture.completedFuture(null) : append(span, fresh);
    fresh.forEach(block -> underWay.put(block.digest(), appended));
    return CompletableFuture.allOf(
        lacking.stream()
            .map(block -> underWay.get(block.digest()))
            .distinct()
            .toArray(CompletableFuture<?>[]::new));
  }

  private boolean hasWritten(long span, IncomingBlock block) {
    Log log = logs.get(span);
    LogRecords.Location at = log == null ? null : log.records.get(block.digest());
    return log != null && at != null && at.offset() >= log.ownFrom;
  }

  private CompletableFuture<?> append(long span, List<IncomingBlock> blocks) {
    byte[][] records =
        blocks.stream().map(block -> LogRecords.frame(block.bytes())).toArray(byte[][]::new);
    appending.add(span);
    return disk.append(folder.blockLog(span), Bytes.concat(records))
        .whenComplete((offset, failure) -> appending.remove(span))
        .thenAccept(
            start -> {
              Log log = logs.computeIfAbsent(span, key -> new Log());
              log.ownFrom = Math.min(log.ownFrom, start);
              long offset = start;
              for (int i = 0; i < records.length; i++) {
                log.records.put(blocks.get(i).digest(), LogRecords.Location.of(offset, records[i]));
                offset += records[i].length;
              }
              changed(span, log);
            });
  }

  public CompletableFuture<?> storeSegment(long span, int partition, byte[] bytes) {
    return disk.replace(folder.segment(span, partition), bytes)
        .thenRun(
            () -> {
              addSegment(span, partition);
              indexes.forgetLive(span, partition);
            });
  }

  public void dropSegment(long span, int partition) {
    if (segments.remove(span, partition) != null || damaged.remove(span, partition)) {
      disk.delete(folder.segment(span, partition));
    }
  }

  /** Deletes a span's log, unless a block is on its way into it. */
  public void dropLog(long span) {
    if (!appending.contains(span) && logs.remove(span) != null) {
      disk.delete(folder.blockLog(span));
      indexes.forgetLive(span);
    }
  }

  public void expire(long span) {
    dropLog(span);
    dropSegments(span);
  }

  void dropSegments(long span) {
    partitions(span).forEach(partition -> dropSegment(span, partition));
  }

  /** Stops the server unless a failure to read a copy could be mere damage. */
  void readFailed(long span, int partition, Throwable failure) {
    SegmentCopy segment = segment(span, partition);
    damage.requireRepairable(segment == null ? folder.blockLog(span) : segment.file(), failure);
  }

  /** A damaged segment is set aside, and so gets repaired. If it reads well later, it is back. */
  Scrubber.Check checkSegment(long span, int partition) {
    SegmentCopy segment = segment(span, partition);
    if (segment == null) {
      return hasDamagedSegment(span, partition)
          ? recheckSegment(span, partition)
          : Scrubber.Check.NOTHING;
    }
    return new Scrubber.Check(
        segment::verify,
        failure -> {
          if (failure != null && segment.equals(segment(span, partition))) {
            damage.found(segment.file(), failure);
            if (failure instanceof ForeignFileException) {
              disk.quarantine(segment.file());
            }
            segments.remove(span, partition);
            damaged.put(span, partition);
            listeners.forEach(listener -> listener.accept(span));
          }
        });
  }

  private Scrubber.Check recheckSegment(long span, int partition) {
    SegmentCopy segment = new SegmentCopy(indexes, folder, chain.files(), span, partition);
    if (segment.frame().isEmpty()) {
      return Scrubber.Check.NOTHING;
    }
    return new Scrubber.Check(
        segment::verify,
        failure -> {
          if (failure == null && hasDamagedSegment(span, partition)) {
            addSegment(span, partition);
            listeners.forEach(listener -> listener.accept(span));
          }
        });
  }

  /** Records that can't be read are forgotten, and so get repaired, until they can. */
  Scrubber.Check checkLog(long span) {
    Path file = folder.blockLog(span);
    Log log = logs.get(span);
    if (log == null) {
      return Scrubber.Check.NOTHING;
    }
    Map<Digest, LogRecords.Location> expected = new HashMap<>(log.records);
    Set<LogRecords.Location> found = new HashSet<>();
    Map<Digest, LogRecords.Location> unlisted = new HashMap<>();
    boolean damagedBefore = log.damaged;
    return new Scrubber.Check(
        () ->
            LogRecords.scan(
                file,
                (content, at) -> {
                  found.add(at);
                  if (damagedBefore) {
                    unlisted.put(Digest.of(content), at);
                  }
                },
                () -> !found.isEmpty() && found.containsAll(expected.values())),
        failure -> {
          if (!log.equals(logs.get(span))) {
            return;
          }
          expected.values().removeAll(found);
          if (!expected.isEmpty()) {
            damage.found(file, failure);
            expected.forEach(log.records::remove);
            log.damaged = true;
            changed(span, log);
          }
          unlisted.keySet().removeAll(log.records.keySet());
          // A record that is being appended has not been synced.
          if (!unlisted.isEmpty() && !appending.contains(span)) {
            log.records.putAll(unlisted);
            changed(span, log);
          }
        });
  }

  private static StoredFile logFile(long span) {
    return new StoredFile(StoredFile.Kind.BLOCK_LOG, span);
  }

  private static StoredFile segmentFile(long span, int partition) {
    return new StoredFile(StoredFile.Kind.SEGMENT, span, partition);
  }

  private void addSegment(long span, int partition) {
    damaged.remove(span, partition);
    segments.put(span, partition, new SegmentCopy(indexes, folder, chain.files(), span, partition));
  }

  private void changed(long span, Log log) {
    log.version = ++changes;
    log.copies.clear();
    listeners.forEach(listener -> listener.accept(span));
  }

  /** A manifest can tell of gaps in earlier spans as well as of its own span's blocks. */
  private void forgetCopies(long span) {
    logs.headMap(span, true).values().forEach(log -> log.copies.clear());
  }
}
