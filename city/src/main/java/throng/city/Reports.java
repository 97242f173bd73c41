package throng.city;

import throng.model.Epochs;

/**
 * What a simulation's phones send. A phone's timer is due once in each of some {@link #epochs}, and
 * a report is named by its phone and that <em>tick</em>. Threads may share it.
 */
public interface Reports {
  /** The arrival of a report that is lost, or was never taken. */
  long NEVER = Long.MAX_VALUE;

  Simulation simulation();

  Epochs epochs();

  /** A report arrives at most this long after its timer was due. */
  int maxTransitMillis();

  /** When a report reaches its feed, which is not before its timer is due; or {@link #NEVER}. */
  long arrivalMillis(int phone, long tick);

  /** Fills in what a report says, whether or not it arrives. */
  void report(int phone, long tick, Fix fix);
}
