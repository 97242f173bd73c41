package throng.cluster.backup;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Works on a span's partitions side by side. */
final class PartitionTasks implements AutoCloseable {
  /** Bounds the segments in memory, and the calls that storage answers beside partners'. */
  private static final int AT_ONCE = 8;

  interface Task<T> {
    T run(int partition) throws IOException;
  }

  private final ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);

  /** Returns when every partition is done, with their results in order, or the first failure. */
  <T> List<T> each(List<Integer> partitions, Task<T> task) throws IOException {
    List<Callable<T>> tasks =
        partitions.stream().<Callable<T>>map(partition -> () -> task.run(partition)).toList();
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfUnchecked(cause);
      throw cause instanceof IOException io ? io : new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while copying");
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
