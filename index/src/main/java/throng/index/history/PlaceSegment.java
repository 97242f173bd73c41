package throng.index.history;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.PlaceBlock;

/**
 * The blocks of one partition of places in a finished span, laid out so that one place is read
 * alone. An open one holds 8 bytes for each place.
 *
 * <pre>
 * length of the head (4 bytes, big-endian)
 * head    partition, span, the digest of the span's last manifest, the timeline, and each piece's
 *         length and checksum
 * pieces  the changes of each place's {@link PlaceColumn}, by rising id
 * </pre>
 */
public final class PlaceSegment implements CompactedBlocks {
  /** A ladder in every block of the shortest epochs would be less. */
  private static final int MAX_PIECE_BYTES = 1 << 20;

  private final Segment.Source source;
  private final int partition;
  private final long span;
  private final Digest lastManifest;
  private final List<PlaceColumn.Run> timeline;
  private final int[] offsets;
  private final int[] checksums;

  private PlaceSegment(Segment.Source source, Input head, int headEnd) {
    this.source = source;
    partition = head.upTo(BlockId.PARTITION_LIMIT - 1);
    span = head.signed();
    lastManifest = Digest.read(head);
    timeline = PlaceColumn.readTimeline(head);
    checksums = new int[head.upTo(PlaceBlock.PLACES_PER_PARTITION)];
    offsets = new int[checksums.length + 1];
    offsets[0] = headEnd;
    for (int piece = 0; piece < checksums.length; piece++) {
      offsets[piece + 1] = offsets[piece] + head.upTo(MAX_PIECE_BYTES);
      checksums[piece] = (int) head.signed();
    }
  }

  static byte[] write(
      int partition,
      long span,
      Digest lastManifest,
      List<PlaceColumn.Run> timeline,
      List<byte[]> columns) {
    List<byte[]> pieces =
        columns.stream().map(changes -> SegmentSections.write(out -> out.bytes(changes))).toList();
    byte[] head =
        SegmentSections.write(
            timeline.stream().anyMatch(PlaceColumn.Run::noted)
                ? SegmentSections.NOTED
                : SegmentSections.USUAL,
            out -> {
              lastManifest.write(out.unsigned(partition).signed(span));
              PlaceColumn.writeTimeline(timeline, out);
              out.unsigned(pieces.size());
              pieces.forEach(
                  piece -> out.unsigned(piece.length).signed(SegmentSections.checksum(piece)));
            });
    return Bytes.concat(
        Ints.toByteArray(head.length), head, Bytes.concat(pieces.toArray(byte[][]::new)));
  }

  static PlaceSegment open(Segment.Source source) {
    byte[] head = SegmentSections.head(source);
    return SegmentSections.read(
        head, in -> new PlaceSegment(source, in, Integer.BYTES + head.length));
  }

  /** Reads some places' columns. Neighbours come in one read, and nothing else is read. */
  public List<PlaceColumn> columns(List<Integer> places) {
    List<PlaceColumn> columns = new ArrayList<>();
    while (columns.size() < places.size()) {
      List<Integer> left = places.subList(columns.size(), places.size());
      int first = left.get(0) - PlaceBlock.firstPlace(partition);
      if (first < 0 || first >= checksums.length) {
        columns.add(PlaceColumn.EMPTY);
        continue;
      }
      int run = 1;
      while (run < left.size()
          && first + run < checksums.length
          && left.get(run) == left.get(0) + run) {
        run++;
      }
      changes(first, first + run)
          .forEach(changes -> columns.add(new PlaceColumn(timeline, changes)));
    }
    return columns;
  }

  @Override
  public PlaceSegment require(long span, int partition) {
    if (span != this.span || partition != this.partition) {
      throw FormatException.corrupt("a segment is not the one that its name says");
    }
    return this;
  }

  @Override
  public Optional<Digest> lastManifest() {
    return Optional.of(lastManifest);
  }

  @Override
  public Iterator<Segment.EncodedBlock> encodedBlocks(LongPredicate wanted) {
    return encoded(Iterators.filter(new Blocks(), block -> wanted.test(block.epoch())));
  }

  @Override
  public void verify() {
    open(source).readers();
  }

  private static Iterator<Segment.EncodedBlock> encoded(Iterator<PlaceBlock> blocks) {
    return Iterators.transform(
        blocks, block -> new Segment.EncodedBlock(block.epoch(), block.encode()));
  }

  /** Those of the pieces {@code [first, end)}. */
  private List<byte[]> changes(int first, int end) {
    int start = offsets[first];
    byte[] body = source.read(start, offsets[end] - start);
    if (body.length != offsets[end] - start) {
      throw FormatException.corrupt("a segment is cut short");
    }
    List<byte[]> all = new ArrayList<>();
    for (int piece = first; piece < end; piece++) {
      all.add(
          changes(
              piece, Arrays.copyOfRange(body, offsets[piece] - start, offsets[piece + 1] - start)));
    }
    return all;
  }

  private byte[] changes(int piece, byte[] bytes) {
    if (SegmentSections.checksum(bytes) != checksums[piece]) {
      throw FormatException.corrupt("a piece of a segment is not the one that its head names");
    }
    return SegmentSections.read(bytes, Input::bytes);
  }

  /** One for each place, from a single read of the file. */
  private List<PlaceColumn.Reader> readers() {
    return Streams.mapWithIndex(
            changes(0, checksums.length).stream(),
            (changes, piece) ->
                new PlaceColumn.Reader(PlaceBlock.firstPlace(partition) + (int) piece, changes))
        .toList();
  }

  /** Steps through all the columns side by side. */
  private final class Blocks extends AbstractIterator<PlaceBlock> {
    private final List<PlaceColumn.Reader> readers = readers();
    private final Iterator<PlaceColumn.Run> runs = timeline.iterator();
    private PlaceColumn.Run run = new PlaceColumn.Run(0, 0, 0, 0, false);
    private long epoch;

    @Override
    protected @Nullable PlaceBlock computeNext() {
      while (epoch == run.end()) {
        if (!runs.hasNext()) {
          return endOfData();
        }
        run = runs.next();
        epoch = run.first();
      }
      List<PlaceBlock.Entry> entries = new ArrayList<>(readers.size());
      for (PlaceColumn.Reader reader : readers) {
        PlaceBlock.Entry entry = reader.next(run, epoch);
        if (entry != null) {
          entries.add(entry);
        }
      }
      return new PlaceBlock(epoch++, partition, run.since(), entries);
    }
  }
}
