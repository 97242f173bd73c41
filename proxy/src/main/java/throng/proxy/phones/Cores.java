package throng.proxy.phones;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the parts of a scan run. */
enum Cores {
  /** On the calling thread. */
  ONE,

  /** With more, the loop and the network starve, and the proxy seems silent to its sealer. */
  HALF;

  /** Fewer phones are settled before other threads could be of help. */
  private static final long MANY_PHONES = 500_000;

  private static final ForkJoinPool POOL =
      new ForkJoinPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2), Cores::worker, null, false);

  /** It gives way to the loop, and weighs no more than a compiler, which cold code waits for. */
  @SuppressWarnings("ThreadPriorityCheck")
  private static ForkJoinWorkerThread worker(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  static Cores forPhones(long phones) {
    return phones < MANY_PHONES ? ONE : HALF;
  }

  /** The result of each of so many parts. */
  <T> List<T> map(int parts, IntFunction<T> part) {
    Stream<T> results = IntStream.range(0, parts).mapToObj(part);
    return this == ONE ? results.toList() : POOL.submit(() -> results.parallel().toList()).join();
  }
}
