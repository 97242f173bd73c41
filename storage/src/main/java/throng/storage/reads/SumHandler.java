package throng.storage.reads;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.History;
import throng.model.Bounds;
import throng.model.ManifestId;
import throng.net.loop.Loop;
import throng.protocol.CountProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;

/**
 * Sums stored blocks over an area. A small question about indexes that are in memory is answered on
 * the loop, where it costs less than handing it over would; any other takes its turns in a {@link
 * SumQueue}.
 */
public final class SumHandler {
  /** The largest area, in cells of outline and in encoded bytes, that the loop takes on. */
  private static final int SMALL_OUTLINE_CELLS = 256;

  private static final int SMALL_AREA_BYTES = 512;

  /** The most cells of outline times epochs that the loop takes on. */
  private static final int SMALL_WORK = 50_000;

  /** The work of one turn, unless a single slice is more. */
  private static final int WORK_OF_A_TURN = 20 * SMALL_WORK;

  /** Reading a slice from the disk, or a byte of an area, in the same unit. */
  private static final int WORK_OF_A_SLICE = 5000;

  private static final int WORK_OF_A_BYTE = 100;

  /** So many slices are worth a second thread. */
  private static final int FEWEST_SHARED = 8;

  /** Its outline crosses every partition of a city. */
  private static final double WARM_UP_METRES = 8000;

  private final int epochsPerSpan;
  private final ReadHandler reads;
  private final Loop loop;
  private final SumQueue workers;
  private final AreaCache areas;

  public SumHandler(Loop loop, int epochsPerSpan, ReadHandler reads, AreaCache areas) {
    this.areas = areas;
    this.epochsPerSpan = epochsPerSpan;
    this.reads = reads;
    this.loop = loop;
    workers = new SumQueue(loop);
  }

  /**
   * Asks about a slice and drops the answer. A long question meets every server, and would
   * otherwise wait while each loads the code for its first.
   */
  public void warmUp(ManifestId anchor, Slice slice) {
    ReadHandler.frameOf(reads.parts(anchor, List.of(slice)))
        .ifPresent(frame -> warmUp(anchor, slice, frame));
  }

  private void warmUp(ManifestId anchor, Slice slice, ReferenceFrame frame) {
    Bounds served = frame.rules().bounds();
    loop.offload(
            () ->
                Area.circle(
                        frame,
                        (served.west() + served.east()) / 2,
                        (served.south() + served.north()) / 2,
                        WARM_UP_METRES,
                        "area")
                    .encode())
        .thenApply(area -> new CountProtocol.Question(area, List.of(slice)))
        .thenCompose(question -> counts(anchor, question));
  }

  public CompletableFuture<List<SliceResult<Counts>>> counts(
      ManifestId anchor, CountProtocol.Question question) {
    List<ReadHandler.Part> parts = reads.parts(anchor, question.slices());
    ReferenceFrame frame = ReadHandler.frameOf(parts).orElse(null);
    if (frame == null) {
      return CompletableFuture.completedFuture(
          parts.stream()
              .map(part -> new SliceResult<>(part.slice(), nothing(part.slice())))
              .toList());
    }
    byte[] encoded = question.area();
    long until =
        question.waitMillis() == 0 ? Long.MAX_VALUE : loop.elapsedMillis() + question.waitMillis();
    if (encoded.length > SMALL_AREA_BYTES && areas.find(frame, encoded) == null) {
      return workers
          .<Area>run(
              List.of(() -> areas.get(frame, encoded)),
              (long) WORK_OF_A_BYTE * encoded.length,
              until)
          .thenCompose(decoded -> inTurns(decoded.get(0), parts, until));
    }
    Area area = areas.get(frame, encoded);
    return isSmall(area, parts)
        ? CompletableFuture.completedFuture(count(area, parts))
        : inTurns(area, parts, until);
  }

  private CompletableFuture<List<SliceResult<Counts>>> inTurns(
      Area area, List<ReadHandler.Part> parts, long untilMillis) {
    long epochs = parts.stream().mapToLong(part -> part.slice().epochs().cardinality()).sum();
    long work = area.outlineCells() * epochs + (long) WORK_OF_A_SLICE * parts.size();
    // A long question waits for the server that has the most of it.
    long turns = Math.max(parts.size() < FEWEST_SHARED ? 1 : 2, work / WORK_OF_A_TURN);
    List<Callable<List<SliceResult<Counts>>>> pieces =
        Lists.partition(parts, (int) LongMath.divide(parts.size(), turns, RoundingMode.CEILING))
            .stream()
            .<Callable<List<SliceResult<Counts>>>>map(some -> () -> count(area, some))
            .toList();
    return workers
        .run(pieces, work, untilMillis)
        .thenApply(all -> ImmutableList.copyOf(Iterables.concat(all)));
  }

  private List<SliceResult<Counts>> count(Area area, List<ReadHandler.Part> parts) {
    return reads.readEach(
        parts, this::nothing, part -> new SliceResult<>(part.slice(), count(area, part)));
  }

  private Counts nothing(Slice slice) {
    return new Counts(first(slice) + Math.max(0, slice.epochs().nextSetBit(0)), 0);
  }

  private static boolean isSmall(Area area, List<ReadHandler.Part> parts) {
    long epochs = 0;
    for (ReadHandler.Part part : parts) {
      BitSet asked = part.slice().epochs();
      if (!asked.isEmpty() && !part.copy().isInMemory(asked)) {
        return false;
      }
      epochs += asked.cardinality();
    }
    int outline = area.outlineCells();
    return outline <= SMALL_OUTLINE_CELLS && outline * epochs <= SMALL_WORK;
  }

  /** Counts only the epochs asked for: the index may hold some that another server answers for. */
  private Counts count(Area area, ReadHandler.Part part) throws IOException {
    if (part.copy().frame().isEmpty()) {
      // All of it is a gap, of which a later span tells.
      return nothing(part.slice());
    }
    BitSet epochs = part.slice().epochs();
    History history = part.copy().history(epochs);
    long first = first(part.slice());
    int start = epochs.nextSetBit(0);
    Counts counts = Counts.ofSome(first + start, epochs.get(start, epochs.length()));
    history.count(area, counts);
    return counts;
  }

  private long first(Slice slice) {
    return slice.span() * epochsPerSpan;
  }
}
