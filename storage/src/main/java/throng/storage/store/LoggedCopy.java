package throng.storage.store;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.CompactedBlocks;
import throng.index.history.FlowSegment;
import throng.index.history.LiveHistory;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceColumns;
import throng.index.history.Segment;
import throng.index.history.SegmentCheck;
import throng.model.Block;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.storage.disk.LogRecords;

/** The blocks of one partition that are in a span's log and match their manifests. */
public final class LoggedCopy implements PartitionCopy {
  private record Entry(Digest digest, LogRecords.Location location) {}

  private final IndexCache indexes;
  private final Path log;
  private final IndexCache.Key key;
  private final long first;
  private final int partition;
  private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
  private final BitSet held = new BitSet();
  private final BitSet lacking = new BitSet();
  private final BitSet covered;
  private final @Nullable SpanLayout layout;

  /** One that is not {@code listed} covers no epoch, and reads no manifest. */
  LoggedCopy(
      IndexCache indexes,
      Path log,
      Map<Digest, LogRecords.Location> records,
      ManifestChain chain,
      long span,
      int partition,
      boolean listed) {
    this.indexes = indexes;
    this.log = log;
    this.key = new IndexCache.Key(chain.history(), span, partition);
    this.first = span * indexes.frames().epochsPerSpan();
    this.partition = partition;
    for (ChainedManifest chained : listed ? chain.released(span) : List.<ChainedManifest>of()) {
      int epoch = (int) (chained.epoch() - first);
      Digest digest = chained.manifest().blocks().get(partition);
      if (digest == null) {
        continue;
      }
      LogRecords.Location location = records.get(digest);
      if (location == null) {
        lacking.set(epoch);
      } else {
        held.set(epoch);
        entries.put(epoch, new Entry(digest, location));
      }
    }
    covered = listed ? chain.gaps(span, partition) : new BitSet();
    layout = chain.files().layout(span);
    covered.or(held);
  }

  @Override
  public BitSet covered() {
    return covered;
  }

  @Override
  public Optional<ReferenceFrame> frame() {
    return Optional.ofNullable(layout).map(known -> known.frame(indexes.frames(), partition));
  }

  /** The epochs whose blocks are here. */
  public BitSet held() {
    return held;
  }

  /** Whether it covers every epoch of its span. */
  public boolean isWhole() {
    return covered.cardinality() == indexes.frames().epochsPerSpan();
  }

  /** The epochs whose manifests are here, and whose blocks are not. */
  public BitSet lacking() {
    return lacking;
  }

  @Override
  public boolean isInMemory(BitSet epochs) {
    LiveHistory history = indexes.liveIfPresent(key);
    return history != null && unloaded(history, epochs).isEmpty();
  }

  @Override
  public LiveHistory history(BitSet epochs) throws IOException {
    LiveHistory history = indexes.live(key, frame().orElseThrow());
    BitSet unloaded = unloaded(history, epochs);
    if (!unloaded.isEmpty()) {
      blocks(
          unloaded,
          block -> {
            history.add(Block.decode(block.bytes()));
            return true;
          });
      indexes.grew(key, history);
    }
    return history;
  }

  @Override
  public List<PlaceColumn> columnsOf(List<Integer> places) throws IOException {
    return places.stream().map(columns()::column).toList();
  }

  @Override
  public void blocks(BitSet epochs, Predicate<Encoded> visitor) throws IOException {
    for (Map.Entry<Integer, Entry> entry : entries.entrySet()) {
      if (epochs.get(entry.getKey())) {
        byte[] bytes = LogRecords.read(log, entry.getValue().location);
        if (!Digest.of(bytes).equals(entry.getValue().digest)) {
          throw FormatException.corrupt("a block does not match its manifest");
        }
        if (!visitor.test(new Encoded(entry.getKey(), bytes))) {
          return;
        }
      }
    }
  }

  /** Builds the segment, and shows that it gives back exactly what its span's manifests name. */
  public byte[] compact(List<Manifest> manifests) throws IOException {
    Digest last = Iterables.getLast(manifests).id().digest();
    byte[] segment = segment(last);
    CompactedBlocks written = CompactedBlocks.of(frame().orElseThrow(), partition, segment);
    if (!SegmentCheck.matches(written, partition, manifests)) {
      throw new IllegalStateException("compacting " + log + " would change a block");
    }
    return segment;
  }

  private byte[] segment(Digest last) throws IOException {
    if (Partitions.holdsFlows(partition)) {
      List<byte[]> all = new ArrayList<>();
      blocks(held, block -> all.add(block.bytes()));
      return FlowSegment.write(partition, key.span(), last, all);
    }
    return Partitions.holdsPlaces(partition)
        ? columns().compact(key.span(), last)
        : history(held).compact(new Segment.Origin(last, Partitions.version(partition)));
  }

  /** Columns can only be appended to. So a block that fills a hole has them made anew. */
  private PlaceColumns columns() throws IOException {
    PlaceColumns columns = indexes.columns(key);
    synchronized (columns) {
      int next = (int) (Math.max(first, columns.end()) - first);
      if (columns.holdsAll(first, held.get(0, next))) {
        return next < held.length() ? load(columns, next) : columns;
      }
    }
    return load(new PlaceColumns(partition), 0);
  }

  private PlaceColumns load(PlaceColumns columns, int from) throws IOException {
    BitSet later = (BitSet) held.clone();
    later.clear(0, from);
    blocks(
        later,
        block -> {
          columns.add(PlaceBlock.decode(block.bytes()));
          return true;
        });
    indexes.grew(key, columns);
    return columns;
  }

  private BitSet unloaded(LiveHistory history, BitSet epochs) {
    BitSet unloaded = new BitSet();
    for (int epoch = epochs.nextSetBit(0); epoch >= 0; epoch = epochs.nextSetBit(epoch + 1)) {
      if (held.get(epoch) && !history.holds(first + epoch)) {
        unloaded.set(epoch);
      }
    }
    return unloaded;
  }
}
