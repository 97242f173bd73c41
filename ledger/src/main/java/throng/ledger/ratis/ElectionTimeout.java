package throng.ledger.ratis;

import com.google.common.primitives.Doubles;
import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JvmPauseMonitor;

/**
 * Stretches a member's election timeout while its threads wait for a core. Members that are all
 * starved then keep their leader, and one that is not loses no time. Ratis 3.3.0 fixes the timeout
 * at its start, hence the reflection.
 */
final class ElectionTimeout {
  static final int MAX_STRETCH = 8;

  /** Lateness is a mean of about so many ticks, so that one pause stretches little. */
  private static final int SMOOTHING = 32;

  /** An answer passes through about so many threads, and each must wait for a core. */
  private static final int HOPS = 16;

  private volatile double lateMillis;

  /** Notes how much later than it had asked to a thread woke. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the ledger's own thread calls this.
  void woke(Duration late) {
    long sample = Math.min(late.toMillis(), RatisSettings.ELECTION_MAX.toMillis());
    lateMillis += (sample - lateMillis) / SMOOTHING;
  }

  /** For so long after its leader's last call, this member helps no candidate. */
  Duration shortest() {
    return stretched(RatisSettings.ELECTION_MIN);
  }

  Duration longest() {
    return stretched(RatisSettings.ELECTION_MAX);
  }

  private Duration stretched(Duration usual) {
    double stretch = HOPS * lateMillis / RatisSettings.ELECTION_MIN.toMillis();
    return Duration.ofMillis(
        (long) (usual.toMillis() * Doubles.constrainToRange(stretch, 1, MAX_STRETCH)));
  }

  /** Ratis gets only the longest timeout, since its heartbeats go by the shortest. */
  void applyTo(DivisionProperties properties) {
    try {
      field(properties, "rpcTimeoutMax").set(properties, RatisSettings.time(longest()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Ratis keeps its election timeout elsewhere", e);
    }
  }

  /** Ratis would have a leader step down after a pause, even if its followers have waited. */
  static void ignorePauses(RaftServer server) {
    try {
      ((JvmPauseMonitor) field(server, "pauseMonitor").get(server)).stop();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Ratis keeps its pause monitor elsewhere", e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
