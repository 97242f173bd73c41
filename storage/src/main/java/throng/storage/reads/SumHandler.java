package throng.storage.reads;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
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
import throng.storage.common.BoundedExecutor;

/**
 * Sums stored blocks over an area. A small question about indexes that are in memory is answered on
 * the loop, where it costs less than handing it over would; any other is offloaded.
 */
public final class SumHandler {
  /** The largest area, in cells of outline and in encoded bytes, that the loop takes on. */
  private static final int SMALL_OUTLINE_CELLS = 256;

  private static final int SMALL_AREA_BYTES = 512;

  /** The most cells of outline times epochs that the loop takes on. */
  private static final int SMALL_WORK = 50_000;

  /** So many slices are worth a second thread. */
  private static final int FEWEST_SHARED = 8;

  /** Its outline crosses every partition of a city. */
  private static final double WARM_UP_METRES = 8000;

  private final int epochsPerSpan;
  private final ReadHandler reads;
  private final BoundedExecutor workers;
  private final AreaCache areas;

  public SumHandler(Loop loop, int epochsPerSpan, ReadHandler reads, AreaCache areas) {
    this.areas = areas;
    this.epochsPerSpan = epochsPerSpan;
    this.reads = reads;
    this.workers = new BoundedExecutor(loop, 2);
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
    workers
        .run(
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
    if (encoded.length > SMALL_AREA_BYTES && areas.find(frame, encoded) == null) {
      return workers.run(() -> count(areas.get(frame, encoded), parts));
    }
    Area area = areas.get(frame, encoded);
    if (isSmall(area, parts)) {
      return CompletableFuture.completedFuture(count(area, parts));
    }
    if (parts.size() < FEWEST_SHARED) {
      return workers.run(() -> count(area, parts));
    }
    // A long question waits for the server that has the most of it.
    int half = parts.size() / 2;
    return workers
        .run(() -> count(area, parts.subList(0, half)))
        .thenCombine(
            workers.run(() -> count(area, parts.subList(half, parts.size()))),
            (some, more) -> ImmutableList.copyOf(Iterables.concat(some, more)));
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
