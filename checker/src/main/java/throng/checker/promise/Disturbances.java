package throng.checker.promise;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import throng.checker.evidence.Deliveries;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.StoredObjects;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * The epochs in which servers or links may rightly leave a healthy source incomplete. The record
 * can't show which phone tables were lost, or what a feed could declare, so these go by the faults:
 * up to a carry and two epochs after one beyond the budget. That time starts when every node is
 * ready and the feeds are back. No fault within the budget is an excuse.
 */
final class Disturbances {
  private static final int EPOCHS_AFTER_CARRY = 2;

  private final Epochs epochs;
  private final Set<Long> disturbed = new HashSet<>();
  private final Set<Long> shedding = new HashSet<>();

  /**
   * Takes a run's epochs in order.
   *
   * @param feeds the well-behaved ones
   */
  Disturbances(
      StoredObjects history, List<Long> run, Collection<Deliveries> feeds, FaultTimes times) {
    epochs = history.parameters().epochs();
    int carry = CarryModel.carryEpochs(history.parameters());
    for (long epoch : run) {
      boolean troubled =
          !history.isStored(epoch)
              || feeds.stream()
                  .anyMatch(feed -> feed.in(epoch).lost + feed.in(epoch).postponed > 0);
      boolean sheds = history.shedShare(epoch) > 0;
      if (sheds) {
        LongStream.range(epoch, epoch + (lasts(history, epoch) ? carry : 1)).forEach(shedding::add);
      }
      // Shedding may outlast its overload, but is no cause by itself.
      if (meets(times.inForce(), epoch)
          || (troubled && sealedWithin(times.beyondBudget(), epoch))
          || (sheds && disturbed.contains(epoch))) {
        LongStream.rangeClosed(epoch, epoch + carry + EPOCHS_AFTER_CARRY).forEach(disturbed::add);
      }
      // A cold cluster may miss a source's first reports, which is then new for that much longer.
      if ((troubled || sheds) && epoch < run.get(0) + CountedCheck.WARM_UP_EPOCHS) {
        LongStream.rangeClosed(epoch, epoch + carry).forEach(disturbed::add);
      }
    }
  }

  /** Under a long carry, shed phones are kept, and lack only the reports that were shed. */
  private static boolean lasts(StoredObjects history, long epoch) {
    Parameters parameters = history.parameters();
    return !Parameters.isLongCarry(parameters.carryMillis())
        || history.shedShare(epoch) * (double) parameters.epochMillis()
            > SourceHealth.MOST_AMISS * (double) parameters.carryMillis();
  }

  boolean excuses(long epoch) {
    return disturbed.contains(epoch);
  }

  /** Whether phones were shed in the last carry, so that no source is complete. */
  boolean shedLately(long epoch) {
    return shedding.contains(epoch);
  }

  /** An epoch that is sealed later may have been troubled by the next round. */
  private boolean sealedWithin(List<TimeInterval> intervals, long epoch) {
    long sealed = epochs.endMillis(epoch + 1);
    return TimeInterval.anyOverlaps(intervals, sealed, sealed);
  }

  /** Whether a time met an epoch, or the next, in which it is sealed. */
  private boolean meets(List<TimeInterval> intervals, long epoch) {
    return TimeInterval.anyOverlaps(
        intervals, epochs.startMillis(epoch), epochs.endMillis(epoch + 1));
  }
}
