package throng.city;

import java.util.stream.IntStream;
import throng.model.Epochs;

/**
 * True answers, uncloaked. Each call replays all phones through the epochs that it names, on all
 * cores, skipping those in which a phone can't have reached the area.
 *
 * @param rough whether to go by where the {@link RoughPhones} that are on really are in each
 *     epoch's middle; otherwise it goes by every phone's report
 */
public record Truth(Simulation simulation, Epochs epochs, boolean rough) {
  private static final int PHONES_A_TASK = 4096;

  /** Nobody is faster, in metres a second. */
  private static final double TOP_SPEED = 36;

  /** Covers the error of two fixes, and the jitter of their timers. */
  private static final double SLACK_METRES = 400;

  /**
   * Who was in an area during a window.
   *
   * @param different the phones with at least one report inside
   * @param visits those inside in the first epoch, plus every later step from outside to inside, by
   *     real positions: GPS error would have a still phone on the boundary enter again and again
   * @param present the phones inside, for each epoch
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  public record Visitors(long different, long visits, long[] present) {
    private Visitors plus(Visitors other) {
      long[] sum = present.clone();
      for (int i = 0; i < sum.length; i++) {
        sum[i] += other.present[i];
      }
      return new Visitors(different + other.different, visits + other.visits, sum);
    }
  }

  /** The truth of phones that never miss a report. */
  public Truth(Simulation simulation, Epochs epochs) {
    this(simulation, epochs, false);
  }

  /** The phones whose report for an epoch is in an area. */
  public long present(TruthArea area, long epoch) {
    return visitors(area, epoch, epoch + 1).different();
  }

  /** Who was in an area from the epoch {@code from} to just before the epoch {@code to}. */
  public Visitors visitors(TruthArea area, long from, long to) {
    int length = Math.toIntExact(to - from);
    return IntStream.rangeClosed(0, (simulation.phones() - 1) / PHONES_A_TASK)
        .parallel()
        .mapToObj(task -> replay(task * PHONES_A_TASK, area, from, length))
        .reduce(Visitors::plus)
        .orElseThrow();
  }

  /** Fills in the position that a phone counts by, and says whether it is on. */
  private boolean look(int phone, long epoch, Fix fix) {
    if (!rough) {
      simulation.report(phone, epochs, epoch, fix);
      return true;
    }
    long middle = epochs.referenceMillis(epoch);
    simulation.locate(phone, middle, fix);
    return new RoughPhones(simulation, epochs).isOn(phone, middle);
  }

  private Visitors replay(int first, TruthArea area, long from, int length) {
    double metresAnEpoch = TOP_SPEED * epochs.lengthMillis() / 1000;
    Fix fix = new Fix();
    long different = 0;
    long visits = 0;
    long[] present = new long[length];
    int end = first + Math.min(PHONES_A_TASK, simulation.phones() - first);
    for (int phone = first; phone < end; phone++) {
      boolean seen = false;
      boolean wasInside = false;
      int i = 0;
      while (i < length) {
        boolean on = look(phone, from + i, fix);
        boolean reportedInside = on && area.contains(fix.longitude(), fix.latitude());
        present[i] += reportedInside ? 1 : 0;
        seen |= reportedInside;
        boolean inside =
            on
                && area.contains(
                    fix.projection.longitude(fix.trace.x), fix.projection.latitude(fix.trace.y));
        visits += inside && !wasInside ? 1 : 0;
        wasInside = inside;
        double away = area.metresAway(fix.longitude(), fix.latitude()) - SLACK_METRES;
        i += 1 + (int) Math.max(0, away / metresAnEpoch);
      }
      different += seen ? 1 : 0;
    }
    return new Visitors(different, visits, present);
  }
}
