package throng.net.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LastIdleFirstQueueTest {
  private static final int THREADS = 4;

  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(THREADS, THREADS, 60, SECONDS, new LastIdleFirstQueue());

  @AfterEach
  void idleThreadsEndWithThePool() throws Exception {
    pool.shutdown();
    assertThat(pool.awaitTermination(60, SECONDS)).isTrue();
  }

  @Test
  void noTaskWaitsWhileAThreadIsIdle() throws Exception {
    for (int round = 0; round < 2000; round++) {
      assertThat(runOnAll()).hasSize(THREADS);
    }
  }

  @Test
  void oneTaskAtATimeKeepsToOneThread() throws Exception {
    Set<Thread> all = runOnAll();
    Set<Thread> used = new HashSet<>();
    for (int task = 0; task < 20; task++) {
      while (!all.stream().allMatch(each -> each.getState() == Thread.State.TIMED_WAITING)) {
        Thread.sleep(1);
      }
      used.add(pool.submit(Thread::currentThread).get());
    }

    assertThat(used).hasSize(1);
  }

  /** No task ends before all have started. */
  private Set<Thread> runOnAll() throws Exception {
    CyclicBarrier started = new CyclicBarrier(THREADS);
    Callable<Thread> task =
        () -> {
          started.await(60, SECONDS);
          return Thread.currentThread();
        };
    List<Future<Thread>> tasks =
        pool.invokeAll(Stream.generate(() -> task).limit(THREADS).toList());
    Set<Thread> threads = new HashSet<>();
    for (Future<Thread> each : tasks) {
      threads.add(each.get());
    }
    return threads;
  }
}
