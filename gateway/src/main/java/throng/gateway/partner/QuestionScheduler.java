package throng.gateway.partner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Footprint;
import throng.gateway.question.Problem;
import throng.gateway.question.QuestionWorker;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;

/**
 * Shares a gateway among keys. A light question is worked out on the loop, where that costs less
 * than handing it over would, but for what it gives to {@link QuestionWorker#offLoop}. But where
 * many come at once, from a batch or a backlog, the loop alone is too slow, and they go to the
 * threads in groups. Any other does its arithmetic on a few threads that the keys take in turn, and
 * holds none while it waits for storage. A heavy one also waits for its turn to start, which bounds
 * what one key can ask of storage. Any question waits while those under way fill the memory for
 * them.
 *
 * <p>A body's size says little of the work in it, so every body is read off the loop. A key's next
 * is read only when there is room to hold what the last ones came to. Reading also waits behind the
 * key's arithmetic, so an overload queues there, before any work is spent on it. That wait, and
 * that of heavy questions, is a {@link BoundedWait}.
 */
public final class QuestionScheduler {
  /** So many light steps go to a thread together. */
  public static final int GROUP = 8;

  /** Of one request's items that are not light. */
  public static final int DEAR_ITEMS_AT_ONCE = 16;

  static final double MAX_LIGHT_COST = 16;
  static final double MIN_HEAVY_COST = 200;
  static final int MAX_HEAVY_WAITING_PER_KEY = 64;

  /** For all questions that are being worked out. One key may use half. */
  private static final long MAX_WORKING_BYTES = MemoryBudget.partOfMemory(4);

  /** For what questions hold between their steps, such as a board's items. One key may use half. */
  private static final long MAX_WHOLE_BYTES = MemoryBudget.partOfMemory(4);

  /** For scrapes and watches' events that find that room taken: a board may hold it for minutes. */
  private static final long SPARE_BYTES = MAX_WHOLE_BYTES / 2;

  /** For the shapes of all requests under way. One key may use a quarter. */
  private static final long MAX_SHAPE_BYTES = MemoryBudget.partOfMemory(16);

  /** How often it looks for questions that have waited too long. */
  private static final long OVERDUE_MILLIS = 1000;

  private record Inline(QuestionWorker offLoop) implements QuestionWorker {
    @Override
    public String key() {
      return offLoop.key();
    }

    @Override
    public <T> CompletableFuture<T> compute(Supplier<T> work) {
      return CompletableFuture.completedFuture(work).thenApply(Supplier::get);
    }
  }

  private final Loop loop;
  private final HeapAccount heap;

  /** Fewer than the loop has, so that fetching a new epoch never waits for a question. */
  private final FairQueue threads;

  private final BoundedWait wholes;
  private final BoundedWait spare;
  private final BoundedWait heavy;
  private final FairQueue memory = new FairQueue(MAX_WORKING_BYTES, MAX_WORKING_BYTES / 2);

  private final BoundedWait reading;
  private final Map<String, GroupingWorker> grouping = new HashMap<>();
  private final BoundedWait repeats;
  private final FairQueue shapes = new FairQueue(MAX_SHAPE_BYTES, MAX_SHAPE_BYTES / 4);

  /** Of all requests. While any are under way, the loop is what they wait for. */
  private int lightItems;

  QuestionScheduler(Loop loop, HeapAccount heap) {
    this.heap = heap;
    wholes =
        new BoundedWait(loop::runningMillis, new FairQueue(MAX_WHOLE_BYTES, MAX_WHOLE_BYTES / 2));
    spare = new BoundedWait(loop::runningMillis, new FairQueue(SPARE_BYTES, SPARE_BYTES));
    this.loop = loop;
    threads = new FairQueue(loop.workers() - 2, threadsPerKey(loop));
    repeats = new BoundedWait(loop::runningMillis, new FairQueue(Partners.MAX_IN_FLIGHT, 1));
    heavy = new BoundedWait(loop::runningMillis, new FairQueue(4, 2));
    reading =
        new BoundedWait(
            loop::runningMillis, new FairQueue(Partners.MAX_IN_FLIGHT, readersPerKey(loop)));
    List<BoundedWait> waits = List.of(wholes, spare, repeats, heavy, reading);
    loop.repeat(OVERDUE_MILLIS, () -> waits.forEach(BoundedWait::refuseOverdue));
  }

  /** Each read takes two turns of the loop, so with too few a busy loop caps a key's questions. */
  static int readersPerKey(Loop loop) {
    return threadsPerKey(loop) / 2;
  }

  public static int threadsPerKey(Loop loop) {
    return loop.workers() - 4;
  }

  /** Completes once the key's earlier arithmetic has started, for a body that needs no reading. */
  CompletableFuture<?> turn(String key) {
    return repeats.run(key, () -> threads.run(key, () -> CompletableFuture.completedFuture(key)));
  }

  /** Parses a body of some cost, and holds the {@code bytes} of its result while that is used. */
  <T, R> CompletableFuture<R> read(
      String key,
      double cost,
      Supplier<T> parser,
      ToLongFunction<T> bytes,
      Function<T, CompletableFuture<R>> use) {
    return reading
        .run(
            key,
            () ->
                run(key, cost, Footprint.ofOther(cost), worker -> offloaded(key).compute(parser))
                    .thenCompose(read -> hold(key, bytes.applyAsLong(read), () -> use.apply(read))))
        .thenCompose(Function.identity());
  }

  /** Gives the job's future once the job has its room. */
  private <R> CompletableFuture<CompletableFuture<R>> hold(
      String key, long bytes, Supplier<CompletableFuture<R>> job) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Supplier<CompletableFuture<R>> starting =
        () -> {
          started.complete(null);
          return job.get();
        };
    // What has been read takes its bytes while it waits too.
    CompletableFuture<R> result = pinning(bytes, () -> shapes.run(key, bytes, starting));
    return started.thenApply(now -> result);
  }

  /**
   * Starts a question of many steps once there is room for the bytes that it holds throughout, or
   * throws a {@link Problem}. Its steps have a room of their own, so they never wait for it.
   *
   * @param monitors it is a scrape or a watch's event, which waits only for others of its kind
   */
  <T> CompletableFuture<T> runWhole(
      String key, long bytes, boolean monitors, Supplier<CompletableFuture<T>> job) {
    BoundedWait room = monitors && !wholes.hasRoom(key, bytes) ? spare : wholes;
    return room.run(
        key,
        bytes,
        () -> {
          if (!heap.canPin(bytes)) {
            throw Problem.unavailable(
                "this gateway lacks the %d MB of memory that this question needs; ask for less at a time"
                    .formatted(bytes / 1_000_000 + 1));
          }
          return pinning(bytes, job);
        });
  }

  private <T> CompletableFuture<T> step(
      String key, long bytes, Supplier<CompletableFuture<T>> job) {
    return memory.run(key, bytes, () -> pinning(bytes, job));
  }

  private <T> CompletableFuture<T> pinning(long bytes, Supplier<CompletableFuture<T>> job) {
    heap.pin(bytes);
    return CompletableFuture.completedFuture(job)
        .thenCompose(Supplier::get)
        .whenComplete((value, failure) -> heap.unpin(bytes));
  }

  /** As {@link #run}, for one of a request's many items. Those that are not light share a queue. */
  <T> CompletableFuture<T> runItem(
      String key,
      FairQueue dear,
      double cost,
      long bytes,
      Function<QuestionWorker, CompletableFuture<T>> work) {
    if (cost > MAX_LIGHT_COST) {
      return dear.run(key, () -> run(key, cost, bytes, work));
    }
    lightItems++;
    return step(key, bytes, () -> work.apply(grouped(key)))
        .whenComplete((value, failure) -> lightItems--);
  }

  <T> CompletableFuture<T> run(
      String key, double cost, long bytes, Function<QuestionWorker, CompletableFuture<T>> work) {
    QuestionWorker offloaded = offloaded(key);
    if (cost <= MAX_LIGHT_COST) {
      boolean behind = reading.waiting(key) + repeats.waiting(key) >= GROUP || lightItems > 0;
      return step(key, bytes, () -> work.apply(behind ? grouped(key) : new Inline(offloaded)));
    }
    if (cost < MIN_HEAVY_COST) {
      return step(key, bytes, () -> work.apply(offloaded));
    }
    if (heavy.waiting(key) >= MAX_HEAVY_WAITING_PER_KEY) {
      throw Problem.overLimit(
          "this key already has " + MAX_HEAVY_WAITING_PER_KEY + " heavy questions waiting", 1);
    }
    return heavy.run(key, () -> step(key, bytes, () -> work.apply(offloaded)));
  }

  private QuestionWorker grouped(String key) {
    return grouping.computeIfAbsent(key, absent -> new GroupingWorker(loop, offloaded(key), GROUP));
  }

  private QuestionWorker offloaded(String key) {
    return new QuestionWorker() {
      @Override
      public String key() {
        return key;
      }

      @Override
      public <R> CompletableFuture<R> compute(Supplier<R> step) {
        return inTurn(() -> loop.offload(step::get));
      }

      @Override
      public <R> CompletableFuture<R> inTurn(Supplier<CompletableFuture<R>> step) {
        return threads.run(key, step);
      }
    };
  }

  /** The heavy questions that have yet to start. */
  int waiting() {
    return heavy.waiting();
  }
}
