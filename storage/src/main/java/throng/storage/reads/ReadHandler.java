package throng.storage.reads;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.PlaceColumn;
import throng.model.FormatException;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.protocol.PlaceProtocol;
import throng.protocol.RepairProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.storage.common.BoundedExecutor;
import throng.storage.common.StorageErrors;
import throng.storage.store.LocalStore;
import throng.storage.store.PartitionCopy;
import throng.storage.store.Scrubber;
import throng.storage.store.SegmentCopy;

/** Answers calls for what is stored, and only for what the caller's anchor vouches for. */
public final class ReadHandler {
  /** An answer stops growing once it holds this many bytes of blocks. */
  private static final int ENOUGH_BLOCK_BYTES = 2 << 20;

  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** The part of a slice that the server can answer for, and the copy that does. */
  record Part(Slice slice, PartitionCopy copy) {}

  /** Answers for a part that is not empty. */
  interface Reader<R> {
    SliceResult<R> read(Part part) throws IOException;
  }

  private final Loop loop;
  private final LocalStore store;
  private final Placement spans;
  private final Scrubber scrubber;
  private final BoundedExecutor workers;

  /** Partners wait for columns, so those do not queue behind a repair's or a backup's reads. */
  private final BoundedExecutor columnWorkers;

  public ReadHandler(Loop loop, LocalStore store, Placement spans, Scrubber scrubber) {
    this.loop = loop;
    this.store = store;
    this.spans = spans;
    this.scrubber = scrubber;
    this.workers = new BoundedExecutor(loop, 2);
    this.columnWorkers = new BoundedExecutor(loop, 2);
  }

  List<Part> parts(ManifestId anchor, List<Slice> slices) {
    Range<Long> vouched = store.chain().vouchedBy(anchor);
    List<Part> parts = new ArrayList<>(slices.size());
    for (Slice slice : slices) {
      PartitionCopy copy = store.blockStore().copy(slice.span(), slice.partition());
      parts.add(new Part(within(vouched, slice.within(copy.covered())), copy));
    }
    return parts;
  }

  /** The one frame of some parts, unless the server has the manifests of none of them. */
  static Optional<ReferenceFrame> frameOf(List<Part> parts) {
    ReferenceFrame found = null;
    for (Part part : parts) {
      if (!Partitions.holdsCells(part.slice().partition())) {
        throw StorageErrors.invalid("a partition of places or flows has no cells to count");
      }
      ReferenceFrame frame = part.slice().isEmpty() ? null : part.copy().frame().orElse(null);
      if (found == null) {
        found = frame;
      } else if (frame != null && !frame.rules().equals(found.rules())) {
        throw StorageErrors.invalid("the slices of one question must have the same rules");
      }
    }
    return Optional.ofNullable(found);
  }

  /** The part of a slice that is among some epochs. */
  private Slice within(Range<Long> epochs, Slice slice) {
    long first = spans.firstEpoch(slice.span());
    BitSet among = new BitSet();
    among.set(offset(epochs.lowerEndpoint(), first), offset(epochs.upperEndpoint(), first));
    return slice.within(among);
  }

  private static int offset(long epoch, long first) {
    return (int) (Longs.constrainToRange(epoch, first, first + Slice.MAX_EPOCHS) - first);
  }

  /** Reads each part, on any thread. A copy that fails answers for nothing, and gets checked. */
  <R> List<SliceResult<R>> readEach(
      List<Part> parts, Function<Slice, R> nothing, Reader<R> reader) {
    List<SliceResult<R>> answers = new ArrayList<>(parts.size());
    for (Part part : parts) {
      Slice slice = part.slice;
      SliceResult<R> answer = null;
      try {
        answer = slice.isEmpty() ? null : reader.read(part);
      } catch (IOException | UncheckedIOException | FormatException e) {
        loop.execute(() -> scrubber.suspect(slice.span(), slice.partition(), e));
      }
      answers.add(
          answer != null
              ? answer
              : new SliceResult<>(slice.within(new BitSet()), nothing.apply(slice)));
    }
    return answers;
  }

  public CompletableFuture<List<SliceResult<List<byte[]>>>> blocks(
      ManifestId anchor, List<Slice> slices) {
    List<Part> parts = parts(anchor, slices);
    return workers.run(() -> readEach(parts, slice -> List.of(), new BlockCollector()));
  }

  public CompletableFuture<List<SliceResult<byte[]>>> segments(
      ManifestId anchor, List<Slice> slices) {
    List<Part> parts = parts(anchor, slices);
    return workers.run(() -> readEach(parts, slice -> new byte[0], new SegmentCollector()));
  }

  public CompletableFuture<List<SliceResult<List<PlaceColumn>>>> columns(
      ManifestId anchor, PlaceProtocol.Question question) {
    for (int place : question.places()) {
      if (question.slices().stream()
          .anyMatch(slice -> slice.partition() != PlaceBlock.partitionOf(place))) {
        throw StorageErrors.invalid("a slice is not of the place's partition");
      }
    }
    List<Part> parts = parts(anchor, question.slices());
    return columnWorkers.run(
        () -> readEach(parts, slice -> List.of(), new ColumnCollector(question.places())));
  }

  public CompletableFuture<Empty> vouch(ManifestId anchor, RepairProtocol.Spare spare) {
    Slice slice = spare.slice();
    requireCopy(anchor, spare);
    return scrubber
        .checkCopy(slice.span(), slice.partition())
        .thenApply(
            bytes -> {
              requireCopy(anchor, spare);
              return Empty.VALUE;
            });
  }

  private void requireCopy(ManifestId anchor, RepairProtocol.Spare spare) {
    Slice slice = spare.slice();
    if (store.catalogs().current().version() != spare.catalog()) {
      throw StorageErrors.unavailable("it has another catalog");
    }
    if (!parts(anchor, List.of(slice)).get(0).slice.equals(slice)) {
      throw StorageErrors.unavailable("it lacks some of those blocks");
    }
  }

  /** Gathers columns for one call, until there are enough. */
  private static final class ColumnCollector implements Reader<List<PlaceColumn>> {
    private final List<Integer> places;
    private int bytes;

    ColumnCollector(List<Integer> places) {
      this.places = places;
    }

    @Override
    public SliceResult<List<PlaceColumn>> read(Part part) throws IOException {
      if (bytes >= ENOUGH_BLOCK_BYTES) {
        return new SliceResult<>(part.slice.within(new BitSet()), List.of());
      }
      List<PlaceColumn> columns = part.copy.columnsOf(places);
      columns.forEach(column -> bytes += column.heapBytes());
      return new SliceResult<>(part.slice, columns);
    }
  }

  /** Gathers the segments that fit in one answer. */
  private static final class SegmentCollector implements Reader<byte[]> {
    private int room = MAX_SEGMENT_BYTES;

    @Override
    public SliceResult<byte[]> read(Part part) throws IOException {
      if (part.copy instanceof SegmentCopy segment && segment.size() <= room) {
        room -= segment.size();
        return new SliceResult<>(part.slice, segment.bytes());
      }
      return new SliceResult<>(part.slice.within(new BitSet()), new byte[0]);
    }
  }

  /** Gathers blocks for one call, until there are enough. */
  private static final class BlockCollector implements Reader<List<byte[]>> {
    private int bytes;

    @Override
    public SliceResult<List<byte[]>> read(Part part) throws IOException {
      List<byte[]> blocks = new ArrayList<>();
      BitSet sent = new BitSet();
      if (bytes < ENOUGH_BLOCK_BYTES) {
        sent.set(0, Slice.MAX_EPOCHS);
        part.copy.blocks(
            part.slice.epochs(),
            block -> {
              blocks.add(block.bytes());
              bytes += block.bytes().length;
              if (bytes >= ENOUGH_BLOCK_BYTES) {
                sent.clear(block.epoch() + 1, Slice.MAX_EPOCHS);
              }
              return bytes < ENOUGH_BLOCK_BYTES;
            });
      }
      return new SliceResult<>(part.slice.within(sent), blocks);
    }
  }
}
