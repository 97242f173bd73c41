package throng.storage.store;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.index.history.SegmentCheck;
import throng.model.Block;
import throng.model.Digest;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Manifest;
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
  private final List<Manifest> manifests;

  LoggedCopy(
      IndexCache indexes,
      Path log,
      Map<Digest, LogRecords.Location> records,
      ManifestChain chain,
      long span,
      int partition) {
    this.indexes = indexes;
    this.log = log;
    this.key = new IndexCache.Key(chain.history(), span, partition);
    this.first = span * indexes.frame().epochsPerSpan();
    this.partition = partition;
    for (ChainedManifest chained : chain.released(span)) {
      int epoch = (int) (chained.epoch() - first);
      Digest digest = chained.manifest().blocks().get(partition);
      LogRecords.Location location = records.get(digest);
      if (location == null) {
        lacking.set(epoch);
      } else {
        held.set(epoch);
        entries.put(epoch, new Entry(digest, location));
      }
    }
    manifests = chain.files().of(span).values().stream().map(ChainedManifest::manifest).toList();
    covered = chain.gaps(span);
    covered.or(held);
  }

  @Override
  public BitSet covered() {
    return covered;
  }

  /** The epochs whose blocks are here. */
  public BitSet held() {
    return held;
  }

  /** Whether it covers every epoch of its span. */
  public boolean isWhole() {
    return covered.cardinality() == indexes.frame().epochsPerSpan();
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
    LiveHistory history = indexes.live(key);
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

  /** Builds the segment, and shows that it gives back exactly the blocks that were published. */
  public byte[] compact() throws IOException {
    int version = Format.versionOf(LogRecords.read(log, entries.firstEntry().getValue().location));
    Digest last = Iterables.getLast(manifests).id().digest();
    byte[] segment = history(held).compact(new Segment.Origin(last, version));
    if (!SegmentCheck.matches(Segment.of(indexes.frame(), segment), partition, manifests)) {
      throw new IllegalStateException("compacting " + log + " would change a block");
    }
    return segment;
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
