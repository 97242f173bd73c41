package throng.testkit;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ToLongFunction;

/** A core that the offloaded work of some machines takes turns on. */
public final class SimCore {
  private static final long SLICE_MILLIS = 10;

  private final World world;
  private final ToLongFunction<Object> costMillis;
  private final Queue<Job> jobs = new ArrayDeque<>();

  private record Job(long leftMillis, Runnable done) {}

  /** {@code costMillis} says how long a piece of work takes alone, going by its result. */
  public SimCore(World world, ToLongFunction<Object> costMillis) {
    this.world = world;
    this.costMillis = costMillis;
  }

  void spend(Object result, Runnable done) {
    long millis = costMillis.applyAsLong(result);
    if (millis == 0) {
      done.run();
      return;
    }
    jobs.add(new Job(millis, done));
    if (jobs.size() == 1) {
      world.schedule(SLICE_MILLIS, this::endSlice);
    }
  }

  private void endSlice() {
    Job job = jobs.remove();
    if (job.leftMillis > SLICE_MILLIS) {
      jobs.add(new Job(job.leftMillis - SLICE_MILLIS, job.done));
    } else {
      job.done.run();
    }
    if (!jobs.isEmpty()) {
      world.schedule(SLICE_MILLIS, this::endSlice);
    }
  }
}
