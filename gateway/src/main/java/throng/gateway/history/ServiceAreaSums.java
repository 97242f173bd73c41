package throng.gateway.history;

import com.google.common.primitives.Longs;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.gateway.answer.AnswerBuilder;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;

/**
 * Keeps the whole service area's hours in the {@link SumCache}. A question about it meets every
 * partition of every hour, which is too much to wait for. Reading them also gives every other long
 * question the hours' manifests.
 */
public final class ServiceAreaSums {
  private static final int HOURS_AT_ONCE = 24;

  /** An hour's sums keep three numbers for each epoch. The rest of the cache is left to others. */
  private static final long BYTES_PER_EPOCH = 28;

  private static final long MOST_BYTES = SumCache.MAX_BYTES * 3 / 4;

  /** It works for a fifth of the time at most. */
  private static final int REST_TIMES_WORK = 4;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(5000, 30_000);

  private final Loop loop;
  private final StorageReaders readers;
  private final SumCache cache;
  private final int length;
  private boolean closed;

  public ServiceAreaSums(Loop loop, StorageReaders readers, SumCache cache) {
    this.loop = loop;
    this.readers = readers;
    this.cache = cache;
    length = readers.follower().frames().epochsPerSpan();
  }

  /**
   * Goes through the stored hours from the newest back, as far as there is room, and does so again
   * an hour after it ends. The default heap has room for over a year.
   */
  public void start() {
    long end = Math.floorDiv(readers.follower().range().newest() - 1, length);
    long first = Math.max(end - MOST_BYTES / (BYTES_PER_EPOCH * length), firstKept());
    // A day is quick enough to read when it is asked about.
    next(end - first > HOURS_AT_ONCE ? first : end, end);
  }

  public void close() {
    closed = true;
  }

  private void next(long first, long end) {
    long from = Longs.max(first, firstKept(), end - HOURS_AT_ONCE);
    long newest = readers.follower().range().newest();
    if (closed) {
      return;
    }
    if (from >= end || end * length > newest) {
      loop.schedule(Placement.SPAN_MILLIS, this::start);
      return;
    }
    long began = loop.elapsedMillis();
    Runnable goOn =
        () ->
            loop.schedule(
                REST_TIMES_WORK * (loop.elapsedMillis() - began), () -> next(first, from));
    loop.when(
        read(new Window(from * length, end * length, newest)),
        done -> goOn.run(),
        failure -> goOn.run());
  }

  private long firstKept() {
    return Math.floorDiv(readers.follower().range().oldest() - 1, length) + 1;
  }

  private CompletableFuture<Void> read(Window window) {
    QuestionWorker worker =
        new QuestionWorker() {
          @Override
          public <T> CompletableFuture<T> compute(Supplier<T> work) {
            return loop.offload(work::get);
          }
        };
    ReferenceFrame frame = readers.follower().frame();
    return worker
        .compute(
            () ->
                new AnswerBuilder(QuestionPlan.of(frame.epochs(), Area.everywhere(frame), window)))
        .thenCompose(
            builder -> new StoredEpochReader(readers, cache, builder, TIMEOUTS, worker).read());
  }
}
