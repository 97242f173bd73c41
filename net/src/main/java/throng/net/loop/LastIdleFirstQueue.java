package throng.net.loop;

import static java.util.Objects.requireNonNull;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A pool's tasks, in order. Each wakes the thread that last fell idle, whose core's caches are
 * warm. The JDK's queues wake the first, so a light load would visit every thread in turn.
 */
@SuppressWarnings("serial") // Nobody serializes it.
final class LastIdleFirstQueue extends LinkedBlockingQueue<Runnable> {
  private final Deque<Thread> idle = new ConcurrentLinkedDeque<>();

  @Override
  public boolean offer(Runnable task) {
    boolean added = super.offer(task);
    wakeOne();
    return added;
  }

  @Override
  public Runnable take() throws InterruptedException {
    return requireNonNull(poll(Long.MAX_VALUE, TimeUnit.NANOSECONDS));
  }

  @Override
  public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
    long began = System.nanoTime();
    Runnable task = poll();
    while (task == null) {
      long left = unit.toNanos(timeout) - (System.nanoTime() - began);
      if (left <= 0) {
        return null;
      }
      task = await(left);
    }
    return task;
  }

  private @Nullable Runnable await(long nanos) throws InterruptedException {
    idle.addFirst(Thread.currentThread());
    try {
      if (isEmpty()) {
        LockSupport.parkNanos(this, nanos);
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      return poll();
    } finally {
      idle.remove(Thread.currentThread());
      // This thread may have been woken for a task that it has not taken.
      if (!isEmpty()) {
        wakeOne();
      }
    }
  }

  private void wakeOne() {
    Thread last = idle.pollFirst();
    if (last != null) {
      LockSupport.unpark(last);
    }
  }
}
