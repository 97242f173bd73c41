package throng.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.index.Area;
import throng.index.AreaException;
import throng.index.Counts;
import throng.index.Frame;
import throng.index.History;
import throng.model.Bounds;
import throng.model.ManifestId;
import throng.net.Loop;
import throng.protocol.Counting;
import throng.protocol.Held;
import throng.protocol.Slice;

/**
 * Sums stored blocks over an area. A small question about indexes that are in memory is answered on
 * the loop, where it costs less than handing it over would; any other is offloaded.
 */
final class Sums {
  /** The largest area, in cells of outline and in encoded bytes, that the loop takes on. */
  private static final int SMALL_OUTLINE_CELLS = 256;

  private static final int SMALL_AREA_BYTES = 512;

  /** The most cells of outline times epochs that the loop takes on. */
  private static final int SMALL_WORK = 50_000;

  /** Areas remember how they cut the grid, which takes about this much for a cell of outline. */
  private static final int BYTES_PER_CELL = 400;

  private static final int BYTES_PER_VERTEX = 8;
  private static final long CACHED_AREA_BYTES = 16 << 20;

  /** Its outline crosses every partition of a city. */
  private static final double REHEARSAL_METRES = 8000;

  /** Weighing an area cuts the grid with it, which is too slow to do under the cache's lock. */
  private record Weighed(Area area, int bytes) {}

  private final Frame frame;
  private final Reads reads;
  private final Workers workers;
  private final Cache<ByteBuffer, Weighed> areas =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_AREA_BYTES)
          .weigher((ByteBuffer key, Weighed area) -> area.bytes)
          .build();

  Sums(Loop loop, Frame frame, Reads reads) {
    this.frame = frame;
    this.reads = reads;
    this.workers = new Workers(loop, 2);
  }

  /**
   * Asks about a slice and drops the answer. A long question meets every server, and would
   * otherwise wait while each loads the code for its first.
   */
  void rehearse(ManifestId anchor, Slice slice, Bounds served) {
    workers
        .run(
            () ->
                Area.circle(
                        frame,
                        (served.west() + served.east()) / 2,
                        (served.south() + served.north()) / 2,
                        REHEARSAL_METRES,
                        "area")
                    .encode())
        .thenApply(area -> new Counting.Question(area, List.of(slice)))
        .thenCompose(question -> counts(anchor, question));
  }

  CompletableFuture<List<Held<Counts>>> counts(ManifestId anchor, Counting.Question question) {
    List<Reads.Part> parts = reads.parts(anchor, question.slices());
    Function<Area, List<Held<Counts>>> work =
        area ->
            reads.readEach(
                parts,
                slice -> new Counts(first(slice), 0),
                part -> new Held<>(part.slice(), count(area, part)));
    ByteBuffer key = ByteBuffer.wrap(question.area());
    Weighed cached = areas.getIfPresent(key);
    if (cached == null && question.area().length > SMALL_AREA_BYTES) {
      return workers.run(() -> work.apply(remember(key, decode(question.area()))));
    }
    Area area = cached != null ? cached.area : decode(question.area());
    Supplier<List<Held<Counts>>> answer =
        () -> work.apply(cached != null ? area : remember(key, area));
    return isSmall(area, parts)
        ? CompletableFuture.completedFuture(answer.get())
        : workers.run(answer::get);
  }

  private static boolean isSmall(Area area, List<Reads.Part> parts) {
    long epochs = 0;
    for (Reads.Part part : parts) {
      BitSet asked = part.slice().epochs();
      if (!asked.isEmpty() && !part.copy().isInMemory(asked)) {
        return false;
      }
      epochs += asked.cardinality();
    }
    int outline = area.outlineCells();
    return outline <= SMALL_OUTLINE_CELLS && outline * epochs <= SMALL_WORK;
  }

  private Area decode(byte[] encoded) {
    try {
      return Area.decode(frame, encoded);
    } catch (AreaException e) {
      throw Refusals.invalid(String.valueOf(e.getMessage()));
    }
  }

  private Area remember(ByteBuffer key, Area area) {
    int cells = area.outlineCells() + area.tiles() + key.capacity() / BYTES_PER_VERTEX;
    areas.put(key, new Weighed(area, BYTES_PER_CELL * cells));
    return area;
  }

  /** Goes run by run, because the index may hold epochs that another server is answering for. */
  private Counts count(Area area, Reads.Part part) throws IOException {
    BitSet epochs = part.slice().epochs();
    History history = part.copy().history(epochs);
    long first = first(part.slice());
    int start = epochs.nextSetBit(0);
    Counts counts = new Counts(first + start, epochs.length() - start);
    if (epochs.nextClearBit(start) == epochs.length()) {
      history.count(area, counts);
      return counts;
    }
    while (start >= 0) {
      int end = epochs.nextClearBit(start);
      Counts run = new Counts(first + start, end - start);
      history.count(area, run);
      counts.add(run);
      start = epochs.nextSetBit(end);
    }
    return counts;
  }

  private long first(Slice slice) {
    return slice.span() * frame.epochsPerSpan();
  }
}
