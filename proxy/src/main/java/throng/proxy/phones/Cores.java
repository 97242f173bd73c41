package throng.proxy.phones;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the parts of a scan run. */
enum Cores {
  /** On the calling thread. */
  ONE,

  /** On the pool's threads. */
  MANY;

  /**
   * Half of the cores, unless the proxy has its machine to itself. If several took more, their
   * loops would starve, and they would seem silent to the sealer.
   */
  private static final int THREADS =
      Integer.getInteger(
          "throng.proxy.scanThreads", Runtime.getRuntime().availableProcessors() / 2);

  /** Fewer phones are settled before other threads could be of help. */
  private static final long MANY_PHONES = 500_000;

  private static final ForkJoinPool POOL =
      new ForkJoinPool(Math.max(1, THREADS), Cores::worker, null, false);

  /** For every second long part. Its threads end when they are idle. */
  private static final ForkJoinPool SPARE =
      new ForkJoinPool(Math.max(1, THREADS), Cores::worker, null, false);

  /** It gives way to the loop, and weighs no more than a compiler, which cold code waits for. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static ForkJoinWorkerThread worker(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  static Cores forPhones(long phones) {
    return phones < MANY_PHONES ? ONE : MANY;
  }

  /** The result of each of so many parts. */
  <T> List<T> map(int parts, IntFunction<T> part) {
    Stream<T> results = IntStream.range(0, parts).mapToObj(part);
    return this == ONE ? results.toList() : POOL.submit(() -> results.parallel().toList()).join();
  }

  /**
   * The same, where some parts are far longer than the rest. Those go first, and up to twice as
   * many at once as usual. So they share the cores evenly, and none is left to run alone at the
   * end.
   */
  <T> List<T> map(int parts, IntPredicate isLong, IntFunction<T> part) {
    Set<Integer> longOnes =
        IntStream.range(0, parts).filter(isLong).boxed().collect(toImmutableSet());
    if (this == ONE || longOnes.isEmpty()) {
      return map(parts, part);
    }
    List<ForkJoinTask<T>> tasks =
        IntStream.range(0, parts).mapToObj(i -> ForkJoinTask.adapt(() -> part.apply(i))).toList();
    Iterator<ForkJoinPool> pools = Iterators.cycle(POOL, SPARE);
    longOnes.forEach(index -> pools.next().execute(tasks.get(index)));
    IntStream.range(0, parts)
        .filter(index -> !longOnes.contains(index))
        .forEach(index -> POOL.execute(tasks.get(index)));
    tasks.forEach(ForkJoinTask::quietlyJoin);
    return tasks.stream().map(ForkJoinTask::join).toList();
  }
}
